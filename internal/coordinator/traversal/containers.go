package traversal

import (
	"slices"
	"time"
)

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

// popFront removes and returns the first element of a non-empty queue.
func popFront[Element any](queue *[]Element) Element {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}

const (
	timerResolution = 10 * time.Millisecond
	timerSlotCount  = 512
)

// timerWheel holds one timer for each trace. An entry is stale unless the trace's timerTick is the tick of its slot,
// so cancelling costs nothing. A timer beyond the wheel's range fires early.
type timerWheel struct {
	slots [timerSlotCount][]*trace
	tick  int64 // The last tick that has fired.
}

func (w *timerWheel) start(now time.Duration) { w.tick = int64(now / timerResolution) }

// schedule sets the trace's timer to deadline, unless it is set to an earlier time.
func (w *timerWheel) schedule(t *trace, deadline time.Duration) {
	tick := int64((deadline + timerResolution - 1) / timerResolution)
	tick = min(max(tick, w.tick+1), w.tick+timerSlotCount-1)
	if t.timerTick == 0 || tick < t.timerTick {
		t.timerTick = tick
		w.slots[tick%timerSlotCount] = append(w.slots[tick%timerSlotCount], t)
	}
}

func (w *timerWheel) fireDue(now time.Duration, fire func(*trace)) {
	for w.tick < int64(now/timerResolution) {
		w.tick++
		slot := &w.slots[w.tick%timerSlotCount]
		for index, t := range *slot {
			if index%PrefetchBatchLength == 0 {
				prefetchHeaders((*slot)[index:min(index+PrefetchBatchLength, len(*slot))])
			}
			if t.timerTick == w.tick {
				t.timerTick = 0
				fire(t)
			}
		}
		if cap(*slot) > max(64, 8*len(*slot)) { // The capacity is that of an earlier burst.
			*slot = nil
		}
		clear(*slot)
		*slot = (*slot)[:0]
	}
}
