package evidence

import "slices"

// keyIndex numbers distinct keys in insertion order. A small one is searched linearly and allocates no map.
type keyIndex struct {
	keys    []uint64
	indexes map[uint64]int
}

const maxLinearKeys = 64

// findKey returns the index of key, or -1.
func (k *keyIndex) findKey(key uint64) int {
	if k.indexes == nil {
		return slices.Index(k.keys, key)
	}
	if index, exists := k.indexes[key]; exists {
		return index
	}
	return -1
}

// addKey returns the index of key, and whether this call added it.
func (k *keyIndex) addKey(key uint64) (index int, isNew bool) {
	if index = k.findKey(key); index >= 0 {
		return index, false
	}
	if len(k.keys) < maxLinearKeys {
		k.keys = append(k.keys, key)
		return len(k.keys) - 1, true
	}
	if k.indexes == nil {
		k.indexes = make(map[uint64]int, 4*maxLinearKeys)
		for listedIndex, listed := range k.keys {
			k.indexes[listed] = listedIndex
		}
	}
	index = len(k.indexes)
	k.indexes[key] = index
	return index, true
}

// reuseMemory returns an empty index that shares the memory of k.
func (k *keyIndex) reuseMemory() keyIndex { return keyIndex{keys: k.keys[:0]} }
