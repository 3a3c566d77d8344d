package fieldcodec

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// A shorter prefix or suffix is probably an accident, and saves too little.
	minAffixBytes = 3
	// prefixHashBytes is the length by which values with a common prefix are found.
	prefixHashBytes = 16
	// maxSlotCount bounds the memory for a message with many distinct keys. Further ones share the slot of their tag.
	maxSlotCount = 2048
	// A literal of at least longLiteralBytes may have repetitions of its own.
	longLiteralBytes = 96
)

type encoderSlot struct {
	layout
	next        uint32
	valueOffset int    // In field.
	field       []byte // The slot's last field, or nil.
	key         []byte
}

// Encoder encodes one sequence at a time. Reset must precede each. It is not safe for concurrent use.
type Encoder struct {
	output           []byte
	slots            []encoderSlot
	values           [][]byte
	previous         uint32 // The slot of the last field.
	runLength        byte   // The repeated fields that no operation describes yet.
	lastTime         uint64
	longLiteralBytes int
	parsed           parsedField

	// Each hash table holds the latest index with a hash. A lookup verifies it.
	slotsByKey                 [512]uint16
	valuesByHash, valuesByHead [256]uint16
}

// Reset starts a sequence. Its messages must stay unchanged until the next Reset.
func (e *Encoder) Reset() {
	clear(e.slots)
	clear(e.values)
	*e = Encoder{slots: slices.Grow(e.slots[:0], len(initialLayouts))[:len(initialLayouts)], values: e.values[:0]}
	for index, initial := range initialLayouts {
		e.slots[index].layout, e.slots[index].next = initial, initialSuccessors[index]
		e.slotsByKey[hashSlot(initial, nil)] = uint16(index)
	}
}

// GetLongLiteralBytes returns the size of the long values that the sequence holds verbatim.
func (e *Encoder) GetLongLiteralBytes() int { return e.longLiteralBytes }

// AppendMessage appends the encoding of the sequence's next message.
func (e *Encoder) AppendMessage(dst []byte, kind Kind, message []byte) []byte {
	e.output = dst
	if e.encodeMessage(kind, message); e.runLength > 0 {
		e.runLength--
		e.appendOperation(bodyNone)
	}
	dst, e.output = e.output, nil
	return dst
}

func (e *Encoder) encodeMessage(kind Kind, message []byte) {
	for len(message) > 0 {
		index := e.slots[e.previous].next
		slot := &e.slots[index]
		commonBytes := countCommonPrefix(message, slot.field)
		switch size := len(slot.field); {
		case commonBytes == size && size > 0:
			e.previous, message = index, message[size:]
			e.extendRun()
		case commonBytes >= slot.valueOffset && size > 0 && size <= len(message) && slot.shape != shapeRaw:
			// The bytes before the value are the same, so the field has this slot and the same length.
			e.previous = index
			e.encodeValue(e.appendOperation(0), slot, message[:size], slot.valueOffset, commonBytes-slot.valueOffset)
			message = message[size:]
		default:
			message = message[e.encodeUnpredictedField(kind, message):]
		}
	}
	e.encodeValuelessSlot(uint32(kind))
}

func (e *Encoder) extendRun() {
	if e.runLength == maxRunLength {
		e.appendOperation(bodyNone)
	} else {
		e.runLength++
	}
}

// appendOperation ends the run and returns the offset of the operation byte.
func (e *Encoder) appendOperation(flags byte) int {
	e.output, e.runLength = append(e.output, flags|e.runLength), 0
	return len(e.output) - 1
}

func (e *Encoder) encodeValuelessSlot(index uint32) {
	if e.slots[e.previous].next == index {
		e.previous = index
		e.extendRun()
	} else {
		e.selectSlot(index, firstSlotCode+int(index))
	}
}

// selectSlot appends an operation with a slot code, and returns its offset.
func (e *Encoder) selectSlot(index uint32, code int) int {
	operation := e.appendOperation(opHasSlot)
	e.output = binary.AppendUvarint(e.output, uint64(code))
	e.slots[e.previous].next, e.previous = index, index
	return operation
}

// encodeUnpredictedField parses and encodes the first field of message, and returns its size.
func (e *Encoder) encodeUnpredictedField(kind Kind, message []byte) int {
	parsed := &e.parsed
	parsed.parse(message)
	field, valueOffset := message[:parsed.end], parsed.valueOffset
	if parsed.shape == shapeDelimited && (kind == KindSpan && (parsed.tag == tagEvent || parsed.tag == tagLink) || kind == KindResource && parsed.tag == tagResource) {
		parsed.shape = shapeNested
		e.encodeSlot()
		e.encodeMessage(kindNested, field[valueOffset:])
		return len(field)
	}
	if len(e.slots) >= maxSlotCount && parsed.hasKey() {
		parsed.layout, parsed.key, valueOffset = layout{shapeRaw, parsed.tag, 0}, nil, 1
	}
	operation := e.encodeSlot()
	slot := &e.slots[e.previous]
	e.encodeValue(operation, slot, field, valueOffset, countCommonPrefix(field[valueOffset:], slot.field[slot.valueOffset:]))
	return len(field)
}

// encodeSlot makes the slot of e.parsed the previous one, and returns the offset of the operation that it appends.
func (e *Encoder) encodeSlot() (operation int) {
	parsed := &e.parsed
	isSlot := func(index uint32) bool {
		return e.slots[index].layout == parsed.layout && string(e.slots[index].key) == string(parsed.key)
	}
	if predicted := e.slots[e.previous].next; isSlot(predicted) {
		e.previous = predicted
		return e.appendOperation(0)
	}
	known := &e.slotsByKey[hashSlot(parsed.layout, parsed.key)]
	if isSlot(uint32(*known)) {
		return e.selectSlot(uint32(*known), firstSlotCode+int(*known))
	}
	index := uint32(len(e.slots))
	*known, e.slots = uint16(index), append(e.slots, encoderSlot{})
	e.slots[index].layout, e.slots[index].key = parsed.layout, parsed.key
	if code := slices.Index(commonLayouts[:], parsed.layout); code >= 0 {
		operation = e.selectSlot(index, code)
	} else {
		operation = e.selectSlot(index, codeNewLayout)
		e.output = append(e.output, byte(parsed.shape), parsed.tag, parsed.valueTag)
	}
	if parsed.hasKey() {
		e.output = appendKey(e.output, parsed.key)
	}
	return operation
}

// encodeValue completes the operation at that offset. The value shares prefixBytes with the slot's last.
func (e *Encoder) encodeValue(operation int, slot *encoderSlot, field []byte, valueOffset, prefixBytes int) {
	value, last := field[valueOffset:], slot.field[slot.valueOffset:]
	slot.field, slot.valueOffset = field, valueOffset
	if prefixBytes == len(value) && prefixBytes == len(last) {
		return
	}
	output, baseBytes, suffixBytes, flags := e.output, len(last), 0, byte(0)
	if slot.shape == shapeTime {
		time := binary.LittleEndian.Uint64(value)
		output[operation] |= bodySameLength
		e.output, e.lastTime = binary.AppendVarint(output, int64(time-e.lastTime)), time
		return
	}
	if !slot.isBase(len(value)) {
		prefixBytes = 0
	} else {
		if index, commonBytes := e.findBase(value); commonBytes > prefixBytes+1 && commonBytes >= minAffixBytes {
			output, flags = binary.AppendUvarint(output, uint64(len(e.values)-1-index)), opHasBase
			if prefixBytes, baseBytes = commonBytes, len(e.values[index]); prefixBytes == len(value) && baseBytes == len(value) {
				output[operation] |= flags
				e.output = output
				return
			}
		}
		e.values = append(e.values, value)
		if prefixBytes < minAffixBytes {
			prefixBytes = 0
		} else {
			output, flags = binary.AppendUvarint(output, uint64(prefixBytes)), flags|opHasPrefix
		}
		if suffixBytes = countCommonSuffix(value[prefixBytes:], last); suffixBytes < minAffixBytes {
			suffixBytes = 0
		} else {
			output, flags = binary.AppendUvarint(output, uint64(suffixBytes)), flags|opHasSuffix
		}
	}
	body, isPacked := value[prefixBytes:len(value)-suffixBytes], false
	if len(body) >= minPackedBytes && len(body) <= maxPackedBytes && slot.shape != shapeDelimited {
		output, isPacked = appendPacked(output, body)
	}
	switch {
	case isPacked:
		flags |= bodyPacked
	case len(body) == 0 && len(value) > 0:
	case len(value) == baseBytes:
		output, flags = append(output, body...), flags|bodySameLength
	default:
		output, flags = append(binary.AppendUvarint(output, uint64(len(body))), body...), flags|bodyRaw
	}
	if len(body) >= longLiteralBytes {
		e.longLiteralBytes += len(body)
	}
	output[operation] |= flags
	e.output = output
}

// findBase returns an earlier value that equals value or may share a long prefix with it, and the length of that prefix.
// Unless it is equal, findBase indexes value under the next number.
func (e *Encoder) findBase(value []byte) (index, commonBytes int) {
	byHash := &e.valuesByHash[hashBytes(value)>>56]
	if index = int(*byHash); index < len(e.values) && string(e.values[index]) == string(value) {
		return index, len(value)
	}
	if *byHash = uint16(len(e.values)); len(value) < prefixHashBytes {
		return 0, 0
	}
	byHead := &e.valuesByHead[mixWords(binary.LittleEndian.Uint64(value), binary.LittleEndian.Uint64(value[8:]))>>56]
	if index, *byHead = int(*byHead), uint16(len(e.values)); index >= len(e.values) {
		return 0, 0
	}
	return index, countCommonPrefix(value, e.values[index])
}

func mixWords(first, second uint64) uint64 {
	return (bits.RotateLeft64(first*0x9e3779b97f4a7c15, 29) ^ second) * 0xbf58476d1ce4e5b9
}

// hashBytes hashes the length and both ends of data into the upper bits of its result.
func hashBytes(data []byte) uint64 {
	switch size := len(data); {
	case size >= 8:
		return mixWords(binary.LittleEndian.Uint64(data[size-8:]), binary.LittleEndian.Uint64(data)+uint64(size))
	case size >= 4:
		return mixWords(uint64(binary.LittleEndian.Uint32(data[size-4:])), uint64(binary.LittleEndian.Uint32(data)))
	case size > 0:
		return mixWords(uint64(data[size-1])<<8|uint64(data[size/2]), uint64(data[0]))
	}
	return 0
}

func hashSlot(l layout, key []byte) uint64 {
	return (hashBytes(key)>>55 + uint64(l.tag) + 131*uint64(l.shape) + 3*uint64(l.valueTag)) % 512
}

// loadWord returns data[offset:offset+8] without a bounds check, which would double the cost of a comparison.
func loadWord(data []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(data)), offset))[:])
}

func countCommonPrefix(a, b []byte) (count int) {
	last := min(len(a), len(b)) - 8
	if last < 0 {
		for count < last+8 && a[count] == b[count] {
			count++
		}
		return count
	}
	for count < last && loadWord(a, count) == loadWord(b, count) {
		count += 8
	}
	count = min(count, last)
	return count + bits.TrailingZeros64(loadWord(a, count)^loadWord(b, count))/8
}

func countCommonSuffix(a, b []byte) (count int) {
	size := min(len(a), len(b))
	for ; count+8 <= size; count += 8 {
		if difference := loadWord(a, len(a)-8-count) ^ loadWord(b, len(b)-8-count); difference != 0 {
			return count + bits.LeadingZeros64(difference)/8
		}
	}
	for count < size && a[len(a)-1-count] == b[len(b)-1-count] {
		count++
	}
	return count
}
