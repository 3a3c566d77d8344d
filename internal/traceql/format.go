package traceql

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// This file writes the conditions that other search parameters stand for.

// RedactedPattern matches the values that redaction has changed. The index has a term for it, so it is fast on every key.
var RedactedPattern = ".*" + regexp.QuoteMeta(otlp.RedactionPlaceholder) + ".*"

// FormatComparison returns the condition that compares field with a string.
func FormatComparison(field Field, operator, text string) string {
	return field.String() + " " + operator + " " + strconv.Quote(text)
}

// ListAttributeFields returns the fields under which a span has an attribute: its own, its resource's, its events' and its scope's.
func ListAttributeFields(key string) []Field {
	return []Field{NewAttributeField(FieldUnscoped, key), {FieldEventAttribute, key}, {FieldScopeAttribute, key}}
}

// FormatAttributeEquality returns the condition, in parentheses, that a span has an attribute of any type whose value reads as text.
func FormatAttributeEquality(key, text string) string {
	var alternatives []string
	literal, literalType := findLiteral(text)
	for _, field := range ListAttributeFields(key) {
		if field.getType() == typeDynamic || field.getType() == TypeString {
			alternatives = append(alternatives, FormatComparison(field, "=", text))
		}
		if literalType != TypeNil && (field.getType() == typeDynamic || field.getType() == literalType) {
			alternatives = append(alternatives, field.String()+" = "+literal)
		}
	}
	return "(" + strings.Join(alternatives, " || ") + ")"
}

// findLiteral returns the Boolean or the number whose Value.AppendText is text, or TypeNil.
func findLiteral(text string) (literal string, _ Type) {
	p := newParser(text)
	parsed := p.parseUnary()
	isScalar := parsed.valueType == TypeBool || parsed.valueType == TypeInteger || parsed.valueType == TypeFloat
	if p.finish("") != nil || parsed.Operator != OperatorLiteral || !isScalar || parsed.Literal.String() != text {
		return "", TypeNil
	}
	return text, parsed.valueType
}
