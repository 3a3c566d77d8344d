package traversal

import "time"

const (
	// A status is overdue from overdueStatusDelay after the export wait.
	overdueStatusDelay = 3 * time.Second
	// In a storm, overdue statuses lower the count of a shard's traces by at most this rate, after a burst.
	maxShrinkPerSecond = 5000
	maxShrinkBurst     = 2048
	// postponementMargin is the least time from a postponed review to the trace's deadline or the end of the hosts' watch.
	postponementMargin = 2 * time.Second
)

// statusPacer spreads the statuses that become final together when a lagging host catches up. Their spans are stored, so
// they must not take the time of new triggers (journal/traversal-overload.md).
type statusPacer struct {
	minTraceCount float64
	updatedAt     time.Duration
}

func (p *statusPacer) updateLimit(now time.Duration, traceCount int) {
	p.minTraceCount = max(p.minTraceCount-maxShrinkPerSecond*(now-p.updatedAt).Seconds(), float64(traceCount-maxShrinkBurst))
	p.updatedAt = now
}

// shouldPostponeStatus reports whether a parked trace that awaits only the feed skips a review.
func (e *Engine) shouldPostponeStatus(t *trace) bool {
	isOverdue := e.now > t.facts.End+e.tracker.GetExportWait()+overdueStatusDelay
	return isOverdue && e.tracker.Tick > minBusyTick && float64(len(e.traces)) <= e.statusPacer.minTraceCount &&
		e.now+maxReviewInterval+postponementMargin < min(e.verifier.getDeadline(t), t.fedAt+e.tracker.GetLateWindow())
}
