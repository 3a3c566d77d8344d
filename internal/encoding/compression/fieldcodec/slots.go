package fieldcodec

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// maxSlotCount and maxKeyTableBytes bound the memory for a sequence with many distinct keys. Further ones share the slot
	// of their tag.
	maxSlotCount     = 2048
	maxKeyTableBytes = 64 << 10
	// maxKeyBytes is the length that a signature holds.
	maxKeyBytes = 255
	// slotBucketBits leaves a quarter of the buckets free with maxSlotCount slots and every layout that has no key.
	slotBucketBits = 12

	firstMultiplier  = 0x9e3779b97f4a7c15
	secondMultiplier = 0xbf58476d1ce4e5b9
)

// encoderSlot has no pointers, which keeps it small and its updates free of write barriers.
type encoderSlot struct {
	signature
	keyStart        uint32 // In slotTable.keys, where the operands that add the slot to a sequence follow the key.
	definitionBytes uint16 // The size of those operands.

	// The other fields are valid only if generation is that of the table.
	code       uint16
	generation uint32
	next       uint32
	fieldStart uint32 // The slot's last field ends with value. It has none while both are empty.
	value      extent
}

// signature identifies a slot, together with the bytes of its key.
type signature struct {
	layout
	keyBytes byte
}

// slotTable holds the slots of the current sequence, and keeps those of earlier ones. A host's spans have few distinct keys,
// so most sequences search the dictionary for none.
type slotTable struct {
	slots      []encoderSlot
	keys       []byte // Its capacity exceeds its length by PaddingBytes.
	generation uint32 // It counts sequences.
	nextCode   uint32
	// buckets is a hash table of indexes into slots, with linear probing. Zero marks a free bucket.
	buckets [1 << slotBucketBits]uint16
}

// startSequence leaves only the initial slots in the current generation.
func (t *slotTable) startSequence() {
	t.generation++
	isQuarterFull := len(t.slots) > maxSlotCount/4 || len(t.keys) > maxKeyTableBytes/4
	if len(t.slots) == 0 || isQuarterFull || t.generation == 0 {
		t.clearSlots()
	}
	t.nextCode = uint32(firstSlotCode)
	for index, successor := range initialSuccessors {
		slot := &t.slots[index]
		t.activateSlot(slot)
		slot.next = successor
	}
}

func (t *slotTable) clearSlots() {
	t.slots = t.slots[:0]
	t.keys = t.keys[:0]
	t.generation = 1
	clear(t.buckets[:])
	for range kindCount {
		t.slots = append(t.slots, encoderSlot{signature: signature{layout: layout{shape: shapeEnd}}})
	}
	for _, initial := range initialLayouts[kindCount:] {
		t.findOrAddSlot(initial, nil)
	}
}

// activateSlot adds a slot to the current sequence.
func (t *slotTable) activateSlot(slot *encoderSlot) {
	slot.code = uint16(t.nextCode)
	slot.generation = t.generation
	slot.next = 0
	slot.fieldStart = PaddingBytes
	slot.value = extent{PaddingBytes, PaddingBytes}
	t.nextCode++
}

// findOrAddSlot returns the index of a slot, or zero if it has a key for which the table has no space.
func (t *slotTable) findOrAddSlot(expected layout, key []byte) uint32 {
	if len(key) > maxKeyBytes {
		return 0
	}
	identity := signature{expected, byte(len(key))}
	bucket := hashSlot(identity, key)
	for ; t.buckets[bucket] != 0; bucket = (bucket + 1) % uint64(len(t.buckets)) {
		index := t.buckets[bucket]
		if slot := &t.slots[index]; slot.signature == identity && bytes.Equal(t.keys[slot.keyStart:][:len(key)], key) {
			return uint32(index)
		}
	}
	if expected.hasKey() && (len(t.slots) >= maxSlotCount || len(t.keys) >= maxKeyTableBytes) {
		return 0
	}
	keyStart := len(t.keys)
	t.keys = slices.Grow(appendDefinition(append(t.keys, key...), expected, key), PaddingBytes)
	t.buckets[bucket] = uint16(len(t.slots))
	t.slots = append(t.slots, encoderSlot{signature: identity, keyStart: uint32(keyStart), definitionBytes: uint16(len(t.keys) - keyStart - len(key))})
	return uint32(len(t.slots) - 1)
}

func (t *slotTable) getDefinition(slot *encoderSlot) []byte {
	return t.keys[slot.keyStart+uint32(slot.keyBytes):][:slot.definitionBytes]
}

// appendDefinition appends the slot code and the operands that add a slot.
func appendDefinition(dst []byte, added layout, key []byte) []byte {
	if code := slices.Index(commonLayouts[:], added); code >= 0 {
		dst = append(dst, byte(code))
	} else {
		dst = append(dst, byte(codeNewLayout), byte(added.shape), added.tag, added.valueTag)
	}
	if added.hasKey() {
		dst = appendKey(dst, key)
	}
	return dst
}

// hashSlot returns the first bucket of a slot. It reads both ends of the key.
func hashSlot(identity signature, key []byte) uint64 {
	var first, last uint64
	if len(key) >= 8 {
		first = binary.LittleEndian.Uint64(key)
		last = binary.LittleEndian.Uint64(key[len(key)-8:])
	} else {
		for index, character := range key {
			first |= uint64(character) << (8 * index)
		}
	}
	packed := uint64(identity.shape) | uint64(identity.tag)<<8 | uint64(identity.valueTag)<<16 | uint64(identity.keyBytes)<<24
	return mixWords(last, first+packed) >> (64 - slotBucketBits)
}
