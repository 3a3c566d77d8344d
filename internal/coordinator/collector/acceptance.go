package collector

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// acceptTriggers answers the committed triggers whose keys the gateways have written and whose spans are stored.
func (l *eventLoop) acceptTriggers() {
	settledAt := l.tracker.GetSettledTime()
	l.unaccepted = slices.DeleteFunc(l.unaccepted, func(batch *triggerBatch) bool {
		mayBeStored := batch.commitCount != l.commitCount && batch.fedAt <= l.engine.GetReportedTime()
		if batch.fedAt <= settledAt && (mayBeStored || l.engine.IsAcceptanceDue(l.now, batch.fedAt)) {
			batch.commitCount = l.commitCount
			l.acceptStored(batch)
		}
		return len(batch.waiters) == 0
	})
}

// acceptStored leaves in batch only the triggers that must wait.
func (l *eventLoop) acceptStored(batch *triggerBatch) {
	var name string
	var nameCount, waitingCount int
	for index, submission := range batch.submissions {
		switch {
		case submission.Trigger.Name == "": // It has no waiter.
		case !l.engine.PrepareAcceptance(l.now, submission.TraceID, batch.fedAt):
			batch.submissions[waitingCount], batch.waiters[waitingCount] = submission, batch.waiters[index]
			waitingCount++
		default:
			if submission.Trigger.Name != name {
				l.countAccepted(name, nameCount)
				name, nameCount = submission.Trigger.Name, 0
			}
			nameCount++
			batch.waiters[index].sendOutcome(wire.Paced, model.OutcomeAccepted)
		}
	}
	batch.submissions, batch.waiters = batch.submissions[:waitingCount], batch.waiters[:waitingCount]
	l.countAccepted(name, nameCount)
}

func (l *eventLoop) countAccepted(name string, count int) {
	if count > 0 {
		l.options.Metrics.countTriggers(name, model.OutcomeAccepted, count)
	}
}

// abandonTriggers answers the committed triggers at the end of the term. The next leader finishes them.
func (l *eventLoop) abandonTriggers() {
	for _, batch := range l.unaccepted {
		batch.sendOutcome(wire.Paced, model.OutcomeUnknown)
	}
}
