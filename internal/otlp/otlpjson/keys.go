package otlpjson

import (
	"bytes"

	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// findField returns the field whose name is key, in camel case or snake case, or nil.
func findField(message schema.Type, key []byte) *schema.Field {
	if len(key) == 0 {
		return nil
	}
	fields := message.ListFields()
	for index := range fields {
		if fields[index].JSONName == string(key) {
			return &fields[index]
		}
	}
	for index := range fields {
		if isSnakeCaseOf(fields[index].JSONName, key) {
			return &fields[index]
		}
	}
	return nil
}

func isSnakeCaseOf(name string, key []byte) bool {
	converted := make([]byte, 0, 32)
	for _, c := range []byte(name) {
		if c < 'a' {
			converted, c = append(converted, '_'), c+'a'-'A'
		}
		converted = append(converted, c)
	}
	return bytes.Equal(converted, key)
}
