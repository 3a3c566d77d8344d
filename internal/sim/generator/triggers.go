package generator

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/sdk"
)

type trigger struct {
	traceID sdk.TraceID
	phase   *scenario.Phase
	key     ledger.Key
	time    time.Duration
	tick    int
	host    int
}

// triggerQueue holds a trigger until every worker has written the events of its tick, so a trigger never precedes an
// event that caused it. No worker waits for another: the last one to finish a tick submits that tick's triggers.
type triggerQueue struct {
	mutex     sync.Mutex
	pending   timingWheel[trigger]
	nextTicks []int // By worker: the first tick that it has not finished.
}

// finishTick schedules added, and returns the triggers that became due in the memory of added.
func (queue *triggerQueue) finishTick(workerIndex, tick int, added []trigger) []trigger {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, scheduled := range added {
		queue.pending.addItem(scheduled.tick, scheduled)
	}
	queue.nextTicks[workerIndex] = tick + 1
	due := added[:0]
	for queue.pending.nextTick < slices.Min(queue.nextTicks) {
		queue.pending.drainTick(func(triggers []trigger) { due = append(due, triggers...) })
	}
	return due
}

// submitTriggers groups the triggers by host, so that the library sends those of one host in one write.
func (g *Generator) submitTriggers(due []trigger, lateness *report.Lateness) {
	slices.SortFunc(due, func(a, b trigger) int { return cmp.Compare(a.host, b.host) })
	for _, next := range due {
		host := g.hosts[next.host]
		host.provider.SubmitTrigger(next.traceID, next.phase.Name, uint64(next.key), host.answerCallback)
	}
	now := g.clock.GetTime()
	for _, submitted := range due {
		lateness.AddSamples(now-submitted.time, 1)
	}
	g.submittedCount.Add(int64(len(due)))
}

func (g *Generator) recordAnswer(host *host, key ledger.Key, err error) {
	if g.hasEnded.Load() {
		return
	}
	answer, counter := ledger.Unavailable, &host.refusedCount
	switch {
	case err == nil:
		answer, counter = ledger.Accepted, &host.acceptedCount
	case errors.Is(err, sdk.ErrOverloaded):
		answer = ledger.Overloaded
	case errors.Is(err, sdk.ErrStorageFull):
		answer = ledger.StorageFull
	}
	g.answers.RecordAnswer(key, answer)
	counter.Add(1)
}
