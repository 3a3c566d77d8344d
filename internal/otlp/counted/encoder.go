package counted

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Encoder writes the markers of one process, as an SDK plug-in does. It is not thread-safe.
type Encoder struct {
	key       *breadcrumb.Key
	processID uint64
	sequence  uint64
	records   []byte
}

// NewEncoder returns an Encoder that writes the breadcrumbs of linked visits with key.
func NewEncoder(key *breadcrumb.Key) *Encoder {
	return &Encoder{key: key, processID: max(rand.Uint64(), 1)}
}

// AddEvent adds the record of an event. A visit with a remote parent needs ParentSpanID even if it is linked, and a call
// needs SpanID. Of a call's flags only CallMessage is kept, and its Callee is not.
func (e *Encoder) AddEvent(event *model.Event) {
	if event.Kind == model.EventCall {
		kind := otlp.SpanKindClient
		if event.Call.Flags&model.CallMessage != 0 {
			kind = otlp.SpanKindProducer
		}
		e.beginRecord('C', event.TraceID, uint64(event.Call.ID))
		e.records = append(appendNumber(hex.AppendEncode(e.records, event.Call.SpanID[:]), uint32(kind)), '\n')
		return
	}
	visit, recordType, kind := &event.Visit, byte('S'), otlp.SpanKindServer
	if event.Kind == model.EventVisitEnd {
		recordType = 'E'
	}
	if visit.Flags&model.VisitMessage != 0 {
		kind = otlp.SpanKindConsumer
	}
	switch e.beginRecord(recordType, event.TraceID, event.VisitID); {
	case visit.Flags&model.VisitRoot != 0:
		e.records = append(e.records, parentRoot...)
	case visit.Flags&model.VisitContinuation != 0:
		e.records = append(e.records, parentLocal...)
	default:
		e.records = hex.AppendEncode(e.records, visit.ParentSpanID[:])
	}
	if e.records = appendNumber(e.records, uint32(kind)); event.Kind == model.EventVisitEnd {
		e.records = appendNumber(appendNumber(e.records, event.SpanCount), event.CallCount)
	}
	if visit.CallID != 0 {
		exact := breadcrumb.Exact{ParentSpanID: visit.ParentSpanID, CallID: visit.CallID, Caller: visit.Caller}
		e.records = e.key.AppendFormat(append(e.records, ' '), exact)
	}
	e.records = append(e.records, '\n')
}

// EncodeLine returns the record of an event for a queue, with no newline. It is valid until the next call, and discards
// the records that were added.
func (e *Encoder) EncodeLine(event *model.Event) []byte {
	e.records = e.records[:0]
	e.AddEvent(event)
	return e.records[:len(e.records)-1]
}

// beginRecord appends the first three fields and a space.
func (e *Encoder) beginRecord(recordType byte, traceID model.TraceID, id uint64) {
	e.records = append(hex.AppendEncode(append(e.records, recordType, ' '), traceID[:]), ' ')
	e.records = append(hex.AppendEncode(e.records, binary.BigEndian.AppendUint64(make([]byte, 0, 8), id)), ' ')
}

func appendNumber(destination []byte, number uint32) []byte {
	return strconv.AppendUint(append(destination, ' '), uint64(number), 10)
}

// AddLoss reports dropped records, the oldest of which has this age.
func (e *Encoder) AddLoss(age time.Duration) {
	e.records = fmt.Appendf(e.records, "L %d\n", age.Milliseconds())
}

// AddWatermark sets the Watermark.Time of the next marker. processTime must be at least a millisecond.
func (e *Encoder) AddWatermark(processTime time.Duration) {
	e.records = fmt.Appendf(e.records, "W %d\n", processTime.Milliseconds())
}

// IsEmpty reports whether no record was added since the last AppendMarker.
func (e *Encoder) IsEmpty() bool { return len(e.records) == 0 }

// AppendMarker moves the records into a marker at the end of an encoded request, which may be empty.
func (e *Encoder) AppendMarker(request []byte) []byte {
	e.sequence++
	var id [16]byte
	binary.BigEndian.PutUint64(id[8:], e.processID)
	header := hex.AppendEncode(append(appendNumber(append(make([]byte, 0, 64), 'H'), formatVersion), ' '), id[8:])
	header = append(strconv.AppendUint(append(header, ' '), e.sequence, 10), '\n')
	// From the request to the text: the fields that precede each nested message, and its number.
	levels := [...]struct {
		fields []byte
		number protowire.Number
		length int
	}{
		{number: 1}, // resource_spans
		{number: 2}, // scope_spans
		{fields: appendField(make([]byte, 0, 32), 1, appendField(make([]byte, 0, 32), 1, []byte(scopeName))), number: 2}, // spans
		{fields: appendField(appendField(make([]byte, 0, 32), 1, id[:]), 2, id[8:]), number: 9},                          // attributes
		{fields: appendField(make([]byte, 0, 32), 1, []byte(recordsKey)), number: 2},                                     // value
		{number: 1, length: len(header) + len(e.records)},                                                                // string_value
	}
	for index := len(levels) - 1; index > 0; index-- {
		levels[index-1].length = len(levels[index].fields) + 1 + protowire.SizeBytes(levels[index].length)
	}
	for _, level := range levels {
		request = protowire.AppendTag(append(request, level.fields...), level.number, protowire.BytesType)
		request = protowire.AppendVarint(request, uint64(level.length))
	}
	request, e.records = append(append(request, header...), e.records...), e.records[:0]
	return request
}

func appendField(message []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), content)
}
