package checker

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// The kinds of violation, as the report names them.
const (
	violationLostTrigger         = "lost_trigger"
	violationUnreadable          = "unreadable"
	violationUnfinished          = "unfinished"
	violationLateFinish          = "late_finish"
	violationDuplicateSpan       = "duplicate_span"
	violationAlteredSpan         = "altered_span"
	violationForeignSpan         = "foreign_span"
	violationSilentlyPartial     = "silently_partial"
	violationUnlistedHost        = "unlisted_host"
	violationWronglyConfirmed    = "wrongly_confirmed"
	violationLostAfterAcceptance = "lost_after_acceptance"
	violationInvalidStatus       = "invalid_status"
	violationUndetectedGap       = "undetected_gap"
	violationEarlyAnswer         = "not_stored_at_answer"
	// violationLostInLaterFault is a loss after acceptance whose host failed later, too late to be exempt.
	violationLostInLaterFault = violationLostAfterAcceptance + "_in_later_fault"
)

type violation struct{ kind, detail string }

func newViolation(kind, format string, arguments ...any) *violation {
	return &violation{kind, fmt.Sprintf(format, arguments...)}
}

// verifier compares stored traces with requests. It is not safe for concurrent use.
type verifier struct {
	*Checker
	encoder    *workload.SpanEncoder
	scanner    otlp.Scanner
	comparison spanComparison
	// isStored has one element for each span of the latest request. Those of visit v start at firstSpan[v], after
	// one for each call.
	isStored  []bool
	firstSpan []int32
	lossTimes []time.Duration // By visit: the time of its first absent span, or workload.Never.
	spanBytes int64           // Of the stored spans of the latest request.
}

func (c *Checker) newVerifier() verifier {
	return verifier{Checker: c, encoder: c.workload.NewSpanEncoder(c.clock.Epoch)}
}

// verifyMissingEntries checks the list of a finished trace against its status and its spans. It follows compareSpans.
func (v *verifier) verifyMissingEntries(request *workload.Request, trace *client.Trace) *violation {
	expectedStatus := client.StatusComplete
	if len(trace.Missing) > 0 {
		expectedStatus = client.StatusIncomplete
	}
	if trace.Status != expectedStatus {
		return newViolation(violationInvalidStatus, "the status is %q with %d missing hosts", trace.Status, len(trace.Missing))
	}
	for _, missing := range trace.Missing {
		if missing.Confirmed && !v.mayLackSpans(request, missing.Host) {
			return newViolation(violationWronglyConfirmed, "every span of the host is stored, but revision %d lists %+v", trace.Revision, missing)
		}
	}
	return nil
}

// mayLackSpans takes a name that no host has, such as an address, to stand for any host.
func (v *verifier) mayLackSpans(request *workload.Request, hostName string) bool {
	host, isKnown := v.hostIndexes[hostName]
	for index, lossTime := range v.lossTimes {
		if lossTime != workload.Never && (!isKnown || int(request.Visits[index].Host) == host) {
			return true
		}
	}
	return false
}

// compareSpans checks that each stored span is a distinct span of the request, byte for byte, and fills isStored
// and lossTimes.
func (v *verifier) compareSpans(request *workload.Request, tracesData []byte) *violation {
	v.isStored, v.firstSpan, v.spanBytes = append(v.isStored[:0], make([]bool, len(request.Calls))...), v.firstSpan[:0], 0
	for index := range request.Visits {
		v.firstSpan = append(v.firstSpan, int32(len(v.isStored)))
		v.isStored = append(v.isStored, make([]bool, request.Visits[index].SpanCount)...)
	}
	v.comparison = spanComparison{verifier: v, request: request}
	if err := v.scanner.Scan(tracesData, &v.comparison); err != nil {
		return newViolation(violationAlteredSpan, "%v", err)
	}
	v.computeLossTimes(request)
	return v.comparison.found
}

// spanComparison is the otlp.Visitor of one trace.
type spanComparison struct {
	verifier *verifier
	request  *workload.Request
	service  []byte
	found    *violation
}

func (c *spanComparison) VisitSource(source *otlp.Source) { c.service = otlp.GetServiceName(source) }

func (c *spanComparison) VisitSpan(span []byte, fields *otlp.SpanFields) {
	if c.found == nil {
		c.found = c.verifier.compareSpan(c.request, c.service, span, fields)
	}
}

func (c *spanComparison) RejectSpan(_ model.TraceID, cause error) {
	c.found = newViolation(violationAlteredSpan, "%v", cause)
}

func (v *verifier) compareSpan(request *workload.Request, service, actual []byte, fields *otlp.SpanFields) *violation {
	spanID := fields.SpanID[:]
	visit, call, spanIndex := request.FindSpan(fields.SpanID)
	if visit == nil || fields.TraceID != request.TraceID {
		return newViolation(violationForeignSpan, "the request has no span %x with trace ID %v", spanID, fields.TraceID)
	}
	var expected []byte
	var spanBytes int
	isStored := &v.getStoredFlags(visit)[spanIndex]
	if call == nil {
		expected, spanBytes = v.encoder.EncodeSpan(visit, spanIndex)
	} else {
		expected, spanBytes = v.encoder.EncodeCallSpan(visit, call)
		isStored = &v.isStored[call.Index]
	}
	v.spanBytes += int64(spanBytes)
	if !bytes.Equal(expected, actual) {
		return newViolation(violationAlteredSpan, "span %x differs from the generated span", spanID)
	}
	if expected := v.workload.GetServiceName(int(visit.Host)); string(service) != expected {
		return newViolation(violationAlteredSpan, "span %x has service %q, expected %q", spanID, service, expected)
	}
	if *isStored {
		return newViolation(violationDuplicateSpan, "span %x is stored twice", spanID)
	}
	*isStored = true
	return nil
}

// getStoredFlags returns, for each span index of the visit, whether the span is stored.
func (v *verifier) getStoredFlags(visit *workload.Visit) []bool {
	return v.isStored[v.firstSpan[visit.Index]:][:visit.SpanCount]
}

func (v *verifier) computeLossTimes(request *workload.Request) {
	v.lossTimes = v.lossTimes[:0]
	for index := range request.Visits {
		visit, lossTime := &request.Visits[index], workload.Never
		if firstAbsent := slices.Index(v.getStoredFlags(visit), false); firstAbsent >= 0 {
			lossTime = visit.GetSpanTime(int32(firstAbsent))
		}
		v.lossTimes = append(v.lossTimes, lossTime)
	}
	for index := range request.Calls {
		if call := &request.Calls[index]; call.HasSpan && !v.isStored[index] {
			v.lossTimes[call.Caller] = min(v.lossTimes[call.Caller], call.End)
		}
	}
}

// listAbsentSpans yields the host and the time of each span of the latest request that was written and is not stored.
func (v *verifier) listAbsentSpans(request *workload.Request) iter.Seq2[int, time.Duration] {
	return func(yield func(int, time.Duration) bool) {
		yieldIfWritten := func(visit *workload.Visit, spanTime time.Duration) bool {
			return !v.wasWritten(visit, spanTime) || yield(int(visit.Host), spanTime)
		}
		for index := range request.Visits {
			visit := &request.Visits[index]
			for spanIndex, isStored := range v.getStoredFlags(visit) {
				if !isStored && !yieldIfWritten(visit, visit.GetSpanTime(int32(spanIndex))) {
					return
				}
			}
		}
		for index, call := range request.Calls {
			if call.HasSpan && !v.isStored[index] && !yieldIfWritten(&request.Visits[call.Caller], call.End) {
				return
			}
		}
	}
}

// wasWritten reports whether the process of visit still ran at spanTime.
func (v *verifier) wasWritten(visit *workload.Visit, spanTime time.Duration) bool {
	return spanTime < v.workload.Hosts[visit.Host].GetKillTime(visit.Start)
}

// hasLostSpan reports whether a span that the latest request wrote up to the time limit is not stored.
func (v *verifier) hasLostSpan(limit time.Duration) bool { return slices.Min(v.lossTimes) <= limit }
