package workload

import (
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const (
	fixedSpanBytes = 48
	maxSpanBytes   = 1 << 20
)

// Protobuf tags of the OTLP messages Span, KeyValue and AnyValue.
const (
	tagTraceID      = 1<<3 | 2
	tagSpanID       = 2<<3 | 2
	tagParentSpanID = 4<<3 | 2
	tagStartTime    = 7<<3 | 1
	tagEndTime      = 8<<3 | 1
	tagAttribute    = 9<<3 | 2
	tagKey          = 1<<3 | 2
	tagValue        = 2<<3 | 2
	tagStringValue  = 1<<3 | 2
	tagIntegerValue = 3 << 3
	tagBytesValue   = 7<<3 | 2
)

// ExternalPattern is the entry of the setting external_destinations that matches every external call.
const ExternalPattern = "*.partner.example"

// Encoded fields: the name and kind of each type of span, and the key of a random payload.
const (
	internalNameAndKind = "\x2a\x04work\x30\x01"
	serverNameAndKind   = "\x2a\x05serve\x30\x02"
	clientNameAndKind   = "\x2a\x04call\x30\x03"
	producerNameAndKind = "\x2a\x04send\x30\x04"
	consumerNameAndKind = "\x2a\x07process\x30\x05"
	randomPayloadKey    = "\x0a\x04data"
)

// SpanEncoder encodes spans without allocation. It is not safe for concurrent use.
type SpanEncoder struct {
	workload         *Workload
	epochUnixNano    int64
	hasAttributes    bool
	buffer           []byte
	attributeHeaders []attributeHeaders // By set, as far as spans have needed them.
}

// NewSpanEncoder returns an encoder whose timestamps put scenario time 0 at epoch.
func (w *Workload) NewSpanEncoder(epoch time.Time) *SpanEncoder {
	return &SpanEncoder{workload: w, epochUnixNano: epoch.UnixNano(), hasAttributes: w.Scenario.Payload == scenario.PayloadAttributes}
}

// EncodeSpan returns an OTLP Span message, valid until the next call, and its span_bytes as FORMAT.md counts them.
func (e *SpanEncoder) EncodeSpan(visit *Visit, spanIndex int32) (encoded []byte, spanBytes int) {
	indexFromEnd := visit.SpanCount - 1 - spanIndex
	header := spanHeader{id: computeSpanID(&visit.TraceID, visit.Index, indexFromEnd), nameAndKind: serverNameAndKind, start: visit.Start, end: visit.End}
	if indexFromEnd > 0 {
		header.parentID, header.nameAndKind = visit.GetID(), internalNameAndKind
		header.start, header.end = visit.GetSpanTime(spanIndex-1), visit.GetSpanTime(spanIndex)
	} else if visit.Parent != NoParent {
		header.parentID = visit.Inbound.GetSpanID(&visit.TraceID, visit.Parent)
		if visit.Inbound.Kind == CallAsync {
			header.nameAndKind = consumerNameAndKind
		}
	}
	return e.encodeFields(visit, &header)
}

// EncodeCallSpan is EncodeSpan for the span of a call that visit makes. Its destination attribute is not payload.
func (e *SpanEncoder) EncodeCallSpan(visit *Visit, call *Call) (encoded []byte, spanBytes int) {
	header := spanHeader{
		id: call.GetSpanID(&visit.TraceID, visit.Index), parentID: visit.GetID(), nameAndKind: clientNameAndKind, start: call.Start, end: call.End,
	}
	switch {
	case call.CalleeHost == ExternalHost:
		header.destination = externalAddressAttribute
	case call.Kind == CallAsync:
		header.nameAndKind, header.destination = producerNameAndKind, e.workload.getServiceText(call.CalleeHost).topicAttribute
	default:
		header.destination = e.workload.getServiceText(call.CalleeHost).addressAttribute
	}
	return e.encodeFields(visit, &header)
}

// spanHeader holds the fields of a span other than its trace ID and payload.
type spanHeader struct {
	id, parentID uint64
	start, end   time.Duration
	nameAndKind  string
	destination  []byte // An encoded attribute, or empty.
}

func (e *SpanEncoder) encodeFields(visit *Visit, header *spanHeader) (encoded []byte, spanBytes int) {
	span := append(append(e.buffer[:0], tagTraceID, 16), visit.TraceID[:]...)
	span = binary.BigEndian.AppendUint64(append(span, tagSpanID, 8), header.id)
	if header.parentID != 0 {
		span = binary.BigEndian.AppendUint64(append(span, tagParentSpanID, 8), header.parentID)
	}
	span = append(span, header.nameAndKind...)
	span = binary.LittleEndian.AppendUint64(append(span, tagStartTime), uint64(e.epochUnixNano+int64(header.start)))
	span = binary.LittleEndian.AppendUint64(append(span, tagEndTime), uint64(e.epochUnixNano+int64(header.end)))
	span = append(span, header.destination...)

	r := random(header.id)
	spanBytes = r.drawSpanBytes(visit)
	if e.hasAttributes {
		span = e.appendHTTPAttributes(span, visit, spanBytes-fixedSpanBytes, r)
	} else {
		span = appendRandomAttribute(span, spanBytes-fixedSpanBytes, r)
	}
	e.buffer = span
	return span, spanBytes
}

// GetSpanBytes returns the size of a span as FORMAT.md counts it.
func (visit *Visit) GetSpanBytes(spanIndex int32) int {
	r := random(computeSpanID(&visit.TraceID, visit.Index, visit.SpanCount-1-spanIndex))
	return r.drawSpanBytes(visit)
}

func (r *random) drawSpanBytes(visit *Visit) int {
	return min(max(r.drawCount(visit.spanBytes), fixedSpanBytes), maxSpanBytes)
}

func appendRandomAttribute(span []byte, payloadBytes int, r random) []byte {
	valueSize := 1 + protowire.SizeBytes(payloadBytes)
	span = binary.AppendUvarint(append(span, tagAttribute), uint64(len(randomPayloadKey)+1+protowire.SizeBytes(valueSize)))
	span = append(span, randomPayloadKey...)
	span = binary.AppendUvarint(append(span, tagValue), uint64(valueSize))
	span = binary.AppendUvarint(append(span, tagBytesValue), uint64(payloadBytes))
	return r.appendBytes(span, payloadBytes)
}
