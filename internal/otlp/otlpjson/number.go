package otlpjson

import (
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// doubleValue is AnyValue.double_value.
var doubleValue = schema.Field{Number: 4, Type: schema.Double}

// shortDecimal matches a JSON number whose digits and exponent are few enough for exact arithmetic to be cheap.
var shortDecimal = regexp.MustCompile(`^-?\d{1,40}(\.\d{1,40})?([eE][-+]?0{0,2}\d{1,2})?$`)

// appendNumberField appends the next Boolean, number or enum with its tag. Each may be quoted. It omits zero unless
// keepsDefault is set.
func (l *lexer) appendNumberField(dst []byte, f *schema.Field, keepsDefault bool) []byte {
	text := l.readScalar()
	value, isValid := parseNumber(text, f.Type)
	if !isValid && f.Type != schema.Bool && shortDecimal.Match(text) {
		// The JSON mapping of protobuf allows an integer to be written as 1000.0 or 1.79e18.
		if exact, _ := new(big.Rat).SetString(string(text)); exact.IsInt() {
			value, isValid = parseNumber(exact.Num().Append(nil, 10), f.Type)
		}
	}
	if !isValid && f.Type == schema.Int64 {
		// The JavaScript SDK writes every whole number as an intValue, up to Number.MAX_VALUE.
		f = &doubleValue
		value, isValid = parseNumber(text, f.Type)
		isValid = isValid && math.Abs(math.Float64frombits(value)) >= 1<<63
	}
	switch {
	case !isValid && f.Type == schema.Bool:
		l.fail("true or false")
	case !isValid:
		l.fail("a number in the range of its field")
	case value == 0 && !keepsDefault:
	case f.Type == schema.Fixed32:
		dst = protowire.AppendFixed32(protowire.AppendTag(dst, f.Number, protowire.Fixed32Type), uint32(value))
	case f.Type == schema.Fixed64 || f.Type == schema.Double:
		dst = protowire.AppendFixed64(protowire.AppendTag(dst, f.Number, protowire.Fixed64Type), value)
	default:
		dst = protowire.AppendVarint(protowire.AppendTag(dst, f.Number, protowire.VarintType), value)
	}
	return dst
}

// parseNumber returns the bits of a value. An integer must have no fraction and no exponent.
func parseNumber(text []byte, numberType schema.Type) (value uint64, isValid bool) {
	var err error
	switch numberType {
	case schema.Bool:
		return protowire.EncodeBool(string(text) == "true"), string(text) == "true" || string(text) == "false"
	case schema.Double:
		var number float64
		number, err = strconv.ParseFloat(string(text), 64)
		value = math.Float64bits(number)
	case schema.Fixed64:
		value, err = strconv.ParseUint(string(text), 10, 64)
	case schema.Uint32, schema.Fixed32:
		value, err = strconv.ParseUint(string(text), 10, 32)
	case schema.Int64:
		value, err = parseSigned(text, 64)
	default:
		if index := slices.Index(numberType.ListEnumNames(), string(text)); index >= 0 {
			return uint64(index), true
		}
		value, err = parseSigned(text, 32)
	}
	return value, err == nil
}

func parseSigned(text []byte, bitCount int) (uint64, error) {
	value, err := strconv.ParseInt(string(text), 10, bitCount)
	return uint64(value), err
}
