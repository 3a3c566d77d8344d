package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
)

// A pinned span exists only on its host, which may fail while the shard has no majority. So a trigger is accepted only
// once a committed revision holds the spans that the hosts had when it entered the feed (journal/fault-testing.md).

// MaxAcceptanceDelay ends the wait for hosts, after which the outcome of a trigger is unknown. No requester waits longer.
const MaxAcceptanceDelay = 10 * time.Second

// acceptance is a committed trigger that has not been answered.
type acceptance struct {
	requester Requester
	fedAt     time.Duration
}

// acceptanceTimes classifies triggers by the time at which they entered the feed.
type acceptanceTimes struct {
	reportedUntil time.Duration // The hosts that an acceptance waits for have answered the feed.
	dueUntil      time.Duration // The trace holds its spans no longer in the hope that one revision will do.
	overdueUntil  time.Duration // The outcome is unknown, unless the spans are stored.
}

// updateAcceptanceTimes adds the hosts' lag to the time for which spans are held, because extra revisions would add to an overload.
func (e *Engine) updateAcceptanceTimes() {
	if e.now >= e.verifier.graceEndsAt {
		e.overdueUntil = e.now - e.verifier.inputDelay - MaxAcceptanceDelay
	}
	e.reportedUntil = e.tracker.GetReportedTime()
	heldUntil := min(e.now-e.getStatusDelay(), e.reportedUntil-statusTickCount*e.tracker.Tick)
	e.dueUntil = min(max(heldUntil, e.now-maxHoldTime), e.reportedUntil)
}

// getReceivedTime returns the time up to which the trace has everything that an acceptance waits for. It has no queue.
func (e *environment) getReceivedTime(t *trace) time.Duration {
	receivedUntil := e.reportedUntil
	for index := 0; t.collection != nil && index < len(t.members); index++ {
		if m := &t.members[index]; m.peer.host.DelaysAcceptance() {
			reportedUntil := min(e.reportedUntil, m.peer.host.GetReportedTime())
			if receivedUntil = min(receivedUntil, reportedUntil); m.isAwaited() {
				receivedUntil = min(receivedUntil, m.advanceDelivery(reportedUntil))
			}
		}
	}
	if t.collection != nil {
		return receivedUntil
	}
	for _, host := range t.unreportedHosts {
		if host.DelaysAcceptance() {
			receivedUntil = min(receivedUntil, host.GetReportedTime())
		}
	}
	if slices.ContainsFunc(t.undeliveredHosts, (*feed.Host).DelaysAcceptance) {
		return min(receivedUntil, t.writtenUntil)
	}
	return receivedUntil
}

// delivery dates the data of a member whose stream may never end. The host had reported the stream up to dueOffset by dueUntil.
type delivery struct {
	dueOffset                uint64
	dueUntil, deliveredUntil time.Duration
}

// advanceDelivery returns the time up to which the member has delivered all that it had. Its host has reported up to reportedUntil.
func (m *member) advanceDelivery(reportedUntil time.Duration) time.Duration {
	if !m.isUnanswered && m.offset >= m.dueOffset {
		m.delivery = delivery{m.endOffset, reportedUntil, m.dueUntil}
	}
	return m.deliveredUntil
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
	for t.hasAcceptanceUntil(e.overdueUntil) {
		e.effects.AbandonTrigger(popFront(&t.acceptances).requester)
	}
	if len(t.acceptances) > 0 {
		age := e.now - t.acceptances[0].fedAt
		wait := max(e.getStatusDelay()-age, min(age/4, minReviewInterval)) // The wait grows with the lag.
		e.timers.scheduleReview(t, e.now+wait)
	}
}

// listUndeliveredHosts returns the hosts that owe a report or data for which an acceptance waits.
func (c *collection) listUndeliveredHosts() (hosts []*feed.Host) {
	for index := range c.members {
		if m := &c.members[index]; m.isMissing() && m.peer.host.DelaysAcceptance() {
			hosts = append(hosts, m.peer.host)
		}
	}
	return hosts
}

// listUnreportedHosts returns the hosts of the members that have not answered the feed for every waiting trigger.
func (t *trace) listUnreportedHosts() (hosts []*feed.Host) {
	for index := 0; len(t.acceptances) > 0 && index < len(t.members); index++ {
		if host := t.members[index].peer.host; host.GetReportedTime() < t.acceptances[len(t.acceptances)-1].fedAt {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
