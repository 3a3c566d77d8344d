package otlp

import "google.golang.org/protobuf/encoding/protowire"

// ShortenTraceStates replaces the trace state of a valid Span and of each of its links with the result of shorten, which
// must be a prefix of its argument and may modify it. It works in place and returns a prefix of span.
func ShortenTraceStates(span []byte, shorten func(traceState []byte) []byte) []byte {
	return shortenTraceStates(span, spanLinks, shorten)
}

// shortenTraceStates handles a Span or a Link, whose trace states have the same field number.
func shortenTraceStates(message []byte, linkNumber protowire.Number, shorten func([]byte) []byte) []byte {
	var f field
	result := message[:0]
	for size := f.read(message); size > 0; size = f.read(message) {
		switch f.number {
		case spanTraceState:
			if traceState := shorten(f.bytes); len(traceState) > 0 {
				result = appendChild(result, f.number, traceState)
			}
		case linkNumber:
			result = appendChild(result, f.number, shortenTraceStates(f.bytes, 0, shorten))
		default:
			result = append(result, message[:size]...)
		}
		message = message[size:]
	}
	return result
}
