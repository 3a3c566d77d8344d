// Package counted reads and writes the records with which an SDK plug-in counts its visits inside an OTLP request.
// docs/formats/counted-visits.md defines them.
package counted

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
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
	isSupported := fields.skipText("H") && fields.readNumber(32) == formatVersion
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
	return func(yield func(Record) bool) { marker.yieldRecords(false, key, yield) }
}

// RecordsAfterSpans iterates over the ends of visits. They are stored after the request's spans, so that no pin sees a
// count without its spans.
func (marker Marker) RecordsAfterSpans(key *breadcrumb.Key) iter.Seq[Record] {
	return func(yield func(Record) bool) { marker.yieldRecords(true, key, yield) }
}

func (marker Marker) yieldRecords(selectsEnds bool, key *breadcrumb.Key, yield func(Record) bool) {
	var record Record
	for line := range bytes.Lines(marker.records) {
		if line = bytes.TrimSuffix(line, []byte("\n")); !isRecord(line) || (line[0] == 'E') != selectsEnds {
			continue
		}
		if record.Parse(line, key); !yield(record) {
			return
		}
	}
}

func isRecord(line []byte) bool {
	return len(line) >= 2 && line[1] == ' ' && (line[0] == 'S' || line[0] == 'E' || line[0] == 'C' || line[0] == 'L')
}

// ParseRecord parses a line S, E, C or L that has no newline. Any other line is malformed.
func ParseRecord(line []byte, key *breadcrumb.Key) (record Record) {
	record.Parse(line, key)
	return record
}

// Parse is ParseRecord in place. Copying a structure right after its fields were written stalls the processor.
func (record *Record) Parse(line []byte, key *breadcrumb.Key) {
	*record = Record{}
	if !isRecord(line) {
		return
	}
	fields, event := fieldReader{rest: line[2:]}, &record.Event
	if line[0] == 'L' {
		record.LossAge = fields.readMilliseconds(model.UnlimitedAge)
		return
	}
	if fields.readTraceID(&event.TraceID); fields.isMalformed {
		*record = Record{}
		return
	}
	if line[0] == 'C' {
		fields.readCall(event)
	} else {
		fields.readVisit(event, line[0] == 'E', key)
	}
	if fields.isMalformed {
		*event = model.Event{TraceID: event.TraceID}
	}
}

// fieldReader splits one line. Once isMalformed is set, its results have no meaning.
type fieldReader struct {
	rest        []byte
	isMalformed bool
}

func (r *fieldReader) readCall(event *model.Event) {
	event.Kind, event.Call.ID = model.EventCall, model.CallID(r.readID())
	binary.BigEndian.PutUint64(event.Call.SpanID[:], r.readID())
	if otlp.SpanKind(r.readNumber(8)) != otlp.SpanKindClient {
		event.Call.Flags = model.CallMessage
	}
}

func (r *fieldReader) readVisit(event *model.Event, isEnd bool, key *breadcrumb.Key) {
	event.Kind, event.VisitID = model.EventVisitStart, r.readID()
	var parentSpanID [8]byte
	switch {
	case r.skipText(parentRoot):
		event.Visit.Flags = model.VisitRoot
	case r.skipText(parentLocal):
		event.Visit.Flags = model.VisitContinuation
	default:
		binary.BigEndian.PutUint64(parentSpanID[:], r.readID())
	}
	kind := otlp.SpanKind(r.readNumber(8))
	if isEnd {
		event.Kind, event.SpanCount, event.CallCount = model.EventVisitEnd, uint32(r.readNumber(32)), uint32(r.readNumber(32))
	}
	if hasRemoteParent := event.Visit.Flags == 0; hasRemoteParent {
		event.Visit = key.ReadVisit(parentSpanID, r.rest)
	}
	if kind == otlp.SpanKindConsumer {
		event.Visit.Flags |= model.VisitMessage
	}
}

// skipField consumes the next field and its space, if the field has length bytes.
func (r *fieldReader) skipField(length int) bool {
	if len(r.rest) < length || len(r.rest) > length && r.rest[length] != ' ' {
		return false
	}
	r.rest = r.rest[min(length+1, len(r.rest)):]
	return true
}

// skipText consumes the next field if it equals text.
func (r *fieldReader) skipText(text string) bool {
	return len(r.rest) >= len(text) && r.rest[0] == text[0] && string(r.rest[:len(text)]) == text && r.skipField(len(text))
}

func (r *fieldReader) readNumber(bitCount int) uint64 {
	if digit := r.rest; len(digit) > 0 && digit[0]-'0' <= 9 && r.skipField(1) {
		return uint64(digit[0] - '0')
	}
	var digits []byte
	digits, r.rest, _ = bytes.Cut(r.rest, []byte(" "))
	number, err := strconv.ParseUint(string(digits), 10, bitCount)
	r.isMalformed = r.isMalformed || err != nil
	return number
}

func (r *fieldReader) readMilliseconds(limit time.Duration) time.Duration {
	return time.Duration(min(r.readNumber(64), uint64(limit.Milliseconds()))) * time.Millisecond
}

// readID reads 16 hexadecimal digits, which must not all be zero.
func (r *fieldReader) readID() uint64 {
	digits := r.rest
	if !r.skipField(16) {
		r.isMalformed = true
		return 0
	}
	id, isValid := codec.ParseHex64((*[16]byte)(digits))
	r.isMalformed = r.isMalformed || !isValid || id == 0
	return id
}

func (r *fieldReader) readTraceID(id *model.TraceID) {
	digits := r.rest
	if !r.skipField(32) {
		r.isMalformed = true
		return
	}
	high, isHighValid := codec.ParseHex64((*[16]byte)(digits))
	low, isLowValid := codec.ParseHex64((*[16]byte)(digits[16:]))
	r.isMalformed = r.isMalformed || !isHighValid || !isLowValid || high|low == 0
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], low)
}
