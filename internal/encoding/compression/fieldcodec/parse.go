package fieldcodec

import "encoding/binary"

// parsedField is a field of a message in Encoder.data.
type parsedField struct {
	layout
	key, value extent // The field ends with value.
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

// parse reads the field at data[offset], where data ends with the message. A malformed field extends to the end.
func (f *parsedField) parse(data []byte, offset uint32) {
	fieldStart := int(offset)
	tag, tagEnd, fieldEnd := data[fieldStart], skipVarint(data, fieldStart), len(data)
	f.layout, f.key, f.value.start = layout{shapeRaw, tag, 0}, extent{}, offset+1
	switch tag & wireTypeMask {
	case wireVarint:
		fieldEnd = skipVarint(data, tagEnd)
	case wireFixed32:
		fieldEnd = min(tagEnd+4, fieldEnd)
	case wireFixed64:
		if fieldEnd = min(tagEnd+8, fieldEnd); fieldEnd == fieldStart+9 {
			f.shape = shapeTime
		}
	case wireDelimited:
		if start, end := readDelimited(data, tagEnd); end != 0 {
			if fieldEnd = end; tagEnd == fieldStart+1 {
				f.shape, f.value.start = shapeDelimited, uint32(start)
				f.parseAttribute(data[:end], start)
			}
		}
	}
	f.value.end = uint32(fieldEnd)
}

// parseAttribute refines a delimited field that is a KeyValue. Its content is data[offset:].
func (f *parsedField) parseAttribute(data []byte, offset int) {
	if offset == len(data) || data[offset] != tagKey {
		return
	}
	keyStart, keyEnd := readDelimited(data, offset+1)
	if keyEnd == 0 || keyEnd == len(data) || data[keyEnd] != tagValue {
		return
	}
	start, end := readDelimited(data, keyEnd+1)
	if end != len(data) || start == end {
		return
	}
	f.shape, f.valueTag, f.key, f.value.start = shapeRawAttribute, data[start], extent{uint32(keyStart), uint32(keyEnd)}, uint32(start+1)
	if f.valueTag&wireTypeMask == wireDelimited {
		if start, end = readDelimited(data, start+1); end == len(data) {
			f.shape, f.value.start = shapeDelimitedAttribute, uint32(start)
		}
	}
}

// parseShortAttribute is the fast path of parse, for an attribute whose lengths take one byte each. The message ends at end.
func (f *parsedField) parseShortAttribute(data words, start, end uint32) bool {
	header := uint32(data.loadWord(start))
	fieldEnd, keyEnd := start+2+header>>8&0xff, start+4+header>>24
	if header&0xff8087 != tagKey<<16|wireDelimited || fieldEnd > end || keyEnd+4 > fieldEnd {
		return false
	}
	valueHeader, valueBytes := uint32(data.loadWord(keyEnd)), fieldEnd-keyEnd-2
	if valueHeader&0xffff != valueBytes<<8|tagValue {
		return false
	}
	f.layout, f.key = layout{shapeRawAttribute, byte(header), byte(valueHeader >> 16)}, extent{start + 4, keyEnd}
	if f.value = (extent{keyEnd + 3, fieldEnd}); f.valueTag&wireTypeMask == wireDelimited && valueHeader>>24 == valueBytes-2 {
		f.shape, f.value.start = shapeDelimitedAttribute, keyEnd+4
	}
	return true
}

// isNested reports whether the field, in a message of this kind, is coded as a nested message.
func (f *parsedField) isNested(kind Kind) bool {
	isEventOrLink := kind == KindSpan && (f.tag == tagEvent || f.tag == tagLink)
	return f.shape == shapeDelimited && (isEventOrLink || kind == KindResource && f.tag == tagResource)
}
