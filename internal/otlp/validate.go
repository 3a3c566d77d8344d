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
	case expected == schema.KeyValue && len(f.bytes) < 0x80 && isShortScalar(findShortPart(f.bytes, valueTag)):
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

// measureScalarAttributes returns the size of the most common valid attributes at the start of span: those under 128
// bytes with one key, and one string, bytes, integer or Boolean value. It makes no call per attribute.
func measureScalarAttributes(span []byte) (size int) {
	for size+4 <= len(span) {
		header := binary.LittleEndian.Uint32(span[size : size+4 : size+4])
		end, second := size+2+int(uint8(header>>8)), size+4+int(header>>24)
		if !isShortPair(span, header, second, end) {
			return size
		}
		valueStart, valueEnd := second+2, end
		if byte(header>>16) == valueTag {
			valueStart, valueEnd = size+4, second
		}
		if !isShortScalar(span[valueStart:valueEnd]) {
			return size
		}
		size = end
	}
	return size
}

// isShortPair reports whether a field of span is an attribute under 128 bytes with one key and one value. header is its
// first four bytes, which give second, the offset of its second field, and end. The compiler inlines it.
func isShortPair(span []byte, header uint32, second, end int) bool {
	if header&0x80ff != uint32(attributeTag) || end > len(span) || second+2 > end || second+2+int(span[second+1]) != end {
		return false
	}
	firstTag, secondTag := byte(header>>16), span[second]
	return firstTag == keyTag && secondTag == valueTag || firstTag == valueTag && secondTag == keyTag
}

// isShortScalar tests an AnyValue under 128 bytes. The compiler inlines it.
func isShortScalar(value []byte) bool {
	if len(value) < 2 {
		return false
	} else if value[0] == byte(valueString)<<3|bytesTag || value[0] == byte(valueBytes)<<3|bytesTag {
		return int(value[1]) == len(value)-2
	}
	last := 1
	for last < len(value) && value[last] >= 0x80 {
		last++
	}
	return last == len(value)-1 && last < binary.MaxVarintLen64 && (value[0] == byte(valueInt)<<3 || value[0] == byte(valueBool)<<3)
}
