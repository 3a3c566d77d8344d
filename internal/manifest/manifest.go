// Package manifest describes what one revision of a trace holds and lacks. It contains the finish function, which
// maps the collected evidence to a status, and the stored encoding (docs/formats/manifest.md). It performs no I/O.
//
// Invariant: Missing is not empty exactly when Status is model.StatusIncomplete.
package manifest

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Evidence says how the host set of a trace was established.
type Evidence string

const (
	// EvidenceExact says that every span came with exact breadcrumbs and counts.
	EvidenceExact Evidence = "exact"
	// EvidenceInferred says that some span arrived over OTLP, or that the trace has no span.
	EvidenceInferred Evidence = "inferred"
)

// Manifest describes a whole trace as of one revision.
type Manifest struct {
	Status            model.Status
	Evidence          Evidence
	Broadcast         bool // The trace joined a broadcast.
	StoredAtUnixMicro int64
	Triggers          []model.Trigger // Named triggers only.
	Hosts             []Host          // Hosts that reported a span or a breadcrumb.
	Missing           []Missing
	Warnings          []Warning
	Progress          Progress
}

// HostFlags describes the state of one host's part of a trace. Its values are stored.
type HostFlags uint16

const (
	// HostRunning says that a visit on the host has not ended.
	HostRunning HostFlags = 1 << iota
	// HostRecordsDropped says that records of this trace did not reach the buffer.
	HostRecordsDropped
	// HostPinCapacity says that the host had no space to pin some spans.
	HostPinCapacity
	// HostSizeLimit says that spans were omitted because the trace passed the size cap.
	HostSizeLimit
	// HostHistoryExpired says that the host discarded a part of the trace before that part was stored.
	HostHistoryExpired
	// HostBufferLost says that the host lost its buffer before its part of the trace was stored.
	HostBufferLost
)

// Host is one host's part of a trace.
type Host struct {
	Name              string
	SpanCount         uint32 // Spans received from the host, before readers remove duplicates.
	EvictedSpanCount  uint32 // Spans that were overwritten and that no revision holds.
	PinnedAtUnixMicro int64
	Flags             HostFlags

	// SummaryTag is a hash of the incarnation and the summary ID that the following counts refer to.
	SummaryTag uint32
	// AccountedSpanCount is the length of the prefix of the summary's spans, in arrival order, that is included in
	// SpanCount or EvictedSpanCount.
	AccountedSpanCount uint32
	// VisitCount and CallCount are the lengths of the prefixes of the summary's breadcrumbs that were traversed.
	VisitCount uint32
	CallCount  uint32
}

// Missing names a host whose spans are, or may be, absent.
type Missing struct {
	Host      string
	Reason    model.Reason
	Confirmed bool // The host is known to be on the request's path.
	Detail    string
}

// WarningKind classifies a doubt that does not make a trace incomplete.
type WarningKind string

const (
	// WarningHostUnverified sets Host: it gave no proof that it holds nothing, and nothing ties it to the trace.
	WarningHostUnverified WarningKind = "host_unverified"
	// WarningParentNotFound sets SpanID to a parent span ID that no host holds.
	WarningParentNotFound WarningKind = "parent_not_found"
	// WarningCalleeNotFound sets SpanID to a client span that has no child and does not call a database.
	WarningCalleeNotFound WarningKind = "callee_not_found"
)

// Warning is an unverified host or a structural gap.
type Warning struct {
	Kind   WarningKind
	Host   string
	SpanID [8]byte
}

// TraceFlags holds facts that stay true for a trace once they are observed. Its values are stored.
type TraceFlags uint8

const (
	// TraceRootFound says that some visit started the trace.
	TraceRootFound TraceFlags = 1 << iota
	// TraceVerified says that a finished revision has checked the hosts' histories against the age of the request.
	TraceVerified
	// TraceHintSpans says that some span arrived over OTLP.
	TraceHintSpans
	// TraceRemoteParent says that some visit has a remote parent that sent no breadcrumb.
	TraceRemoteParent
	// TraceIndirectCall says that some call may have reached a host that no breadcrumb names.
	TraceIndirectCall
	// TraceProducerSpan says that some span has kind PRODUCER.
	TraceProducerSpan
	// TraceAgeLost says that a host has discarded records, so no later report shows how old the request is.
	TraceAgeLost
)

// Progress is the evidence, beyond Hosts, from which a later traversal continues. Matched calls are not kept, so all
// lists are empty for a trace that breadcrumbs closed.
type Progress struct {
	Flags TraceFlags
	// SpanKibibytes is the uncompressed size of the stored spans, rounded down.
	SpanKibibytes uint32
	// TriggeredAt is the shard time of the latest named trigger. A complete revision does not store it.
	TriggeredAt time.Duration
	// AwaitedHosts names the hosts that the trace needs and that have not delivered an answer or all their data.
	AwaitedHosts []string
	OpenCalls    []OpenCall
	Unverified   []UnverifiedHost
}

// OpenCall is a call that is not matched at both ends, or whose result is not known yet.
type OpenCall struct {
	model.Call
	Caller   model.HostKey
	Recorded bool          // The caller reported the call. Otherwise only a visit refers to it.
	Visited  model.HostKey // A host that reported a visit for the call, or zero.
}

// UnverifiedHost is a host that could not prove that it lost nothing during the request.
type UnverifiedHost struct {
	Name      string
	Reason    model.Reason
	Confirmed bool // The host is known to be on the request's path.
	Required  bool // The trace is not complete without the proof.
}
