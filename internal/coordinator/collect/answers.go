package collect

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A trigger is answered as stored once a committed revision holds what the current hosts had when it entered the feed. A host that is
// not current delays that only if the trace may be on it.

const (
	// maxAnswerDelay is the time after which a trigger is answered although its spans are not stored.
	maxAnswerDelay = 1500 * time.Millisecond
	// MaxAcceptanceDelay ends the wait for the gateways, after which the outcome of a trigger is unknown. No requester waits longer.
	MaxAcceptanceDelay = 10 * time.Second
	// answerInterval is the time between two checks of the hosts that an answer waits for.
	answerInterval = 25 * time.Millisecond
)

// delivery says which hosts may hold a span that the trace's records lack.
type delivery struct {
	// hosts are those to which a record or a trigger refers, and that had not answered the latest key.
	hosts []*feed.Host
	// mayBeOnAnyHost says that a record refers to something absent on an unknown host.
	mayBeOnAnyHost bool
	isUndelivered  bool // A host has reported spans that it has not sent.
	// writtenUntil is the result of getStoredTime for the revision in flight.
	writtenUntil time.Duration
}

// describeDelivery sets t.delivery for a trace with these gaps.
func (e *Engine) describeDelivery(t *trace, gaps []manifest.Missing) {
	d := &t.delivery
	*d = delivery{hosts: d.hosts[:0]}
	if len(t.submissions) == 0 {
		return
	}
	addHost := func(host *feed.Host) {
		if host != nil && !host.HasLeft && host.GetReportedTime() < t.fedAt {
			d.hosts = append(d.hosts, host)
		}
	}
	for index := range t.members {
		d.isUndelivered = d.isUndelivered || t.members[index].isAwaited()
		addHost(t.members[index].getHost())
	}
	for _, waiting := range t.submissions {
		if waiting.requester != nil && !waiting.FromCoordinator {
			addHost(e.tracker.Resolve(model.HashHostName(waiting.Host)))
		}
	}
	d.mayBeOnAnyHost = slices.ContainsFunc(gaps, func(gap manifest.Missing) bool {
		return gap.Cause.IsOnUnknownHost() || gap.Cause == manifest.CauseNoSpan
	})
}

// getStoredTime returns the time up to which the trace's records have all that its hosts held. It requires an empty queue.
func (e *Engine) getStoredTime(t *trace) time.Duration {
	if t.delivery.isUndelivered {
		return never
	}
	until := e.tracker.GetCollectedTime()
	if t.delivery.mayBeOnAnyHost {
		until = min(until, e.tracker.GetReportedTime())
	}
	for _, host := range t.delivery.hosts {
		until = min(until, host.GetReportedTime())
	}
	return until
}

func (e *Engine) answerSubmission(waiting *submission, outcome model.Outcome) {
	if waiting.requester != nil {
		e.effects.AnswerTrigger(waiting.requester, outcome)
		waiting.requester = nil
	}
}

// answerStored answers the written triggers that entered the feed by storedUntil, and forgets those that have their answer.
func (e *Engine) answerStored(t *trace, storedUntil time.Duration) {
	t.submissions = slices.DeleteFunc(t.submissions, func(waiting *submission) bool {
		if waiting.progress == submissionWritten && waiting.fedAt <= storedUntil {
			e.answerSubmission(waiting, model.OutcomeAccepted)
		}
		return waiting.progress == submissionWritten && waiting.requester == nil
	})
}

// answerOverdue answers the triggers that have waited for maxAnswerDelay, once the responsive hosts have pinned them.
func (e *Engine) answerOverdue() {
	for len(e.unanswered) > 0 {
		switch waiting := e.unanswered[0]; {
		case waiting.requester == nil:
		case e.now < waiting.answerAt:
			return
		case waiting.fedAt <= e.tracker.GetAnsweredTime():
			e.answerSubmission(waiting, model.OutcomeAcceptedUnstored)
		case e.now-e.inputDelay >= waiting.answerAt-maxAnswerDelay+MaxAcceptanceDelay:
			e.answerSubmission(waiting, model.OutcomeUnknown)
		default:
			return
		}
		popFront(&e.unanswered)
	}
}

// HandlePause says that the leader has not run for duration, so the hosts get time to be heard before any timeout.
func (e *Engine) HandlePause(duration time.Duration) {
	e.tracker.HandlePause(duration)
	for _, waiting := range e.unanswered {
		waiting.answerAt += min(duration, maxAnswerDelay)
	}
}
