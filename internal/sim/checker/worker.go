package checker

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// worker is the state of one checking goroutine.
type worker struct {
	verifier
	builder  *workload.Builder
	faults   *faultIndex
	outcomes *report.Outcomes
	hostPins []hostPin // By host index.
}

func (c *Checker) newWorker(faults *faultIndex, outcomes *report.Outcomes) *worker {
	return &worker{c.newVerifier(), c.workload.NewBuilder(), faults, outcomes, make([]hostPin, len(c.hostIndexes))}
}

// outcome is the result of one request.
type outcome struct {
	report.Counts
	request                   *workload.Request
	triggerTime, pinLatency   time.Duration
	isUnaffected, isUnrelated bool
	deferral                  deferral
	// hasEarlierSpans says that the trace holds every span that was written up to the trigger.
	hasEarlierSpans bool
}

// hasPinLatency reports whether the percentiles of pin latency cover the request.
func (o *outcome) hasPinLatency() bool { return o.isUnaffected && o.Accepted > 0 }

func (o *outcome) addFinding(findings report.Findings, kind string, describe func() string) {
	findings.AddRequest(kind, func() report.Sample { return newSample(o.request, o.triggerTime, describe()) })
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
	trigger, isAccepted := w.findFirstTrigger(request, nil)
	o := &outcome{Counts: report.Counts{Offered: 1}, request: request, triggerTime: trigger.Time, pinLatency: report.InfiniteLatency}
	o.isUnaffected, o.isUnrelated = w.faults.classifyRequest(request)
	if isAccepted {
		o.Accepted = 1
	}
	if w.answers.GetAnswer(ledger.NewKey(request.Index, 0)) == ledger.AcceptedUnstored {
		o.Unstored = 1
	}
	o.deferral = w.findDeferral(request, trace)
	if o.deferral.isDeferred {
		o.Deferred = 1
	}
	found := w.verifyTrace(o, trace)
	if found != nil && readErr != nil {
		found = newViolation(violationUnreadable, "%v", readErr)
	}
	switch {
	case found != nil:
		o.Violations = 1
		o.addFinding(w.outcomes.Violations, found.kind, func() string { return found.detail })
	case !w.isFinished(trace):
		o.Refused = 1
		answer := w.answers.GetAnswer(ledger.NewKey(request.Index, 0))
		o.addFinding(w.outcomes.RefusalReasons, answer.String(), func() string { return "on " + w.workload.HostNames[request.Sources[0].Host] })
	case w.isAfterDrain(trace.FinishedAt): // The revision that was current at the end of the drain is not readable.
		o.Incomplete = 1
		if !o.isUnaffected || slices.ContainsFunc(trace.Hosts, func(host client.Host) bool { return w.isAfterDrain(host.PinnedAt) }) {
			o.Whole = 0 // The later revision may have added spans.
		}
		w.recordMissingReasons(o, []client.Missing{{Reason: "revised_after_drain"}})
	case trace.Status == client.StatusComplete:
		o.Complete, o.HostPins, o.SpanBytes = 1, int64(len(trace.Hosts)), w.spanBytes
	default:
		o.Incomplete = 1
		w.recordMissingReasons(o, trace.Missing)
	}
	if o.Complete+o.Incomplete > 0 {
		w.recordSlowFinish(o, trace)
		w.classifyGap(o, trace)
		w.recordPhaseEnds(o, trace)
		if trace.Broadcast {
			o.Broadcast = 1
		}
	}
	if o.Complete+o.Incomplete > 0 || found != nil && strings.HasPrefix(found.kind, violationLostAfterAcceptance) {
		w.measurePinLatency(o, trace)
	}
	if w.OnFinishedTrace != nil && isAccepted && o.Complete+o.Incomplete > 0 {
		w.OnFinishedTrace(FinishedTrace{request, trace, o.triggerTime, o.pinLatency})
	}
	w.recordOutcome(o)
}

// classifyGap sets o.NoGap and o.Counted for a finished trace with no violation.
func (w *worker) classifyGap(o *outcome, trace *client.Trace) {
	if o.Whole > 0 && trace.Gap == client.GapNone {
		o.NoGap = 1
	}
	if o.Whole > 0 && o.NoGap == 0 && trace.Gap != "" && len(trace.Missing) > 0 {
		entry := trace.Missing[max(0, slices.IndexFunc(trace.Missing, func(missing client.Missing) bool { return !missing.Unverified }))]
		o.addFinding(w.outcomes.WholeGapReasons, entry.Reason, func() string { return fmt.Sprintf("%+v", entry) })
	}
	o.Counted = o.Complete
	if o.NoGap > 0 && w.faults.deadHostPeriods.overlapsInterval(o.request.Start, w.clock.ConvertTimestamp(trace.FinishedAt)) {
		o.Counted = 1
	}
}

// verifyTrace applies the violation row of the outcome table in scenarios/FORMAT.md, and sets the fields of o
// that depend on the stored spans. trace is nil if it was not found.
func (w *worker) verifyTrace(o *outcome, trace *client.Trace) *violation {
	if trace == nil {
		if o.Accepted > 0 {
			return newViolation(violationLostTrigger, "the trigger was accepted, but the trace is not found")
		}
		return nil
	}
	if found := w.compareSpans(o.request, trace.Protobuf); found != nil {
		return found
	}
	if !w.hasLostSpan(w.endTime) {
		o.Whole = 1
	}
	o.hasEarlierSpans = !w.hasLostSpan(o.triggerTime)
	if w.failedBeforeDelivery(o.request, trace, o.deferral, w.faults) {
		o.isUnaffected, o.isUnrelated = false, false
	}
	switch {
	case !w.isFinished(trace) && o.Accepted == 0:
		return nil
	case trace.Status == client.StatusCollecting:
		return newViolation(violationUnfinished, "the status is collecting at revision %d", trace.Revision)
	case !w.isFinished(trace):
		return newViolation(violationUnfinished, "finished at %v, after the end of the drain", w.clock.ConvertTimestamp(trace.FinishedAt))
	}
	if found := w.verifyMissingEntries(o.request, trace); found != nil {
		return found
	}
	for _, loss := range w.listLosses(o.request, trace, w.endTime) {
		if !w.faults.explainsLoss(&loss) {
			return &violation{loss.Kind, loss.Detail}
		}
		o.ExcusedVisits++
	}
	if found := w.verifyGap(o.request, trace); found != nil {
		return found
	}
	if o.Whole == 0 {
		if found := w.findLossAfterAcceptance(o, trace); found != nil {
			return found
		}
	}
	return w.findLateFinish(o, trace)
}

func (w *worker) recordSlowFinish(o *outcome, trace *client.Trace) {
	if !slices.ContainsFunc(trace.Triggers, func(trigger client.Trigger) bool {
		return w.getFirstFinishTime(trace)-o.deferral.getCollectionStart(w.clock.ConvertTimestamp(trigger.AcceptedAt)) <= maxFinishTime
	}) {
		o.addFinding(w.outcomes.SlowFinishes, trace.Status, func() string {
			return fmt.Sprintf("finished at %.1f s", w.getFirstFinishTime(trace).Seconds())
		})
	}
}

func (w *worker) recordMissingReasons(o *outcome, entries []client.Missing) {
	for index, missing := range entries {
		if slices.IndexFunc(entries, func(other client.Missing) bool { return other.Reason == missing.Reason }) < index {
			continue
		}
		describe := func() string { return fmt.Sprintf("%+v", missing) }
		o.addFinding(w.outcomes.IncompleteReasons, missing.Reason, describe)
		if o.Whole > 0 {
			o.addFinding(w.outcomes.WholeIncompleteReasons, missing.Reason, describe)
		} else if o.isUnaffected {
			o.addFinding(w.outcomes.UnaffectedPartialReasons, missing.Reason, describe)
		}
		if o.isUnrelated {
			o.addFinding(w.outcomes.UnrelatedIncompleteReasons, missing.Reason, describe)
		}
	}
}

func (w *worker) recordOutcome(o *outcome) {
	record := func(total *report.Counts, pinLatencies *report.Histogram) {
		if total.Merge(&o.Counts); o.hasPinLatency() {
			pinLatencies.AddSample(o.pinLatency)
		}
	}
	trigger := w.outcomes.Triggers[o.request.Stream.Phase.Name]
	record(&trigger.Counts, &trigger.PinLatency)
	if o.isUnaffected {
		trigger.Unaffected.Merge(&o.Counts)
		trigger.AddUnaffectedRequest(o.triggerTime, o.Complete > 0)
	}
	w.recordStorage(&trigger.Storage, o)
	if o.isUnrelated {
		trigger.Unrelated.Merge(&o.Counts)
	}
	shard := &w.outcomes.Shards[o.request.TraceID.Shard(len(w.outcomes.Shards))]
	record(&shard.Counts, &shard.PinLatency)
	if key := ledger.NewKey(o.request.Index, 0); o.isUnaffected && w.answers.GetAnswer(key).IsAccepted() {
		trigger.AcceptanceLatency.AddSample(w.answers.GetDelay(key))
		shard.AcceptanceLatency.AddSample(w.answers.GetDelay(key))
	}
	triggerS := o.triggerTime.Seconds()
	if second := int(triggerS); second < len(w.outcomes.Seconds) {
		record(&w.outcomes.Seconds[second].Counts, &w.outcomes.Seconds[second].PinLatency)
	}
	for index := range w.outcomes.Windows {
		if window := &w.outcomes.Windows[index]; triggerS >= window.StartS && triggerS < window.EndS {
			record(&window.Counts, &window.PinLatency)
		}
	}
}

func (w *worker) recordPhaseEnds(o *outcome, trace *client.Trace) {
	if !o.isUnaffected || !w.peak.Contains(o.triggerTime) {
		return
	}
	ends := report.PhaseEnds{LastStoredS: o.deferral.getCollectionStart(o.triggerTime).Seconds(), LastFinishS: w.getFirstFinishTime(trace).Seconds()}
	key := ledger.NewKey(o.request.Index, 0)
	if answer := w.answers.GetAnswer(key); answer.IsAccepted() {
		ends.LastAnswerS = (o.request.Sources[0].Time + w.answers.GetDelay(key)).Seconds()
		if answer == ledger.Accepted {
			ends.LastStoredS = ends.LastAnswerS
		}
	}
	w.outcomes.Shards[o.request.TraceID.Shard(len(w.outcomes.Shards))].Extend(ends)
}

func (w *worker) recordStorage(storage *report.Storage, o *outcome) {
	if o.Accepted > 0 && o.hasEarlierSpans {
		storage.AddTrace(w.peak, o.deferral.getCollectionStart(o.triggerTime))
	}
	if o.deferral.isDeferred {
		storage.AddGrant(w.peak, o.triggerTime, o.deferral.grantTime, o.isUnaffected)
	}
}
