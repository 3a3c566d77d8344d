// Package broadcast batches the traces whose host set is in doubt into passes, and keeps what each host's reply
// proves. It performs no I/O, reads no clock and is not thread-safe.
//
// A reply to a pass proves that the host received nothing of the unmatched traces between the host's horizon (the time
// of its newest evicted summary) and the time at which the pass was sent, apart from its loss intervals. Replies are
// kept once per pass and sorted, so the cost for one trace depends on the count of doubtful hosts, not on the fleet.
//
// All times are real elapsed time on the caller's monotonic clock, because they are compared with ages from hosts.
package broadcast

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// Every host replies to every pass, so the interval grows by baseInterval for each hostsPerInterval hosts.
	baseInterval     = 50 * time.Millisecond
	hostsPerInterval = 512
	// PassTimeout ends a pass that a few expected hosts have not answered. A later reply still counts as proof.
	PassTimeout = time.Second
	// A pass that lacks more than one reply, plus one for each hostsPerStraggler hosts, runs until ReplyTimeout. The
	// leader or the network is then slow, and ending the pass would make every trace in it examine all those hosts.
	hostsPerStraggler = 32
	// ReplyTimeout is the age of a pass after which replies to it are ignored.
	ReplyTimeout    = 8 * time.Second
	maxFingerprints = 1 << 15
)

// Tracker holds the passes of one shard leader.
type Tracker struct {
	hosts     []hostState // Indexed by slot.
	slots     map[model.HostKey]int32
	lossOrder []int32 // Slots in descending order of lastLossEnd, if isLossOrderValid.

	isLossOrderValid bool
	unsent           []*Pass
	recent           []*Pass // Sent within ReplyTimeout, with consecutive sequences.
	running          []*Pass // Sent and not ended.
	lastSequence     uint64
	lastSentAt       time.Duration
	lastTick         int64
	backlog          int
	fingerprints     []model.Fingerprint
}

// NewTracker returns a tracker with no pass.
func NewTracker() *Tracker { return &Tracker{slots: make(map[model.HostKey]int32)} }

// Join adds a trace to a pass that is not sent yet, and returns that pass.
func (t *Tracker) Join(id model.TraceID) *Pass {
	pass := t.getOpenPass()
	pass.TraceIDs = append(pass.TraceIDs, id)
	t.backlog++
	return pass
}

// RefreshLosses schedules a pass, possibly empty, unless one was sent within PassTimeout. Its replies update the loss
// intervals that FindLoss reads.
func (t *Tracker) RefreshLosses(now time.Duration) {
	if now-t.lastSentAt >= PassTimeout {
		t.getOpenPass()
	}
}

// GetNextSequence returns the lowest sequence that is not sent yet.
func (t *Tracker) GetNextSequence() uint64 { return t.lastSequence + 1 - uint64(len(t.unsent)) }

// GetBacklog returns the count of traces in passes that have not ended.
func (t *Tracker) GetBacklog() int { return t.backlog }

// AdvanceTick reports whether passes are due: some are unsent, and now is in a later multiple of the interval than
// at the previous call. Shards that share a clock therefore share frames.
func (t *Tracker) AdvanceTick(now time.Duration) bool {
	tick := int64(now / (baseInterval * time.Duration(1+len(t.hosts)/hostsPerInterval)))
	isDue := tick != t.lastTick && len(t.unsent) > 0
	t.lastTick = tick
	return isDue
}

// SendPasses calls send for each unsent pass. hosts yields every host of the fleet, and whether a pass waits for it.
func (t *Tracker) SendPasses(now time.Duration, hosts iter.Seq2[model.HostKey, bool], send func(sequence uint64, fingerprints []model.Fingerprint)) {
	for _, pass := range t.unsent {
		pass.SentAt = now
		pass.replies = make([]reply, len(t.hosts))
		for key, isExpected := range hosts {
			pass.addHost(t.getSlot(key), isExpected)
		}
		t.fingerprints = t.fingerprints[:0]
		for _, id := range pass.TraceIDs {
			t.fingerprints = append(t.fingerprints, id.Fingerprint())
		}
		send(pass.Sequence, t.fingerprints)
	}
	t.recent, t.running = append(t.recent, t.unsent...), append(t.running, t.unsent...)
	t.unsent, t.lastSentAt = nil, now
}

// RecordReply records the coverage in a host's reply to the pass with this sequence.
func (t *Tracker) RecordReply(now time.Duration, host model.HostKey, sequence uint64, coverage model.Coverage) {
	if len(t.recent) == 0 || sequence-t.recent[0].Sequence >= uint64(len(t.recent)) {
		return
	}
	slot := t.getSlot(host)
	t.recent[sequence-t.recent[0].Sequence].recordReply(slot, now-coverage.HistoryAge)
	if state := &t.hosts[slot]; sequence > state.sequence {
		state.setLosses(now, sequence, coverage.Losses)
		t.isLossOrderValid = t.isLossOrderValid && state.lastLossEnd <= state.sortKey
	}
}

// PopEnded returns a pass that every expected host has answered or that timed out, or nil. The caller may take its
// TraceIDs.
func (t *Tracker) PopEnded(now time.Duration) *Pass {
	for len(t.recent) > 0 && now-t.recent[0].SentAt > ReplyTimeout {
		t.recent[0] = nil
		t.recent = t.recent[1:]
	}
	for index, pass := range t.running {
		timeout := ReplyTimeout
		if pass.expectedCount <= 1+len(pass.replies)/hostsPerStraggler {
			timeout = PassTimeout
		}
		if pass.expectedCount == 0 || now-pass.SentAt >= timeout {
			t.running = slices.Delete(t.running, index, index+1)
			t.backlog -= len(pass.TraceIDs)
			pass.sortReplies()
			return pass
		}
	}
	return nil
}

// ListUnprovenHosts yields every host for which the ended passes may lack proof from since on: GetProvenTime is before the last
// pass, or FindLoss finds an interval after lossesSince. It may yield other hosts too, and one host several times.
func (t *Tracker) ListUnprovenHosts(passes []*Pass, since, lossesSince time.Duration) iter.Seq[model.HostKey] {
	return func(yield func(model.HostKey) bool) {
		provenTime := since
		for _, pass := range passes {
			for _, entry := range pass.order {
				if entry.horizon <= provenTime {
					break
				}
				if !yield(t.hosts[entry.slot].key) {
					return
				}
			}
			provenTime = max(provenTime, pass.SentAt)
		}
		t.sortLosses()
		for _, slot := range t.lossOrder {
			if t.hosts[slot].sortKey <= lossesSince || !yield(t.hosts[slot].key) {
				return
			}
		}
	}
}

// GetProvenTime returns the time up to which the host's replies to passes cover the time from since on without a gap.
func (t *Tracker) GetProvenTime(passes []*Pass, host model.HostKey, since time.Duration) time.Duration {
	slot := t.getSlot(host)
	for _, pass := range passes {
		if reply := pass.getReply(slot); reply.state == replyReceived && reply.horizon <= since {
			since = max(since, pass.SentAt)
		}
	}
	return since
}

// IsUnanswered reports whether the host was in the fleet when the pass was sent, and has not replied.
func (t *Tracker) IsUnanswered(pass *Pass, host model.HostKey) bool {
	state := pass.getReply(t.getSlot(host)).state
	return state == replyExpected || state == replyNotExpected
}

// IsReplyExpected reports whether the host was responsive when the pass was sent, and has not replied.
func (t *Tracker) IsReplyExpected(pass *Pass, host model.HostKey) bool {
	return pass.getReply(t.getSlot(host)).state == replyExpected
}

// LossFilter selects the loss intervals that concern a trace.
type LossFilter struct {
	Since       time.Duration
	IncludeOTLP bool // Include intervals that concern only the OTLP receiver.
	// IgnoreStart excludes the time before the host's incarnation.
	IgnoreStart bool
}

// FindLoss returns the reason of a matching loss interval in the host's latest reply, or the empty reason.
func (t *Tracker) FindLoss(host model.HostKey, filter LossFilter) model.Reason {
	var reason model.Reason
	state := &t.hosts[t.getSlot(host)]
	for _, loss := range state.losses {
		isStart := loss.Reason == model.ReasonBufferLost && loss.StartAge >= model.UnlimitedAge
		isExcluded := isStart && filter.IgnoreStart || loss.OTLPOnly && !filter.IncludeOTLP
		if !isExcluded && state.receivedAt-loss.EndAge > filter.Since && reason != model.ReasonBufferLost {
			reason = loss.Reason
		}
	}
	return reason
}

func (t *Tracker) getOpenPass() *Pass {
	if len(t.unsent) == 0 || len(t.unsent[len(t.unsent)-1].TraceIDs) == maxFingerprints {
		t.lastSequence++
		t.unsent = append(t.unsent, &Pass{Sequence: t.lastSequence})
	}
	return t.unsent[len(t.unsent)-1]
}

func (t *Tracker) getSlot(host model.HostKey) int32 {
	slot, exists := t.slots[host]
	if !exists {
		slot = int32(len(t.hosts))
		t.slots[host] = slot
		t.hosts = append(t.hosts, hostState{key: host, lastLossEnd: -model.UnlimitedAge, sortKey: -model.UnlimitedAge})
		t.lossOrder = append(t.lossOrder, slot)
	}
	return slot
}

func (t *Tracker) sortLosses() {
	if t.isLossOrderValid {
		return
	}
	// Network delay moves the computed end of one interval with every reply. The slack keeps the order valid.
	const slack = 100 * time.Millisecond
	for slot := range t.hosts {
		t.hosts[slot].sortKey = t.hosts[slot].lastLossEnd + slack
	}
	slices.SortFunc(t.lossOrder, func(a, b int32) int { return cmp.Compare(t.hosts[b].sortKey, t.hosts[a].sortKey) })
	t.isLossOrderValid = true
}

// hostState holds the loss intervals of a host's latest reply.
type hostState struct {
	key         model.HostKey
	sequence    uint64
	receivedAt  time.Duration
	losses      []model.LossInterval
	lastLossEnd time.Duration
	sortKey     time.Duration // At least lastLossEnd while the loss order is valid.
}

func (h *hostState) setLosses(now time.Duration, sequence uint64, losses []model.LossInterval) {
	h.sequence, h.receivedAt, h.losses = sequence, now, append(h.losses[:0], losses...)
	h.lastLossEnd = -model.UnlimitedAge
	for _, loss := range losses {
		h.lastLossEnd = max(h.lastLossEnd, now-loss.EndAge)
	}
}
