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
	// paddingBytes follow the messages in Encoder.data, so that a load of a word may start at any offset up to their end.
	paddingBytes = 16
)

// encoderSlot has no pointers, which keeps it small and its updates free of write barriers.
type encoderSlot struct {
	layout
	next       uint32
	fieldStart uint32 // The slot's last field ends with value. It has none while value.end is zero.
	value, key extent
}

// Encoder encodes one sequence at a time. Reset must precede each. It is not safe for concurrent use.
type Encoder struct {
	data             []byte // The messages so far. Each extent and offset refers to it.
	output           []byte
	slots            []encoderSlot
	values           []extent
	previous         uint32 // The slot of the last field.
	runLength        byte   // The repeated fields that no operation describes yet.
	lastTime         uint64
	longLiteralBytes int
	parsed           parsedField

	// Each hash table holds the latest index with a hash. A lookup verifies it.
	slotsByKey                 [512]uint16
	valuesByHash, valuesByHead [256]uint16
}

// Reset starts a sequence.
func (e *Encoder) Reset() {
	*e = Encoder{data: e.data[:0], slots: slices.Grow(e.slots[:0], len(initialLayouts))[:len(initialLayouts)], values: e.values[:0]}
	clear(e.slots)
	for index, initial := range initialLayouts {
		e.slots[index].layout, e.slots[index].next = initial, initialSuccessors[index]
		e.slotsByKey[hashSlot(initial, 0)] = uint16(index)
	}
}

// GetLongLiteralBytes returns the size of the long values that the sequence holds verbatim.
func (e *Encoder) GetLongLiteralBytes() int { return e.longLiteralBytes }

// AppendMessage appends the encoding of the sequence's next message.
func (e *Encoder) AppendMessage(dst []byte, kind Kind, message []byte) []byte {
	start := uint32(len(e.data))
	e.data, e.output = append(slices.Grow(e.data, len(message)+paddingBytes), message...), dst
	if e.encodeMessage(kind, start, uint32(len(e.data))); e.runLength > 0 {
		e.runLength--
		e.appendOperation(bodyNone)
	}
	dst, e.output = e.output, nil
	return dst
}

func (e *Encoder) encodeMessage(kind Kind, start, end uint32) {
	for data := e.getWords(); start < end; {
		index := e.slots[e.previous].next
		slot := &e.slots[index]
		size, headerBytes := slot.value.end-slot.fieldStart, slot.value.start-slot.fieldStart
		if size != 0 && size <= end-start {
			commonBytes := data.countCommonPrefix(start, slot.fieldStart, size)
			if commonBytes == size {
				e.previous, start = index, start+size
				e.extendRun()
				continue
			}
			if commonBytes >= headerBytes && slot.shape != shapeRaw {
				// The bytes before the value are the same, so the field has this slot and the same length.
				e.previous, slot.fieldStart = index, start
				e.encodeValue(e.appendOperation(0), slot, extent{start + headerBytes, start + size}, commonBytes-headerBytes)
				start += size
				continue
			}
		}
		start = e.encodeUnpredictedField(kind, start, end)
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

// encodeUnpredictedField parses and encodes the field at start, and returns its end.
func (e *Encoder) encodeUnpredictedField(kind Kind, start, end uint32) uint32 {
	parsed, data := &e.parsed, e.getWords()
	if !parsed.parseShortAttribute(data, start, end) {
		parsed.parse(e.data[:end], start)
	}
	value := parsed.value
	if parsed.shape == shapeDelimited && (kind == KindSpan && (parsed.tag == tagEvent || parsed.tag == tagLink) || kind == KindResource && parsed.tag == tagResource) {
		parsed.shape = shapeNested
		e.encodeSlot()
		e.encodeMessage(kindNested, value.start, value.end)
		return value.end
	}
	if len(e.slots) >= maxSlotCount && parsed.hasKey() {
		parsed.layout, parsed.key, value.start = layout{shapeRaw, parsed.tag, 0}, extent{}, start+1
	}
	operation := e.encodeSlot()
	slot := &e.slots[e.previous]
	slot.fieldStart = start
	prefixBytes := data.countCommonPrefix(value.start, slot.value.start, min(value.getLength(), slot.value.getLength()))
	if prefixBytes == value.getLength() && prefixBytes == slot.value.getLength() {
		slot.value = value
	} else {
		e.encodeValue(operation, slot, value, prefixBytes)
	}
	return value.end
}

// encodeSlot makes the slot of e.parsed the previous one, and returns the offset of the operation that it appends.
func (e *Encoder) encodeSlot() (operation int) {
	parsed, data := &e.parsed, e.getWords()
	if predicted := e.slots[e.previous].next; e.slots[predicted].layout == parsed.layout && data.isEqual(e.slots[predicted].key, parsed.key) {
		e.previous = predicted
		return e.appendOperation(0)
	}
	key := e.data[parsed.key.start:parsed.key.end]
	known := &e.slotsByKey[hashSlot(parsed.layout, hashBytes(key))]
	if e.slots[*known].layout == parsed.layout && data.isEqual(e.slots[*known].key, parsed.key) {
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
		e.output = appendKey(e.output, key)
	}
	return operation
}

// encodeValue completes the operation at that offset. value differs from the slot's last after prefixBytes.
func (e *Encoder) encodeValue(operation int, slot *encoderSlot, value extent, prefixBytes uint32) {
	data, last := e.getWords(), slot.value
	slot.value = value
	output, baseBytes, body, flags := e.output, last.getLength(), value, byte(0)
	if slot.shape == shapeTime {
		time := data.loadWord(value.start)
		output[operation] |= bodySameLength
		e.output, e.lastTime = binary.AppendVarint(output, int64(time-e.lastTime)), time
		return
	}
	if slot.isBase(value.getSize()) {
		if index, commonBytes := e.findBase(value); commonBytes > prefixBytes+1 && commonBytes >= minAffixBytes {
			output, flags = binary.AppendUvarint(output, uint64(len(e.values)-1-index)), opHasBase
			if prefixBytes, baseBytes = commonBytes, e.values[index].getLength(); prefixBytes == value.getLength() && baseBytes == prefixBytes {
				output[operation] |= flags
				e.output = output
				return
			}
		}
		e.values = append(e.values, value)
		if prefixBytes >= minAffixBytes {
			output, flags = binary.AppendUvarint(output, uint64(prefixBytes)), flags|opHasPrefix
			body.start += prefixBytes
		}
		if suffixBytes := data.countCommonSuffix(value.end, last.end, min(body.getLength(), last.getLength())); suffixBytes >= minAffixBytes {
			output, flags = binary.AppendUvarint(output, uint64(suffixBytes)), flags|opHasSuffix
			body.end -= suffixBytes
		}
	}
	size, isPacked := body.getSize(), false
	if size >= minPackedBytes && size <= maxPackedBytes && slot.shape != shapeDelimited {
		output, isPacked = appendPacked(output, data, body)
	}
	switch {
	case isPacked:
		flags |= bodyPacked
	case size == 0 && value.getLength() > 0:
	case value.getLength() == baseBytes:
		output, flags = e.appendBody(output, body), flags|bodySameLength
	default:
		output, flags = e.appendBody(binary.AppendUvarint(output, uint64(size)), body), flags|bodyRaw
	}
	if size >= longLiteralBytes {
		e.longLiteralBytes += size
	}
	output[operation] |= flags
	e.output = output
}

// appendBody copies a short body without a call.
func (e *Encoder) appendBody(output []byte, body extent) []byte {
	if body.getLength() <= 8 {
		return binary.LittleEndian.AppendUint64(output, e.getWords().loadWord(body.start))[:len(output)+body.getSize()]
	}
	return append(output, e.data[body.start:body.end]...)
}

// findBase returns an earlier value that equals value, of at least 4 bytes, or may share a long prefix with it, and the
// length of that prefix. Unless it is equal, findBase indexes value under the next number.
func (e *Encoder) findBase(value extent) (index int, commonBytes uint32) {
	data, length := e.getWords(), value.getLength()
	first, last := data.loadWord(value.start), uint64(0)
	if length >= 8 {
		last = data.loadWord(value.end - 8)
	} else {
		first <<= (64 - 8*length) % 64
	}
	byHash := &e.valuesByHash[mixWords(last, first+uint64(length))>>56]
	if index = int(*byHash); index < len(e.values) && data.isEqual(e.values[index], value) {
		return index, length
	}
	if *byHash = uint16(len(e.values)); length < prefixHashBytes {
		return 0, 0
	}
	byHead := &e.valuesByHead[mixWords(first, data.loadWord(value.start+8))>>56]
	if index, *byHead = int(*byHead), uint16(len(e.values)); index >= len(e.values) {
		return 0, 0
	}
	return index, data.countCommonPrefix(value.start, e.values[index].start, min(length, e.values[index].getLength()))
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

func hashSlot(l layout, keyHash uint64) uint64 {
	return (keyHash>>55 + uint64(l.tag) + 131*uint64(l.shape) + 3*uint64(l.valueTag)) % 512
}

// words reads Encoder.data and its padding without bounds checks, which would double the cost of a comparison.
type words struct{ start unsafe.Pointer }

func (e *Encoder) getWords() words { return words{unsafe.Pointer(unsafe.SliceData(e.data))} }

func (w words) loadWord(offset uint32) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(w.start, offset))[:])
}

// countCommonPrefix compares up to maxCount bytes from two offsets.
func (w words) countCommonPrefix(a, b, maxCount uint32) (count uint32) {
	for ; count < maxCount; count += 8 {
		if difference := w.loadWord(a+count) ^ w.loadWord(b+count); difference != 0 {
			return min(count+uint32(bits.TrailingZeros64(difference))/8, maxCount)
		}
	}
	return maxCount
}

func (w words) isEqual(a, b extent) bool {
	return a.getLength() == b.getLength() && w.countCommonPrefix(a.start, b.start, a.getLength()) == a.getLength()
}

// countCommonSuffix compares up to maxCount bytes before two offsets, of which b is the lower. It ignores the first
// seven bytes of the data.
func (w words) countCommonSuffix(a, b, maxCount uint32) (count uint32) {
	for ; count < maxCount && count+8 <= b; count += 8 {
		if difference := w.loadWord(a-8-count) ^ w.loadWord(b-8-count); difference != 0 {
			return min(count+uint32(bits.LeadingZeros64(difference))/8, maxCount)
		}
	}
	return min(count, maxCount)
}
