package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// Loss is a visit with an absent span that the status of its finished trace does not account for.
type Loss struct {
	Kind, Detail string // Of the violation.
	Host         int32
	RequestStart time.Duration
	SpanTime     time.Duration // Of the first absent span.
	WasWritten   bool          // The process of the visit still ran at SpanTime.
	IsReferenced bool          // A stored record refers to the visit.
}

// listLosses returns the losses of spans that were written up to limit. It follows compareSpans.
func (v *verifier) listLosses(request *workload.Request, trace *client.Trace, limit time.Duration) (losses []Loss) {
	if !v.hasLostSpan(limit) {
		return nil
	}
	kind, discoverable := violationSilentlyPartial, map[int32]bool(nil)
	if trace.Status == client.StatusIncomplete {
		kind, discoverable = violationUnlistedHost, v.findDiscoverableHosts(request, trace)
	}
	for index, lossTime := range v.lossTimes {
		if visit := &request.Visits[index]; lossTime <= limit && (discoverable == nil || discoverable[visit.Host]) {
			losses = append(losses, Loss{
				Kind: kind, Detail: v.describeLoss(request, trace, visit), Host: visit.Host, RequestStart: request.Start,
				SpanTime: lossTime, WasWritten: v.wasWritten(visit, lossTime), IsReferenced: v.isReferenced(request, trace, visit),
			})
		}
	}
	return losses
}

func (v *verifier) describeHost(host int32) string {
	return fmt.Sprintf("%s (%s, %v)", v.workload.HostNames[host], v.workload.GetServiceName(int(host)), v.workload.Hosts[host].Ingest)
}

func (v *verifier) describeLoss(request *workload.Request, trace *client.Trace, visit *workload.Visit) string {
	detail := fmt.Sprintf("%s lacks a span of %.3f s in visit %d of %d", v.describeHost(visit.Host), v.lossTimes[visit.Index].Seconds(), visit.Index, len(request.Visits))
	if visit.Parent != workload.NoParent {
		detail += fmt.Sprintf(", called by %s with %+v, redelivered: %t", v.describeHost(request.Visits[visit.Parent].Host), visit.Inbound, visit.IsRedelivery())
	}
	return fmt.Sprintf("%s; revision %d finished at %.3f s and lists %+v", detail, trace.Revision, v.clock.ConvertTimestamp(trace.FinishedAt).Seconds(), trace.Missing)
}

// isReferenced takes a call record to be stored if a span of the calling visit is.
func (v *verifier) isReferenced(request *workload.Request, trace *client.Trace, visit *workload.Visit) bool {
	hasSpan := func(visit *workload.Visit) bool { return slices.Contains(v.getStoredFlags(visit), true) }
	hostName := v.workload.HostNames[visit.Host]
	if hasSpan(visit) || slices.ContainsFunc(trace.Triggers, func(trigger client.Trigger) bool { return trigger.Host == hostName }) {
		return true
	}
	var hasOtherDelivery bool
	for _, other := range request.Visits[1:] {
		if other.Parent == visit.Index && hasSpan(&other) {
			return true
		}
		hasOtherDelivery = hasOtherDelivery || other.Inbound == visit.Inbound && hasSpan(&other)
	}
	if !visit.Inbound.IsRecorded || !hasSpan(&request.Visits[visit.Parent]) {
		return false
	}
	call, callerHost := &request.Calls[visit.Inbound.Index], request.Visits[visit.Parent].Host
	if call.CalleeHost == visit.Host && v.workload.NamesCallee(callerHost, call) {
		return true
	}
	return !hasOtherDelivery && (call.HasSpan || v.workload.Hosts[callerHost].Ingest.IsCounted())
}

// findDiscoverableHosts returns the hosts that a path of calls without a listed host joins to a recorded source.
func (v *verifier) findDiscoverableHosts(request *workload.Request, trace *client.Trace) map[int32]bool {
	listed := map[string]bool{}
	for _, missing := range trace.Missing {
		listed[missing.Host] = listed[missing.Host] || missing.Reason != ""
	}
	neighbors := map[int32][]int32{}
	for _, visit := range request.Visits[1:] {
		caller := request.Visits[visit.Parent].Host
		neighbors[caller] = append(neighbors[caller], visit.Host)
		neighbors[visit.Host] = append(neighbors[visit.Host], caller)
	}
	var queue []int32
	for index, source := range request.Sources {
		if v.isAccepted(request, index, trace.Triggers) {
			queue = append(queue, int32(source.Host))
		}
	}
	discoverable := map[int32]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		if host := queue[0]; !discoverable[host] && !listed[v.workload.HostNames[host]] {
			discoverable[host] = true
			queue = append(queue, neighbors[host]...)
		}
	}
	return discoverable
}
