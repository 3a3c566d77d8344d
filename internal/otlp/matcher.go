package otlp

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// Matcher searches a span, at any depth and without copying it, for content that a Rewriter may replace.
type Matcher struct {
	// MatchKey tests attribute keys. It may be nil.
	MatchKey func(key []byte) bool
	// MatchText tests the arguments of Rewriter.ReplaceText and Rewriter.ReplaceBytes.
	MatchText func(text []byte) bool
	// MatchNumber tests integer and floating-point values.
	MatchNumber func(number Value) bool
}

// FindField returns the range of the first field of a valid span that has a match, or an empty range at its end. span may
// start at any field.
func (matcher *Matcher) FindField(span []byte) (start, end int) {
	for ; start < len(span); start = end {
		var isMatch bool
		key, value, size := cutShortAttribute(span[start:])
		switch {
		case !isShortScalar(value):
			size, isMatch = matcher.matchField(span[start:], schema.Span)
		case matcher.MatchKey != nil && matcher.MatchKey(key):
			isMatch = true
		case value[0]&7 == bytesTag:
			isMatch = matcher.MatchText(value[2:])
		default:
			isMatch = value[0] == byte(valueInt)<<3 && matcher.MatchNumber(value)
		}
		if end = start + size; isMatch {
			break
		}
	}
	return start, end
}

// IsShortScalar recognizes most values that Scalars would yield unchanged, at a fraction of its cost.
func (value Value) IsShortScalar() bool { return len(value) < 0x80 && isShortScalar(value) }

// cutShortAttribute returns a nil value unless the first field of span passes isShortPair.
func cutShortAttribute(span []byte) (key, value []byte, size int) {
	if len(span) < 4 {
		return nil, nil, 0
	}
	header := binary.LittleEndian.Uint32(span)
	size, second := 2+int(uint8(header>>8)), 4+int(header>>24)
	if !isShortPair(span, header, second, size) {
		return nil, nil, 0
	} else if byte(header>>16) == valueTag {
		return span[second+2 : size], span[4:second], size
	}
	return span[4:second], span[second+2 : size], size
}

// matchField tests the first field of data. A malformed field matches, and extends to the end of data.
func (matcher *Matcher) matchField(data []byte, message schema.Type) (size int, isMatch bool) {
	var f field
	if size = f.read(data); size == 0 {
		return len(data), true
	}
	switch content := message.GetFieldType(f.number); {
	case content == schema.Text || content == schema.Bytes:
		isMatch = matcher.MatchText(f.bytes)
	case content == schema.Int64 || content == schema.Double:
		isMatch = matcher.MatchNumber(data[:size])
	case content == schema.KeyValue && matcher.MatchKey != nil:
		key, _ := splitKeyValue(f.bytes)
		isMatch = matcher.MatchKey(key)
		fallthrough
	case content.IsMessage():
		for rest, childSize := f.bytes, 0; len(rest) > 0 && !isMatch; rest = rest[childSize:] {
			childSize, isMatch = matcher.matchField(rest, content)
		}
	}
	return size, isMatch
}
