package evidence

import "math/bits"

// keyIndex is a list of keys with a hash table. Unlike a map, it is cleared in constant time.
type keyIndex struct {
	keys []uint64
	// slots holds the index of the first occurrence of each key, plus one. Its length is zero or a power of two.
	slots []int32
}

const minSlotCount = 128

// findSlot returns the slot of key, or the empty slot that it would take.
func (k *keyIndex) findSlot(key uint64) *int32 {
	for index := key * hashMultiplier >> 32; ; index++ {
		if slot := &k.slots[index&uint64(len(k.slots)-1)]; *slot == 0 || k.keys[*slot-1] == key {
			return slot
		}
	}
}

// findKey returns the first index of key, or -1.
func (k *keyIndex) findKey(key uint64) int {
	if len(k.keys) == 0 {
		return -1
	}
	return int(*k.findSlot(key)) - 1
}

// reserveSlots rebuilds the hash table, so that keyCount keys fill at most a quarter of it.
func (k *keyIndex) reserveSlots(keyCount int) {
	k.slots = append(k.slots[:0], make([]int32, max(4<<bits.Len(uint(keyCount)), minSlotCount))...)
	for index := len(k.keys); index > 0; index-- {
		*k.findSlot(k.keys[index-1]) = int32(index)
	}
}

// appendKey appends key even if it is listed, and returns its first index.
func (k *keyIndex) appendKey(key uint64) int {
	if 2*len(k.keys) >= len(k.slots) {
		k.reserveSlots(len(k.keys))
	}
	slot := k.findSlot(key)
	if k.keys = append(k.keys, key); *slot == 0 {
		*slot = int32(len(k.keys))
	}
	return int(*slot) - 1
}

// addKey appends key unless it is listed. It returns its index, and whether this call added it.
func (k *keyIndex) addKey(key uint64) (index int, isNew bool) {
	count := len(k.keys)
	if index = k.appendKey(key); index < count {
		k.keys = k.keys[:count]
	}
	return index, index == count
}

// reuseMemory returns an empty index that shares the memory of k.
func (k *keyIndex) reuseMemory() keyIndex { return keyIndex{k.keys[:0], k.slots[:0]} }
