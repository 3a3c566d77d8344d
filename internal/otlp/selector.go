package otlp

import "slices"

// AttributeSelector finds the attributes with given keys in one pass over a span. The zero value has no keys.
type AttributeSelector struct {
	entries []selectedAttribute
	// buckets holds one more than the index of an entry, so that most attributes are skipped without a comparison.
	buckets    [256]int32
	spanNumber uint64
}

type selectedAttribute struct {
	key        string
	next       int32  // Like an element of buckets.
	spanNumber uint64 // Of the last span that had the key.
	keyValue   []byte
}

func getBucket(key []byte) uint8 { return uint8(len(key))*37 + key[len(key)-1] }

// AddKey returns the index of a key, which must not be empty, for GetValue.
func (selector *AttributeSelector) AddKey(key string) int {
	index := slices.IndexFunc(selector.entries, func(entry selectedAttribute) bool { return entry.key == key })
	if index < 0 {
		bucket := &selector.buckets[getBucket([]byte(key))]
		index, selector.entries = len(selector.entries), append(selector.entries, selectedAttribute{key: key, next: *bucket})
		*bucket = int32(index + 1)
	}
	return index
}

// HasKey reports whether the last ReadSpan found a key.
func (selector *AttributeSelector) HasKey(index int) bool {
	return selector.entries[index].spanNumber == selector.spanNumber
}

// GetValue returns the value that the last ReadSpan found for a key, or nil.
func (selector *AttributeSelector) GetValue(index int) (value Value) {
	if !selector.HasKey(index) {
		return nil
	}
	keyValue := selector.entries[index].keyValue
	if value = findShortPart(keyValue, valueTag); value == nil || len(keyValue) >= 0x80 {
		_, value = splitKeyValue(keyValue)
	}
	return value
}

// ReadSpan finds the keys in an encoded Span. Of several attributes with one key, it keeps the last.
func (selector *AttributeSelector) ReadSpan(span []byte) {
	selector.spanNumber++
	for len(span) > 0 {
		keyValue, rest := cutShortField(span, spanAttributes)
		key := findShortPart(keyValue, keyTag)
		if key == nil {
			keyValue, rest = findChild(span, spanAttributes)
			key, _ = splitKeyValue(keyValue)
		}
		if span = rest; len(key) == 0 {
			continue
		}
		for number := selector.buckets[getBucket(key)]; number > 0; number = selector.entries[number-1].next {
			if entry := &selector.entries[number-1]; entry.key == string(key) {
				entry.spanNumber, entry.keyValue = selector.spanNumber, keyValue
			}
		}
	}
}
