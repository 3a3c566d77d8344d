package broadcast

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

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
func (t *Tracker) GetProvenTime(passes iter.Seq[*Pass], host model.HostKey, since time.Duration) time.Duration {
	slot := t.getSlot(host)
	for pass := range passes {
		if reply := pass.getReply(slot); reply.state == replyReceived && reply.horizon <= since {
			since = max(since, pass.SentAt)
		}
	}
	return since
}

// IsUnanswered reports whether the host was in the fleet when one of passes was sent, and has replied to none.
func (t *Tracker) IsUnanswered(host model.HostKey, passes ...*Pass) bool {
	slot, wasRequested := t.getSlot(host), false
	for _, pass := range passes {
		state := pass.getReply(slot).state
		if state == replyReceived {
			return false
		}
		wasRequested = wasRequested || state != replyNotRequested
	}
	return wasRequested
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
