package traversal

import (
	"slices"
	"time"
)

// A pinned span exists only on its host, which may fail while the shard has no majority. So a trigger is accepted only
// once a committed revision holds the spans that the hosts had when it entered the feed (journal/fault-testing.md).

// MaxAcceptanceDelay ends the wait for hosts. The wait for the commit of what the leader has received has no limit.
const MaxAcceptanceDelay = 3 * time.Second

// acceptance is a committed trigger that has not been answered.
type acceptance struct {
	requester Requester
	fedAt     time.Duration
}

// acceptanceTimes classifies triggers by the time at which they entered the feed.
type acceptanceTimes struct {
	reportedUntil time.Duration // The hosts that an acceptance waits for have answered the feed.
	dueUntil      time.Duration // The trace holds its spans no longer in the hope that one revision will do.
	overdueUntil  time.Duration // The acceptance waits for no host.
}

// updateAcceptanceTimes adds the hosts' lag to the time for which spans are held, because extra revisions would add to an overload.
func (e *Engine) updateAcceptanceTimes() {
	if e.now >= e.verifier.graceEndsAt {
		e.overdueUntil = e.now - e.verifier.inputDelay - MaxAcceptanceDelay
	}
	e.reportedUntil = min(max(e.tracker.GetAnsweredTime(), e.overdueUntil), e.tracker.GetSettledTime())
	heldUntil := min(e.now-e.getStatusDelay(), e.reportedUntil-statusTickCount*e.tracker.Tick)
	e.dueUntil = min(max(heldUntil, e.now-MaxAcceptanceDelay), e.reportedUntil)
}

// getReceivedTime returns the time up to which the trace has everything that an acceptance waits for. It has no queue.
func (e *environment) getReceivedTime(t *trace) time.Duration {
	if t.collection != nil && t.awaitsHost() {
		return min(e.reportedUntil, e.overdueUntil)
	}
	return e.reportedUntil
}

// hasAcceptanceUntil reports whether a trigger that entered the feed by fedAt awaits its answer.
func (t *trace) hasAcceptanceUntil(fedAt time.Duration) bool {
	return len(t.acceptances) > 0 && t.acceptances[0].fedAt <= fedAt
}

// acceptTriggers answers the triggers that entered the feed by storedUntil.
func (e *environment) acceptTriggers(t *trace, storedUntil time.Duration) {
	for t.hasAcceptanceUntil(storedUntil) {
		e.effects.AcceptTrigger(popFront(&t.acceptances).requester)
	}
}

// reviewAcceptances answers the triggers of a trace that has nothing to store, and sets its timer for the others.
func (e *Engine) reviewAcceptances(t *trace) {
	if len(t.acceptances) == 0 || t.state != stateWaiting && t.state != stateFinished { // A load or a commit reviews them.
		return
	}
	if !t.queue.isOpen && (t.collection == nil || t.heldBytes == 0) {
		e.acceptTriggers(t, e.getReceivedTime(t))
	}
	if len(t.acceptances) > 0 {
		age := e.now - t.acceptances[0].fedAt
		wait := max(e.getStatusDelay()-age, min(age/4, minReviewInterval)) // The wait grows with the lag.
		if age < MaxAcceptanceDelay {
			wait = min(wait, MaxAcceptanceDelay-age)
		}
		e.timers.scheduleReview(t, e.now+wait)
	}
}

// awaitsHost reports whether a host that may still answer owes a report or data.
func (c *collection) awaitsHost() bool {
	return slices.ContainsFunc(c.members, func(m member) bool { return m.isAwaited() && m.peer.host.IsAwaited() })
}
