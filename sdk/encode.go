package sdk

import (
	"encoding/binary"
	"math"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/instrumentation"
	"go.opentelemetry.io/otel/sdk/resource"
	"google.golang.org/protobuf/encoding/protowire"
)

// Protobuf tags of opentelemetry-proto 1.x, common/v1/common.proto and resource/v1/resource.proto.
const (
	wireVarint  = byte(protowire.VarintType)
	wireFixed64 = byte(protowire.Fixed64Type)
	wireBytes   = byte(protowire.BytesType)
	wireFixed32 = byte(protowire.Fixed32Type)

	// ResourceSpans and ScopeSpans have the same shape.
	tagSourceMessage   = 1<<3 | wireBytes
	tagSourceSchemaURL = 3<<3 | wireBytes

	tagResourceAttribute = 1<<3 | wireBytes
	tagScopeName         = 1<<3 | wireBytes
	tagScopeVersion      = 2<<3 | wireBytes
	tagScopeAttribute    = 3<<3 | wireBytes

	tagKey     = 1<<3 | wireBytes
	tagValue   = 2<<3 | wireBytes
	tagElement = 1<<3 | wireBytes // Of ArrayValue and KeyValueList.

	tagStringValue = 1<<3 | wireBytes
	tagBoolValue   = 2<<3 | wireVarint
	tagIntValue    = 3<<3 | wireVarint
	tagDoubleValue = 4<<3 | wireFixed64
	tagArrayValue  = 5<<3 | wireBytes
	tagMapValue    = 6<<3 | wireBytes
	tagBytesValue  = 7<<3 | wireBytes
)

// maxOneByteLength is the largest value whose varint has one byte.
const maxOneByteLength = 127

// beginMessage appends a tag and reserves one length byte. endMessage takes the returned offset.
func beginMessage(buffer []byte, tag byte) (extended []byte, contentOffset int) {
	return append(buffer, tag, 0), len(buffer) + 2
}

// endMessage writes the length of the message that starts at contentOffset and extends to the end of buffer.
func endMessage(buffer []byte, contentOffset int) []byte {
	length := len(buffer) - contentOffset
	if length <= maxOneByteLength {
		buffer[contentOffset-1] = byte(length)
		return buffer
	}
	extraBytes := protowire.SizeVarint(uint64(length)) - 1
	buffer = append(buffer, buffer[:extraBytes]...)
	copy(buffer[contentOffset+extraBytes:], buffer[contentOffset:])
	binary.PutUvarint(buffer[contentOffset-1:], uint64(length))
	return buffer
}

func appendString(buffer []byte, tag byte, text string) []byte {
	return append(binary.AppendUvarint(append(buffer, tag), uint64(len(text))), text...)
}

func appendOptionalString(buffer []byte, tag byte, text string) []byte {
	if text == "" {
		return buffer
	}
	return appendString(buffer, tag, text)
}

func appendFixed64(buffer []byte, tag byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, tag), value)
}

func appendAttributes(buffer []byte, tag byte, attributes []attribute.KeyValue) []byte {
	for index := range attributes {
		buffer = appendAttribute(buffer, tag, &attributes[index])
	}
	return buffer
}

func appendAttribute(buffer []byte, tag byte, pair *attribute.KeyValue) []byte {
	buffer, offset := beginMessage(buffer, tag)
	buffer = appendString(buffer, tagKey, string(pair.Key))
	return endMessage(appendValue(buffer, tagValue, &pair.Value), offset)
}

func appendValue(buffer []byte, tag byte, value *attribute.Value) []byte {
	buffer, offset := beginMessage(buffer, tag)
	switch value.Type() {
	case attribute.STRING:
		buffer = appendString(buffer, tagStringValue, value.AsString())
	case attribute.BOOL:
		buffer = append(buffer, tagBoolValue, byte(protowire.EncodeBool(value.AsBool())))
	case attribute.INT64:
		buffer = binary.AppendUvarint(append(buffer, tagIntValue), uint64(value.AsInt64()))
	case attribute.FLOAT64:
		buffer = appendFixed64(buffer, tagDoubleValue, math.Float64bits(value.AsFloat64()))
	default:
		buffer = appendCompositeValue(buffer, *value)
	}
	return endMessage(buffer, offset)
}

func appendCompositeValue(buffer []byte, value attribute.Value) []byte {
	switch value.Type() {
	case attribute.BYTESLICE:
		return protowire.AppendBytes(append(buffer, tagBytesValue), value.AsByteSlice())
	case attribute.STRINGSLICE:
		return appendArray(buffer, value.AsStringSlice(), attribute.StringValue)
	case attribute.BOOLSLICE:
		return appendArray(buffer, value.AsBoolSlice(), attribute.BoolValue)
	case attribute.INT64SLICE:
		return appendArray(buffer, value.AsInt64Slice(), attribute.Int64Value)
	case attribute.FLOAT64SLICE:
		return appendArray(buffer, value.AsFloat64Slice(), attribute.Float64Value)
	case attribute.SLICE:
		return appendArray(buffer, value.AsSlice(), func(element attribute.Value) attribute.Value { return element })
	case attribute.MAP:
		buffer, offset := beginMessage(buffer, tagMapValue)
		return endMessage(appendAttributes(buffer, tagElement, value.AsMap()), offset)
	default:
		return buffer
	}
}

func appendArray[Element any](buffer []byte, elements []Element, convert func(Element) attribute.Value) []byte {
	buffer, offset := beginMessage(buffer, tagArrayValue)
	for _, element := range elements {
		value := convert(element)
		buffer = appendValue(buffer, tagElement, &value)
	}
	return endMessage(buffer, offset)
}

// encodeResource returns the fields of ResourceSpans other than scope_spans.
func encodeResource(r *resource.Resource) []byte {
	buffer, offset := beginMessage(nil, tagSourceMessage)
	buffer = appendAttributes(buffer, tagResourceAttribute, r.Attributes())
	return appendOptionalString(endMessage(buffer, offset), tagSourceSchemaURL, r.SchemaURL())
}

// encodeScope returns the fields of ScopeSpans other than spans.
func encodeScope(scope instrumentation.Scope) []byte {
	buffer, offset := beginMessage(nil, tagSourceMessage)
	buffer = appendOptionalString(buffer, tagScopeName, scope.Name)
	buffer = appendOptionalString(buffer, tagScopeVersion, scope.Version)
	buffer = appendAttributes(buffer, tagScopeAttribute, scope.Attributes.ToSlice())
	return appendOptionalString(endMessage(buffer, offset), tagSourceSchemaURL, scope.SchemaURL)
}
