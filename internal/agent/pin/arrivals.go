package pin

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// arrivalPinDelay is the time for which an arrival waits for the leader's answer before it is pinned provisionally. Most
// arrivals in a storm are false matches, which are not worth a pin.
const arrivalPinDelay = time.Second

// arrival is a trace whose first record came after a trigger that may be its own, and that no leader has answered.
type arrival struct {
	index    uint32    // In Options.Arrivals.
	deadline shortTime // Of its provisional pin, and then of its next listing.
	isQueued bool      // It is in arrivalTable.unlisted.
	isPinned bool
}

// arrivalTable indexes Options.Arrivals.
type arrivalTable struct {
	byID        map[model.TraceID]arrival
	freeIndexes []uint32
	pinnedCount int
	unlisted    [][]model.TraceID // By shard: the arrivals for the next model.FeedAck.
}

func (table *arrivalTable) setPinned(entry *arrival, isPinned bool) {
	if entry.isPinned {
		table.pinnedCount--
	}
	if entry.isPinned = isPinned; isPinned {
		table.pinnedCount++
	}
}

// SetShardCount must precede AppendUnreported and Resync. It makes every arrival due to be listed.
func (t *Table) SetShardCount(shardCount int) {
	t.arrivals.unlisted = make([][]model.TraceID, shardCount)
	for id, entry := range t.arrivals.byID {
		entry.isQueued = false
		t.queueArrival(id, entry)
	}
}

func (t *Table) getShardCount() int { return len(t.arrivals.unlisted) }

// AddArrival lists a new trace that the set of triggers may contain. It returns false if too many await an answer.
func (t *Table) AddArrival(id model.TraceID) bool {
	table := &t.arrivals
	if _, found := table.byID[id]; found || t.getSlot(t.findSlot(id)).hasAll(slotUsed|slotRequested) {
		return true
	}
	index := uint32(len(table.byID))
	if last := len(table.freeIndexes) - 1; last >= 0 {
		index, table.freeIndexes = table.freeIndexes[last], table.freeIndexes[:last]
	} else if int(index) == len(t.Arrivals) {
		return false
	}
	t.Arrivals[index] = id
	t.queueArrival(id, arrival{index: index, deadline: t.Clock.getTimeAfter(arrivalPinDelay)})
	return true
}

func (t *Table) queueArrival(id model.TraceID, entry arrival) {
	if table := &t.arrivals; !entry.isQueued && t.getShardCount() > 0 {
		shard := id.Shard(t.getShardCount())
		table.unlisted[shard], entry.isQueued = append(table.unlisted[shard], id), true
	}
	t.arrivals.byID[id] = entry
}

// removeArrival forgets an arrival, and reports whether it held a provisional pin.
func (t *Table) removeArrival(id model.TraceID) (wasPinned bool) {
	table := &t.arrivals
	entry, found := table.byID[id]
	if wasPinned = entry.isPinned; found {
		delete(table.byID, id)
		t.Arrivals[entry.index], table.freeIndexes = model.TraceID{}, append(table.freeIndexes, entry.index)
	}
	table.setPinned(&entry, false)
	return wasPinned
}

// AppendArrivals appends the shard's arrivals that are due to be listed.
func (t *Table) AppendArrivals(dst []model.TraceID, shard int) []model.TraceID {
	table := &t.arrivals
	for _, id := range table.unlisted[shard] {
		if entry := table.byID[id]; entry.isQueued {
			entry.isQueued = false
			table.byID[id], dst = entry, append(dst, id)
		}
	}
	table.unlisted[shard] = table.unlisted[shard][:0]
	return dst
}

// sweepArrivals pins the arrivals whose answer is overdue, and lists them again in case it was lost.
func (t *Table) sweepArrivals() {
	for id, entry := range t.arrivals.byID {
		if t.Clock.hasReached(entry.deadline) {
			if index := t.findSlot(id); index == 0 || !entry.isPinned {
				t.arrivals.setPinned(&entry, t.PinProvisional(id))
			} else if pinned := t.getSlot(index); !pinned.hasAny(slotFirm) {
				pinned.deadline = t.Clock.getTimeAfter(provisionalTimeout)
			}
			entry.deadline = t.Clock.getTimeAfter(repeatedReminderDelay)
			t.queueArrival(id, entry)
		}
	}
}

// pinArrivals pins the arrivals before their deadline, which a fast ring may not last until.
func (t *Table) pinArrivals() {
	for id, entry := range t.arrivals.byID {
		if !entry.isPinned {
			t.arrivals.setPinned(&entry, t.PinProvisional(id))
			t.arrivals.byID[id] = entry
		}
	}
}

func (t *Table) recoverArrivals() {
	for index, id := range slices.Backward(t.Arrivals) {
		if _, found := t.arrivals.byID[id]; !found && id != (model.TraceID{}) {
			t.arrivals.byID[id] = arrival{index: uint32(index), deadline: t.Clock.getTimeAfter(arrivalPinDelay)}
		} else if len(t.arrivals.byID) > 0 {
			t.arrivals.freeIndexes = append(t.arrivals.freeIndexes, uint32(index))
		}
	}
}

// shrinkArrivals frees the capacity that a past outage needed.
func (t *Table) shrinkArrivals() {
	if len(t.arrivals.byID) == 0 {
		t.arrivals.byID, t.arrivals.freeIndexes = map[model.TraceID]arrival{}, nil
		clear(t.arrivals.unlisted)
	}
}
