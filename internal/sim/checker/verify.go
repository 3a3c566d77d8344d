package checker

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// The kinds of violation, as the report names them.
const (
	violationLostTrigger     = "lost_trigger"
	violationUnreadable      = "unreadable"
	violationUnfinished      = "unfinished"
	violationDuplicateSpan   = "duplicate_span"
	violationAlteredSpan     = "altered_span"
	violationForeignSpan     = "foreign_span"
	violationSilentlyPartial = "silently_partial"
	violationUnlistedHost    = "unlisted_host"
	violationInvalidStatus   = "invalid_status"
)

type violation struct{ kind, detail string }

func newViolation(kind, format string, arguments ...any) *violation {
	return &violation{kind, fmt.Sprintf(format, arguments...)}
}

// verifier compares stored traces with requests. It is not safe for concurrent use.
type verifier struct {
	*Checker
	encoder *workload.SpanEncoder
	fields  otlp.SpanFields
	// isStored has one element for each span of the latest request. Those of visit v start at firstSpan[v].
	isStored     []bool
	firstSpan    []int32
	spanBytes    int64           // Of the stored spans of the latest request.
	pinLatencies []time.Duration // By host index.
}

// verifyTrace applies the violation row of the outcome table in scenarios/FORMAT.md. trace is nil if it was not found.
func (v *verifier) verifyTrace(request *workload.Request, trace *client.Trace, isAccepted bool) *violation {
	if trace == nil {
		if isAccepted {
			return newViolation(violationLostTrigger, "the trigger was accepted, but the trace is not found")
		}
		return nil
	}
	if found := v.compareSpans(request, trace.Protobuf); found != nil {
		return found
	}
	switch {
	case !v.isFinished(trace) && !isAccepted:
		return nil
	case trace.Status == client.StatusCollecting:
		return newViolation(violationUnfinished, "the status is collecting at revision %d", trace.Revision)
	case !v.isFinished(trace):
		return newViolation(violationUnfinished, "finished at %v, after the end of the drain", v.clock.ConvertTimestamp(trace.FinishedAt))
	case trace.Status == client.StatusComplete && len(trace.Missing) == 0:
		found := v.findMissingSpan(request, violationSilentlyPartial, func(int32) bool { return true })
		if found != nil {
			found.detail += fmt.Sprintf("; the warnings are %v", trace.Warnings)
		}
		return found
	case trace.Status == client.StatusIncomplete && len(trace.Missing) > 0:
		discoverable := v.findDiscoverableHosts(request, trace)
		return v.findMissingSpan(request, violationUnlistedHost, func(host int32) bool { return discoverable[host] })
	default:
		return newViolation(violationInvalidStatus, "the status is %q with %d missing hosts", trace.Status, len(trace.Missing))
	}
}

// compareSpans checks that each stored span is a distinct span of the request, byte for byte, and fills isStored.
func (v *verifier) compareSpans(request *workload.Request, tracesData []byte) (found *violation) {
	v.isStored, v.firstSpan, v.spanBytes = v.isStored[:0], v.firstSpan[:0], 0
	for index := range request.Visits {
		v.firstSpan = append(v.firstSpan, int32(len(v.isStored)))
		v.isStored = append(v.isStored, make([]bool, request.Visits[index].SpanCount)...)
	}
	err := otlp.ScanRequest(tracesData, func(source *otlp.Source, _ model.TraceID, span []byte) {
		if found == nil {
			found = v.compareSpan(request, source, span)
		}
	})
	if err != nil {
		return newViolation(violationAlteredSpan, "%v", err)
	}
	return found
}

func (v *verifier) compareSpan(request *workload.Request, source *otlp.Source, actual []byte) *violation {
	if err := otlp.ScanSpan(actual, &v.fields); err != nil {
		return newViolation(violationAlteredSpan, "%v", err)
	}
	spanID := v.fields.SpanID[:]
	visit, spanIndex := request.FindSpan(v.fields.SpanID)
	if visit == nil || v.fields.TraceID != request.TraceID {
		return newViolation(violationForeignSpan, "the request has no span %x with trace ID %v", spanID, v.fields.TraceID)
	}
	expected, spanBytes := v.encoder.EncodeSpan(visit, spanIndex)
	v.spanBytes += int64(spanBytes)
	if !bytes.Equal(expected, actual) {
		return newViolation(violationAlteredSpan, "span %x differs from the generated span", spanID)
	}
	if expected := v.workload.GetServiceName(int(visit.Host)); string(otlp.GetServiceName(source)) != expected {
		return newViolation(violationAlteredSpan, "span %x has service %q, expected %q", spanID, otlp.GetServiceName(source), expected)
	}
	isStored := &v.isStored[v.firstSpan[visit.Index]+spanIndex]
	if *isStored {
		return newViolation(violationDuplicateSpan, "span %x is stored twice", spanID)
	}
	*isStored = true
	return nil
}

// hasLostSpan reports whether a span that the visit wrote up to the time limit is not stored.
func (v *verifier) hasLostSpan(visit *workload.Visit, limit time.Duration) bool {
	firstAbsent := slices.Index(v.isStored[v.firstSpan[visit.Index]:][:visit.SpanCount], false)
	return firstAbsent >= 0 && visit.GetSpanTime(int32(firstAbsent)) <= limit
}

func (v *verifier) findMissingSpan(request *workload.Request, kind string, isRequired func(host int32) bool) *violation {
	for index := range request.Visits {
		if visit := &request.Visits[index]; v.hasLostSpan(visit, v.endTime) && isRequired(visit.Host) {
			return newViolation(kind, "spans are missing from visit %d of %d, on %s from %v to %v",
				index, len(request.Visits), v.workload.HostNames[visit.Host], visit.Start, visit.End)
		}
	}
	return nil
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

// computePinLatency returns the time from triggerTime until each host that had written a span was pinned.
// It follows a verifyTrace call that found no violation.
func (v *verifier) computePinLatency(request *workload.Request, trace *client.Trace, triggerTime time.Duration) time.Duration {
	for index := range request.Visits {
		v.pinLatencies[request.Visits[index].Host] = report.InfiniteLatency
	}
	for _, host := range trace.Hosts {
		if hostIndex, found := v.hostIndexes[host.Host]; found && !host.PinnedAt.IsZero() {
			v.pinLatencies[hostIndex] = v.clock.ConvertTimestamp(host.PinnedAt) - triggerTime
		}
	}
	var latency time.Duration
	for index := range request.Visits {
		visit := &request.Visits[index]
		if v.hasLostSpan(visit, triggerTime) {
			return report.InfiniteLatency
		}
		if visit.GetSpanTime(0) <= triggerTime {
			latency = max(latency, v.pinLatencies[visit.Host])
		}
	}
	return latency
}
