package generator

import (
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/service"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	backgroundInterval = 10 * time.Millisecond
	// maxWorkerLead bounds how far one worker runs ahead of another. Without a bound, a starved worker would write a
	// caller's records seconds after those of its callee. With no lead, late workers could catch up only at one
	// scheduling delay per tick.
	maxWorkerLead = 20 * time.Millisecond
)

// worker writes all traffic of some hosts. It shares only the barrier and its outboxes with other workers.
type worker struct {
	*Generator
	index     int
	owned     []*host
	removable []*host // The owned hosts that will retire or crash.
	faulty    []*host // The owned hosts whose service process has faults.
	cursors   []*workload.ShareCursor
	builder   *workload.Builder
	encoder   *workload.SpanEncoder

	outboxes    []workList
	listIndexes []int32 // For each visit of the request being dispatched, its index in its workList.

	events        timingWheel[event]
	freeVisits    []*activeVisit
	listVisits    []*activeVisit // By index in the workList being scheduled.
	triggers      timingWheel[trigger]
	dueTriggers   []trigger
	hostTriggers  []service.Trigger
	tickSpanCount int64
	traffic       report.Traffic
}

func (g *Generator) newWorker(index, workerCount int, hostIndexes []int) *worker {
	w := &worker{
		Generator: g, index: index, outboxes: make([]workList, 2*g.lookaheadTicks*workerCount),
		builder: g.workload.NewBuilder(),
	}
	for _, hostIndex := range hostIndexes {
		w.owned, g.isLocal[hostIndex], g.owners[hostIndex] = append(w.owned, g.hosts[hostIndex]), true, index
		if g.hosts[hostIndex].RemovalTime != workload.Never {
			w.removable = append(w.removable, g.hosts[hostIndex])
		}
		if g.hosts[hostIndex].HasServiceFaults() {
			w.faulty = append(w.faulty, g.hosts[hostIndex])
		}
	}
	for _, share := range g.options.Shares {
		w.cursors = append(w.cursors, share.NewCursor())
	}
	return w
}

func (w *worker) runTicks(ctx context.Context) {
	w.encoder = w.workload.NewSpanEncoder(w.clock.Load().Epoch)
	tickCount := w.getTick(w.endTime) + 1
	defer w.barrier.publishAndWait(w.index, tickCount, 0)
	for tick := 0; tick < tickCount && ctx.Err() == nil; tick++ {
		tickTime := w.getTickTime(tick)
		w.buildRequests(tick + w.lookaheadTicks)
		for _, builder := range w.workers {
			w.scheduleWork(&builder.getOutbox(tick)[w.index])
		}
		time.Sleep(tickTime - w.getTime())
		w.startServiceFaults(tick)
		w.tickSpanCount = 0
		w.events.drainTick(w.writeEvents)
		for _, host := range w.owned {
			w.writeBackground(host, tickTime)
			if host.process != nil {
				host.process.FinishTick(tickTime)
			}
		}
		w.traffic.Spans.AddSamples(w.getTime()-tickTime+w.options.Tick, w.tickSpanCount)
		commonCount := w.waitForWorkers(tick, tickTime)
		w.submitTriggers(commonCount)
		w.killServices(tick)
		w.stopRemovedHosts(commonCount)
	}
}

// waitForWorkers returns the count of ticks that all workers have written. A worker that has a trigger in tick and is on
// schedule waits for that tick, so that the trigger is not left for the next one. So does one that is about to kill a
// service, whose earlier triggers must be submitted first.
func (w *worker) waitForWorkers(tick int, tickTime time.Duration) int {
	requiredCount := tick + 1
	hasPunctualTrigger := w.triggers.hasItems(tick) && w.getTime() < tickTime+w.options.Tick
	if !hasPunctualTrigger && !w.hasKill(tick) {
		requiredCount -= w.lookaheadTicks - 1
	}
	return w.barrier.publishAndWait(w.index, tick+1, requiredCount)
}

// stopRemovedHosts stops the services that have no work after the first tickCount ticks.
func (w *worker) stopRemovedHosts(tickCount int) {
	w.removable = slices.DeleteFunc(w.removable, func(h *host) bool {
		if w.getTick(h.getStopTime()) >= tickCount {
			return false
		}
		timeout := service.ExportTimeout
		if h.CrashTime != workload.Never {
			timeout = 0
		}
		w.owned = slices.DeleteFunc(w.owned, func(other *host) bool { return other == h })
		w.faulty = slices.DeleteFunc(w.faulty, func(other *host) bool { return other == h })
		w.stopping.Go(func() { w.stopService(h, timeout) })
		return true
	})
}

func (w *worker) writeBackground(host *host, tickTime time.Duration) {
	for ; host.nextBackgroundTime <= min(tickTime, host.RemovalTime); host.nextBackgroundTime += backgroundInterval {
		if host.process == nil || host.IsDown(host.nextBackgroundTime) {
			continue
		}
		// Credit only falls between two gains, so one clamp here equals a clamp after each span.
		host.creditBytes = max(host.creditBytes, -host.backgroundBytesPerS) + host.backgroundBytesPerS*backgroundInterval.Seconds()
		for host.creditBytes > 0 {
			drawn := plannedVisit{Visit: host.background.DrawVisit(tickTime-backgroundInterval, tickTime)}
			visit := w.allocateVisit(&drawn)
			visit.recorded.IsBackground = true
			host.process.StartVisit(&visit.recorded)
			for spanIndex := range visit.SpanCount {
				w.writeSpan(host, visit, spanIndex)
			}
		}
	}
}
