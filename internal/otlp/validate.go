package otlp

import (
	"encoding/binary"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// MaxNestingDepth limits the nesting of messages below a span, a resource or a scope. An array value takes two
// levels and a map value takes three.
const MaxNestingDepth = 96

// validateMessage checks that an OTLP decoder accepts data and all messages in it. It does not check UTF-8.
func validateMessage(data []byte, message schema.Type, depth int) error {
	if depth > MaxNestingDepth {
		return fmt.Errorf("messages are nested more than %d levels deep", MaxNestingDepth)
	}
	var f field
	for len(data) > 0 {
		size := f.read(data)
		if size == 0 {
			return fmt.Errorf("%s has a truncated or malformed protobuf field", message)
		}
		if err := validateField(&f, message, depth); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func validateField(f *field, message schema.Type, depth int) error {
	switch expected := message.GetFieldType(f.number); {
	case expected == schema.Unknown:
	case f.wireType != expected.GetWireType():
		return fmt.Errorf("%s field %d has wire type %d, expected %d",
			message, f.number, f.wireType, expected.GetWireType())
	case expected == schema.KeyValue && isShortScalarAttribute(f.bytes):
	case expected.IsMessage():
		return validateMessage(f.bytes, expected, depth+1)
	case expected == schema.TraceID && len(f.bytes) != 16 && len(f.bytes) != 0:
		return fmt.Errorf("%s has a trace ID of %d bytes, expected 16", message, len(f.bytes))
	case expected == schema.SpanID && len(f.bytes) != 8 && len(f.bytes) != 0:
		return fmt.Errorf("%s has a span ID of %d bytes, expected 8", message, len(f.bytes))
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
