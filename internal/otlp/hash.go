package otlp

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// HashContent returns a hash of a span and its source that is the same for every encoder. Encoders differ in the order
// of fields, in the bits of a NaN, and in whether they write an all-zero ID or a field that has its default value. The plug-ins
// also omit the entity references of a resource, which only group its attributes, and the agent removes the breadcrumb from their links.
func HashContent(source *Source, span []byte) uint64 {
	return hashWords(hashMessage(source.Resource, schema.ResourceSpans, 0), hashMessage(source.Scope, schema.ScopeSpans, 0), hashMessage(span, schema.Span, 0))
}

func hashWords(first, second, third uint64) uint64 {
	words := binary.LittleEndian.AppendUint64(make([]byte, 0, 24), first)
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(words, second), third))
}

// hashMessage sums a hash of each field's number, its index among the fields with that number, and its value. It
// returns zero for a message that has only default values.
func hashMessage(data []byte, message schema.Type, depth int) (sum uint64) {
	var f field
	var counts [schema.MaxFieldNumber + 2]uint64 // The last element counts all higher numbers.
	for len(data) > 0 {
		size := f.read(data)
		if size == 0 || depth > MaxNestingDepth {
			return sum + xxhash.Sum64(data)
		}
		value, valueType := f.integer, message.GetFieldType(f.number)
		switch {
		case valueType == schema.EntityRef:
			value = 0
		case valueType == schema.Double && math.IsNaN(math.Float64frombits(value)):
			value = math.Float64bits(math.NaN())
		case (valueType == schema.TraceID || valueType == schema.SpanID) && len(bytes.Trim(f.bytes, "\x00")) == 0:
		case message == schema.Link && f.number == spanTraceState:
			if traceState := breadcrumb.RemoveMember(bytes.Clone(f.bytes)); len(traceState) > 0 {
				value = xxhash.Sum64(traceState)
			}
		case valueType.IsMessage():
			value = hashMessage(f.bytes, valueType, depth+1)
		case len(f.bytes) > 0:
			value = xxhash.Sum64(f.bytes)
		}
		if count := &counts[min(f.number, schema.MaxFieldNumber+1)]; value != 0 || isPresenceSignificant(message, valueType) {
			sum += hashWords(uint64(f.number), *count, value)
			*count++
		}
		data = data[size:]
	}
	return sum
}

// isPresenceSignificant reports whether a field is an alternative of a oneof or an element of a list of messages.
func isPresenceSignificant(message, valueType schema.Type) bool {
	return message == schema.AnyValue || message == schema.ArrayValue ||
		valueType == schema.KeyValue || valueType == schema.Event || valueType == schema.Link
}
