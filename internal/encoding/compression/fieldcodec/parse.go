package fieldcodec

import "encoding/binary"

// parsedField is the first field of a message.
type parsedField struct {
	layout
	key              []byte
	valueOffset, end int
}

// readDelimited returns the bounds of the content whose length starts at data[offset]. They are zero unless the content
// fits and its length has the shortest encoding, which is what the decoder writes.
func readDelimited(data []byte, offset int) (start, end int) {
	if offset >= len(data) {
		return 0, 0
	}
	length, size := uint64(data[offset]), 1
	if length >= 0x80 {
		if length, size = binary.Uvarint(data[offset:]); size <= 0 || data[offset+size-1] == 0 {
			return 0, 0
		}
	}
	if start = offset + size; length > uint64(len(data)-start) {
		return 0, 0
	}
	return start, start + int(length)
}

// skipVarint returns the offset after the varint at data[offset].
func skipVarint(data []byte, offset int) int {
	for offset < len(data) && data[offset] >= 0x80 {
		offset++
	}
	return min(offset+1, len(data))
}

// parse reads the first field of message, which is not empty. A malformed field extends to the end.
func (f *parsedField) parse(message []byte) {
	tag, tagEnd := message[0], skipVarint(message, 0)
	f.layout, f.key, f.valueOffset, f.end = layout{shapeRaw, tag, 0}, nil, 1, len(message)
	switch tag & wireTypeMask {
	case wireVarint:
		f.end = skipVarint(message, tagEnd)
	case wireFixed32:
		f.end = min(tagEnd+4, f.end)
	case wireFixed64:
		if f.end = min(tagEnd+8, f.end); f.end == 9 {
			f.shape = shapeTime
		}
	case wireDelimited:
		start, end := readDelimited(message, tagEnd)
		if end == 0 {
			return
		}
		if f.end = end; tagEnd == 1 {
			f.shape, f.valueOffset = shapeDelimited, start
			f.parseAttribute(message[:end])
		}
	}
}

// parseAttribute refines a delimited field that is a KeyValue.
func (f *parsedField) parseAttribute(field []byte) {
	if f.valueOffset == len(field) || field[f.valueOffset] != tagKey {
		return
	}
	keyStart, keyEnd := readDelimited(field, f.valueOffset+1)
	if keyEnd == 0 || keyEnd == len(field) || field[keyEnd] != tagValue {
		return
	}
	start, end := readDelimited(field, keyEnd+1)
	if end != len(field) || start == end {
		return
	}
	f.shape, f.valueTag, f.key, f.valueOffset = shapeRawAttribute, field[start], field[keyStart:keyEnd], start+1
	if f.valueTag&wireTypeMask == wireDelimited {
		if start, end = readDelimited(field, start+1); end == len(field) {
			f.shape, f.valueOffset = shapeDelimitedAttribute, start
		}
	}
}
