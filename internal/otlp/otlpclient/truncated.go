package otlpclient

import (
	"regexp"

	"google.golang.org/protobuf/encoding/protowire"
)

var jsonPartialSuccessPattern = regexp.MustCompile(`^\s*\{\s*"partial(Success|_success)"`)

// removeErrorMessage returns a valid response for the prefix of a partial success with a long error_message. It returns any other
// prefix unchanged.
func removeErrorMessage(prefix []byte) []byte {
	const partialSuccessField, rejectedSpansField, errorMessageField = 1, 1, 2
	if jsonPartialSuccessPattern.Match(prefix) {
		return []byte("{}")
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
	if number, _, _ = protowire.ConsumeTag(fields[keptLength:]); number != errorMessageField {
		return prefix
	}
	return protowire.AppendBytes(prefix[:tagLength:tagLength], fields[:keptLength])
}
