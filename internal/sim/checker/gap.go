package checker

import (
	"slices"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// verifyGap checks the gap of a finished trace against its status and the workload. It follows compareSpans. A release
// that has no gap field leaves it empty.
func (v *verifier) verifyGap(request *workload.Request, trace *client.Trace) *violation {
	lacksSpan := slices.Min(v.lossTimes) != workload.Never
	switch {
	case trace.Gap == "":
		return nil
	case trace.Gap == client.GapNone && lacksSpan:
		return v.findUndetectedGap(request, trace)
	case trace.Gap != client.GapNone && trace.Status == client.StatusComplete:
		return newViolation(violationInvalidStatus, "the status is complete with gap %q", trace.Gap)
	case trace.Gap == client.GapConfirmed && !lacksSpan:
		return newViolation(violationWronglyConfirmed, "every span is stored, but revision %d has a confirmed gap and lists %+v", trace.Revision, trace.Missing)
	default:
		return nil
	}
}

// findUndetectedGap looks for a stored record that refers to an absent span or visit. A read returns only spans, so it
// infers the other records: the end of a counted visit follows its last span, and counts its spans and calls.
func (v *verifier) findUndetectedGap(request *workload.Request, trace *client.Trace) *violation {
	if !slices.Contains(v.isStored, true) {
		return newViolation(violationUndetectedGap, "revision %d has no span", trace.Revision)
	}
	for index := range request.Visits {
		visit := &request.Visits[index]
		if reference := v.findReferenceToAbsence(request, visit); reference != "" {
			return newViolation(violationUndetectedGap, "visit %d on %s: %s; revision %d lists %+v", index, v.describeHost(visit.Host), reference, trace.Revision, trace.Missing)
		}
	}
	return nil
}

// findReferenceToAbsence describes how the stored records show that a part of visit, or its parent span, is absent.
// It returns an empty text if they do not.
func (v *verifier) findReferenceToAbsence(request *workload.Request, visit *workload.Visit) string {
	isWhole := v.lossTimes[visit.Index] == workload.Never
	switch {
	case !v.hasAnySpan(request, visit):
		if visit.Parent != workload.NoParent && v.isCallUnresolved(request, visit) {
			return "a stored call refers to it, and it has no span"
		}
	case !v.hasLastSpan(visit):
		return "a stored span is a child of its absent last span"
	case !isWhole && v.workload.Hosts[visit.Host].Ingest.IsCounted():
		return "its end counts an absent span"
	case visit.Parent != workload.NoParent && !v.hasParentSpan(request, visit):
		return "its parent span is absent"
	}
	return ""
}

func (v *verifier) hasLastSpan(visit *workload.Visit) bool {
	return v.getStoredFlags(visit)[visit.SpanCount-1]
}

// hasAnySpan includes the spans of the visit's calls.
func (v *verifier) hasAnySpan(request *workload.Request, visit *workload.Visit) bool {
	isStoredCall := func(call workload.Call) bool { return call.Caller == visit.Index && v.isStored[call.Index] }
	return slices.Contains(v.getStoredFlags(visit), true) || slices.ContainsFunc(request.Calls, isStoredCall)
}

func (v *verifier) hasParentSpan(request *workload.Request, visit *workload.Visit) bool {
	if visit.Inbound.HasSpan {
		return v.isStored[visit.Inbound.Index]
	}
	return v.hasLastSpan(&request.Visits[visit.Parent])
}

// isCallUnresolved reports whether the inbound call of a visit with no span is stored, and no other delivery stands for it.
func (v *verifier) isCallUnresolved(request *workload.Request, visit *workload.Visit) bool {
	call, caller := &request.Calls[visit.Inbound.Index], &request.Visits[visit.Parent]
	hasRecord := v.workload.RecordsCall(caller.Host, call) && v.hasLastSpan(caller)
	if !hasRecord && !v.isStored[call.Index] {
		return false
	}
	if hasRecord && !visit.IsRedelivery() && v.workload.NamesCallee(caller.Host, call) {
		return !v.hasDelivery(request, visit.Inbound, func(host int32) bool { return host == visit.Host })
	}
	return !v.hasDelivery(request, visit.Inbound, func(int32) bool { return true })
}

// hasDelivery reports whether a visit of call, on a host that qualifies, has a stored span.
func (v *verifier) hasDelivery(request *workload.Request, call workload.CallHeader, qualifies func(host int32) bool) bool {
	for index := 1; index < len(request.Visits); index++ {
		if visit := &request.Visits[index]; visit.Inbound == call && qualifies(visit.Host) && v.hasAnySpan(request, visit) {
			return true
		}
	}
	return false
}
