package model

import "time"

// MaxTraceBytes is the size cap of one trace, in uncompressed span bytes.
const MaxTraceBytes = 256 << 20

// PinRequest asks a host to pin and watch a trace, and to answer with a Report. It is idempotent, and it creates a
// firm pin even if the host holds nothing yet. The same message fetches data that an earlier Credit did not cover.
//
// The data of a pin is an append-only byte stream of whole blocks (package block), addressed by offset.
type PinRequest struct {
	TraceID TraceID
	// TriggerIndex is the Raft index of the trace's latest trigger. The pin keeps the highest value it has seen.
	TriggerIndex uint64
	// PinID and Offset say that the leader has the stream of that pin up to Offset. If PinID is not the pin's ID,
	// or Offset is below the released offset, the host sends from the released offset.
	PinID  uint64
	Offset uint64
	// Credit replaces the count of data bytes that the host may send for this pin, in the answer and in later
	// updates together. The host sends whole blocks only. It omits a block that exceeds the remaining credit,
	// except that with Fetch it sends at least one.
	Credit uint32
	// Fetch selects bulk priority for the answer.
	Fetch bool
}

// ReportFlags describes a host's state for one trace.
type ReportFlags uint16

const (
	// ReportHintSpans says that some spans arrived over OTLP, without exact breadcrumbs.
	ReportHintSpans ReportFlags = 1 << iota
	// ReportProducerSpan says that some span has kind PRODUCER.
	ReportProducerSpan
	// ReportRecordsDropped says that the counts in visit end records differ from the records that arrived, or that
	// the agent rejected a span of this trace.
	ReportRecordsDropped
	// ReportPinCapacity says that spans were not pinned because the arena and the spill directory were full.
	ReportPinCapacity
	// ReportSizeLimit says that spans or breadcrumbs were not pinned because the trace passed a size cap.
	ReportSizeLimit
	// ReportPreviouslyStored says that the trace may have a revision: an earlier pin on this host had a final release,
	// or this pin was requested for an earlier trigger.
	ReportPreviouslyStored
	// ReportSummaryTruncated says that an older part of the summary was evicted, so the counts are lower bounds.
	ReportSummaryTruncated
	// ReportAnswer marks the answer to a PinRequest or to a key of the feed, as opposed to an update or a reminder. A host copies a large
	// trace in steps, and until the last one reports it with no data, no TriggerIndex and without this flag.
	ReportAnswer
	// ReportReminder marks a report that asks the shard about a pin: a late span created it, it changed after the
	// version of a final release, or it has had no request for some seconds. It carries no data.
	ReportReminder
	// ReportSpansDropped is the part of ReportRecordsDropped that proves the loss of a span: the ended visits counted
	// more spans than arrived, or the agent rejected one.
	ReportSpansDropped
	// ReportOverwritten says that the host discarded an earlier summary of the trace, with records that no pin or
	// revision holds.
	ReportOverwritten
	// ReportEvictedMayRepeat says that an evicted span may have been a copy from the retry of a plug-in's exporter.
	ReportEvictedMayRepeat
	// ReportEvictedStored says that the final release of an earlier pin covered all EvictedSpanCount spans.
	ReportEvictedStored
)

// Report is the whole state of one pin, so a report with a higher Version replaces an earlier one and reports may be
// lost, repeated or reordered. Only Data is incremental. A host sends one for each match and each PinRequest, when a firm
// pin that a leader has requested changes, and as a reminder until the pin has a final release.
type Report struct {
	TraceID      TraceID
	TriggerIndex uint64 // The highest PinRequest.TriggerIndex or matching Feed.To. The state was read after that entry committed.
	// PinID identifies the pin and its stream. It is not zero, and a later pin on the host has a higher one, across
	// restarts too while the incarnation is unchanged.
	PinID   uint64
	Version uint32 // Increases when a span or a breadcrumb is added to the pin, or a loss flag is set.
	Flags   ReportFlags
	// WasStored is the part of ReportPreviouslyStored that is certain: the host has had a final release for the trace.
	WasStored bool

	// SummaryID identifies the trace summary that the span counts refer to. It is zero if the host has seen nothing
	// of the trace, and it changes if the summary is evicted and the trace appears again.
	SummaryID uint64
	// SeenSpanCount counts the spans that arrived. The first EvictedSpanCount of them, in arrival order, were
	// overwritten before this pin, or were left out because the final release of an earlier pin covered them.
	SeenSpanCount    uint32
	EvictedSpanCount uint32
	SpanBytes        uint64 // Uncompressed size of the pinned spans.

	// TraceAge is the time from the earliest activity of the trace on this host to this report. For a span that arrived
	// over OTLP it includes the span's duration. It is zero if the host has seen nothing.
	TraceAge time.Duration
	// StallDuration is the time by which a visit may be older than TraceAge. Its start record has no timestamp, and may
	// have waited for the agent. It is zero once the host has a span and no open visit.
	StallDuration time.Duration
	// ShardTime is like FeedAck.ShardTime, for the moment from which the ages count. The wire keeps whole milliseconds.
	ShardTime time.Duration
	// OverwrittenAge is OverwrittenTrace.Age for ReportOverwritten, and otherwise zero.
	OverwrittenAge time.Duration
	// PinnedAtUnixMicro is the host's wall clock when the pin was created. It is for display and measurement only.
	PinnedAtUnixMicro int64

	Visits []Visit
	Calls  []Call
	Hints  []HostKey // Hosts that OTLP spans name in tracestate, retrace.breadcrumb or a peer address.

	// StartUnixNano, EndUnixNano and Terms describe all spans of the pin for search.
	StartUnixNano uint64
	EndUnixNano   uint64
	Terms         Terms

	// ReleasedOffset <= DataOffset <= DataOffset+len(Data) <= EndOffset. A committed revision holds the stream below
	// ReleasedOffset.
	ReleasedOffset uint64
	EndOffset      uint64
	DataOffset     uint64
	Data           []byte
}

// Release says that a committed revision holds the stream of pin PinID below Offset. A host ignores a release for
// another PinID.
//
// With Final, the trace is finished. The host then deletes the pin and sets the watch bit of the summary, unless the
// pin has a higher TriggerIndex (a new trigger needs it) or a higher Version (the host sends a reminder).
//
// With Discard, the trace has no revision and no pending trigger up to TriggerIndex, so nothing is stored: it shares its key
// with a trigger, or has expired. PinID is zero for a trace that the host has only listed.
type Release struct {
	TraceID      TraceID
	TriggerIndex uint64
	PinID        uint64
	Version      uint32
	Offset       uint64
	Final        bool
	Discard      bool
}
