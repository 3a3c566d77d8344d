package collector

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// This file answers committed triggers.

// acceptanceRun counts consecutive acceptances of one trigger name, which share one update of the metric.
type acceptanceRun struct {
	name  string
	count int
}

// AnswerTrigger implements collect.Effects.
func (l *eventLoop) AnswerTrigger(requester collect.Requester, outcome model.Outcome) {
	recipient := requester.(*waiter)
	if outcome.IsAccepted() {
		if recipient.name != l.accepted.name {
			l.countAccepted()
			l.accepted.name = recipient.name
		}
		l.accepted.count++
	}
	if recipient.name != "" && time.Since(time.UnixMicro(recipient.admittedAtUnixMicro)) >= model.SlowAnswerDelay {
		l.options.Metrics.slowAnswers.Inc()
	}
	if outcome == model.OutcomeAcceptedUnstored {
		l.options.Metrics.unstoredAnswers.Inc()
	}
	recipient.sendOutcome(wire.Paced, outcome)
}

func (l *eventLoop) countAccepted() {
	if l.accepted.name != "" {
		l.options.Metrics.countTriggers(l.accepted.name, model.OutcomeAccepted, l.accepted.count)
	}
	l.accepted = acceptanceRun{}
}

// removeAnswered removes the batches in which no trigger waits.
func (l *eventLoop) removeAnswered() {
	l.countAccepted()
	l.unaccepted = slices.DeleteFunc(l.unaccepted, func(batch *triggerBatch) bool {
		for len(batch.waiters) > 0 && batch.waiters[0].name == "" {
			batch.waiters = batch.waiters[1:]
		}
		return len(batch.waiters) == 0
	})
}

// abandonTriggers answers the committed triggers at the end of the term. The next leader finishes them.
func (l *eventLoop) abandonTriggers() {
	l.countAccepted()
	for _, batch := range l.unaccepted {
		batch.sendOutcome(wire.Paced, model.OutcomeUnknown)
	}
}
