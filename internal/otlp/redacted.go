package otlp

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// RedactionPlaceholder replaces redacted content.
const RedactionPlaceholder = "[REDACTED]"

// ContainsPlaceholder reports whether encoded data has a RedactionPlaceholder.
func ContainsPlaceholder(data []byte) bool { return bytes.Contains(data, []byte(RedactionPlaceholder)) }

// HashRedactableValues returns a hash of all that redaction leaves unchanged in a span, and one of each value that it may
// replace. The hash of a value with a RedactionPlaceholder is zero.
func HashRedactableValues(source *Source, span []byte) (structureHash uint64, valueHashes []uint64) {
	removeText := func(text []byte) []byte {
		var hash uint64
		if !ContainsPlaceholder(text) {
			hash = xxhash.Sum64(text) | 1
		}
		valueHashes = append(valueHashes, hash)
		return []byte{}
	}
	rewriter := Rewriter{ReplaceText: removeText, ReplaceValue: func(_ []byte, value Value) Value { return AppendStringValue(nil, removeText(value)) }}
	var structure Source
	rewriter.RewriteSource(&structure, source)
	structureHash = HashContent(&structure, rewriter.AppendSpan(nil, span))
	return structureHash, valueHashes
}
