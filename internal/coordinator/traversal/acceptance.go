package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A pinned span exists only on its host, which may fail while the shard has no majority. So a trigger is accepted only
// once a committed revision holds the spans that the hosts had when it entered the feed (journal/fault-testing.md).

// MaxAcceptanceDelay ends the wait for hosts. The wait for the commit of what the leader has received has no limit.
const MaxAcceptanceDelay = 3 * time.Second

// PrepareAcceptance reports whether the trigger that entered the feed at fedAt may be accepted. It ends the trace's hold
// of its spans if that alone delays the acceptance. fedAt must not exceed feed.Tracker.GetSettledTime.
func (e *Engine) PrepareAcceptance(now time.Duration, id model.TraceID, fedAt time.Duration) bool {
	if e.now = now; e.reportedUntil < fedAt {
		return false
	}
	t := e.traces[id]
	if t != nil && t.writtenUntil < fedAt && !t.isStoreDue && e.IsAcceptanceDue(now, fedAt) {
		t.isStoreDue = true
		e.reviewTrace(t)
	}
	if t == nil || t.storedUntil >= fedAt {
		return true
	}
	if t.state != stateWaiting || t.queue != nil || t.collection != nil && (t.heldBytes > 0 || e.overdueUntil < fedAt && t.awaitsHost()) {
		return false
	}
	t.isStoreDue = false
	return true
}

// GetReportedTime returns the time up to which the hosts that an acceptance waits for have answered the feed.
func (e *Engine) GetReportedTime() time.Duration { return e.reportedUntil }

// IsAcceptanceDue reports whether a trigger has waited so long that its trace must stop holding its spans. The hosts' lag adds to that
// time, because extra revisions would add to an overload.
func (e *Engine) IsAcceptanceDue(now, fedAt time.Duration) bool {
	return now-fedAt >= MaxAcceptanceDelay || now-fedAt >= e.getStatusDelay() && e.reportedUntil >= fedAt+statusTickCount*e.tracker.Tick
}

// awaitsHost reports whether a host that may still answer owes a report or data.
func (c *collection) awaitsHost() bool {
	return slices.ContainsFunc(c.members, func(m member) bool { return m.isAwaited() && m.peer.host.IsAwaited() })
}
