// Package counted reads and writes the records with which an SDK plug-in counts its visits inside an OTLP request.
// docs/formats/counted-visits.md defines them.
package counted

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	scopeName     = "retrace.visits"
	recordsKey    = "retrace.records"
	formatVersion = 1
	parentRoot    = "root"
	parentLocal   = "local"
)

// Marker is the content of a marker span. It aliases the request.
type Marker struct {
	ProcessID uint64
	Sequence  uint64
	records   []byte
}

// IsMarkerSource reports whether the spans of source are markers.
func IsMarkerSource(source *otlp.Source) bool { return string(otlp.GetScopeName(source)) == scopeName }

// FindMarker returns the marker of an encoded request. found is false if there is none, or with an error.
func FindMarker(request []byte) (marker Marker, found bool, err error) {
	span := otlp.FindSpanInScope(request, scopeName)
	if span == nil {
		return Marker{}, false, nil
	}
	var header []byte
	for key, value := range otlp.SpanAttributes(span) {
		if string(key) == recordsKey {
			text, _ := value.GetString()
			header, marker.records, _ = bytes.Cut(text, []byte("\n"))
		}
	}
	fields := fieldReader{rest: header}
	isSupported := string(fields.readText()) == "H" && fields.readNumber(32) == formatVersion
	if marker.ProcessID, marker.Sequence = fields.readID(), fields.readNumber(64); !isSupported || fields.isMalformed {
		return Marker{}, false, fmt.Errorf("attribute %s starts with %.60q, expected \"H %d PROCESS SEQUENCE\"", recordsKey, header, formatVersion)
	}
	return marker, true, nil
}

// Watermark says that the agent has everything that a process wrote before Time, on the process's own clock, and that
// another request follows. Time is zero if the process is idle.
type Watermark struct {
	ProcessID uint64        `json:"process_id"`
	Time      time.Duration `json:"time_ns"`
}

// GetWatermark returns the watermark of the request. A malformed one counts as absent.
func (marker Marker) GetWatermark() Watermark {
	for line := range bytes.SplitSeq(marker.records, []byte("\n")) {
		if digits, found := bytes.CutPrefix(line, []byte("W ")); found {
			return Watermark{ProcessID: marker.ProcessID, Time: (&fieldReader{rest: digits}).readMilliseconds(math.MaxInt64)}
		}
	}
	return Watermark{ProcessID: marker.ProcessID}
}

// Record is one line of a marker: an event, or a loss if Event.Kind is zero.
type Record struct {
	Event model.Event
	// LossAge is the age of the oldest lost record. It is zero for a malformed line, whose Event.TraceID may be set.
	LossAge time.Duration
}

// RecordsBeforeSpans iterates over all records but the ends of visits. key verifies the breadcrumbs.
func (marker Marker) RecordsBeforeSpans(key *breadcrumb.Key) iter.Seq[Record] {
	return func(yield func(Record) bool) { marker.yieldRecords("SCL", key, yield) }
}

// RecordsAfterSpans iterates over the ends of visits. They are stored after the request's spans, so that no pin sees a
// count without its spans.
func (marker Marker) RecordsAfterSpans(key *breadcrumb.Key) iter.Seq[Record] {
	return func(yield func(Record) bool) { marker.yieldRecords("E", key, yield) }
}

func (marker Marker) yieldRecords(types string, key *breadcrumb.Key, yield func(Record) bool) {
	for line := range bytes.SplitSeq(marker.records, []byte("\n")) {
		if len(line) >= 2 && line[1] == ' ' && bytes.ContainsAny(line[:1], types) && !yield(ParseRecord(line, key)) {
			return
		}
	}
}

// ParseRecord parses a line S, E, C or L that has no newline. Any other line is malformed.
func ParseRecord(line []byte, key *breadcrumb.Key) (record Record) {
	if len(line) < 2 || line[1] != ' ' || strings.IndexByte("SECL", line[0]) < 0 {
		return Record{}
	}
	fields, event := fieldReader{rest: line[2:]}, &record.Event
	if line[0] == 'L' {
		return Record{LossAge: fields.readMilliseconds(model.UnlimitedAge)}
	}
	if fields.readHexadecimal(event.TraceID[:]); fields.isMalformed {
		return Record{}
	}
	if line[0] == 'C' {
		fields.readCall(event)
	} else {
		fields.readVisit(event, line[0] == 'E', key)
	}
	if fields.isMalformed {
		*event = model.Event{TraceID: event.TraceID}
	}
	return record
}

// ParseTraceID returns the trace ID of a line S, E or C, and any value for another line.
func ParseTraceID(line []byte) (id model.TraceID) {
	if len(line) >= 2+2*len(id) {
		_, _ = hex.Decode(id[:], line[2:2+2*len(id)])
	}
	return id
}

// fieldReader splits one line.
type fieldReader struct {
	rest        []byte
	isMalformed bool
}

func (r *fieldReader) readCall(event *model.Event) {
	event.Kind, event.Call.ID = model.EventCall, model.CallID(r.readID())
	if r.readHexadecimal(event.Call.SpanID[:]); otlp.SpanKind(r.readNumber(8)) != otlp.SpanKindClient {
		event.Call.Flags = model.CallMessage
	}
}

func (r *fieldReader) readVisit(event *model.Event, isEnd bool, key *breadcrumb.Key) {
	event.Kind, event.VisitID = model.EventVisitStart, r.readID()
	parent, kind := r.readText(), otlp.SpanKind(r.readNumber(8))
	if isEnd {
		event.Kind, event.SpanCount, event.CallCount = model.EventVisitEnd, uint32(r.readNumber(32)), uint32(r.readNumber(32))
	}
	switch string(parent) {
	case parentRoot:
		event.Visit.Flags = model.VisitRoot
	case parentLocal:
		event.Visit.Flags = model.VisitContinuation
	default:
		var parentSpanID [8]byte
		r.decodeHexadecimal(parentSpanID[:], parent)
		event.Visit = key.ReadVisit(parentSpanID, r.rest)
	}
	if kind == otlp.SpanKindConsumer {
		event.Visit.Flags |= model.VisitMessage
	}
}

func (r *fieldReader) readText() (text []byte) {
	text, r.rest, _ = bytes.Cut(r.rest, []byte(" "))
	return text
}

func (r *fieldReader) readNumber(bitCount int) uint64 {
	number, err := strconv.ParseUint(string(r.readText()), 10, bitCount)
	r.isMalformed = r.isMalformed || err != nil
	return number
}

func (r *fieldReader) readMilliseconds(limit time.Duration) time.Duration {
	return time.Duration(min(r.readNumber(64), uint64(limit.Milliseconds()))) * time.Millisecond
}

func (r *fieldReader) readID() uint64 {
	var id [8]byte
	r.readHexadecimal(id[:])
	return binary.BigEndian.Uint64(id[:])
}

func (r *fieldReader) readHexadecimal(id []byte) { r.decodeHexadecimal(id, r.readText()) }

// decodeHexadecimal fills id, which must not become zero.
func (r *fieldReader) decodeHexadecimal(id, digits []byte) {
	if len(digits) != 2*len(id) || len(bytes.TrimLeft(digits, "0")) == 0 {
		r.isMalformed = true
	} else if _, err := hex.Decode(id, digits); err != nil {
		r.isMalformed = true
	}
}
