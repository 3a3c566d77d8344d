package wire

import (
	"fmt"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
)

// appendProtobuf appends a message whose body is value. Each string of value must have passed toUTF8.
func appendProtobuf(dst []byte, messageType Type, value proto.Message) []byte {
	dst, bodyOffset := beginMessage(dst, messageType)
	return endProtobuf(dst, bodyOffset, value)
}

func endProtobuf(dst []byte, bodyOffset int, value proto.Message) []byte {
	dst, err := proto.MarshalOptions{}.MarshalAppend(dst, value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return endMessage(dst, bodyOffset)
}

// toUTF8 replaces each invalid byte with U+FFFD, as the JSON of the registry and the API does.
func toUTF8(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	return string([]rune(text))
}

// convertEach returns nil for an empty list.
func convertEach[From, To any](list []From, convert func(From) To) (converted []To) {
	for _, element := range list {
		converted = append(converted, convert(element))
	}
	return converted
}
