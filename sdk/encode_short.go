package sdk

import (
	"encoding/binary"
	"math"

	"go.opentelemetry.io/otel/attribute"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// shortAttributeBytes is the size of the largest attribute in which every length has one byte.
	shortAttributeBytes = 2 + maxOneByteLength
	// shortFramingBytes counts the tags and lengths of the attribute, its key and its value, and the scalar's tag.
	shortFramingBytes = 7
)

// putShortAttribute is the fast path of appendAttribute for a span attribute with a scalar value. It returns the
// encoded size, or zero if the value is not a scalar or does not fit.
func putShortAttribute(destination *[shortAttributeBytes]byte, pair *attribute.KeyValue) int {
	key := string(pair.Key)
	if len(key) > shortAttributeBytes-shortFramingBytes-binary.MaxVarintLen64 {
		return 0
	}
	scalar := destination[shortFramingBytes+len(key):]
	var scalarTag byte
	var scalarBytes int
	switch pair.Value.Type() {
	case attribute.STRING:
		text := pair.Value.AsString()
		if len(text) >= len(scalar) {
			return 0
		}
		scalarTag, scalarBytes, scalar[0] = tagStringValue, 1+len(text), byte(len(text))
		copy(scalar[1:], text)
	case attribute.INT64:
		scalarTag, scalarBytes = tagIntValue, binary.PutUvarint(scalar, uint64(pair.Value.AsInt64()))
	case attribute.BOOL:
		scalarTag, scalarBytes, scalar[0] = tagBoolValue, 1, byte(protowire.EncodeBool(pair.Value.AsBool()))
	case attribute.FLOAT64:
		scalarTag, scalarBytes = tagDoubleValue, 8
		binary.LittleEndian.PutUint64(scalar, math.Float64bits(pair.Value.AsFloat64()))
	default:
		return 0
	}
	byteCount := shortFramingBytes + len(key) + scalarBytes
	destination[0], destination[1], destination[2], destination[3] = tagSpanAttribute, byte(byteCount-2), tagKey, byte(len(key))
	copy(destination[4:], key)
	destination[4+len(key)], destination[5+len(key)], destination[6+len(key)] = tagValue, byte(1+scalarBytes), scalarTag
	return byteCount
}
