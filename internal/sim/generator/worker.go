package generator

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/prefetch"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/sdk"
)

const (
	backgroundInterval = 10 * time.Millisecond
	// maxWorkerLead bounds how far one worker runs ahead of another. Without a bound, a starved worker would write a
	// caller's records seconds after those of its callee. With no lead, late workers could catch up only at one
	// scheduling delay per tick.
	maxWorkerLead = 20 * time.Millisecond
	// visitPrefetchDistance is how many allocations ahead a free visit is prefetched.
	visitPrefetchDistance = 8
)

type eventKind uint8

const (
	eventStartVisit  eventKind = iota // argument is the caller's host.
	eventDirectCall                   // argument is the callee's host.
	eventProxiedCall                  // argument is unused, because the caller does not know the callee.
	eventProxiedResponse
	eventSpan // argument is the span's index. The last span ends the visit.
)

type event struct {
	visit    *activeVisit
	callID   sdk.CallID
	argument int32
	kind     eventKind
}

// activeVisit is a visit with scheduled events.
type activeVisit struct {
	workload.Visit
	recording sdk.Visit
}

// worker writes all traffic of some hosts. It shares only the barrier with other workers.
type worker struct {
	*Generator
	index   int
	owned   []*host
	isOwned []bool // By host index.
	cursors []*workload.Cursor
	builder *workload.Builder
	encoder *workload.SpanEncoder

	events        timingWheel[event]
	freeVisits    []*activeVisit
	requestVisits []*activeVisit // By visit index in the request being scheduled; nil on other workers' hosts.
	triggers      timingWheel[trigger]
	dueTriggers   []trigger
	tickSpanCount int64
	traffic       report.Traffic
}

func (g *Generator) newWorker(index int, hostIndexes []int) *worker {
	w := &worker{
		Generator: g, index: index, isOwned: make([]bool, len(g.hosts)),
		builder: g.workload.NewBuilder(),
	}
	for _, hostIndex := range hostIndexes {
		w.owned, w.isOwned[hostIndex] = append(w.owned, g.hosts[hostIndex]), true
	}
	for _, stream := range g.workload.Streams {
		w.cursors = append(w.cursors, stream.NewCursor())
	}
	return w
}

func (w *worker) runTicks(ctx context.Context) {
	w.encoder = w.workload.NewSpanEncoder(w.clock.Epoch)
	tickCount := w.getTick(w.endTime) + 1
	defer w.barrier.publishAndWait(w.index, tickCount, 0)
	for tick := 0; tick < tickCount && ctx.Err() == nil; tick++ {
		tickTime := w.startTime + time.Duration(tick)*w.options.Tick
		for _, cursor := range w.cursors {
			for ; cursor.Start <= tickTime; cursor.Advance() {
				if request := w.builder.BuildRequestOnHosts(cursor.Arrival, w.isOwned); request != nil {
					w.scheduleRequest(request)
				}
			}
		}
		time.Sleep(tickTime - w.clock.GetTime())
		w.tickSpanCount = 0
		w.events.drainTick(w.writeEvents)
		for _, host := range w.owned {
			w.writeBackground(host, tickTime)
			host.ingest.finishTick(tickTime)
		}
		w.traffic.Spans.AddSamples(w.clock.GetTime()-tickTime+w.options.Tick, w.tickSpanCount)
		w.submitTriggers(w.waitForWorkers(tick, tickTime))
	}
}

// waitForWorkers returns the count of ticks that all workers have written. A worker that has a trigger in tick and is on
// schedule waits for that tick, so that the trigger is not left for the next one.
func (w *worker) waitForWorkers(tick int, tickTime time.Duration) int {
	requiredCount := tick + 1
	if !w.triggers.hasItems(tick) || w.clock.GetTime() >= tickTime+w.options.Tick {
		requiredCount -= int(maxWorkerLead / w.options.Tick)
	}
	return w.barrier.publishAndWait(w.index, tick+1, requiredCount)
}

// scheduleRequest adds spans last, so that within a tick a visit's end follows its calls.
func (w *worker) scheduleRequest(request *workload.Request) {
	w.requestVisits = w.requestVisits[:0]
	for index := range request.Visits {
		var active *activeVisit
		if visit := &request.Visits[index]; w.isOwned[visit.Host] {
			active = w.allocateVisit(visit)
		}
		w.requestVisits = append(w.requestVisits, active)
	}
	if w.workload.Scenario.Ingest == scenario.IngestLibrary {
		w.scheduleBreadcrumbs(request)
	}
	for _, active := range w.requestVisits {
		for spanIndex := int32(0); active != nil && spanIndex < active.SpanCount; spanIndex++ {
			w.scheduleEvent(active.GetSpanTime(spanIndex), event{visit: active, kind: eventSpan, argument: spanIndex})
		}
	}
	for index, source := range request.Sources {
		if w.isOwned[source.Host] && source.Time <= w.endTime {
			w.triggers.addItem(w.getTick(source.Time), trigger{
				traceID: request.TraceID, phase: request.Stream.Phase, key: ledger.NewKey(request.Index, index),
				time: source.Time, host: source.Host,
			})
		}
	}
}

func (w *worker) scheduleBreadcrumbs(request *workload.Request) {
	for index, active := range w.requestVisits {
		visit := &request.Visits[index]
		var callerHost int32
		if visit.Parent != workload.NoParent {
			callerHost = request.Visits[visit.Parent].Host
			if caller := w.requestVisits[visit.Parent]; caller != nil {
				w.scheduleCall(caller, visit)
			}
		}
		if active != nil {
			w.scheduleEvent(visit.Start, event{visit: active, kind: eventStartVisit, argument: callerHost})
		}
	}
}

func (w *worker) scheduleCall(caller *activeVisit, callee *workload.Visit) {
	call := event{visit: caller, callID: sdk.CallID(callee.GetCallID()), kind: eventDirectCall, argument: callee.Host}
	if callee.Proxied {
		call.kind = eventProxiedCall
	}
	w.scheduleEvent(callee.CallTime, call)
	if callee.Proxied && callee.CallKind == workload.CallSynchronous {
		call.kind = eventProxiedResponse
		w.scheduleEvent(callee.End, call)
	}
}

func (w *worker) scheduleEvent(eventTime time.Duration, scheduled event) {
	if eventTime <= w.endTime {
		w.events.addItem(w.getTick(eventTime), scheduled)
	}
}

func (w *worker) allocateVisit(visit *workload.Visit) *activeVisit {
	last := len(w.freeVisits) - 1
	if last < 0 {
		return &activeVisit{Visit: *visit}
	}
	prefetch.LoadValue(w.freeVisits[max(0, last-visitPrefetchDistance)])
	active := w.freeVisits[last]
	active.Visit, w.freeVisits = *visit, w.freeVisits[:last]
	return active
}

func (w *worker) writeEvents(events []event) {
	for index := range events {
		prefetch.LoadValue(events[index].visit)
	}
	for _, due := range events {
		visit, host := due.visit, w.hosts[due.visit.Host]
		switch due.kind {
		case eventStartVisit:
			host.ingest.startVisit(visit, w.hostKeys[due.argument])
		case eventDirectCall:
			host.ingest.startCall(visit, due.callID, w.hostKeys[due.argument], sdk.RouteDirect)
		case eventProxiedCall:
			host.ingest.startCall(visit, due.callID, 0, sdk.RouteIndirect)
		case eventProxiedResponse:
			host.ingest.recordProxiedResponse(visit, due.callID, w.hostKeys[due.argument])
		case eventSpan:
			w.writeSpan(host, visit, due.argument)
		}
	}
}

func (w *worker) writeSpan(host *host, visit *activeVisit, spanIndex int32) {
	encoded, spanBytes := w.encoder.EncodeSpan(&visit.Visit, spanIndex)
	host.ingest.writeSpan(visit, encoded)
	host.creditBytes -= float64(spanBytes)
	w.tickSpanCount++
	w.traffic.SpanBytes += int64(spanBytes)
	if spanIndex == visit.SpanCount-1 {
		host.ingest.endVisit(visit)
		w.freeVisits = append(w.freeVisits, visit)
	}
}

func (w *worker) writeBackground(host *host, tickTime time.Duration) {
	for ; host.nextBackgroundTime <= tickTime; host.nextBackgroundTime += backgroundInterval {
		// Credit only falls between two gains, so one clamp here equals a clamp after each span.
		host.creditBytes = max(host.creditBytes, -host.backgroundBytesPerS) + host.backgroundBytesPerS*backgroundInterval.Seconds()
		for host.creditBytes > 0 {
			drawn := host.background.DrawVisit(tickTime-backgroundInterval, tickTime)
			visit := w.allocateVisit(&drawn)
			host.ingest.startVisit(visit, 0)
			for spanIndex := range visit.SpanCount {
				w.writeSpan(host, visit, spanIndex)
			}
		}
	}
}
