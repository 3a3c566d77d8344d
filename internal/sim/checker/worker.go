package checker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// worker is the state of one checking goroutine.
type worker struct {
	verifier
	builder    *workload.Builder
	hostFaults [][]report.Fault // By host index.
	outcomes   *report.Outcomes
}

func (c *Checker) newWorker(hostFaults [][]report.Fault, outcomes *report.Outcomes) *worker {
	return &worker{
		verifier: verifier{Checker: c, encoder: c.workload.NewSpanEncoder(c.clock.Epoch), pinLatencies: make([]time.Duration, len(c.hostIndexes))},
		builder:  c.workload.NewBuilder(), hostFaults: hostFaults, outcomes: outcomes,
	}
}

func (w *worker) checkBatch(ctx context.Context, reader TraceReader, batch []workload.Arrival) {
	ids := make([]client.TraceID, len(batch))
	for index, arrival := range batch {
		ids[index] = arrival.GetTraceID()
	}
	traces, err := reader.GetTraces(ctx, ids)
	if err != nil {
		traces = make([]*client.Trace, len(batch))
	}
	for index, arrival := range batch {
		w.checkRequest(w.builder.BuildRequest(arrival), traces[index], err)
	}
	w.checkedCount.Add(int64(len(batch)))
}

func (w *worker) checkRequest(request *workload.Request, trace *client.Trace, readErr error) {
	triggerTime, isAccepted := w.findFirstTrigger(request, nil)
	found := w.verifyTrace(request, trace, isAccepted)
	if found != nil && readErr != nil {
		found = newViolation(violationUnreadable, "%v", readErr)
	}
	addFinding := func(findings report.Findings, kind string, describe func() string) {
		findings.AddRequest(kind, func() report.Sample {
			return report.Sample{TraceID: request.TraceID, Trigger: request.Stream.Phase.Name, AtS: triggerTime.Seconds(), Detail: describe()}
		})
	}
	counts, pinLatency := report.Counts{Offered: 1}, report.InfiniteLatency
	switch {
	case found != nil:
		counts.Violations = 1
		addFinding(w.outcomes.Violations, found.kind, func() string { return found.detail })
	case !w.isFinished(trace):
		counts.Refused = 1
		answer := w.answers.GetAnswer(ledger.NewKey(request.Index, 0))
		addFinding(w.outcomes.RefusalReasons, answer.String(), func() string { return "on " + w.workload.HostNames[request.Sources[0].Host] })
	case trace.Status == client.StatusComplete:
		counts.Complete, counts.HostPins, counts.SpanBytes = 1, int64(len(trace.Hosts)), w.spanBytes
	default:
		counts.Incomplete = 1
		for index, missing := range trace.Missing {
			if slices.IndexFunc(trace.Missing, func(other client.Missing) bool { return other.Reason == missing.Reason }) == index {
				addFinding(w.outcomes.IncompleteReasons, missing.Reason, func() string { return fmt.Sprintf("%+v", missing) })
			}
		}
	}
	if counts.Complete+counts.Incomplete > 0 {
		pinLatency = w.computePinLatency(request, trace, triggerTime)
		if trace.Broadcast {
			counts.Broadcast = 1
		}
	}
	if isAccepted {
		counts.Accepted = 1
	}
	w.recordOutcome(request, &counts, triggerTime, pinLatency)
}

func (w *worker) recordOutcome(request *workload.Request, counts *report.Counts, triggerTime, pinLatency time.Duration) {
	isUnaffected := w.isUnaffected(request)
	record := func(total *report.Counts, pinLatencies *report.Histogram) {
		total.Merge(counts)
		if isUnaffected && counts.Accepted > 0 {
			pinLatencies.AddSample(pinLatency)
		}
	}
	trigger := w.outcomes.Triggers[request.Stream.Phase.Name]
	record(&trigger.Counts, &trigger.PinLatency)
	if isUnaffected {
		trigger.Unaffected.Merge(counts)
	}
	triggerS := triggerTime.Seconds()
	if second := int(triggerS); second < len(w.outcomes.Seconds) {
		record(&w.outcomes.Seconds[second].Counts, &w.outcomes.Seconds[second].PinLatency)
	}
	for index := range w.outcomes.Windows {
		if window := &w.outcomes.Windows[index]; triggerS >= window.StartS && triggerS < window.EndS {
			record(&window.Counts, &window.PinLatency)
		}
	}
}

func (w *worker) isUnaffected(request *workload.Request) bool {
	lastEvent := request.Start
	for index := range request.Visits {
		lastEvent = max(lastEvent, request.Visits[index].End)
	}
	for _, source := range request.Sources {
		lastEvent = max(lastEvent, source.Time)
	}
	for index := range request.Visits {
		for _, fault := range w.hostFaults[request.Visits[index].Host] {
			if fault.StartS <= (lastEvent+faultMargin).Seconds() && fault.EndS >= request.Start.Seconds() {
				return false
			}
		}
	}
	return true
}
