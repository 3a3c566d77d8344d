package otlp

import (
	"encoding/binary"
	"errors"
	"iter"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// SpanID is a W3C span ID. The zero value means none.
type SpanID [8]byte

// SpanKind is Span.kind.
type SpanKind int32

// The values of SpanKind.
const (
	SpanKindUnspecified SpanKind = iota
	SpanKindInternal
	SpanKindServer
	SpanKindClient
	SpanKindProducer
	SpanKindConsumer
)

// StatusCode is Status.code.
type StatusCode int32

// The values of StatusCode.
const (
	StatusUnset StatusCode = iota
	StatusOK
	StatusError
)

// The bits of Span.flags above the W3C trace flags.
const (
	FlagHasIsRemote uint32 = 0x100
	FlagIsRemote    uint32 = 0x200
)

const attributeTag = byte(spanAttributes)<<3 | bytesTag

// spanFlagsTag is field 16 with the wire type of fixed32.
const spanFlagsTag = "\x85\x01"

// SpanFields holds the scalar fields of a Span. Its slices alias the span.
type SpanFields struct {
	TraceID          model.TraceID
	SpanID           SpanID
	ParentSpanID     SpanID
	Name             []byte
	TraceState       []byte
	Attributes       []byte // The span from its first to its last attribute, in which attributes are found sooner.
	StartUnixNano    uint64
	EndUnixNano      uint64
	Kind             SpanKind
	Flags            uint32
	StatusCode       StatusCode
	HasEvents        bool
	HasLinks         bool
	HasStatusMessage bool
}

var (
	errMalformedSpan = errors.New("span has a truncated or malformed protobuf field")
	errZeroTraceID   = errors.New("span has no trace ID, or a trace ID of all zeros")
	errZeroSpanID    = errors.New("span has no span ID, or a span ID of all zeros")
)

// ScanSpan overwrites fields with the scalar fields of an encoded Span. It checks only the framing of those fields.
func ScanSpan(span []byte, fields *SpanFields) error { return scanSpan(span, fields, false) }

// ValidateSpan is ScanSpan with a check that the IDs are not zero and that an OTLP decoder accepts the span and all
// messages in it. It accepts invalid UTF-8; see RepairUTF8.
func ValidateSpan(span []byte, fields *SpanFields) error {
	switch err := scanSpan(span, fields, true); {
	case err != nil:
		return err
	case fields.TraceID == model.TraceID{}:
		return errZeroTraceID
	case fields.SpanID == SpanID{}:
		return errZeroSpanID
	}
	return nil
}

func scanSpan(span []byte, fields *SpanFields, validate bool) error {
	*fields = SpanFields{}
	var f field
	for span = fields.readCommonFields(span, validate); len(span) > 0; span = fields.readCommonFields(span, validate) {
		size := f.read(span)
		if size == 0 {
			return errMalformedSpan
		}
		if validate {
			if err := validateField(&f, schema.Span, 0); err != nil {
				return err
			}
		}
		if fields.setField(&f); f.number == spanAttributes {
			fields.extendAttributes(span, size)
		}
		span = span[size:]
	}
	return nil
}

// readCommonFields is the fast path of scanSpan. It consumes valid fields that have a one-byte tag and a one-byte
// length or value, or are timestamps or flags, and returns the span from the first other field on.
// A constant size lets the processor start on the next field before it has loaded this one's length.
func (fields *SpanFields) readCommonFields(span []byte, validate bool) []byte {
	for len(span) >= 2 {
		var size int
		switch tag, next := span[0], span[1]; {
		case tag == attributeTag:
			if validate {
				size = measureScalarAttributes(span)
			} else {
				size = measureShortAttributes(span)
			}
			if size == 0 {
				return span
			}
			fields.extendAttributes(span, size)
		case tag == byte(spanTraceID)<<3|bytesTag && next == 16 && len(span) >= 18:
			fields.TraceID, size = model.TraceID(span[2:]), 18
		case tag == byte(spanSpanID)<<3|bytesTag && next == 8 && len(span) >= 10:
			fields.SpanID, size = SpanID(span[2:]), 10
		case tag == byte(spanParentID)<<3|bytesTag && next == 8 && len(span) >= 10:
			fields.ParentSpanID, size = SpanID(span[2:]), 10
		case tag == byte(spanName)<<3|bytesTag && next < 0x80 && len(span) >= 2+int(next):
			size = 2 + int(next)
			fields.Name = span[2:size]
		case tag == byte(spanKind)<<3 && next < 0x80:
			fields.Kind, size = SpanKind(next), 2
		case tag == byte(spanStart)<<3|fixed64Tag && len(span) >= 9:
			fields.StartUnixNano, size = binary.LittleEndian.Uint64(span[1:]), 9
		case tag == byte(spanEnd)<<3|fixed64Tag && len(span) >= 9:
			fields.EndUnixNano, size = binary.LittleEndian.Uint64(span[1:]), 9
		case tag == byte(spanStatus)<<3|bytesTag && next == 0:
			size = 2
		case len(span) >= 6 && string(span[:2]) == spanFlagsTag:
			fields.Flags, size = binary.LittleEndian.Uint32(span[2:]), 6
		default:
			return span
		}
		span = span[size:]
	}
	return span
}

// measureShortAttributes returns the size of the attributes under 128 bytes at the start of span, whatever their content.
func measureShortAttributes(span []byte) (size int) {
	for size+2 <= len(span) && span[size] == attributeTag && span[size+1] < 0x80 && size+2+int(span[size+1]) <= len(span) {
		size += 2 + int(span[size+1])
	}
	return size
}

// extendAttributes makes Attributes end with the first size bytes of rest, which is a suffix of the span.
func (fields *SpanFields) extendAttributes(rest []byte, size int) {
	if fields.Attributes == nil {
		fields.Attributes = rest
	}
	fields.Attributes = fields.Attributes[:cap(fields.Attributes)-cap(rest)+size]
}

func (fields *SpanFields) setField(f *field) {
	switch f.number {
	case spanTraceID:
		fields.TraceID = convertTraceID(f.bytes)
	case spanSpanID:
		fields.SpanID = convertSpanID(f.bytes)
	case spanParentID:
		fields.ParentSpanID = convertSpanID(f.bytes)
	case spanTraceState:
		fields.TraceState = f.bytes
	case spanName:
		fields.Name = f.bytes
	case spanKind:
		fields.Kind = SpanKind(f.integer)
	case spanStart:
		fields.StartUnixNano = f.integer
	case spanEnd:
		fields.EndUnixNano = f.integer
	case spanEvents:
		fields.HasEvents = true
	case spanLinks:
		fields.HasLinks = true
	case spanFlags:
		fields.Flags = uint32(f.integer)
	case spanStatus:
		var child field
		status := f.bytes
		for size := child.read(status); size > 0; size = child.read(status) {
			if status = status[size:]; child.number == statusCode {
				fields.StatusCode = StatusCode(child.integer)
			} else if child.number == statusMessage {
				fields.HasStatusMessage = true
			}
		}
	}
}

func convertTraceID(bytes []byte) (id model.TraceID) {
	if len(bytes) == len(id) {
		id = model.TraceID(bytes)
	}
	return id
}

func convertSpanID(bytes []byte) (id SpanID) {
	if len(bytes) == len(id) {
		id = SpanID(bytes)
	}
	return id
}

// LinkedTraceIDs iterates over the non-zero trace IDs of the links of an encoded Span.
func LinkedTraceIDs(span []byte) iter.Seq[model.TraceID] {
	return func(yield func(model.TraceID) bool) {
		for link := range iterateChildren(span, spanLinks) {
			bytes, _ := findChild(link, linkTraceID)
			if id := convertTraceID(bytes); id != (model.TraceID{}) && !yield(id) {
				return
			}
		}
	}
}
