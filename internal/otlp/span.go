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

// spanFlagsTag is field 16 with the wire type of fixed32.
const spanFlagsTag = "\x85\x01"

// SpanFields holds the scalar fields of a Span. Its slices alias the span.
type SpanFields struct {
	TraceID       model.TraceID
	SpanID        SpanID
	ParentSpanID  SpanID
	Name          []byte
	TraceState    []byte
	Attributes    []byte // The span from its first to its last attribute, in which attributes are found sooner.
	StartUnixNano uint64
	EndUnixNano   uint64
	Kind          SpanKind
	Flags         uint32
	StatusCode    StatusCode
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

// measureShortAttributes returns the size of the attributes at the start of span that isShortScalarAttribute accepts.
func measureShortAttributes(span []byte, validate bool) (size int) {
	for size+2 <= len(span) && span[size] == byte(spanAttributes)<<3|bytesTag && span[size+1] < 0x80 {
		end := size + 2 + int(span[size+1])
		if end > len(span) || validate && !isShortScalarAttribute(span[size+2:end]) {
			break
		}
		size = end
	}
	return size
}

// readCommonFields is the fast path of scanSpan. It consumes valid fields that have a one-byte tag and a one-byte
// length or value, or are timestamps or flags, and returns the span from the first other field on.
func (fields *SpanFields) readCommonFields(span []byte, validate bool) []byte {
	for len(span) >= 2 {
		tag, size := span[0], 2+int(span[1])
		isShort := span[1] < 0x80 && size <= len(span)
		switch {
		case tag == byte(spanAttributes)<<3|bytesTag:
			if size = measureShortAttributes(span, validate); size == 0 {
				return span
			}
			fields.extendAttributes(span, size)
		case tag == byte(spanTraceID)<<3|bytesTag && isShort && span[1] == 16:
			fields.TraceID = model.TraceID(span[2:])
		case tag == byte(spanSpanID)<<3|bytesTag && isShort && span[1] == 8:
			fields.SpanID = SpanID(span[2:])
		case tag == byte(spanParentID)<<3|bytesTag && isShort && span[1] == 8:
			fields.ParentSpanID = SpanID(span[2:])
		case tag == byte(spanName)<<3|bytesTag && isShort:
			fields.Name = span[2:size]
		case tag == byte(spanKind)<<3 && span[1] < 0x80:
			fields.Kind, size = SpanKind(span[1]), 2
		case tag == byte(spanStart)<<3|fixed64Tag && len(span) >= 9:
			fields.StartUnixNano, size = binary.LittleEndian.Uint64(span[1:]), 9
		case tag == byte(spanEnd)<<3|fixed64Tag && len(span) >= 9:
			fields.EndUnixNano, size = binary.LittleEndian.Uint64(span[1:]), 9
		case tag == byte(spanStatus)<<3|bytesTag && span[1] == 0:
		case len(span) >= 6 && string(span[:2]) == spanFlagsTag:
			fields.Flags, size = binary.LittleEndian.Uint32(span[2:]), 6
		default:
			return span
		}
		span = span[size:]
	}
	return span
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
	case spanFlags:
		fields.Flags = uint32(f.integer)
	case spanStatus:
		var child field
		status := f.bytes
		for size := child.read(status); size > 0; size = child.read(status) {
			if status = status[size:]; child.number == statusCode {
				fields.StatusCode = StatusCode(child.integer)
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
