package otlpclient

import (
	"regexp"

	"google.golang.org/protobuf/encoding/protowire"
)

// jsonPartialSuccessPattern matches a partial success up to the last whole character of its message.
var jsonPartialSuccessPattern = regexp.MustCompile(
	`^\s*\{\s*"partial(?:Success|_success)"\s*:\s*\{[^{}]*?"error(?:Message|_message)"\s*:\s*"(?:[^"\\]|\\[^u]|\\u[[:xdigit:]]{4})*`)

// completeTruncatedResponse returns a valid response for the prefix of a partial success with a long error_message. It returns
// any other prefix unchanged.
func completeTruncatedResponse(prefix []byte) []byte {
	const partialSuccessField, rejectedSpansField, errorMessageField = 1, 1, 2
	if start := jsonPartialSuccessPattern.Find(prefix); start != nil {
		return append(start, `"}}`...)
	}
	number, wireType, tagLength := protowire.ConsumeTag(prefix)
	if number != partialSuccessField || wireType != protowire.BytesType {
		return prefix
	}
	messageLength, varintLength := protowire.ConsumeVarint(prefix[tagLength:])
	if varintLength < 0 || messageLength < uint64(len(prefix)-tagLength-varintLength) {
		return prefix
	}
	fields := prefix[tagLength+varintLength:]
	number, _, keptLength := protowire.ConsumeField(fields)
	if number != rejectedSpansField {
		keptLength = 0
	}
	number, _, messageTagLength := protowire.ConsumeTag(fields[keptLength:])
	if number != errorMessageField {
		return prefix
	}
	keptLength += messageTagLength
	_, varintLength = protowire.ConsumeVarint(fields[keptLength:])
	if varintLength < 0 {
		return prefix
	}
	completed := protowire.AppendBytes(fields[:keptLength:keptLength], fields[keptLength+varintLength:])
	return protowire.AppendBytes(prefix[:tagLength:tagLength], completed)
}
