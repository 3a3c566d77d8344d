package traversal

import (
	"hash/maphash"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const minTableLength = 4096

// traceTable finds active traces by ID with linear probing. Unlike a Go map, it can overlap the cache misses of several
// lookups. See journal/traversal-cache-misses.md.
type traceTable struct {
	seed  maphash.Seed
	slots []traceSlot // The length is a power of two, and at least twice count.
	count int
}

type traceSlot struct {
	hash  uint64
	trace *trace // Nil if the slot is empty.
}

func newTraceTable() traceTable {
	return traceTable{seed: maphash.MakeSeed(), slots: make([]traceSlot, minTableLength)}
}

func (table *traceTable) getMask() uint64 { return uint64(len(table.slots) - 1) }

// findSlot returns the index of the first slot from start on that has this hash or is empty.
func (table *traceTable) findSlot(hash, start uint64) uint64 {
	for index := start & table.getMask(); ; index = (index + 1) & table.getMask() {
		if slot := table.slots[index]; slot.hash == hash || slot.trace == nil {
			return index
		}
	}
}

// locateTrace returns the hash of id, and the index of its slot or of the empty slot that it would take.
func (table *traceTable) locateTrace(id model.TraceID) (hash, index uint64) {
	hash = maphash.Comparable(table.seed, id)
	index = table.findSlot(hash, hash)
	for table.slots[index].trace != nil && table.slots[index].trace.id != id {
		index = table.findSlot(hash, index+1)
	}
	return hash, index
}

// findTrace returns the trace with this ID, or nil.
func (table *traceTable) findTrace(id model.TraceID) *trace {
	_, index := table.locateTrace(id)
	return table.slots[index].trace
}

// predictTraces is findTrace for a prefetch. It compares only hashes, so it does not wait for the traces' memory.
func (table *traceTable) predictTraces(ids []model.TraceID) (traces [PrefetchBatchLength]*trace) {
	var hashes [PrefetchBatchLength]uint64
	for index := range ids {
		hashes[index] = maphash.Comparable(table.seed, ids[index])
		prefetch.LoadValue(&table.slots[hashes[index]&table.getMask()])
	}
	for index, hash := range hashes[:len(ids)] {
		traces[index] = table.slots[table.findSlot(hash, hash)].trace
	}
	return traces
}

// addTrace adds a trace whose ID is not in the table.
func (table *traceTable) addTrace(t *trace) {
	hash, index := table.locateTrace(t.id)
	table.slots[index] = traceSlot{hash, t}
	if table.count++; 2*table.count > len(table.slots) {
		table.resizeSlots(2 * len(table.slots))
	}
}

// removeTrace removes a trace that is in the table, and moves later slots back so that no probe sequence has a gap.
func (table *traceTable) removeTrace(t *trace) {
	_, gap := table.locateTrace(t.id)
	mask := table.getMask()
	for index := (gap + 1) & mask; table.slots[index].trace != nil; index = (index + 1) & mask {
		if slot := table.slots[index]; (index-slot.hash)&mask >= (index-gap)&mask {
			table.slots[gap], gap = slot, index
		}
	}
	table.slots[gap] = traceSlot{}
	if table.count--; len(table.slots) > max(32*table.count, minTableLength) {
		table.resizeSlots(len(table.slots) / 2)
	}
}

func (table *traceTable) resizeSlots(length int) {
	previous := table.slots
	table.slots = make([]traceSlot, length)
	for _, slot := range previous {
		if slot.trace == nil {
			continue
		}
		index := slot.hash & table.getMask()
		for table.slots[index].trace != nil {
			index = (index + 1) & table.getMask()
		}
		table.slots[index] = slot
	}
}
