package shard

import (
	"hash/maphash"
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	minSlotCount = 64
	// prefetchCount is the number of lookups whose cache misses overlap.
	prefetchCount = 32
)

// pendingEntry is a trace with its first trigger.
type pendingEntry struct {
	hash                uint32 // Zero in a free slot.
	sourceIndex         uint32
	id                  model.TraceID
	triggerIndex        uint64
	triggeredAt         time.Duration
	acceptedAtUnixMicro int64
	triggerID           model.TriggerID
	pendingSince        time.Duration
	// finishedBefore is model.PendingHistory.FinishedBefore. It is local to the replica: a snapshot does not have it.
	finishedBefore int64
	deferral       Deferral
	isPromoted     bool // See PendingTrace.
}

// pendingTable is a hash table with linear probing. Unlike with a map, its lookups can be prefetched.
type pendingTable struct {
	seed  maphash.Seed // Clients choose trace IDs.
	slots []pendingEntry
	count int
}

func newPendingTable() pendingTable {
	return pendingTable{seed: maphash.MakeSeed(), slots: make([]pendingEntry, minSlotCount)}
}

func (t *pendingTable) hashID(id model.TraceID) uint32 {
	return uint32(maphash.Comparable(t.seed, id)) | 1
}

func (t *pendingTable) getFirstIndex(hash uint32) int {
	return int(uint64(hash) * uint64(len(t.slots)) >> 32)
}

func (t *pendingTable) getNextIndex(index int) int {
	if index+1 == len(t.slots) {
		return 0
	}
	return index + 1
}

// findSlot returns the index of the slot that has id, or else of the free slot for it.
func (t *pendingTable) findSlot(id model.TraceID, hash uint32) (index int, found bool) {
	for index = t.getFirstIndex(hash); t.slots[index].hash != 0; index = t.getNextIndex(index) {
		if t.slots[index].hash == hash && t.slots[index].id == id {
			return index, true
		}
	}
	return index, false
}

// insertEntry takes an index from findSlot. It invalidates all indexes.
func (t *pendingTable) insertEntry(index int, entry pendingEntry) {
	t.slots[index] = entry
	if t.count++; 4*t.count > 3*len(t.slots) {
		t.resizeSlots()
	}
}

// resizeSlots makes half of the slots free.
func (t *pendingTable) resizeSlots() {
	previous := *t
	t.slots = make([]pendingEntry, max(2*t.count, minSlotCount))
	clear(t.slots) // A new page that is read before it is written takes a second fault, which interrupts every thread.
	for entry := range previous.iterateEntries() {
		index, _ := t.findSlot(entry.id, entry.hash)
		t.slots[index] = *entry
	}
}

// removeEntry invalidates all indexes, because it moves later entries into the free slot.
func (t *pendingTable) removeEntry(index int) {
	for next := t.getNextIndex(index); t.slots[next].hash != 0; next = t.getNextIndex(next) {
		// As unsigned differences, distances across the end of the slots compare correctly.
		if first := t.getFirstIndex(t.slots[next].hash); uint(next-first) >= uint(next-index) {
			t.slots[index], index = t.slots[next], next
		}
	}
	t.slots[index].hash = 0
	t.count--
}

func (t *pendingTable) iterateEntries() iter.Seq[*pendingEntry] {
	return func(yield func(*pendingEntry) bool) {
		for index := range t.slots {
			if entry := &t.slots[index]; entry.hash != 0 && !yield(entry) {
				return
			}
		}
	}
}

// iterateRange yields the entries whose hashes are from minHash to maxHash. Unlike its index, the hash of an entry is constant.
func (t *pendingTable) iterateRange(minHash, maxHash uint32) iter.Seq[*pendingEntry] {
	return func(yield func(*pendingEntry) bool) {
		index := t.getFirstIndex(minHash)
		firstIndexCount := t.getFirstIndex(maxHash) - index + 1
		for count := 0; count < len(t.slots) && (count < firstIndexCount || t.slots[index].hash != 0); count++ {
			if entry := &t.slots[index]; entry.hash != 0 && entry.hash >= minHash && entry.hash <= maxHash && !yield(entry) {
				return
			}
			index = t.getNextIndex(index)
		}
	}
}

// forEachPrefetched calls visit with each item and the hash of its ID.
func forEachPrefetched[Item any](t *pendingTable, items []Item, getID func(*Item) model.TraceID, visit func(item *Item, hash uint32)) {
	var hashes [prefetchCount]uint32
	for chunk := range slices.Chunk(items, prefetchCount) {
		for index := range chunk {
			hashes[index] = t.hashID(getID(&chunk[index]))
			first := t.getFirstIndex(hashes[index])
			prefetch.LoadSlice(t.slots[first:min(first+4, len(t.slots))])
		}
		for index := range chunk {
			visit(&chunk[index], hashes[index])
		}
	}
}
