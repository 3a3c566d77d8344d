package model

import (
	"bytes"
	"cmp"
	"strings"
	"time"
)

// Status is the state of a trace. Its values are stored.
type Status uint8

// StatusComplete and StatusIncomplete are finished.
const (
	StatusCollecting Status = iota + 1
	StatusComplete
	StatusIncomplete
)

// String returns the name that the HTTP API uses.
func (status Status) String() string {
	switch status {
	case StatusComplete:
		return "complete"
	case StatusIncomplete:
		return "incomplete"
	default:
		return "collecting"
	}
}

// Gap says what the records of a trace show, whatever the rest of the fleet does. Its values are stored, and ordered by certainty.
type Gap uint8

const (
	// GapUnknown says that the trace has no revision yet. In a Query it matches every trace.
	GapUnknown Gap = iota
	// GapNone says that no record refers to anything absent.
	GapNone
	// GapSuspected says that a record refers to something absent.
	GapSuspected
	// GapConfirmed says that a record proves the loss of a span.
	GapConfirmed
)

// String returns the name that the HTTP API uses, which is empty for GapUnknown.
func (gap Gap) String() string { return [...]string{"", "none", "suspected", "confirmed"}[gap] }

// TraceHeader holds the searchable fields of a trace, as of one revision.
type TraceHeader struct {
	TraceID TraceID
	// Revision is 1 for a revision that depends on no earlier one, and otherwise one more than its predecessor.
	Revision            uint32
	Status              Status
	ConfirmedLoss       bool
	Gap                 Gap   // Derived for a search result, and not stored.
	AcceptedAtUnixMicro int64 // Of the first trigger.
	StartUnixNano       uint64
	EndUnixNano         uint64
	SpanCount           uint32
	HostCount           uint32
	Terms               Terms // May repeat a term.
}

// GetCursor returns the trace's sort key in search results that are newest first.
func (header *TraceHeader) GetCursor() Cursor {
	return Cursor{AcceptedAtUnixMicro: header.AcceptedAtUnixMicro, TraceID: header.TraceID}
}

// MaxTraceDuration is the longest duration that the search index holds: about 73 years.
const MaxTraceDuration = 1<<61 - 1

// GetDuration returns the time from the first span's start to the last span's end.
func (header *TraceHeader) GetDuration() time.Duration {
	return time.Duration(min(max(header.EndUnixNano, header.StartUnixNano)-header.StartUnixNano, MaxTraceDuration))
}

// GetRoot returns the service and the name of the root span, or empty strings. Of several it selects the lowest.
func (header *TraceHeader) GetRoot() (service, name string) {
	var root []byte
	for kind, value := range header.Terms.All() {
		if kind == TermRoot && (root == nil || bytes.Compare(value, root) < 0) {
			root = value
		}
	}
	service, name, _ = strings.Cut(string(root), TermSeparator)
	return service, name
}

// HostData is a sequence of whole blocks (package block) from one host.
type HostData struct {
	// HostIndex is an index into the manifest's host list of the same revision.
	HostIndex uint32
	Blocks    []byte
	// LoadBlocks, if not nil, replaces Blocks in a trace that is too large to hold in memory. It is not thread-safe.
	LoadBlocks func() ([]byte, error)
}

// Revision is the unit that the store writes. Header and Manifest describe the whole trace. Data holds only what
// earlier revisions lack, but may repeat spans: readers remove spans with equal content.
type Revision struct {
	Header   TraceHeader
	Manifest []byte // Encoded by package manifest.
	// Shared holds bytes that many revisions have in common. It is immutable, and a segment stores each slice once.
	Shared []byte
	Data   []HostData
}

// StoredTrace is the result of a linearizable read. The trace is unknown if both lists are empty.
type StoredTrace struct {
	// Pending lists the accepted triggers that no revision may have yet.
	Pending []Trigger
	// IsDeferred says that the collection for those triggers has not been granted.
	IsDeferred bool
	// Revisions is in commit order and starts with a revision numbered 1. Package status has judged the last one.
	Revisions []Revision
}

// Query selects traces. A zero field matches every trace.
type Query struct {
	From, To      time.Time // Bounds on the acceptance time: From <= accepted < To.
	Terms         Terms     // The trace must have all of them.
	Status        Status
	Gap           Gap
	ConfirmedLoss *bool
	MinDuration   time.Duration
	MaxDuration   time.Duration
	SlowestFirst  bool // Otherwise results are newest first.
	// After continues a search. Results are in the order of Cursor.Compare.
	After *Cursor
	// EndPositions holds a log position for each shard, or is nil. The search ignores the revisions from that position on.
	// A shard that a later split has created uses the position of its ancestor.
	EndPositions []int64 `json:",omitempty"`
	Limit        int
}

// GetCursor returns the sort key of a trace in the results of query.
func (query *Query) GetCursor(header *TraceHeader) Cursor {
	cursor := header.GetCursor()
	if query.SlowestFirst {
		cursor.Duration = header.GetDuration()
	}
	return cursor
}

// Cursor is the sort key of the last result of a page. It is valid on every shard.
type Cursor struct {
	Duration            time.Duration // Zero unless Query.SlowestFirst.
	AcceptedAtUnixMicro int64
	TraceID             TraceID
}

// Compare is the order of search results: descending in each field.
func (cursor Cursor) Compare(other Cursor) int {
	if cursor.Duration != other.Duration {
		return cmp.Compare(other.Duration, cursor.Duration)
	}
	if order := cmp.Compare(other.AcceptedAtUnixMicro, cursor.AcceptedAtUnixMicro); order != 0 {
		return order
	}
	return bytes.Compare(other.TraceID[:], cursor.TraceID[:])
}
