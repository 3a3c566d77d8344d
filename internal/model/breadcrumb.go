package model

// CallID identifies one call within a trace. It is random and not zero.
type CallID uint64

// VisitFlags describes a visit.
type VisitFlags uint8

// A visit has an inbound CallID, or exactly one of VisitRoot, VisitRemoteParent and VisitContinuation.
const (
	// VisitRoot marks a visit that started the trace.
	VisitRoot VisitFlags = 1 << iota
	// VisitRemoteParent marks a visit whose parent is remote and sent no valid breadcrumb.
	VisitRemoteParent
	// VisitContinuation marks local work that started after its parent visit on the same host had ended.
	VisitContinuation
	// VisitOpen marks a visit whose end record has not arrived. Only the agent sets it.
	VisitOpen
)

// Visit is one execution of a request on one host.
type Visit struct {
	CallID CallID  // The inbound call, or zero. Several visits share one after a proxy's retry.
	Caller HostKey // The host that made the inbound call, or zero.
	Flags  VisitFlags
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
)

// Call is an outbound call as its caller saw it.
type Call struct {
	ID     CallID
	Callee HostKey // A name key, an address key or zero.
	Flags  CallFlags
}

// EventKind selects the fields of an Event that are set.
type EventKind uint8

const (
	// EventVisitStart sets VisitID and Visit.
	EventVisitStart EventKind = iota + 1
	// EventCall sets Call. A later event with the same Call.ID replaces Callee and Flags.
	EventCall
	// EventVisitEnd sets VisitID, Visit, SpanCount and CallCount.
	EventVisitEnd
)

// Event is an exact breadcrumb record from the Go library.
type Event struct {
	TraceID   TraceID
	Kind      EventKind
	VisitID   uint64 // Unique among the visits of one trace on one host.
	Visit     Visit
	Call      Call
	SpanCount uint32 // Spans that the visit ended, including those that a full queue dropped.
	CallCount uint32 // Distinct call IDs that the visit issued, including dropped ones.
}
