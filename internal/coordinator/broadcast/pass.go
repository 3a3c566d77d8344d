package broadcast

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Pass is one broadcast message and the replies to it.
type Pass struct {
	Sequence uint64
	SentAt   time.Duration
	TraceIDs []model.TraceID // Those from Tracker.Join.
	Next     *Pass           // The pass that was sent after this one, or nil.
	// ShortestHistory is the lowest history age among the replies. It is set when the pass ends.
	ShortestHistory time.Duration

	// subscribedAt has the time of the latest subscription for each of TraceIDs. It is nil once the pass is sent.
	subscribedAt         []time.Duration
	fingerprints         []model.Fingerprint // Those that this pass subscribes. They are kept while it is recent.
	lastPassFingerprints []model.Fingerprint
	recheckFingerprints  []model.Fingerprint // Only for the hosts that get a full broadcast.

	replies       []reply      // Indexed by slot.
	order         []orderEntry // In descending order of horizon, so unanswered hosts are first.
	expectedCount int
	// sortedExpectedCount is expectedCount at the last sort. Late replies sort again each time that it halves.
	sortedExpectedCount int
}

type replyState uint8

const (
	replyNotRequested replyState = iota
	replyExpected
	replyNotExpected
	replyReceived
)

type reply struct {
	state   replyState
	horizon time.Duration
}

type orderEntry struct {
	horizon time.Duration
	slot    int32
}

// ExpectsReplies reports whether a host that was responsive when the pass was sent has not replied.
func (p *Pass) ExpectsReplies() bool { return p.expectedCount > 0 }

// NeverSubscribed is the subscription time of a trace that has been in no pass.
const NeverSubscribed = -model.UnlimitedAge

// RenewsSubscription reports whether the sent pass includes the fingerprint of a trace that joined it with subscribedAt.
func (p *Pass) RenewsSubscription(subscribedAt time.Duration) bool {
	return p.SentAt-subscribedAt > subscriptionTimeout
}

func (p *Pass) countTraces() int { return len(p.TraceIDs) + len(p.lastPassFingerprints) }

func (p *Pass) selectFingerprints() {
	for index, subscribedAt := range p.subscribedAt {
		if p.RenewsSubscription(subscribedAt) {
			p.fingerprints = append(p.fingerprints, p.TraceIDs[index].Fingerprint())
		}
	}
	p.subscribedAt = nil
}

func (p *Pass) getReply(slot int32) reply {
	if int(slot) >= len(p.replies) {
		return reply{}
	}
	return p.replies[slot]
}

func (p *Pass) setReply(slot int32, value reply) {
	for int(slot) >= len(p.replies) {
		p.replies = append(p.replies, reply{})
	}
	p.replies[slot] = value
}

func (p *Pass) addHost(slot int32, isExpected bool) {
	state := replyNotExpected
	if isExpected {
		state = replyExpected
		p.expectedCount++
	}
	p.setReply(slot, reply{state: state, horizon: model.UnlimitedAge})
}

func (p *Pass) stopExpecting(slot int32) {
	if p.getReply(slot).state == replyExpected {
		p.replies[slot].state = replyNotExpected
		p.expectedCount--
	}
}

func (p *Pass) recordReply(slot int32, horizon time.Duration) {
	if p.stopExpecting(slot); p.getReply(slot).state != replyReceived {
		p.setReply(slot, reply{state: replyReceived, horizon: horizon})
	}
	if p.expectedCount < p.sortedExpectedCount && p.expectedCount <= p.sortedExpectedCount/2 {
		p.sortReplies()
	}
}

func (p *Pass) sortReplies() {
	p.ShortestHistory, p.sortedExpectedCount = model.UnlimitedAge, p.expectedCount
	p.order = make([]orderEntry, 0, len(p.replies))
	for slot, reply := range p.replies {
		if reply.state != replyNotRequested {
			p.order = append(p.order, orderEntry{reply.horizon, int32(slot)})
		}
		if reply.state == replyReceived {
			p.ShortestHistory = min(p.ShortestHistory, p.SentAt-reply.horizon)
		}
	}
	slices.SortFunc(p.order, func(a, b orderEntry) int { return cmp.Compare(b.horizon, a.horizon) })
}
