package generator

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/service"
	"github.com/dalmora-pay/retrace/sdk"
)

type trigger struct {
	traceID  sdk.TraceID
	phase    *scenario.Phase
	key      ledger.Key
	time     time.Duration
	host     int
	killTime time.Duration // Of the process of its visit.
}

// submitTriggers submits the triggers of the first tickCount ticks. It groups them by host, so that the library sends
// those of one host in one write.
func (w *worker) submitTriggers(tickCount int) {
	due := w.dueTriggers[:0]
	for w.triggers.nextTick < tickCount {
		w.triggers.drainTick(func(triggers []trigger) { due = append(due, triggers...) })
	}
	w.dueTriggers = due
	slices.SortFunc(due, func(a, b trigger) int { return cmp.Compare(a.host, b.host) })
	for len(due) > 0 {
		count := 1
		for count < len(due) && due[count].host == due[0].host {
			count++
		}
		w.submitHostTriggers(w.hosts[due[0].host], due[:count])
		due = due[count:]
	}
}

func (w *worker) submitHostTriggers(h *host, due []trigger) {
	firstTime := due[0].time
	w.hostTriggers = w.hostTriggers[:0]
	for _, next := range due {
		firstTime = min(firstTime, next.time)
		w.hostTriggers = append(w.hostTriggers, service.Trigger{TraceID: next.traceID, Name: next.phase.Name, Key: next.key})
	}
	h.process.SubmitTriggers(w.hostTriggers, firstTime)
	now := w.getTime()
	for _, submitted := range due {
		w.traffic.Triggers.AddSamples(now-submitted.time, 1)
	}
	w.submittedCount.Add(int64(len(due)))
}

// RecordAnswer records the answer to a trigger that was not scheduled before firstTime.
func (o *observer) RecordAnswer(key ledger.Key, answer ledger.Answer, firstTime time.Duration) {
	if o.hasEnded.Load() {
		return
	}
	delay := o.getTime() - firstTime
	o.answers.RecordAnswer(key, answer, delay)
	if o.options.OnAnswer != nil {
		o.options.OnAnswer(key, answer, delay)
	}
	if answer.IsAccepted() {
		o.acceptedCount.Add(1)
	} else {
		o.refusedCount.Add(1)
	}
}
