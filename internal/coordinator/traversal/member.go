package traversal

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// retryTimeout is long, so that retries add little load to a slow host. A connection loses messages only when it
// breaks, and a new connection repeats requests without this timeout.
const retryTimeout = 5 * time.Second

// peer is the engine's state for one host, over all traces.
type peer struct {
	key              model.HostKey
	name             string
	number           uint32 // Unique among the peers.
	replyIncarnation uint64 // In the latest broadcast reply.
	connectionCount  uint32
	isAwaited        bool // A request was sent at awaitedSince, and no report has arrived since.
	awaitedSince     time.Duration
	reportedAt       time.Duration // Of the latest report.
	answerDelay      time.Duration // Of the latest answer.

	requestedBytes int64
	blockedFetches []memberReference // Waiting until requestedBytes is below the cap for one host.
	isUnblocked    bool              // The peer is in fetcher.unblockedPeers.
}

// member is a host that takes part in a trace.
type member struct {
	manifest.Host
	peer *peer

	// The pin. offset <= endOffset, and the stream below offset is held or stored.
	incarnation   uint64
	pinID         uint64
	version       uint32
	seenSpanCount uint32
	offset        uint64
	endOffset     uint64
	horizon       time.Duration // Real time of the newest summary that the host evicted before the pin.

	matchSequence   uint64 // No reply of the host to an earlier pass has matched the trace.
	readIndex       uint64 // The highest trigger index in a report.
	requestedIndex  uint64
	awaitedSince    time.Duration // Of the first request that is unanswered.
	requestedAt     time.Duration
	earliestRead    time.Duration // Real time. No report on the current connection was read before it.
	connectionCount uint32
	credit          uint32 // Included in Stats.RequestedBytes.

	isUnanswered bool
	isUnfetched  bool
	isRunning    bool
	isFetching   bool
	isQueued     bool
	// isSealed says that the host had ended its part at its last report or in a revision, and no more is expected.
	isSealed      bool
	wasStored     bool // An earlier revision holds the whole part that the host had then.
	hasHintSpans  bool
	hasAge        bool
	hasSkipped    bool // The host had released data that this traversal did not receive.
	manifestIndex uint32
	release       pendingRelease
}

// pendingRelease is sent when the revision in flight is committed, unless pinID is zero.
type pendingRelease struct {
	pinID, offset uint64
	version       uint32
	isFinal       bool
}

// isDelivered reports whether the trace loses nothing if the host never answers again.
func (m *member) isDelivered() bool { return m.isSealed && !m.isUnfetched }

// isAwaited reports whether the trace needs an answer or data from the host.
func (m *member) isAwaited() bool { return m.isUnanswered || m.isUnfetched }

func (e *Engine) getPeer(key model.HostKey, name string) *peer {
	p := e.peers[key]
	if p == nil {
		p = &peer{key: key, name: name, number: uint32(len(e.peers))}
		e.peers[key] = p
	}
	return p
}

// getSilence returns how long the host, which may be nil, has sent nothing to this leader.
func (e *Engine) getSilence(host *Host) time.Duration {
	if host == nil {
		return e.now - e.startedAt
	}
	return e.now - max(host.LastMessageAt, e.startedAt)
}

func (e *Engine) isResponsive(host *Host) bool {
	return host != nil && host.Connected && e.getSilence(host) < e.options.HeartbeatTimeout
}

// getUnreachableTimeout returns the silence after which the trace stops waiting for a host that it needs. Silence counts
// from the election, so a trace that has timed out gives a host only the time to reconnect.
func (e *Engine) getUnreachableTimeout(t *trace) time.Duration {
	if e.hasTimedOut(t) {
		return e.options.HeartbeatTimeout
	}
	return e.options.UnreachableTimeout
}

// isDown reports whether the host has been silent for the trace's unreachable timeout.
func (e *Engine) isDown(t *trace, key model.HostKey) bool {
	return e.getSilence(e.fleet.Resolve(key)) >= e.getUnreachableTimeout(t)
}

// isUnreachable reports whether the trace stops waiting for an awaited member. That includes a host that sends
// heartbeats but answers no request, as in a one-way partition.
func (e *Engine) isUnreachable(t *trace, m *member, host *Host) bool {
	waitingTime, timeout := e.now-m.awaitedSince, e.getUnreachableTimeout(t)
	isStalled := m.peer.isAwaited && e.now-m.peer.awaitedSince >= max(timeout, minReplyWait)
	return e.getSilence(host) >= timeout ||
		isStalled && waitingTime >= e.options.HeartbeatTimeout ||
		(m.isUnanswered || m.isFetching) && waitingTime >= e.options.TraceTimeout
}

// appendMember adds a host that is not a member yet, and sends nothing.
func (e *Engine) appendMember(t *trace, key model.HostKey, name string) *member {
	t.memberIndex.addKey(uint64(key))
	m := t.allocateMember()
	*m = member{}
	m.Name, m.peer = name, e.getPeer(key, name)
	if len(t.passes) > 0 {
		m.matchSequence = e.broadcasts.GetNextSequence()
	}
	m.horizon, m.earliestRead, m.connectionCount = -model.UnlimitedAge, e.getRealTime(), m.peer.connectionCount
	return m
}

// addMember pins the host with this name key or address key, unless it is a member. It returns nil for an unknown host.
func (e *Engine) addMember(t *trace, key model.HostKey) *member {
	if m := t.findMember(key); m != nil || key == 0 {
		return m
	}
	host := e.fleet.Resolve(key)
	if host == nil {
		return nil
	}
	if !e.isResponsive(host) {
		e.timers.schedule(t, e.now) // The review broadcasts for the hosts behind this one.
	}
	return e.addNamedMember(t, host.Key, host.Name)
}

// addNamedMember is addMember for a host that the fleet may not list.
func (e *Engine) addNamedMember(t *trace, key model.HostKey, name string) *member {
	m := t.findMember(key)
	if m == nil {
		m = e.appendMember(t, key, name)
		e.requestState(t, m)
	}
	return m
}

func (e *Engine) addOrigin(t *trace, trigger model.Trigger) {
	if trigger.FromCoordinator {
		return
	}
	m := e.addNamedMember(t, model.HashHostName(trigger.Host), trigger.Host)
	if trigger.Name == "" {
		m.isSealed = false // The host reopened the trace, so it holds something new.
	}
}

// requestState asks the member for its state as of the trace's latest trigger.
func (e *Engine) requestState(t *trace, m *member) {
	e.sendRequest(t, m, e.getInlineCredit(m.peer), false)
	if !m.isUnanswered {
		m.requestedIndex = t.triggerIndex
	}
	setCounted(&m.isUnanswered, true, &t.unansweredCount)
}

// refreshMembers repeats the request to each member whose answer is older than the latest trigger. At most one request
// to a member is outstanding, so many triggers for one trace cost few rounds.
func (e *Engine) refreshMembers(t *trace) {
	t.needsRefresh = false
	for _, m := range t.members {
		if !m.isUnanswered && m.readIndex < t.triggerIndex {
			e.requestState(t, m)
		}
	}
}

// recheckMembers asks every member again if a proxy or a queue may have repeated a call on one of them. A pass finds
// only further hosts, and no breadcrumb would show that the member's update is missing.
func (e *Engine) recheckMembers(t *trace) {
	if !t.mayHaveRedelivery {
		return
	}
	t.mayHaveRedelivery = false
	for _, m := range t.members {
		if !m.isAwaited() {
			m.isSealed = false
			e.requestState(t, m)
		}
	}
}

func (e *Engine) sendRequest(t *trace, m *member, credit uint32, isFetch bool) {
	p := m.peer
	if !m.isUnanswered && !m.isFetching {
		m.awaitedSince = e.now
	}
	if !p.isAwaited {
		p.isAwaited, p.awaitedSince = true, e.now
	}
	m.requestedAt, m.isFetching = e.now, isFetch
	e.reserveCredit(m, credit)
	e.stats.PinRequests++
	e.request = model.PinRequest{
		TraceID: t.id, TriggerIndex: t.triggerIndex, PinID: m.pinID, Offset: m.offset, Credit: credit, Fetch: isFetch,
	}
	e.effects.SendPin(p.key, &e.request)
}

// retryRequest repeats a request whose answer, or a later update, may have been lost.
func (e *Engine) retryRequest(t *trace, m *member, host *Host) {
	// A host that answers other requests is working through a queue.
	isOverdue := (m.isUnanswered || m.isFetching) &&
		(e.now-max(m.requestedAt, m.peer.reportedAt) >= retryTimeout || e.now-m.requestedAt >= e.options.UnreachableTimeout)
	switch {
	case !e.isResponsive(host):
		e.returnCredit(m)
	case m.connectionCount != m.peer.connectionCount:
		m.connectionCount, m.earliestRead = m.peer.connectionCount, e.getRealTime()
		e.requestState(t, m)
	case isOverdue:
		e.requestState(t, m)
	}
}
