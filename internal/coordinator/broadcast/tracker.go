// Package broadcast batches the traces whose host set is in doubt into passes, and keeps what each host's reply
// proves. It performs no I/O, reads no clock and is not thread-safe.
//
// A reply to a pass proves that the host received nothing of the unmatched traces between the host's horizon (the time
// of its newest evicted summary) and the time at which the pass was sent, apart from its loss intervals. Replies are
// kept once per pass and sorted, so the cost for one trace depends on the count of doubtful hosts, not on the fleet.
//
// A pass carries a trace's fingerprint only if no recent pass has subscribed the hosts to it. A reply is therefore proof
// only if the tracker has received each reply of that host, to each pass, since a full broadcast. A host with a gap in
// that chain gets a full broadcast of its own with the next pass. See journal/broadcast-subscriptions.md.
//
// All times are real elapsed time on the caller's monotonic clock, because they are compared with ages from hosts.
package broadcast

import (
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// Every host replies to every pass, so the interval grows by baseInterval for each hostsPerInterval hosts.
	baseInterval     = 50 * time.Millisecond
	hostsPerInterval = 1024
	// PassTimeout ends a pass that a few expected hosts have not answered. A later reply still counts as proof.
	PassTimeout = time.Second
	// A pass that lacks more than one reply, plus one for each hostsPerStraggler hosts, runs until ReplyTimeout. The
	// leader or the network is then slow, and ending the pass would make every trace in it examine all those hosts.
	hostsPerStraggler = 32
	// ReplyTimeout is the age of a pass after which replies to it are ignored.
	ReplyTimeout = model.SubscriptionDuration
	// subscriptionTimeout allows for a host whose clock runs faster than the leader's.
	subscriptionTimeout = model.SubscriptionDuration * 15 / 16
	maxTracesPerPass    = 1 << 15
)

// Sender sends broadcasts. The arguments are valid only during the call.
type Sender interface {
	// SendBroadcast sends the message to every connected host.
	SendBroadcast(message *model.Broadcast)
	// SendBroadcastTo sends the message to these hosts only.
	SendBroadcastTo(hosts []model.HostKey, message *model.Broadcast)
}

// Tracker holds the passes of one shard leader.
type Tracker struct {
	shard uint32
	term  uint64

	hosts     []hostState // Indexed by slot.
	slots     map[model.HostKey]int32
	lossOrder []int32 // Slots in descending order of lastLossEnd, if isLossOrderValid.

	isLossOrderValid bool
	fleetHostCount   int // In the latest pass. A host that has left the fleet keeps its slot.
	unsent           []*Pass
	recent           []*Pass // Sent within ReplyTimeout, with consecutive sequences.
	running          []*Pass // Sent and not ended.
	lastSequence     uint64
	lastSentAt       time.Duration
	lastTick         int64
	backlog          int
	fingerprintCount uint64
}

// NewTracker returns a tracker with no pass.
func NewTracker(shard uint32, term uint64) *Tracker {
	return &Tracker{shard: shard, term: term, slots: make(map[model.HostKey]int32)}
}

// Join adds a trace to a pass that is not sent yet, and returns that pass. subscribedAt is NeverSubscribed, or SentAt of
// the latest pass that renewed the trace's subscription. The caller has handled each match of the trace since then.
func (t *Tracker) Join(id model.TraceID, subscribedAt time.Duration) *Pass {
	pass := t.getOpenPass()
	pass.TraceIDs, pass.subscribedAt = append(pass.TraceIDs, id), append(pass.subscribedAt, subscribedAt)
	t.backlog++
	return pass
}

// JoinLastPass adds a trace that needs matches and no proof to a pass that is not sent yet, and returns its sequence.
func (t *Tracker) JoinLastPass(id model.TraceID) uint64 {
	pass := t.getOpenPass()
	pass.lastPassFingerprints = append(pass.lastPassFingerprints, id.Fingerprint())
	t.backlog++
	return pass.Sequence
}

// JoinRecheck is JoinLastPass for the hosts that get a full broadcast with the next pass.
func (t *Tracker) JoinRecheck(id model.TraceID) uint64 {
	t.getOpenPass()
	pass := t.unsent[0]
	pass.recheckFingerprints = append(pass.recheckFingerprints, id.Fingerprint())
	return pass.Sequence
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

// GetFingerprintCount returns the count of fingerprints that were sent to all hosts.
func (t *Tracker) GetFingerprintCount() uint64 { return t.fingerprintCount }

// AdvanceTick reports whether passes are due: some are unsent, and now is in a later multiple of the interval than
// at the previous call. Shards that share a clock therefore share frames.
func (t *Tracker) AdvanceTick(now time.Duration) bool {
	tick := int64(now / (baseInterval * time.Duration(1+t.fleetHostCount/hostsPerInterval)))
	isDue := tick != t.lastTick && len(t.unsent) > 0
	t.lastTick = tick
	return isDue
}

// SendPasses sends each unsent pass. hosts yields every host of the fleet, and whether a pass waits for it.
func (t *Tracker) SendPasses(now time.Duration, hosts iter.Seq2[model.HostKey, bool], sender Sender) {
	for _, pass := range t.unsent {
		pass.SentAt, pass.replies, t.fleetHostCount = now, make([]reply, len(t.hosts)), 0
		var hostsWithGap []model.HostKey
		for key, isExpected := range hosts {
			slot := t.getSlot(key)
			pass.addHost(slot, isExpected)
			t.fleetHostCount++
			if chain := &t.hosts[slot].chain; isExpected && chain.needsFullBroadcast {
				chain.needsFullBroadcast, chain.fullSequence = false, pass.Sequence
				hostsWithGap = append(hostsWithGap, key)
			}
		}
		t.sendPass(pass, hostsWithGap, sender)
		if len(t.recent) > 0 {
			t.recent[len(t.recent)-1].Next = pass
		}
		t.recent, t.running = append(t.recent, pass), append(t.running, pass)
	}
	t.unsent, t.lastSentAt = nil, now
}

func (t *Tracker) sendPass(pass *Pass, hostsWithGap []model.HostKey, sender Sender) {
	pass.selectFingerprints()
	t.fingerprintCount += uint64(len(pass.fingerprints) + len(pass.lastPassFingerprints))
	var subscribed [][]model.Fingerprint
	for _, earlier := range t.recent {
		if len(earlier.fingerprints) > 0 && !pass.RenewsSubscription(earlier.SentAt) {
			subscribed = append(subscribed, earlier.fingerprints)
		}
	}
	message := model.Broadcast{
		Shard: t.shard, Term: t.term, Sequence: pass.Sequence, IsFull: len(subscribed) == 0,
		Fingerprints: pass.fingerprints, LastPassFingerprints: pass.lastPassFingerprints,
	}
	if len(hostsWithGap) > 0 && (!message.IsFull || len(pass.recheckFingerprints) > 0) {
		sender.SendBroadcastTo(hostsWithGap, &model.Broadcast{
			Shard: t.shard, Term: t.term, Sequence: pass.Sequence, IsFull: true,
			Fingerprints: slices.Concat(append(subscribed, pass.fingerprints)...), LastPassFingerprints: pass.recheckFingerprints,
		})
	}
	pass.recheckFingerprints = nil
	sender.SendBroadcast(&message)
}

// RequestFullBroadcast says that messages to or from the host may have been lost. That saves the round trip in which
// its next reply would show the gap.
func (t *Tracker) RequestFullBroadcast(host model.HostKey) {
	if slot, exists := t.slots[host]; exists {
		t.hosts[slot].chain.needsFullBroadcast = true
	}
}

// RecordReply records what a host's reply proves. The caller has handled its matches.
func (t *Tracker) RecordReply(now time.Duration, host model.HostKey, reply *model.BroadcastReply) {
	slot := t.getSlot(host)
	state := &t.hosts[slot]
	followsGap := !state.chain.isContinuedBy(reply)
	isProof := state.chain.addReply(reply)
	if len(t.recent) == 0 || reply.Sequence-t.recent[0].Sequence >= uint64(len(t.recent)) {
		return
	}
	index := reply.Sequence - t.recent[0].Sequence
	if isProof {
		t.recent[index].recordReply(slot, now-reply.Coverage.HistoryAge)
	}
	if followsGap { // The traces of the passes that the host has missed need another pass, so those passes must end.
		for _, pass := range t.recent[:index+1] {
			if pass.Sequence < reply.Sequence || pass.Sequence != state.chain.fullSequence {
				pass.stopExpecting(slot)
			}
		}
	}
	if reply.Sequence > state.sequence {
		state.setLosses(now, reply.Sequence, reply.Coverage.Losses)
		t.isLossOrderValid = t.isLossOrderValid && state.lastLossEnd <= state.sortKey
	}
}

// PopEnded returns a pass that every expected host has answered or that timed out, or nil. The caller may take its
// TraceIDs.
func (t *Tracker) PopEnded(now time.Duration) *Pass {
	for len(t.recent) > 0 && now-t.recent[0].SentAt > ReplyTimeout {
		t.recent[0].fingerprints, t.recent[0] = nil, nil
		t.recent = t.recent[1:]
	}
	for index, pass := range t.running {
		timeout := ReplyTimeout
		if pass.expectedCount <= 1+t.fleetHostCount/hostsPerStraggler {
			timeout = PassTimeout
		}
		if pass.expectedCount == 0 || now-pass.SentAt >= timeout {
			t.running = slices.Delete(t.running, index, index+1)
			t.backlog -= pass.countTraces()
			pass.lastPassFingerprints = nil
			pass.sortReplies()
			return pass
		}
	}
	return nil
}

func (t *Tracker) getOpenPass() *Pass {
	if len(t.unsent) == 0 || t.unsent[len(t.unsent)-1].countTraces() == maxTracesPerPass {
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
		t.hosts = append(t.hosts, newHostState(host))
		t.lossOrder = append(t.lossOrder, slot)
	}
	return slot
}
