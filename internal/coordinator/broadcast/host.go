package broadcast

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// hostState holds the chain of a host's replies, and the loss intervals of the latest one.
type hostState struct {
	key         model.HostKey
	chain       replyChain
	sequence    uint64
	receivedAt  time.Duration
	losses      []model.LossInterval
	lastLossEnd time.Duration
	sortKey     time.Duration // At least lastLossEnd while the loss order is valid.
}

func newHostState(key model.HostKey) hostState {
	return hostState{
		key: key, chain: replyChain{needsFullBroadcast: true}, lastLossEnd: -model.UnlimitedAge, sortKey: -model.UnlimitedAge,
	}
}

func (h *hostState) setLosses(now time.Duration, sequence uint64, losses []model.LossInterval) {
	h.sequence, h.receivedAt, h.losses = sequence, now, append(h.losses[:0], losses...)
	h.lastLossEnd = -model.UnlimitedAge
	for _, loss := range losses {
		h.lastLossEnd = max(h.lastLossEnd, now-loss.EndAge)
	}
}

// replyChain is a reply to a full broadcast and the replies that followed it, with no reply and no pass left out. The
// replies of a chain together list each subscribed trace that the host held at its start or has received since.
type replyChain struct {
	sequence, number   uint64 // Of the last reply in the chain.
	fullSequence       uint64 // Of the latest pass that was sent because of needsFullBroadcast.
	needsFullBroadcast bool
}

func (c *replyChain) isContinuedBy(reply *model.BroadcastReply) bool {
	return c.number != 0 && reply.Number == c.number+1 && (reply.Sequence == c.sequence || reply.Sequence == c.sequence+1)
}

// addReply reports whether the reply starts or continues a chain.
func (c *replyChain) addReply(reply *model.BroadcastReply) bool {
	if !reply.IsFull && !c.isContinuedBy(reply) {
		c.needsFullBroadcast = c.needsFullBroadcast || reply.Sequence > max(c.sequence, c.fullSequence)
		return false
	}
	if reply.Sequence >= c.sequence {
		c.sequence, c.number = reply.Sequence, reply.Number
	}
	return true
}
