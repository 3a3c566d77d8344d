package sdk

import (
	"math/rand/v2"
	"net/netip"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

// TraceID is a W3C trace ID. It converts to and from OpenTelemetry's trace.TraceID.
type TraceID = model.TraceID

// CallID identifies one call within a trace. It must not be zero.
type CallID = model.CallID

// HostKey identifies a host by name or by IP address. Zero means unknown.
type HostKey = model.HostKey

// NewCallID returns a random call ID.
func NewCallID() CallID { return CallID(generateID()) }

// HashHostName returns the key of the host whose agent has this name.
func HashHostName(name string) HostKey { return model.HashHostName(name) }

// HashHostAddress returns the key of the host that owns an IP address.
func HashHostAddress(address netip.Addr) HostKey { return model.HashHostAddress(address) }

func generateID() uint64 { return max(rand.Uint64(), 1) }

// CallContext is what a request carries from the caller to the callee.
type CallContext struct {
	TraceID TraceID
	CallID  CallID // Zero if the caller sent no breadcrumb.
	Caller  HostKey
	// ParentSpanID is the parent of the callee's first span, or zero if it is unknown.
	ParentSpanID [8]byte
	// IsMessage says that the callee consumes a message.
	IsMessage bool
}

// Route says what a transport knows about the path of a call.
type Route uint8

const (
	// RouteIndirect says that the call may reach hosts other than the callee, as through a proxy.
	RouteIndirect Route = 0
	// RouteDirect says that the call goes to the callee alone, with no intermediary.
	RouteDirect = Route(model.CallDirect)
	// RouteExternal says that no traced service receives the call: it goes to a database or a third party, or it
	// was never sent.
	RouteExternal = Route(model.CallNoCallee)
	// RoutePending says that UpdateCall will describe the call when it returns.
	RoutePending = Route(model.CallAwaitingResult)
	// RouteMessage says that the call is a message, which consumers of several services may receive.
	RouteMessage = Route(model.CallMessage)
)

// OutboundCall describes a call as its caller sees it.
type OutboundCall struct {
	ID     CallID
	Callee HostKey // Zero if it is unknown.
	// SpanID is the parent of the callee's first span. It matches the call with a callee that reads no breadcrumb.
	SpanID [8]byte
	Route  Route
}

// Visit is one execution of a request on this host. It is the API for callers that encode their own spans; the
// OpenTelemetry API manages visits by itself. No method allocates or blocks. The methods may run concurrently, except
// that End must follow all others. A Visit must not be copied once it is in use.
type Visit struct {
	provider  *Provider
	traceID   TraceID
	id        uint64
	inbound   model.Visit
	spanCount uint32 // Atomic.
	callCount uint32 // Atomic.
}

// StartRootVisit starts the first visit of a trace.
func (p *Provider) StartRootVisit(id TraceID) Visit {
	return p.startVisit(id, model.Visit{Flags: model.VisitRoot})
}

// StartVisit starts the visit that serves an inbound call. The caller must be a host of this cluster if call.CallID is set.
func (p *Provider) StartVisit(call CallContext) Visit {
	inbound := model.Visit{CallID: call.CallID, Caller: call.Caller}
	if call.CallID == 0 {
		inbound = model.Visit{ParentSpanID: call.ParentSpanID, Flags: model.VisitRemoteParent}
	}
	if call.IsMessage {
		inbound.Flags |= model.VisitMessage
	}
	return p.startVisit(call.TraceID, inbound)
}

func (p *Provider) startVisit(id TraceID, inbound model.Visit) Visit {
	visitID := generateID()
	p.client.WriteEvent(&model.Event{TraceID: id, Kind: model.EventVisitStart, VisitID: visitID, Visit: inbound})
	return Visit{provider: p, traceID: id, id: visitID, inbound: inbound}
}

// RecordCall records an outbound call, before it is sent, and returns the context to send with it. call.ID must be new
// in the trace.
func (v *Visit) RecordCall(call OutboundCall) CallContext {
	atomic.AddUint32(&v.callCount, 1)
	v.ReplaceCall(call)
	return CallContext{
		TraceID: v.traceID, CallID: call.ID, Caller: v.provider.GetHost(), ParentSpanID: call.SpanID, IsMessage: call.Route == RouteMessage,
	}
}

// ReplaceCall describes a recorded call again, typically with the host that its response names.
func (v *Visit) ReplaceCall(call OutboundCall) {
	recorded := model.Call{ID: call.ID, Callee: call.Callee, SpanID: call.SpanID, Flags: model.CallFlags(call.Route)}
	v.provider.client.WriteEvent(&model.Event{TraceID: v.traceID, Kind: model.EventCall, Call: recorded})
}

// StartCall is RecordCall for a call with no span ID.
func (v *Visit) StartCall(id CallID, callee HostKey, route Route) CallContext {
	return v.RecordCall(OutboundCall{ID: id, Callee: callee, Route: route})
}

// UpdateCall is ReplaceCall for a call with no span ID.
func (v *Visit) UpdateCall(id CallID, callee HostKey, route Route) {
	v.ReplaceCall(OutboundCall{ID: id, Callee: callee, Route: route})
}

// WriteSpan copies an encoded OTLP Span message, which must have the visit's trace ID, to the agent.
func (v *Visit) WriteSpan(encoded []byte) { v.writeScopedSpan(&v.provider.defaultScope, encoded) }

func (v *Visit) writeScopedSpan(scope *shmqueue.Scope, encoded []byte) {
	atomic.AddUint32(&v.spanCount, 1)
	v.provider.client.WriteSpan(scope, v.traceID, encoded)
}

// End records the counts of spans and calls, from which the agent detects any dropped record.
func (v *Visit) End() {
	v.provider.client.WriteEvent(&model.Event{
		TraceID:   v.traceID,
		Kind:      model.EventVisitEnd,
		VisitID:   v.id,
		Visit:     v.inbound,
		SpanCount: atomic.LoadUint32(&v.spanCount),
		CallCount: atomic.LoadUint32(&v.callCount),
	})
}
