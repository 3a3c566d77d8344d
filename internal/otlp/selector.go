package otlp

import (
	"encoding/binary"
	"slices"
)

// AttributeSelector finds the attributes with given keys in one pass over a span. The zero value has no keys.
type AttributeSelector struct {
	entries []selectedAttribute
	// buckets holds one more than the index of an entry, so that most attributes are skipped without a comparison.
	buckets      [256]int32
	spanNumber   uint64
	foundIndexes []int
}

type selectedAttribute struct {
	key        string
	next       int32  // Like an element of buckets.
	spanNumber uint64 // Of the last span that had the key.
	value      Value
}

func getBucket(keyBytes int, lastByte byte) uint8 { return uint8(keyBytes)*37 + lastByte }

// AddKey returns the index of a key, which must not be empty, for GetValue.
func (selector *AttributeSelector) AddKey(key string) int {
	index := slices.IndexFunc(selector.entries, func(entry selectedAttribute) bool { return entry.key == key })
	if index < 0 {
		bucket := &selector.buckets[getBucket(len(key), key[len(key)-1])]
		index, selector.entries = len(selector.entries), append(selector.entries, selectedAttribute{key: key, next: *bucket})
		*bucket = int32(index + 1)
	}
	return index
}

// HasKey reports whether the last ReadSpan found a key.
func (selector *AttributeSelector) HasKey(index int) bool {
	return selector.entries[index].spanNumber == selector.spanNumber
}

// ListFoundKeys returns the indexes of the keys that the last ReadSpan found. The result is valid until the next one.
func (selector *AttributeSelector) ListFoundKeys() []int { return selector.foundIndexes }

// GetValue returns the value that the last ReadSpan found for a key, or nil.
func (selector *AttributeSelector) GetValue(index int) Value {
	if !selector.HasKey(index) {
		return nil
	}
	return selector.entries[index].value
}

// ReadSpan finds the keys in an encoded Span. Of several attributes with one key, it keeps the last.
func (selector *AttributeSelector) ReadSpan(span []byte) {
	selector.spanNumber++
	selector.foundIndexes = selector.foundIndexes[:0]
	for span = selector.readShortAttributes(span); len(span) > 0; span = selector.readShortAttributes(span) {
		var keyValue []byte
		keyValue, span = findChild(span, spanAttributes)
		if key, value := splitKeyValue(keyValue); len(key) > 0 {
			selector.setValue(key, value)
		}
	}
}

// readShortAttributes is the fast path of ReadSpan. It returns span from the first field on that is not an attribute
// under 128 bytes with one key and one value.
func (selector *AttributeSelector) readShortAttributes(span []byte) []byte {
	start := 0
	for start+4 <= len(span) {
		header := binary.LittleEndian.Uint32(span[start : start+4 : start+4])
		end, second := start+2+int(uint8(header>>8)), start+4+int(header>>24)
		if !isShortPair(span, header, second, end) {
			break
		}
		keyStart, keyEnd, valueStart, valueEnd := start+4, second, second+2, end
		if byte(header>>16) == valueTag {
			keyStart, keyEnd, valueStart, valueEnd = valueStart, valueEnd, keyStart, keyEnd
		}
		if selector.buckets[getBucket(keyEnd-keyStart, span[keyEnd-1])] != 0 && keyEnd > keyStart {
			selector.setValue(span[keyStart:keyEnd], span[valueStart:valueEnd])
		}
		start = end
	}
	return span[start:]
}

func (selector *AttributeSelector) setValue(key []byte, value Value) {
	for number := selector.buckets[getBucket(len(key), key[len(key)-1])]; number > 0; number = selector.entries[number-1].next {
		if entry := &selector.entries[number-1]; entry.key == string(key) {
			if entry.spanNumber != selector.spanNumber {
				selector.foundIndexes = append(selector.foundIndexes, int(number-1))
			}
			entry.spanNumber, entry.value = selector.spanNumber, value
			return
		}
	}
}
