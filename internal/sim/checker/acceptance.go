package checker

import (
	"slices"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// protectedHistoryShare is the part of a host's history whose spans an accepted trace must have.
const protectedHistoryShare = 0.75

// findLossAfterAcceptance applies the rule lost_after_acceptance of scenarios/FORMAT.md to every accepted trigger of a
// request. It follows compareSpans.
func (w *worker) findLossAfterAcceptance(o *outcome, trace *client.Trace) *violation {
	request := o.request
	for index := range request.Sources {
		acceptance, isAccepted := w.boundAcceptance(request, trace, index)
		if !isAccepted {
			continue
		}
		for host, spanTime := range w.listAbsentSpans(request) {
			if spanTime > acceptance.start {
				continue
			}
			log := w.getHostLog(host)
			deliveryTime, history := log.GetDeliveryTime(host, spanTime), log.GetHistory(host, acceptance.start, acceptance.end)
			if deliveryTime > acceptance.start || (acceptance.end-spanTime).Seconds() >= protectedHistoryShare*history.Seconds() {
				continue
			}
			exemptUntil := log.GetOverwriteTime(host, deliveryTime)
			if o.deferral.isDeferred {
				exemptUntil = max(exemptUntil, w.getDeliveryDeadline(o.deferral, trace))
			}
			if w.faults.silenceByHost[host].overlapsInterval(spanTime, exemptUntil) {
				continue
			}
			entries := slices.DeleteFunc(slices.Clone(trace.Missing), func(entry client.Missing) bool { return entry.Host != w.workload.HostNames[host] })
			kind := violationLostAfterAcceptance
			if w.faults.silenceByHost[host].overlapsInterval(acceptance.end, workload.Never) && isExplainedByHostFailure(entries) {
				kind = violationLostInLaterFault
			}
			return newViolation(kind, "%s lacks a span received at %.3f s; accepted by %.3f s with %.3f s of history; it is listed as %+v",
				w.describeHost(int32(host)), deliveryTime.Seconds(), acceptance.end.Seconds(), history.Seconds(), entries)
		}
	}
	return nil
}

// isExplainedByHostFailure reports whether the entries of one host show a failure and no overwrite.
func isExplainedByHostFailure(entries []client.Missing) bool {
	hasReason := func(reasons ...string) bool {
		return slices.ContainsFunc(entries, func(entry client.Missing) bool { return slices.Contains(reasons, entry.Reason) })
	}
	return hasReason("buffer_lost", "unreachable") && !hasReason("evicted", "history_expired")
}

// boundAcceptance returns a period that contains the acceptance of a source's trigger. It starts when a coordinator
// admitted the trigger, and ends when the service had the answer.
func (w *worker) boundAcceptance(request *workload.Request, trace *client.Trace, sourceIndex int) (acceptance interval, isAccepted bool) {
	key, source := ledger.NewKey(request.Index, sourceIndex), request.Sources[sourceIndex]
	acceptance = interval{source.Time, source.Time + w.answers.GetDelay(key)}
	for _, trigger := range trace.Triggers {
		if trigger.Host == w.workload.HostNames[source.Host] {
			acceptance.start = min(max(source.Time, w.clock.ConvertTimestamp(trigger.AcceptedAt)), acceptance.end)
			break
		}
	}
	return acceptance, w.answers.GetAnswer(key).IsAccepted()
}
