package traceql

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Type is the type of a Value.
type Type uint8

// The values of Type.
const (
	TypeNil Type = iota
	TypeString
	TypeBool
	TypeInteger
	TypeFloat
	TypeDuration
	TypeStatus
	TypeKind
	// TypeOpaque is an attribute that exists but cannot be compared: bytes, a map, a nested array or an empty one.
	TypeOpaque
	// typeDynamic is the type of an expression that depends on the type of an attribute.
	typeDynamic
)

func (t Type) String() string {
	return [...]string{"nil", "string", "Boolean", "integer", "float", "duration", "status", "kind", "opaque value", "attribute"}[t]
}

// IsNumeric reports whether values of the type compare with those of every other numeric type.
func (t Type) IsNumeric() bool { return t == TypeInteger || t == TypeFloat || t == TypeDuration }

var (
	statusNames = []string{"unset", "ok", "error"}                                                // By otlp.StatusCode.
	kindNames   = []string{"unspecified", "internal", "server", "client", "producer", "consumer"} // By otlp.SpanKind.
)

// Value is a scalar. The zero value is nil.
type Value struct {
	Type Type
	// Integer holds a Boolean as 0 or 1, an integer, a duration in nanoseconds, a status or a kind.
	Integer int64
	Float   float64
	Text    []byte // It may alias a span.
}

// NewString returns a string value that aliases text.
func NewString(text []byte) Value { return Value{Type: TypeString, Text: text} }

// NewBool returns a Boolean value.
func NewBool(isTrue bool) Value {
	if isTrue {
		return Value{Type: TypeBool, Integer: 1}
	}
	return Value{Type: TypeBool}
}

// NewDuration returns a duration value.
func NewDuration(duration time.Duration) Value {
	return Value{Type: TypeDuration, Integer: int64(duration)}
}

// AppendAttributeValues appends the value of an attribute, or each element if it is an array. It appends at least one value.
func AppendAttributeValues(values []Value, attribute otlp.Value) []Value {
	if attribute.IsPlainInteger() {
		if integer, isInteger := attribute.GetInteger(); isInteger {
			return append(values, Value{Type: TypeInteger, Integer: integer})
		}
	}
	if text, isString := attribute.GetString(); isString {
		return append(values, NewString(text))
	}
	previousCount := len(values)
	for scalar := range attribute.Scalars() {
		values = append(values, convertScalar(scalar))
	}
	if len(values) == previousCount {
		return append(values, Value{Type: TypeOpaque})
	}
	return values
}

func convertScalar(scalar otlp.Value) Value {
	if integer, ok := scalar.GetInteger(); ok {
		return Value{Type: TypeInteger, Integer: integer}
	}
	if text, ok := scalar.GetString(); ok {
		return NewString(text)
	}
	if number, ok := scalar.GetNumber(); ok {
		return Value{Type: TypeFloat, Float: number}
	}
	if isTrue, ok := scalar.GetBool(); ok {
		return NewBool(isTrue)
	}
	return Value{Type: TypeOpaque}
}

// IsTrue reports whether the value is the Boolean true.
func (value Value) IsTrue() bool { return value.Type == TypeBool && value.Integer != 0 }

// GetFloat returns a numeric value, with a duration in nanoseconds.
func (value Value) GetFloat() float64 {
	if value.Type == TypeFloat {
		return value.Float
	}
	return float64(value.Integer)
}

// Normalize converts a duration, and a float that an int64 holds exactly, to an integer. Equal numbers are then identical.
func (value Value) Normalize() Value {
	switch {
	case value.Type == TypeDuration:
		return Value{Type: TypeInteger, Integer: value.Integer}
	case value.Type == TypeFloat && value.Float == math.Trunc(value.Float) && value.Float >= -0x1p63 && value.Float < 0x1p63:
		return Value{Type: TypeInteger, Integer: int64(value.Float)}
	}
	return value
}

// Clone returns a value that aliases no span.
func (value Value) Clone() Value {
	value.Text = slices.Clone(value.Text)
	return value
}

// Compare orders two values. It reports ok=false for different types, unless both are numeric, and for NaN.
func (value Value) Compare(other Value) (order int, ok bool) {
	switch {
	case value.Type.IsNumeric() && other.Type.IsNumeric():
		return compareNumbers(value.Normalize(), other.Normalize())
	case value.Type != other.Type || value.Type == TypeNil || value.Type == TypeOpaque:
		return 0, false
	case value.Type == TypeString:
		return bytes.Compare(value.Text, other.Text), true
	}
	return cmp.Compare(value.Integer, other.Integer), true
}

// compareNumbers takes normalized values, so a float equals no integer.
func compareNumbers(a, b Value) (order int, ok bool) {
	switch {
	case a.Type == TypeInteger && b.Type == TypeInteger:
		return cmp.Compare(a.Integer, b.Integer), true
	case math.IsNaN(a.Float) || math.IsNaN(b.Float):
		return 0, false
	}
	// An integer can only round up to a float, 2^63, and TypeInteger is below TypeFloat.
	return cmp.Or(cmp.Compare(a.GetFloat(), b.GetFloat()), cmp.Compare(a.Type, b.Type)), true
}

// AppendText appends the value as users read it: a string without quotes, and nothing for nil or an opaque value.
func (value Value) AppendText(destination []byte) []byte {
	switch value.Type {
	case TypeString:
		return append(destination, value.Text...)
	case TypeBool:
		return strconv.AppendBool(destination, value.IsTrue())
	case TypeInteger:
		return strconv.AppendInt(destination, value.Integer, 10)
	case TypeFloat:
		return strconv.AppendFloat(destination, value.Float, 'f', -1, 64)
	case TypeDuration:
		return append(destination, time.Duration(value.Integer).String()...)
	case TypeStatus:
		return appendEnumName(destination, statusNames, value.Integer)
	case TypeKind:
		return appendEnumName(destination, kindNames, value.Integer)
	}
	return destination
}

func appendEnumName(destination []byte, names []string, number int64) []byte {
	if number < 0 || number >= int64(len(names)) {
		return strconv.AppendInt(destination, number, 10)
	}
	return append(destination, names[number]...)
}

// String returns the value as a literal of a query.
func (value Value) String() string {
	switch value.Type {
	case TypeString:
		return strconv.Quote(string(value.Text))
	case TypeNil, TypeOpaque:
		return "nil"
	}
	return string(value.AppendText(nil))
}
