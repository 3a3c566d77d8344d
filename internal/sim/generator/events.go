package generator

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/service"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// visitPrefetchDistance is how many allocations ahead a free visit is prefetched.
const visitPrefetchDistance = 8

type eventKind uint8

const (
	eventStartVisit eventKind = iota
	eventStartCall
	eventResponse // The response to a proxied call names the callee.
	eventCallSpan
	eventSpan // The last span ends the visit.
)

type event struct {
	visit     *activeVisit
	call      workload.Call
	spanIndex int32
	kind      eventKind
}

// activeVisit is a visit with scheduled events.
type activeVisit struct {
	plannedVisit

	recorded service.Visit
	// killTime is when the visit's process is killed. Its later events do not happen.
	killTime time.Duration
}

// scheduleWork adds spans last, so that within a tick a visit's end follows its calls.
func (w *worker) scheduleWork(list *workList) {
	w.listVisits = w.listVisits[:0]
	for index := range list.visits {
		active := w.allocateVisit(&list.visits[index])
		w.listVisits = append(w.listVisits, active)
		if w.workload.Hosts[active.Host].Ingest.IsCounted() {
			w.scheduleEvent(active.Start, event{visit: active, kind: eventStartVisit})
		}
	}
	for index := range list.calls {
		w.scheduleCall(w.listVisits[list.calls[index].Caller], &list.calls[index])
	}
	for _, active := range w.listVisits {
		for spanIndex := range active.SpanCount {
			w.scheduleEvent(active.GetSpanTime(spanIndex), event{visit: active, kind: eventSpan, spanIndex: spanIndex})
		}
	}
	for _, scheduled := range list.triggers {
		if w.admitEvent(w.hosts[scheduled.host], scheduled.time, scheduled.killTime) {
			w.triggers.addItem(w.getTick(scheduled.time), scheduled)
		}
	}
}

func (w *worker) scheduleCall(caller *activeVisit, call *workload.Call) {
	if w.workload.RecordsCall(caller.Host, call) {
		w.scheduleEvent(call.Start, event{visit: caller, call: *call, kind: eventStartCall})
		if call.IsProxied && w.workload.NamesCallee(caller.Host, call) {
			w.scheduleEvent(call.End, event{visit: caller, call: *call, kind: eventResponse})
		}
	}
	if call.HasSpan {
		w.scheduleEvent(call.End, event{visit: caller, call: *call, kind: eventCallSpan})
	}
}

func (w *worker) scheduleEvent(eventTime time.Duration, scheduled event) {
	if w.admitEvent(w.hosts[scheduled.visit.Host], eventTime, scheduled.visit.killTime) {
		w.events.addItem(w.getTick(eventTime), scheduled)
	}
}

// admitEvent reports whether an event of a process with killTime happens, and delays the host's retirement until then.
func (w *worker) admitEvent(host *host, eventTime, killTime time.Duration) bool {
	host.idleTime = max(host.idleTime, eventTime)
	return eventTime <= w.endTime && eventTime < killTime
}

func (w *worker) allocateVisit(visit *plannedVisit) *activeVisit {
	var active *activeVisit
	if last := len(w.freeVisits) - 1; last < 0 {
		active = new(activeVisit)
	} else {
		prefetch.LoadValue(w.freeVisits[max(0, last-visitPrefetchDistance)])
		active, w.freeVisits = w.freeVisits[last], w.freeVisits[:last]
	}
	active.plannedVisit = *visit
	active.killTime = w.hosts[visit.Host].GetKillTime(visit.Start)
	visit.describeVisit(&active.recorded)
	return active
}

func (w *worker) writeEvents(events []event) {
	for index := range events {
		prefetch.LoadValue(events[index].visit)
	}
	for index := range events {
		due := &events[index]
		switch visit, host := due.visit, w.hosts[due.visit.Host]; due.kind {
		case eventStartVisit:
			host.process.StartVisit(&visit.recorded)
		case eventStartCall:
			host.process.RecordCall(&visit.recorded, w.describeStartedCall(visit, &due.call))
		case eventResponse:
			outbound := visit.describeCall(&due.call)
			outbound.Callee = w.hostKeys[due.call.CalleeHost]
			host.process.ReplaceCall(&visit.recorded, outbound)
		case eventCallSpan:
			encoded, spanBytes := w.encoder.EncodeCallSpan(&visit.Visit, &due.call)
			w.writeEncodedSpan(host, visit, encoded, spanBytes)
		case eventSpan:
			w.writeSpan(host, visit, due.spanIndex)
		}
	}
}

func (w *worker) writeSpan(host *host, visit *activeVisit, spanIndex int32) {
	encoded, spanBytes := w.encoder.EncodeSpan(&visit.Visit, spanIndex)
	if w.writeEncodedSpan(host, visit, encoded, spanBytes); spanIndex == visit.SpanCount-1 {
		host.process.EndVisit(&visit.recorded)
		w.freeVisits = append(w.freeVisits, visit)
	}
}

func (w *worker) writeEncodedSpan(host *host, visit *activeVisit, encoded []byte, spanBytes int) {
	host.process.WriteSpan(&visit.recorded, encoded)
	host.creditBytes -= float64(spanBytes)
	if host.child == nil { // A child reports when it has written its spans.
		w.tickSpanCount++
	}
	w.traffic.SpanBytes += int64(spanBytes)
}
