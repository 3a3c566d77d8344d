package otlp

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// A destination above minDoubledBytes doubles its capacity once it has less than minFreeBytes. append would grow it by a quarter,
// which leaves four times its size as garbage if millions of small values grow.
const minDoubledBytes, minFreeBytes = 256 << 10, 64

// Rewriter copies messages and replaces strings and attribute values in them, at any depth. A function returns its
// argument to keep it, and a nil function keeps everything. Bytes from a malformed field on are omitted.
type Rewriter struct {
	// ReplaceName maps attribute keys, scope names and versions, entity references and schema URLs.
	ReplaceName func(name []byte) []byte
	// ReplaceText maps string values, span and event names, status messages and trace states.
	ReplaceText func(text []byte) []byte
	// ReplaceBytes maps bytes values.
	ReplaceBytes func(content []byte) []byte
	// ReplaceValue is called first for each value; key is nil for an array element. It returns the replacement, which
	// is not rewritten further, or nil to continue with the content of the value.
	ReplaceValue func(key []byte, value Value) Value
}

// AppendSpan appends the rewritten span.
func (rewriter *Rewriter) AppendSpan(destination, span []byte) []byte {
	return rewriter.appendFields(destination, span, schema.Span, 0)
}

// RewriteSource overwrites destination, whose memory it reuses, with the rewritten source.
func (rewriter *Rewriter) RewriteSource(destination, source *Source) {
	destination.Resource = rewriter.appendFields(destination.Resource[:0], source.Resource, schema.ResourceSpans, 0)
	destination.Scope = rewriter.appendFields(destination.Scope[:0], source.Scope, schema.ScopeSpans, 0)
}

func (rewriter *Rewriter) appendFields(destination, data []byte, message schema.Type, depth int) []byte {
	if depth > MaxNestingDepth {
		return destination
	}
	var key []byte
	if message == schema.KeyValue {
		key, _ = splitKeyValue(data)
	}
	var f field
	for size := f.read(data); size > 0; size = f.read(data) {
		child := message.GetFieldType(f.number)
		if len(destination) > minDoubledBytes && cap(destination)-len(destination) < minFreeBytes {
			destination = append(make([]byte, 0, 2*len(destination)), destination...)
		}
		if f.bytes == nil {
			destination = append(destination, data[:size]...)
		} else if content, final := rewriter.replaceContent(key, f.bytes, child); final {
			destination = appendChild(destination, f.number, content)
		} else {
			// One byte is reserved for the length. A longer length moves the child.
			destination = append(protowire.AppendTag(destination, f.number, protowire.BytesType), 0)
			start := len(destination)
			destination = rewriter.appendFields(destination, content, child, depth+1)
			var length [binary.MaxVarintLen64]byte
			lengthSize := binary.PutUvarint(length[:], uint64(len(destination)-start))
			destination = slices.Replace(destination, start-1, start, length[:lengthSize]...)
		}
		data = data[size:]
	}
	return destination
}

// replaceContent maps a length-delimited field. final is false for a message whose fields remain to be rewritten.
func (rewriter *Rewriter) replaceContent(key, content []byte, contentType schema.Type) (result []byte, final bool) {
	switch {
	case contentType == schema.Name && rewriter.ReplaceName != nil:
		return rewriter.ReplaceName(content), true
	case contentType == schema.Text && rewriter.ReplaceText != nil:
		return rewriter.ReplaceText(content), true
	case contentType == schema.Bytes && rewriter.ReplaceBytes != nil:
		return rewriter.ReplaceBytes(content), true
	case contentType == schema.AnyValue && rewriter.ReplaceValue != nil:
		if replacement := rewriter.ReplaceValue(key, content); replacement != nil {
			return replacement, true
		}
	}
	return content, !contentType.IsMessage()
}
