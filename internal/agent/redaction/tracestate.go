package redaction

import (
	"regexp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

const traceStateField protowire.Number = 3 // Of a Span.

// breadcrumbPattern matches the member of a trace state that names a call and its host. It holds no user data.
var breadcrumbPattern = regexp.MustCompile(`(?:^|,)\s*retrace=[12](?::[0-9a-f]{16}){3}(?:[0-9a-f]{16})?(?::[a-z])*\s*(?:,|$)`)

// appendSpanField appends one redacted field of a span.
func (redactor *Redactor) appendSpanField(destination, field []byte) []byte {
	if number, _, _ := protowire.ConsumeTag(field); number == traceStateField {
		rewriter := otlp.Rewriter{ReplaceText: redactor.redactTraceState}
		return rewriter.AppendSpan(destination, field)
	}
	return redactor.rewriter.AppendSpan(destination, field)
}

// redactTraceState keeps the breadcrumb, which proves that the span has a caller in the fleet.
func (redactor *Redactor) redactTraceState(text []byte) []byte {
	member := breadcrumbPattern.FindIndex(text)
	if member == nil {
		return redactor.redactText(text)
	}
	return slices.Concat(redactor.redactText(text[:member[0]]), text[member[0]:member[1]], redactor.redactText(text[member[1]:]))
}
