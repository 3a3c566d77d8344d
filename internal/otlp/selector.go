package otlp

import "slices"

// AttributeSelector finds the attributes with given keys in one pass over a span. The zero value has no keys.
type AttributeSelector struct {
	keys   []string
	values []Value
	// buckets holds indexes into keys, so that most attributes are skipped without a comparison.
	buckets [256][]int
}

func getBucket(key []byte) uint8 { return uint8(len(key))*37 + key[len(key)-1] }

// AddKey returns the index of a key, which must not be empty, for GetValue.
func (selector *AttributeSelector) AddKey(key string) int {
	index := slices.Index(selector.keys, key)
	if index < 0 {
		index = len(selector.keys)
		selector.keys, selector.values = append(selector.keys, key), append(selector.values, nil)
		bucket := &selector.buckets[getBucket([]byte(key))]
		*bucket = append(*bucket, index)
	}
	return index
}

// GetValue returns the value that the last ReadSpan found for a key, or nil.
func (selector *AttributeSelector) GetValue(index int) Value { return selector.values[index] }

// ReadSpan finds the values in an encoded Span. Of several attributes with one key, it keeps the last.
func (selector *AttributeSelector) ReadSpan(span []byte) {
	clear(selector.values)
	for {
		keyValue, rest := cutShortField(span, spanAttributes)
		if keyValue == nil {
			if keyValue, rest = findChild(span, spanAttributes); keyValue == nil {
				return
			}
		}
		span = rest
		if key, _ := cutShortField(keyValue, keyValueKey); len(key) == 0 || selector.buckets[getBucket(key)] != nil {
			selector.setValue(splitKeyValue(keyValue))
		}
	}
}

func (selector *AttributeSelector) setValue(key []byte, value Value) {
	if len(key) == 0 {
		return
	}
	for _, index := range selector.buckets[getBucket(key)] {
		if selector.keys[index] == string(key) {
			selector.values[index] = value
		}
	}
}
