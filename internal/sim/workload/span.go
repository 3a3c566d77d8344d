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

// Encoded fields: the name and kind of a visit's last span and of its other spans, and the key of a random payload.
const (
	serverNameAndKind   = "\x2a\x05serve\x30\x02"
	internalNameAndKind = "\x2a\x04work\x30\x01"
	randomPayloadKey    = "\x0a\x04data"
)

// SpanEncoder encodes spans without allocation. It is not safe for concurrent use.
type SpanEncoder struct {
	workload      *Workload
	epochUnixNano int64
	hasAttributes bool
	buffer        []byte
}

// NewSpanEncoder returns an encoder whose timestamps put scenario time 0 at epoch.
func (w *Workload) NewSpanEncoder(epoch time.Time) *SpanEncoder {
	return &SpanEncoder{workload: w, epochUnixNano: epoch.UnixNano(), hasAttributes: w.Scenario.Payload == scenario.PayloadAttributes}
}

// EncodeSpan returns an OTLP Span message, valid until the next call, and its span_bytes as FORMAT.md counts them.
func (e *SpanEncoder) EncodeSpan(visit *Visit, spanIndex int32) (encoded []byte, spanBytes int) {
	indexFromEnd := visit.SpanCount - 1 - spanIndex
	spanID := computeSpanID(&visit.TraceID, visit.Index, indexFromEnd)
	parentVisit, nameAndKind, start, end := visit.Parent, serverNameAndKind, visit.Start, visit.End
	if indexFromEnd > 0 {
		parentVisit, nameAndKind = visit.Index, internalNameAndKind
		start, end = visit.GetSpanTime(spanIndex-1), visit.GetSpanTime(spanIndex)
	}
	span := append(append(e.buffer[:0], tagTraceID, 16), visit.TraceID[:]...)
	span = binary.BigEndian.AppendUint64(append(span, tagSpanID, 8), spanID)
	if parentVisit != NoParent {
		span = binary.BigEndian.AppendUint64(append(span, tagParentSpanID, 8), computeSpanID(&visit.TraceID, parentVisit, 0))
	}
	span = append(span, nameAndKind...)
	span = binary.LittleEndian.AppendUint64(append(span, tagStartTime), uint64(e.epochUnixNano+int64(start)))
	span = binary.LittleEndian.AppendUint64(append(span, tagEndTime), uint64(e.epochUnixNano+int64(end)))

	r := random(spanID)
	spanBytes = r.drawSpanBytes(visit)
	if e.hasAttributes {
		span = e.workload.appendHTTPAttributes(span, visit, spanBytes-fixedSpanBytes, r)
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
