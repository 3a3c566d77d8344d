// Package manifest holds the facts of one revision of a trace, and their stored encoding (docs/formats/manifest.md). Package status
// judges them. It reads no clock and performs no I/O.
//
// A field of type time.Duration is a shard time (package shard).
package manifest

import (
	"slices"
	"time"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Evidence says whether a trace's spans were counted at their source.
type Evidence string

const (
	// EvidenceExact says that every visit is counted.
	EvidenceExact Evidence = "exact"
	// EvidenceInferred says that some span came from a stock SDK, or that the trace has no record.
	EvidenceInferred Evidence = "inferred"
)

// Manifest describes a whole trace as of one revision.
type Manifest struct {
	// Status is model.StatusCollecting if the leader knew of spans that it had not received. Otherwise it is the result of
	// ComputeStatus.
	Status model.Status
	// IsLive says that the revision is on the clock of the shard that holds it, whose coverage log completes its status.
	// Otherwise Status, Gaps and Exceptions are final: they have been judged, or come from an earlier release.
	IsLive            bool
	StoredAtUnixMicro int64
	// FinishedAtUnixMicro is zero in a live revision and in a collecting one.
	FinishedAtUnixMicro int64
	// FirstFinishedAtUnixMicro is zero, unless the trace has had an earlier status with the same triggers.
	FirstFinishedAtUnixMicro int64
	WatchedUntilUnixMicro    int64 // Zero in a collecting revision and in version 1.
	GrantedAtUnixMicro       int64 // Zero unless the trace was deferred.
	Facts                    Facts
	// Exceptions is stored in model.Revision.Shared, so only Read sets it. It may have some that do not apply.
	Exceptions []Exception

	Evidence  Evidence
	Broadcast bool            // Breadcrumbs alone did not prove the set of hosts.
	Triggers  []model.Trigger // Named triggers only.
	Hosts     []Host          // Hosts that reported a record or a loss.
	Gaps      []Missing
	Warnings  []Warning // Only version 1 wrote any.
	Progress  Progress
}

// Clone returns a copy that shares with m only the lists that no writer reuses: the exceptions, the gaps and the warnings.
func (m *Manifest) Clone() *Manifest {
	copied, progress := *m, &m.Progress
	copied.Triggers, copied.Hosts = slices.Clone(m.Triggers), slices.Clone(m.Hosts)
	copied.Progress.OpenCalls, copied.Progress.MatchedCalls = slices.Clone(progress.OpenCalls), slices.Clone(progress.MatchedCalls)
	copied.Progress.HostStarts = slices.Clone(progress.HostStarts)
	return &copied
}

// CountBytes estimates the memory of m, which may be nil, without the exceptions that many manifests share.
func (m *Manifest) CountBytes() int {
	if m == nil {
		return 0
	}
	progress := &m.Progress
	return int(unsafe.Sizeof(*m)) + countBytes(m.Triggers) + countBytes(m.Hosts) + countBytes(m.Gaps) + countBytes(progress.OpenCalls) +
		countBytes(progress.MatchedCalls) + countBytes(progress.ResolvedSpans) + countBytes(progress.HostStarts)
}

func countBytes[Element any](list []Element) int { return len(list) * int(unsafe.Sizeof(list[0])) }

// HasConfirmedLoss reports whether a record proves that some host's spans are absent.
func (m *Manifest) HasConfirmedLoss() bool {
	return slices.ContainsFunc(m.Gaps, func(gap Missing) bool { return gap.Confirmed })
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
	// HostSpansLost says that the records that the other flags declare lost include a span.
	HostSpansLost
	// HostSummaryReplaced says that the host has had several summaries of the trace, so a visit's records may be in two.
	HostSummaryReplaced
	// HostUncounted says that the host has spans from a stock SDK.
	HostUncounted
	// HostUnlinked says that the host has a counted visit with a parent and no breadcrumb of this cluster.
	HostUnlinked
	// HostUndelivered says that the host has pinned spans that have not been received.
	HostUndelivered
	// HostEvictedMayRepeat says that an evicted span may have been a copy of a stored one.
	HostEvictedMayRepeat
	// HostPinRepeated says that a later pin may have held the spans that HostPinCapacity omitted.
	HostPinRepeated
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
	VisitCount         uint32
	CallCount          uint32
	// DeliveredSpanCount is the AccountedSpanCount that preceded the loss HostPinCapacity.
	DeliveredSpanCount uint32
}

// Warning is a doubt that version 1 stored beside the status.
type Warning struct {
	Kind   string
	Host   string
	SpanID [8]byte
}

// TraceFlags describes the records of a trace. Its values are stored.
type TraceFlags uint8

const (
	// TraceRootFound says that a visit or a span is the root.
	TraceRootFound TraceFlags = 1 << iota
	// TraceStartKnown says that Facts.Start is the start of the root.
	TraceStartKnown
	// TraceClosed says that no record refers to an absent parent or callee.
	TraceClosed
	// TraceCallsUnlisted says that Progress.MatchedCalls lacks the calls that version 1 matched.
	TraceCallsUnlisted
)

// Progress is the evidence, beyond Hosts, from which a later revision continues.
type Progress struct {
	Flags TraceFlags
	// SpanKibibytes is the uncompressed size of the stored spans, rounded down.
	SpanKibibytes uint32
	// AwaitedHosts names the hosts that are known to hold records that they have not delivered.
	AwaitedHosts []string
	// LatestHost names the host whose record or trigger ends the period. It is empty if that ends long before the status is due.
	LatestHost string
	OpenCalls  []OpenCall
	// MatchedCalls has the lower half of the ID of each other call.
	MatchedCalls []uint32
	// ResolvedSpans lists the spans whose call has a callee with no span in this trace, or expects none.
	ResolvedSpans [][8]byte
	// HostStarts is parallel to Manifest.Hosts. It is empty once spans have dated the root, and RootStart is then Facts.Start.
	HostStarts []HostStart
	RootStart  time.Duration // The least HostStart.StartedAt of a host with a root.
}

// HostStart dates one host's part of a trace. A time that is unknown or does not apply is MaxTime.
type HostStart struct {
	// StartedAt is no later than the start of any span, or the arrival of any record.
	StartedAt time.Duration
	// StalledAt is the earlier time at which a visit that no span dates may have started.
	StalledAt time.Duration
	HasRoot   bool
}

// OpenCall is a call that is not matched by ID at both ends, shares its span with such a call, or has no result yet.
type OpenCall struct {
	model.Call
	Caller   model.HostKey // Zero unless a record proves the caller.
	Recorded bool          // The caller reported the call. Otherwise only a visit refers to it.
	Visited  model.HostKey // A host that reported a visit for the call, or zero.
}
