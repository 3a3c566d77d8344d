package otlp

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxNestingDepth limits the nesting of messages below a span, a resource or a scope. An array value takes two
// levels and a map value takes three.
const MaxNestingDepth = 96

// Field numbers that more than one function reads.
const (
	requestResourceSpans protowire.Number = 1
	// ResourceSpans and ScopeSpans have the same shape.
	groupHeader   protowire.Number = 1
	groupChildren protowire.Number = 2
	// legacyScopeSpans is ResourceSpans.instrumentation_library_spans, which OTLP 0.19 removed.
	legacyScopeSpans protowire.Number = 1000

	resourceAttributes protowire.Number = 1
	keyValueKey        protowire.Number = 1
	keyValueValue      protowire.Number = 2
	linkTraceID        protowire.Number = 1
	statusCode         protowire.Number = 3

	spanTraceID    protowire.Number = 1
	spanSpanID     protowire.Number = 2
	spanTraceState protowire.Number = 3
	spanParentID   protowire.Number = 4
	spanName       protowire.Number = 5
	spanKind       protowire.Number = 6
	spanStart      protowire.Number = 7
	spanEnd        protowire.Number = 8
	spanAttributes protowire.Number = 9
	spanLinks      protowire.Number = 13
	spanStatus     protowire.Number = 15
	spanFlags      protowire.Number = 16
)

// fieldType is a scalar type or, from typeResourceSpans on, a message type.
type fieldType uint8

const (
	typeUnknown fieldType = iota
	typeVarint
	typeFixed32
	typeFixed64
	typeBytes
	typeName // A string that identifies something: an attribute key, a scope, a schema.
	typeText // A string that may hold user data.
	typeTraceID
	typeSpanID
	typeResourceSpans
	typeScopeSpans
	typeResource
	typeEntityRef
	typeScope
	typeSpan
	typeEvent
	typeLink
	typeStatus
	typeKeyValue
	typeAnyValue
	typeArrayValue
	typeKeyValueList
	typeCount
)

// schema gives the type of each field of each message. It omits the children of ResourceSpans and ScopeSpans.
var schema = [typeCount][spanFlags + 1]fieldType{
	typeResourceSpans: {1: typeResource, 3: typeName},
	typeScopeSpans:    {1: typeScope, 3: typeName},
	typeResource:      {1: typeKeyValue, 2: typeVarint, 3: typeEntityRef},
	typeEntityRef:     {1: typeName, 2: typeName, 3: typeName, 4: typeName},
	typeScope:         {1: typeName, 2: typeName, 3: typeKeyValue, 4: typeVarint},
	typeSpan: {
		1: typeTraceID, 2: typeSpanID, 3: typeText, 4: typeSpanID, 5: typeText, 6: typeVarint, 7: typeFixed64,
		8: typeFixed64, 9: typeKeyValue, 10: typeVarint, 11: typeEvent, 12: typeVarint, 13: typeLink, 14: typeVarint,
		15: typeStatus, 16: typeFixed32,
	},
	typeEvent:    {1: typeFixed64, 2: typeText, 3: typeKeyValue, 4: typeVarint},
	typeLink:     {1: typeTraceID, 2: typeSpanID, 3: typeText, 4: typeKeyValue, 5: typeVarint, 6: typeFixed32},
	typeStatus:   {2: typeText, 3: typeVarint},
	typeKeyValue: {1: typeName, 2: typeAnyValue, 3: typeVarint},
	typeAnyValue: {
		1: typeText, 2: typeVarint, 3: typeVarint, 4: typeFixed64, 5: typeArrayValue, 6: typeKeyValueList,
		7: typeBytes, 8: typeVarint,
	},
	typeArrayValue:   {1: typeAnyValue},
	typeKeyValueList: {1: typeKeyValue},
}

var messageNames = [typeCount]string{
	typeResourceSpans: "ResourceSpans", typeScopeSpans: "ScopeSpans", typeResource: "Resource",
	typeEntityRef: "EntityRef", typeScope: "InstrumentationScope", typeSpan: "Span", typeEvent: "Event",
	typeLink: "Link", typeStatus: "Status", typeKeyValue: "KeyValue", typeAnyValue: "AnyValue",
	typeArrayValue: "ArrayValue", typeKeyValueList: "KeyValueList",
}

func (t fieldType) getFieldType(number protowire.Number) fieldType {
	if number > spanFlags {
		return typeUnknown
	}
	return schema[t][number]
}

func (t fieldType) isMessage() bool { return t >= typeResourceSpans }

func (t fieldType) getWireType() protowire.Type {
	if t >= typeBytes {
		return protowire.BytesType
	}
	return [typeBytes]protowire.Type{typeFixed32: protowire.Fixed32Type, typeFixed64: protowire.Fixed64Type}[t]
}

// validateMessage checks that an OTLP decoder accepts data and all messages in it. It does not check UTF-8.
func validateMessage(data []byte, message fieldType, depth int) error {
	if depth > MaxNestingDepth {
		return fmt.Errorf("messages are nested more than %d levels deep", MaxNestingDepth)
	}
	var f field
	for len(data) > 0 {
		size := f.read(data)
		if size == 0 {
			return fmt.Errorf("%s has a truncated or malformed protobuf field", messageNames[message])
		}
		if err := validateField(&f, message, depth); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func validateField(f *field, message fieldType, depth int) error {
	switch expected := message.getFieldType(f.number); {
	case expected == typeUnknown:
	case f.wireType != expected.getWireType():
		return fmt.Errorf("%s field %d has wire type %d, expected %d",
			messageNames[message], f.number, f.wireType, expected.getWireType())
	case expected == typeKeyValue && isShortScalarAttribute(f.bytes):
	case expected.isMessage():
		return validateMessage(f.bytes, expected, depth+1)
	case expected == typeTraceID && len(f.bytes) != 16 && len(f.bytes) != 0:
		return fmt.Errorf("%s has a trace ID of %d bytes, expected 16", messageNames[message], len(f.bytes))
	case expected == typeSpanID && len(f.bytes) != 8 && len(f.bytes) != 0:
		return fmt.Errorf("%s has a span ID of %d bytes, expected 8", messageNames[message], len(f.bytes))
	}
	return nil
}

// The tags of KeyValue. SDKs write the key first, and the OpenTelemetry Collector the value.
const (
	keyTag   = byte(keyValueKey)<<3 | bytesTag
	valueTag = byte(keyValueValue)<<3 | bytesTag
)

// findShortPart returns the content of the field with tag, which is keyTag or valueTag, in a KeyValue under 128 bytes.
// It returns nil unless the KeyValue has exactly one key and one value. The compiler inlines it.
func findShortPart(keyValue []byte, tag byte) []byte {
	if len(keyValue) < 4 {
		return nil
	}
	second := 2 + int(keyValue[1])
	if second+2 > len(keyValue) || second+2+int(keyValue[second+1]) != len(keyValue) || keyValue[0]^keyValue[second] != keyTag^valueTag {
		return nil
	}
	if keyValue[0] == tag {
		return keyValue[2:second]
	} else if keyValue[second] == tag {
		return keyValue[second+2:]
	}
	return nil
}

// isShortScalarAttribute recognizes the most common valid KeyValue: a short one with a string, bytes, integer or
// Boolean value.
func isShortScalarAttribute(keyValue []byte) bool {
	value := findShortPart(keyValue, valueTag)
	if len(value) < 2 || len(keyValue) >= 0x80 {
		return false
	}
	switch value[0] {
	case byte(valueString)<<3 | bytesTag, byte(valueBytes)<<3 | bytesTag:
		return int(value[1]) == len(value)-2
	case byte(valueInt) << 3, byte(valueBool) << 3:
		_, size := binary.Uvarint(value[1:])
		return size == len(value)-1
	}
	return false
}
