package generator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/sdk"
)

type trigger struct {
	traceID sdk.TraceID
	phase   *scenario.Phase
	key     ledger.Key
	time    time.Duration
	host    int
}

// submitTriggers submits the triggers of the first tickCount ticks. It groups them by host, so that the library sends
// those of one host in one write.
func (w *worker) submitTriggers(tickCount int) {
	due := w.dueTriggers[:0]
	for w.triggers.nextTick < tickCount {
		w.triggers.drainTick(func(triggers []trigger) { due = append(due, triggers...) })
	}
	if len(due) == 0 {
		return
	}
	firstTime := slices.MinFunc(due, func(a, b trigger) int { return cmp.Compare(a.time, b.time) }).time
	callback := func(_ sdk.TraceID, token uint64, err error) { w.recordAnswer(ledger.Key(token), firstTime, err) }
	slices.SortFunc(due, func(a, b trigger) int { return cmp.Compare(a.host, b.host) })
	for _, next := range due {
		w.hosts[next.host].provider.SubmitTrigger(next.traceID, next.phase.Name, uint64(next.key), callback)
	}
	now := w.clock.GetTime()
	for _, submitted := range due {
		w.traffic.Triggers.AddSamples(now-submitted.time, 1)
	}
	w.submittedCount.Add(int64(len(due)))
	w.dueTriggers = due
}

// recordAnswer records the answer to a trigger that was not scheduled before firstTime.
func (g *Generator) recordAnswer(key ledger.Key, firstTime time.Duration, err error) {
	if g.hasEnded.Load() {
		return
	}
	answer, counter := ledger.Unavailable, &g.refusedCount
	switch {
	case err == nil:
		answer, counter = ledger.Accepted, &g.acceptedCount
	case errors.Is(err, sdk.ErrOverloaded):
		answer = ledger.Overloaded
	case errors.Is(err, sdk.ErrStorageFull):
		answer = ledger.StorageFull
	}
	delay := g.getTime() - firstTime
	if g.answers.RecordAnswer(key, answer, delay); g.options.OnAnswer != nil {
		g.options.OnAnswer(key, answer, delay)
	}
	counter.Add(1)
}
