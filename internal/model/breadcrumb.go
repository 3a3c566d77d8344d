package model

import "encoding/binary"

// CallID identifies one call within a trace. It is random and not zero.
type CallID uint64

// VisitFlags describes a visit.
type VisitFlags uint8

// A linked visit has an inbound CallID and none of VisitRoot, VisitRemoteParent and VisitContinuation. Any other visit
// has exactly one of those three.
const (
	// VisitRoot marks a visit that started the trace.
	VisitRoot VisitFlags = 1 << iota
	// VisitRemoteParent marks an unlinked visit: its parent is remote and sent no breadcrumb of this cluster. CallID and
	// Caller are set if it sent a version 1 breadcrumb, which names no cluster. Such a visit is the callee of a recorded
	// call with that ID, but does not prove that the call or the host exists.
	VisitRemoteParent
	// VisitContinuation marks local work that started after its parent visit on the same host had ended.
	VisitContinuation
	// VisitOpen marks a visit whose end record has not arrived. Only the agent sets it.
	VisitOpen
	// VisitMessage marks a visit that consumed a message. It may have no span: a consumer that links to the producer
	// from another trace records an empty visit in the producer's trace.
	VisitMessage
	// VisitKeepsBreadcrumb marks a linked visit whose inbound headers are read-only. The service may have forwarded them
	// with their breadcrumb, so any host may have a further visit that looks linked.
	VisitKeepsBreadcrumb
)

// Visit is one execution of a request on one host.
type Visit struct {
	CallID CallID  // The inbound call, or zero. Several visits share one after a proxy's retry.
	Caller HostKey // The host that made the inbound call, or zero.
	// ParentSpanID is the span ID in the traceparent of a visit with VisitRemoteParent. It is zero for other visits, for
	// a parent that has only a trace ID, and from a version 1 library.
	ParentSpanID [8]byte
	Flags        VisitFlags
}

// CallFlags describes an outbound call.
type CallFlags uint8

const (
	// CallDirect says that the transport saw the call go to Callee alone, with no intermediary.
	CallDirect CallFlags = 1 << iota
	// CallNoCallee marks a call to a database or a declared external destination, or one that was never sent.
	CallNoCallee
	// CallAwaitingResult says that the transport will describe the call again when it returns. Until then, or until
	// the calling visit ends, a missing CallDirect flag does not make the call indirect.
	CallAwaitingResult
	// CallMessage marks a call that is a message, which consumers of several services may receive.
	CallMessage
)

// Call is an outbound call as its caller saw it.
type Call struct {
	ID     CallID
	Callee HostKey // A name key, an address key or zero.
	// SpanID is the parent span ID that the call sends in traceparent. It is zero if it is unknown, as from a version 1
	// library.
	SpanID [8]byte
	Flags  CallFlags
}

// MaxRequestMarkerCount bounds the request markers of one span.
const MaxRequestMarkerCount = 64

// GetRequestMarkerID returns the ID of the request marker of spanID with this index, which is below MaxRequestMarkerCount.
func GetRequestMarkerID(spanID [8]byte, index int) CallID {
	const mask = 0x9e3779b97f4a7c15 // The span ID itself is the call ID of a producer span that was never injected.
	return CallID(binary.BigEndian.Uint64(spanID[:])^mask) + CallID(index)
}

// IsRequestMarker reports whether the call stands for one of several requests that were sent with the same breadcrumb. No visit
// has its ID. The span must have as many entry spans as children as it has markers.
func (c Call) IsRequestMarker() bool {
	return c.ID-GetRequestMarkerID(c.SpanID, 0) < MaxRequestMarkerCount
}

// EventKind selects the fields of an Event that are set.
type EventKind uint8

const (
	// EventVisitStart sets VisitID and Visit.
	EventVisitStart EventKind = iota + 1
	// EventCall sets Call. A later event with the same Call.ID replaces its other fields.
	EventCall
	// EventVisitEnd sets VisitID, Visit, SpanCount and CallCount.
	EventVisitEnd
	// EventVisitAbort sets VisitID. It says that the visit's process is gone, and with it the span that was open.
	EventVisitAbort
	// EventVisitEndDropped sets VisitID. It says that the visit has ended and its end was dropped. All its spans may have arrived.
	EventVisitEndDropped
)

// Event is an exact breadcrumb record from the Go library or an SDK plug-in.
type Event struct {
	TraceID   TraceID
	Kind      EventKind
	VisitID   uint64 // Unique among the visits of one trace on one host.
	Visit     Visit
	Call      Call
	SpanCount uint32 // Spans that the visit ended, including those that a full queue dropped.
	CallCount uint32 // Distinct call IDs that the visit issued, including dropped ones.
}

// InputKind says how a record reached the agent. The values are bits, so that their union is a set of kinds.
type InputKind uint8

const (
	// InputLibrary is a producer queue of the Go library. Its spans are counted.
	InputLibrary InputKind = 1 << iota
	// InputPlugin is an OTLP request of an SDK plug-in (docs/formats/counted-visits.md). Its spans are counted.
	InputPlugin
	// InputStock is any other OTLP request.
	InputStock
)
