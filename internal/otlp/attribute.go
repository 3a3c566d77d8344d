package otlp

import (
	"encoding/binary"
	"iter"
	"math"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// Value is an encoded AnyValue.
type Value []byte

// The alternatives of AnyValue.
const (
	valueString protowire.Number = 1
	valueBool   protowire.Number = 2
	valueInt    protowire.Number = 3
	valueDouble protowire.Number = 4
	valueArray  protowire.Number = 5
	valueBytes  protowire.Number = 7
)

// getAlternative returns the last known field, which is the one that a decoder keeps of a oneof.
func (value Value) getAlternative() (last field) {
	for f := (field{}); len(value) > 0; {
		size := f.read(value)
		if size == 0 {
			return field{}
		}
		if value = value[size:]; schema.AnyValue.GetFieldType(f.number) != schema.Unknown {
			last = f
		}
	}
	return last
}

// GetString returns the content of a string value.
func (value Value) GetString() (text []byte, ok bool) {
	if text, rest := cutShortField(value, valueString); text != nil && len(rest) == 0 {
		return text, true
	}
	if f := value.getAlternative(); f.number == valueString {
		return f.bytes, true
	}
	return nil, false
}

// GetNumber returns an integer or floating-point value.
func (value Value) GetNumber() (number float64, ok bool) {
	if len(value) >= 2 && value[0] == byte(valueInt)<<3 {
		if integer, size := binary.Uvarint(value[1:]); size == len(value)-1 {
			return float64(int64(integer)), true
		}
	}
	switch f := value.getAlternative(); f.number {
	case valueInt:
		return float64(int64(f.integer)), true
	case valueDouble:
		return math.Float64frombits(f.integer), true
	}
	return 0, false
}

// AppendText appends the text form of a string, Boolean, integer or floating-point value. For any other value it
// returns destination and false.
func (value Value) AppendText(destination []byte) (result []byte, ok bool) {
	switch f := value.getAlternative(); f.number {
	case valueString:
		return append(destination, f.bytes...), true
	case valueBool:
		return strconv.AppendBool(destination, f.integer != 0), true
	case valueInt:
		return strconv.AppendInt(destination, int64(f.integer), 10), true
	case valueDouble:
		return strconv.AppendFloat(destination, math.Float64frombits(f.integer), 'f', -1, 64), true
	}
	return destination, false
}

// AppendStringValue appends the Value that holds text.
func AppendStringValue(destination Value, text []byte) Value {
	return appendChild(destination, valueString, text)
}

// SpanAttributes iterates over the keys and values of the attributes of an encoded Span.
func SpanAttributes(span []byte) iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) { yieldAttributes(span, spanAttributes, yield) }
}

// ResourceAttributes iterates over the keys and values of the attributes of the source's resource.
func ResourceAttributes(source *Source) iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		yieldChildAttributes(source.Resource, groupHeader, resourceAttributes, yield)
	}
}

// yieldAttributes returns false if yield did.
func yieldAttributes(message []byte, number protowire.Number, yield func([]byte, Value) bool) bool {
	for {
		keyValue, rest := cutShortField(message, number)
		if keyValue == nil {
			if keyValue, rest = findChild(message, number); keyValue == nil {
				return true
			}
		}
		if !yield(splitKeyValue(keyValue)) {
			return false
		}
		message = rest
	}
}

func splitKeyValue(keyValue []byte) (key []byte, value Value) {
	key, rest := cutShortField(keyValue, keyValueKey)
	value, rest = cutShortField(rest, keyValueValue)
	for len(rest) > 0 {
		var f field
		size := f.read(rest)
		if size == 0 {
			break
		}
		switch rest = rest[size:]; f.number {
		case keyValueKey:
			key = f.bytes
		case keyValueValue:
			if value == nil || Value(f.bytes).getAlternative().number != 0 { // A decoder merges repeated messages.
				value = f.bytes
			}
		}
	}
	return key, value
}
