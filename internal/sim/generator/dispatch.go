package generator

import (
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/sdk"
)

// workList holds the parts of one tick's requests that one worker has built for another.
//
// The workers take turns to build the requests, lookaheadTicks before they are due. A list needs no lock: the barrier
// keeps workers less than lookaheadTicks apart, and each pair has a ring of twice as many lists.
type workList struct {
	visits   []plannedVisit
	calls    []workload.Call // Caller is an index in visits.
	triggers []trigger
}

type plannedVisit struct {
	workload.Visit
	caller sdk.HostKey // Zero unless the inbound call has a breadcrumb.
}

// getOutbox returns the worker's lists of a tick, by the index of the receiving worker.
func (w *worker) getOutbox(tick int) []workList {
	return w.outboxes[tick%(2*w.lookaheadTicks)*len(w.workers):][:len(w.workers)]
}

// buildRequests builds the worker's share of the requests that start in tick.
func (w *worker) buildRequests(tick int) {
	outbox, tickTime := w.getOutbox(tick), w.getTickTime(tick)
	for index, list := range outbox {
		outbox[index] = workList{list.visits[:0], list.calls[:0], list.triggers[:0]}
	}
	for _, cursor := range w.cursors {
		for ; cursor.Start <= tickTime; cursor.Advance() {
			if cursor.Position%len(w.workers) == w.index {
				w.dispatchRequest(w.builder.BuildRequest(cursor.Arrival), outbox)
			}
		}
	}
}

func (w *worker) dispatchRequest(request *workload.Request, outbox []workList) {
	w.listIndexes = w.listIndexes[:0]
	for index := range request.Visits {
		var listIndex int32
		if visit := &request.Visits[index]; w.isLocal[visit.Host] {
			list := &outbox[w.owners[visit.Host]]
			listIndex, list.visits = int32(len(list.visits)), append(list.visits, plannedVisit{*visit, w.findCaller(request, visit)})
		}
		w.listIndexes = append(w.listIndexes, listIndex)
	}
	for _, call := range request.Calls {
		if host := request.Visits[call.Caller].Host; w.isLocal[host] {
			list := &outbox[w.owners[host]]
			list.calls = append(list.calls, call)
			list.calls[len(list.calls)-1].Caller = w.listIndexes[call.Caller]
		}
	}
	for index, source := range request.Sources {
		if w.isLocal[source.Host] {
			list := &outbox[w.owners[source.Host]]
			list.triggers = append(list.triggers, trigger{
				traceID: request.TraceID, phase: request.Stream.Phase, key: ledger.NewKey(request.Index, index), time: source.Time, host: source.Host,
				killTime: w.workload.Hosts[source.Host].GetKillTime(request.Visits[source.Visit].Start),
			})
		}
	}
}

// findCaller returns the host in the breadcrumb that visit receives, or zero if it receives none.
func (w *worker) findCaller(request *workload.Request, visit *workload.Visit) sdk.HostKey {
	if !visit.Inbound.IsRecorded {
		return 0
	}
	if host := request.Visits[visit.Parent].Host; w.workload.Hosts[host].Ingest.IsCounted() {
		return w.hostKeys[host]
	}
	return 0
}
