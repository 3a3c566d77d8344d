package traversal

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// retryTimeout is long, so that retries add little load to a slow host. A session loses messages only when it ends, and
// a new session repeats requests without this timeout.
const retryTimeout = 5 * time.Second

// member is the exchange with one host about one trace.
type member struct {
	peer *peer

	// The pin. offset <= endOffset, and the stream below offset is held or stored.
	incarnation uint64
	pinID       uint64
	offset      uint64
	endOffset   uint64
	version     uint32
	delivery
	// The stream below countedOffset has about countedSpanBytes of uncompressed spans.
	countedOffset, countedSpanBytes uint64

	credit         uint32 // Of a fetch. Included in Stats.RequestedBytes.
	requestedIndex uint64
	triggerIndex   uint64        // The highest in a report.
	awaitedSince   time.Duration // Of the first request that is unanswered.
	requestedAt    time.Duration
	sessionCount   uint32

	isUnanswered bool
	awaitsFeed   bool // It is unanswered, and its ack of the trigger answers in place of a report.
	isFetching   bool
	isQueued     bool
	// isResponsive says that the member is awaited and its host is responsive. Only then does it count as backlog.
	isResponsive bool
	// isRequired says that the host is known to hold something that it has not delivered.
	isRequired bool
	isMatched  bool // The host has listed the trace in an ack or a reminder.
	isReleased bool // A revision has the final release of everything that the host has reported.
	hasSkipped bool // The host had released data that this traversal did not receive.
}

func (m *member) isUnfetched() bool { return m.offset < m.endOffset }

// isAwaited reports whether the trace expects an answer or data from the host.
func (m *member) isAwaited() bool { return m.isUnanswered || m.isUnfetched() }

// isMissing reports whether the trace has a gap if the host never answers again.
func (m *member) isMissing() bool { return m.isUnanswered && m.isRequired || m.isUnfetched() }

// finder adds the hosts of a trace as members, and asks them for their records.
type finder struct {
	*environment
	fetcher *fetcher
}

// addMember returns the index of the host's member, and sends nothing.
func (f *finder) addMember(t *trace, host *feed.Host) int {
	index := t.evidence.FindPart(host.Key)
	if index < 0 {
		index = t.evidence.AddPart(host.Key, host.Name)
		t.members = append(t.members, member{peer: f.fetcher.getPeer(host)})
	} else if m := &t.members[index]; m.peer.host != host && host.Index != 0 { // The host has registered since.
		f.fetcher.reserveCredit(m, 0)
		m.peer = f.fetcher.getPeer(host)
	}
	return index
}

// followBreadcrumb adds the host with this name key or address key, unless it is not in the fleet. It asks a new member
// that the feed would reach later.
func (f *finder) followBreadcrumb(t *trace, key model.HostKey) {
	if key == 0 || t.evidence.FindPart(key) >= 0 {
		return
	}
	if host, memberCount := f.tracker.Resolve(key), len(t.members); host != nil && f.addMember(t, host) == memberCount && !f.isFeedFaster() {
		f.requestState(t, memberCount)
	}
}

// requireMember asks a host that is known to hold something of the trace.
func (f *finder) requireMember(t *trace, index int) {
	f.askMember(t, index, true)
	t.members[index].isMatched = true
}

// askOrigin asks a host from which a trigger came. A repeated trigger adds no gap to a finished trace.
func (f *finder) askOrigin(t *trace, source origin) {
	host := f.tracker.GetHost(source.name)
	if index := t.evidence.FindPart(host.Key); source.awaitsFeed && !t.isLoaded {
		if index < 0 || t.members[index].pinID == 0 && !t.members[index].isUnanswered {
			f.expectHost(t, host).awaitsFeed = true
		}
	} else if source.hasRecords || !source.isResumed || index < 0 {
		f.askMember(t, f.addMember(t, host), source.hasRecords || !t.wasFinished && index < 0)
	}
}

// expectHost makes the trace await a report of the host, and sends nothing.
func (f *finder) expectHost(t *trace, host *feed.Host) *member {
	index := f.addMember(t, host)
	m := &t.members[index]
	m.isUnanswered, m.isRequired, m.awaitedSince, m.requestedAt, m.sessionCount = true, true, f.now, f.now, host.SessionCount
	f.fetcher.setStream(t, m, m.offset, m.endOffset)
	return m
}

func (f *finder) askMember(t *trace, index int, isRequired bool) {
	m := &t.members[index]
	if isRequired && !m.isRequired {
		m.isRequired, t.parked = true, nil
	}
	if !m.isUnanswered || m.awaitsFeed {
		f.requestState(t, index)
	}
}

// requestState asks the member for its state as of the trace's latest trigger.
func (f *finder) requestState(t *trace, index int) {
	m := &t.members[index]
	f.fetcher.sendRequest(t, m, f.fetcher.getInlineCredit(), false)
	if !m.isUnanswered || m.awaitsFeed {
		m.isUnanswered, m.awaitsFeed, m.requestedIndex = true, false, t.triggerIndex
	}
	f.fetcher.setStream(t, m, m.offset, m.endOffset)
}

// memberState describes the members of a trace beyond responsiveCount.
type memberState struct {
	// lagWait is the time until no required member that lags is awaited any more.
	lagWait time.Duration
	// isRunning says that a responsive host has an open visit.
	isRunning bool
	// isFetching says that an awaited host has data to send.
	isFetching bool
	// hasMissing says that some member isMissing.
	hasMissing bool
}

// checkMembers repeats the requests that may have been lost.
func (f *finder) checkMembers(t *trace) (state memberState) {
	for index := range t.members {
		m := &t.members[index]
		isRunning := t.evidence.IsRunning() && t.evidence.Parts[index].Flags&manifest.HostRunning != 0
		if !isRunning && !m.isAwaited() {
			continue
		}
		host := m.peer.host
		state.isRunning = state.isRunning || isRunning && host.IsResponsive()
		if m.awaitsFeed && m.sessionCount == host.SessionCount && host.GetAcknowledgedTime() >= t.fedAt {
			m.isUnanswered, m.isRequired, m.awaitsFeed = false, false, false
		} else if f.isRequestLost(m) {
			f.requestState(t, index)
		}
		if f.fetcher.setStream(t, m, m.offset, m.endOffset); m.isMissing() {
			state.hasMissing = true
			if !host.IsResponsive() && host.IsAwaited() {
				state.lagWait, state.isFetching = max(state.lagWait, feed.MaxLag-host.GetLag()), state.isFetching || m.isUnfetched()
			}
		}
	}
	return state
}

func (f *finder) isRequestLost(m *member) bool {
	if !m.isUnanswered && !m.isFetching || !m.peer.host.IsAwaited() {
		return false
	}
	// A host that answers other requests is working through a queue.
	return m.sessionCount != m.peer.host.SessionCount || f.now-max(m.requestedAt, m.peer.answeredAt) >= retryTimeout ||
		f.now-m.requestedAt >= 4*retryTimeout
}
