package pin

import (
	"encoding/binary"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Arrivals that exceed their table wait in the arena, in batches of trace IDs. Options.OverflowRoot refers to the list of
// those batches. The spans stay in the ring, because the matches may be false and untriggered spans must not reach the disk.
const (
	overflowBatchSize     = 1024
	overflowBatchBytes    = overflowBatchSize * len(model.TraceID{})
	maxOverflowBatchCount = 1 << 14
	referenceBytes        = 4
)

// spillArrivals frees entries of the table, and returns false if it cannot. It pins exact matches, and moves one batch of
// the others to the arena.
func (t *Table) spillArrivals(overdueOnly bool) bool {
	batch, initialCount := make([]byte, 0, overflowBatchBytes), t.arrivals.count
	for _, isPinned := range []bool{false, true} { // A provisional pin expires once its arrival has left the table.
		for id, entry := range t.iterateArrivals() {
			if initialCount-t.arrivals.count == overflowBatchSize {
				return true
			} else if len(batch) == overflowBatchBytes {
				break
			}
			if entry.isPinned == isPinned && (entry.isOverdue || !overdueOnly) && !t.pinExactMatch(id) {
				batch = append(batch, id[:]...)
			}
		}
	}
	if len(batch) == overflowBatchBytes && t.pushOverflowBatch(batch) {
		for id := range slices.Chunk(batch, len(model.TraceID{})) {
			t.removeArrival(model.TraceID(id))
		}
	}
	return t.arrivals.count < initialCount
}

func (t *Table) pushOverflowBatch(batch []byte) bool {
	if len(t.overflow) == maxOverflowBatchCount {
		return false
	}
	reference := t.Arena.Write(batch, arena.Bulk)
	if reference != 0 && t.commitOverflow(append(t.overflow, reference)) {
		return true
	}
	t.Arena.Free(reference, overflowBatchBytes)
	return false
}

// commitOverflow replaces the list of batches. It returns false if the arena has no space.
func (t *Table) commitOverflow(batches []arena.Reference) bool {
	var root arena.Reference
	if len(batches) > 0 {
		encoded := make([]byte, 0, len(batches)*referenceBytes)
		for _, reference := range batches {
			encoded = binary.LittleEndian.AppendUint32(encoded, uint32(reference))
		}
		if root = t.Arena.Write(encoded, arena.Essential); root == 0 {
			return false
		}
	}
	replaced := arena.Reference(*t.OverflowRoot)
	mapped.Commit(t.OverflowRoot, uint32(root))
	t.Arena.Free(replaced, len(t.overflow)*referenceBytes)
	t.overflow = batches
	return true
}

// restoreArrivals moves batches back while the table has space. If the arrivals of a shard without a leader fill it, it
// exchanges one batch of those, so that the other shards get theirs.
func (t *Table) restoreArrivals() {
	if len(t.overflow) == 0 || !t.arrivals.hasListed {
		return
	}
	t.arrivals.hasListed = false
	hasSpace := func() bool { return t.arrivals.count+overflowBatchSize <= len(t.Arrivals) }
	if !hasSpace() {
		t.spillArrivals(true)
	}
	for len(t.overflow) > 0 && hasSpace() && t.Arena.PrepareRead(t.overflow[0]) {
		reference := t.overflow[0]
		batch, isValid := t.appendBlock(nil, storedBlock{reference, uint32(overflowBatchBytes)})
		if !isValid {
			t.recordUnknownPinLoss()
			batch, reference = nil, 0
		}
		for id := range slices.Chunk(batch, len(model.TraceID{})) {
			t.insertArrival(model.TraceID(id))
		}
		if !t.commitOverflow(t.overflow[1:]) {
			return
		}
		t.Arena.Free(reference, overflowBatchBytes)
	}
}

// recoverOverflow claims the batches of an earlier process. A damaged batch gets the reference zero.
func (t *Table) recoverOverflow() {
	root := arena.Reference(*t.OverflowRoot)
	var encoded []byte
	err := t.Arena.Claim(root)
	if err == nil {
		encoded, err = t.Arena.AppendContent(nil, root)
	}
	if err != nil || len(encoded)%referenceBytes != 0 {
		t.recordUnknownPinLoss()
		mapped.Commit(t.OverflowRoot, 0)
		return
	}
	for word := range slices.Chunk(encoded, referenceBytes) {
		reference := arena.Reference(binary.LittleEndian.Uint32(word))
		if t.Arena.Claim(reference) != nil {
			t.recordUnknownPinLoss()
			reference = 0
		}
		t.overflow = append(t.overflow, reference)
	}
}
