package fieldcodec

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

const (
	// PaddingBytes precede and follow the messages of a sequence, so that a comparison may load that much from any offset.
	PaddingBytes = 64

	// A shorter prefix or suffix is probably an accident, and saves too little.
	minAffixBytes = 3
	// headBytes is the length by which values with a common prefix are found.
	headBytes = 16
	// A literal of at least longLiteralBytes may have repetitions of its own.
	longLiteralBytes = 96
	// maxShortValueBytes is the longest value that encodeShortFields takes. A longer one is also looked up by its end.
	maxShortValueBytes = 64
	baseBucketBits     = 8
)

// numberedValue is a value that can be the base of another.
type numberedValue struct {
	start          uint32
	length, number uint16
}

// Encoder encodes one sequence at a time. Reset must precede each. It is not safe for concurrent use.
type Encoder struct {
	data             []byte // Each extent and offset refers to it.
	output           []byte
	previous         uint32 // The slot of the last field.
	runLength        uint32 // The repeated fields that no operation describes yet.
	valueCount       uint32 // Of numbered values.
	lastTime         uint64
	longLiteralBytes int
	parsed           parsedField
	// bases holds the latest numbered value with each hash. A lookup verifies it.
	bases [1 << baseBucketBits]numberedValue
	slotTable
}

// StartInput empties the buffer in which a caller collects messages, and appends the padding that precedes them.
func StartInput(buffer []byte) []byte { return append(buffer[:0], make([]byte, PaddingBytes)...) }

// Reset starts a sequence of messages in input, which StartInput has started. It returns input with the capacity for the padding
// after them. The caller must not change it during the sequence.
func (e *Encoder) Reset(input []byte) []byte {
	e.data = slices.Grow(input, PaddingBytes)
	e.previous = uint32(KindSpan)
	e.runLength = 0
	e.valueCount = 0
	e.lastTime = 0
	e.longLiteralBytes = 0
	clear(e.bases[:])
	e.startSequence()
	return e.data
}

// GetLongLiteralBytes returns the size of the long values that the sequence holds verbatim.
func (e *Encoder) GetLongLiteralBytes() int { return e.longLiteralBytes }

// AppendMessage appends the encoding of the sequence's next message, which is input[start:end].
func (e *Encoder) AppendMessage(dst []byte, kind Kind, start, end int) []byte {
	if start < PaddingBytes || end < start || end > len(e.data) {
		panic(fmt.Sprintf("fieldcodec: message from start=%d to end=%d is outside the input of %d bytes", start, end, len(e.data)))
	}
	e.output = dst
	e.encodeMessage(kind, uint32(start), uint32(end))
	if e.runLength > 0 {
		e.runLength--
		e.appendOperation(bodyNone)
	}
	dst = e.output
	e.output = nil
	return dst
}

func (e *Encoder) encodeMessage(kind Kind, start, end uint32) {
	for start < end {
		if kind != KindResource { // Its only usual field is nested.
			start = e.encodeShortFields(start, end)
		}
		if start < end {
			start = e.encodeField(kind, start, end)
		}
	}
	if e.slots[e.previous].next == uint32(kind) {
		e.previous = uint32(kind)
		e.extendRun()
	} else {
		e.selectSlot(uint32(kind))
	}
}

// encodeField encodes the field at start, and returns its end.
func (e *Encoder) encodeField(kind Kind, start, end uint32) uint32 {
	index := e.slots[e.previous].next
	slot := &e.slots[index]
	size := slot.value.end - slot.fieldStart
	if size == 0 || size > end-start {
		return e.encodeUnpredictedField(kind, start, end)
	}
	headerBytes := slot.value.start - slot.fieldStart
	switch commonBytes := e.getWords().countCommonPrefix(start, slot.fieldStart, size); {
	case commonBytes == size:
		e.previous = index
		e.extendRun()
	case commonBytes >= headerBytes && slot.shape != shapeRaw:
		// The bytes before the value are the same, so the field has this slot and the same length.
		e.previous = index
		slot.fieldStart = start
		e.encodeValue(e.appendOperation(0), slot, extent{start + headerBytes, start + size}, commonBytes-headerBytes)
	default:
		return e.encodeUnpredictedField(kind, start, end)
	}
	return start + size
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
	e.output = append(e.output, flags|byte(e.runLength))
	e.runLength = 0
	return len(e.output) - 1
}

// selectSlot appends an operation for a field in the slot at index, and returns its offset.
func (e *Encoder) selectSlot(index uint32) (operation int) {
	switch slot := &e.slots[index]; {
	case e.slots[e.previous].next == index:
		operation = e.appendOperation(0)
	case slot.generation == e.generation:
		operation = e.appendOperation(opHasSlot)
		e.output = binary.AppendUvarint(e.output, uint64(slot.code))
	default:
		operation = e.appendOperation(opHasSlot)
		e.output = append(e.output, e.getDefinition(slot)...)
		e.activateSlot(slot)
	}
	e.slots[e.previous].next = index
	e.previous = index
	return operation
}

// encodeUnpredictedField parses and encodes the field at start, and returns its end.
func (e *Encoder) encodeUnpredictedField(kind Kind, start, end uint32) uint32 {
	parsed, data := &e.parsed, e.getWords()
	if !parsed.parseShortAttribute(data, start, end) {
		parsed.parse(e.data[:end], start)
	}
	value := parsed.value
	if parsed.isNested(kind) {
		e.selectSlot(e.findOrAddSlot(layout{shapeNested, parsed.tag, 0}, nil))
		e.encodeMessage(kindNested, value.start, value.end)
		return value.end
	}
	index := e.findOrAddSlot(parsed.layout, e.data[parsed.key.start:parsed.key.end])
	if index == 0 {
		index = e.findOrAddSlot(layout{shapeRaw, parsed.tag, 0}, nil)
		value.start = start + 1
	}
	operation := e.selectSlot(index)
	slot := &e.slots[index]
	slot.fieldStart = start
	prefixBytes := data.countCommonPrefix(value.start, slot.value.start, min(value.getLength(), slot.value.getLength()))
	if prefixBytes == value.getLength() && prefixBytes == slot.value.getLength() {
		slot.value = value
	} else {
		e.encodeValue(operation, slot, value, prefixBytes)
	}
	return value.end
}

// encodeValue completes the operation at that offset. value differs from the slot's last after prefixBytes.
func (e *Encoder) encodeValue(operation int, slot *encoderSlot, value extent, prefixBytes uint32) {
	data, last := e.getWords(), slot.value
	slot.value = value
	output, baseBytes, body, flags := e.output, last.getLength(), value, byte(0)
	if slot.shape == shapeTime {
		time := data.loadWord(value.start)
		output[operation] |= bodySameLength
		e.output = binary.AppendVarint(output, int64(time-e.lastTime))
		e.lastTime = time
		return
	}
	if slot.isBase(value.getSize()) {
		base, commonBytes := e.findBase(value)
		if commonBytes > prefixBytes+1 && commonBytes >= minAffixBytes {
			output = binary.AppendUvarint(output, uint64(e.valueCount-1-uint32(base.number)))
			flags = opHasBase
			prefixBytes = commonBytes
			baseBytes = uint32(base.length)
			if prefixBytes == value.getLength() && baseBytes == prefixBytes {
				output[operation] |= flags
				e.output = output
				return
			}
		}
		e.numberValue(value)
		if prefixBytes >= minAffixBytes {
			output = binary.AppendUvarint(output, uint64(prefixBytes))
			flags |= opHasPrefix
			body.start += prefixBytes
		}
		if suffixBytes := data.countCommonSuffix(value.end, last.end, min(body.getLength(), last.getLength())); suffixBytes >= minAffixBytes {
			output = binary.AppendUvarint(output, uint64(suffixBytes))
			flags |= opHasSuffix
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
		output = append(output, e.data[body.start:body.end]...)
		flags |= bodySameLength
	default:
		output = append(binary.AppendUvarint(output, uint64(size)), e.data[body.start:body.end]...)
		flags |= bodyRaw
	}
	if size >= longLiteralBytes {
		e.longLiteralBytes += size
	}
	output[operation] |= flags
	e.output = output
}

// findBase returns an earlier value that may equal value, of at least 4 bytes, or share a long prefix with it, and the length
// of that prefix.
func (e *Encoder) findBase(value extent) (base numberedValue, commonBytes uint32) {
	data, length := e.getWords(), value.getLength()
	if length > maxShortValueBytes {
		base = *e.getBaseByEnds(value)
		if uint32(base.length) == length && data.countCommonPrefix(value.start, base.start, length) == length {
			return base, length
		}
	}
	base = *e.getBaseByHead(value)
	return base, data.countCommonPrefix(value.start, base.start, min(length, uint32(base.length)))
}

// numberValue makes value a base for later ones.
func (e *Encoder) numberValue(value extent) {
	if length := value.getLength(); length <= math.MaxUint16 {
		numbered := numberedValue{value.start, uint16(length), uint16(e.valueCount)}
		*e.getBaseByHead(value) = numbered
		if length > maxShortValueBytes {
			*e.getBaseByEnds(value) = numbered
		}
	}
	e.valueCount++
}

func (e *Encoder) getBaseByHead(value extent) *numberedValue {
	data, length := e.getWords(), value.getLength()
	first, second := data.loadWord(value.start), uint64(0)
	if length >= 8 {
		second = data.loadWord(value.start + min(length, headBytes) - 8)
	} else {
		first &= 1<<(8*length) - 1
	}
	return &e.bases[mixWords(first, second)>>(64-baseBucketBits)]
}

func (e *Encoder) getBaseByEnds(value extent) *numberedValue {
	data := e.getWords()
	return &e.bases[mixWords(data.loadWord(value.end-8), data.loadWord(value.start)+uint64(value.getLength()))>>(64-baseBucketBits)]
}
