package redaction

import (
	"regexp"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	// spanIDDigits is the length of a span ID or a 64-bit trace ID in hexadecimal. Some of those are valid card numbers.
	spanIDDigits = 16
	// idNameExpression matches the end of a name such as parent_span_id, traceId or X-B3-SpanId.
	idNameExpression = `(?i:(?:span|trace)[-_. ]?id)`
)

var (
	idKeyPattern = regexp.MustCompile(idNameExpression + `$`)
	// idPrefixPattern matches the text before an ID: its name, or the earlier fields of a traceparent or a breadcrumb.
	idPrefixPattern = regexp.MustCompile(`(?:` + idNameExpression + `[\\"']{0,2} ?[=:] ?[\\"']{0,2}` +
		`|\b00-[0-9a-f]{32}-|\b(?:retrace=[12]:|[12]:[0-9a-f]{16}:(?:[0-9a-f]{16}:)?))$`)
)

// isLabeledID reports whether a range of text is a span or trace ID according to the text before it.
func isLabeledID(text []byte, start, end int) bool {
	return isAllDigitID(text[start:end]) && idPrefixPattern.Match(text[max(start-maxContextBytes, 0):start])
}

// isIDAttribute reports whether key names a span or trace ID, and value has only strings for which isAllDigitID holds.
func isIDAttribute(key []byte, value otlp.Value) bool {
	for element := range value.Scalars() {
		if text, _ := element.GetString(); !isAllDigitID(text) {
			return false
		}
	}
	return idKeyPattern.Match(key)
}

func isAllDigitID(text []byte) bool { return len(text) == spanIDDigits && consistsOf(text, isDigit) }
