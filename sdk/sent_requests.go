package sdk

import (
	"context"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
)

// sentRequests holds the breadcrumbs that net/http writes with the context of one client span of otelhttp. A base transport,
// or net/http itself, may send one breadcrumb to several servers, and any one visit would then match the call. So once a call ID
// of the span is written twice, each of its requests gets a request marker (model.Call.IsRequestMarker).
type sentRequests struct {
	span *span

	mutex       sync.Mutex
	requests    []sentRequest
	isTruncated bool // There were more than model.MaxRequestMarkerCount requests.
	// unusedConnectionCount counts the connections that no request has been attributed to. Request.Write and
	// httputil.DumpRequestOut report headers too, and send nothing.
	unusedConnectionCount int
}

type sentRequest struct {
	spanID    [8]byte
	callID    CallID
	hasMarker bool
}

// observeRequests returns ctx with the hooks that report its requests. No other goroutine may have s yet.
func (s *span) observeRequests(ctx context.Context) context.Context {
	sent := &sentRequests{span: s}
	s.builder.sentRequests = sent
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: sent.recordConnection, WroteHeaderField: sent.recordHeader})
}

// hasSentRequest reports whether s is open and a request with its breadcrumb of this call ID is known to have been written.
func (s *span) hasSentRequest(id CallID) bool {
	var sent *sentRequests
	if s.updateBuilder(func(b *spanBuilder) { sent = b.sentRequests }); sent == nil {
		return false
	}
	sent.mutex.Lock()
	defer sent.mutex.Unlock()
	return sent.isOwnCallLocked(id)
}

// isOwnCallLocked reports whether id was written with the ID of r.span. A child span may reuse such an ID.
func (r *sentRequests) isOwnCallLocked(id CallID) bool {
	return slices.ContainsFunc(r.requests, func(request sentRequest) bool { return request.callID == id && request.spanID == r.span.id })
}

func (r *sentRequests) recordConnection(info httptrace.GotConnInfo) {
	if info.Conn != nil && info.Conn.RemoteAddr() == nil { // It is the in-memory connection of httputil.DumpRequestOut.
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unusedConnectionCount++
}

func (r *sentRequests) recordHeader(name string, values []string) {
	if !strings.EqualFold(name, "tracestate") {
		return
	}
	exact, _ := r.span.visit.provider.getKey().Parse(breadcrumb.FindValue([]byte(strings.Join(values, ","))))
	if exact.CallID == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unusedConnectionCount == 0 {
		return
	}
	r.unusedConnectionCount--
	if len(r.requests) == model.MaxRequestMarkerCount {
		if !r.isTruncated && r.isOwnCallLocked(exact.CallID) { // This call stays unmatched.
			r.isTruncated = true
			r.recordCall(OutboundCall{ID: NewCallID()})
		}
		return
	}
	r.requests = append(r.requests, sentRequest{spanID: exact.ParentSpanID, callID: exact.CallID})
	if !r.hasRepeatedCallLocked() {
		return
	}
	for index := range r.requests {
		if request := &r.requests[index]; !request.hasMarker && r.isOwnCallLocked(request.callID) {
			request.hasMarker = true
			r.recordCall(OutboundCall{ID: model.GetRequestMarkerID(request.spanID, index), SpanID: request.spanID})
		}
	}
}

func (r *sentRequests) hasRepeatedCallLocked() bool {
	for index, request := range r.requests {
		isRepeated := slices.ContainsFunc(r.requests[:index], func(earlier sentRequest) bool { return earlier.callID == request.callID })
		if isRepeated && r.isOwnCallLocked(request.callID) {
			return true
		}
	}
	return false
}

// recordCall uses a continuation if the request has outlived the visit of r.span.
func (r *sentRequests) recordCall(call OutboundCall) {
	visit := r.span.visit
	if visit.retain() {
		defer visit.release()
		visit.RecordCall(call)
		return
	}
	continuation := visit.provider.startVisit(visit.traceID, model.Visit{Flags: model.VisitContinuation})
	continuation.RecordCall(call)
	continuation.End()
}
