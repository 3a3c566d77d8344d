package pin

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	slotsPerChunk  = 1024
	minBucketCount = 1024
	// Up to maxSparseBucketCount there are four buckets per pin, because each ingested record looks up its trace. Beyond it
	// there is one, to bound the heap.
	maxSparseBucketCount = 1 << 17
)

type slotFlags uint16

const (
	slotUsed slotFlags = 1 << iota
	slotFirm
	slotRequested   // A leader expects updates.
	slotReminded    // The last report was a reminder, or came from an earlier process.
	slotStale       // The ring may have records that the pin has not read.
	slotPartial     // The last read of the ring stopped at a limit, or for the disk.
	slotUnanswered  // The next report with data is the answer to a request.
	slotFetch       // That request had PinRequest.Fetch.
	slotUnreported  // A report is due.
	slotUncommitted // The pin could not grow for lack of space.
	slotDismissed   // The match was false, but the pin has the only copy of some spans. Or the pin is retained (retained.go).
	slotQueued      // The slot is in Table.queue. This outlives the pin.
	slotWaiting     // See waiting.go.
	slotWoken       // The host has ended the wait.
	slotOverwritten // The committed state has model.ReportOverwritten.
	slotPostponed   // The pin has no state yet (postponed.go).
)

// shortTime is a Clock.Now in milliseconds, modulo 2^32. It orders times that are less than 24 days apart.
type shortTime uint32

func (c *Clock) getTimeAfter(delay time.Duration) shortTime {
	return shortTime(time.Duration(c.Now.Add(delay)).Milliseconds())
}

func (c *Clock) hasReached(deadline shortTime) bool { return int32(c.getTimeAfter(0)-deadline) >= 0 }

// slot is the volatile part of a pin, in 40 bytes. Finding a pin needs no state record, which may be on the disk.
type slot struct {
	traceID model.TraceID
	next    uint32 // The next slot in the hash chain or in the free list, or zero.
	// deadline is the time of the next reminder of a firm pin, the end of its wait, or the expiry of a provisional one.
	deadline shortTime
	// nextRefreshAt limits how often FlushReports rewrites a large state record.
	nextRefreshAt shortTime
	sentOffset    uint32
	credit        uint32
	triggerCount  uint16 // Of a provisional pin: its triggers that were not refused.
	flags         slotFlags
}

func (s *slot) hasAny(flags slotFlags) bool { return s.flags&flags != 0 }

func (s *slot) hasAll(flags slotFlags) bool { return s.flags&flags == flags }

func (s *slot) setFlags(flags slotFlags, value bool) {
	if s.flags &^= flags; value {
		s.flags |= flags
	}
}

// slotTable is a hash table of slots by fingerprint. Slot i belongs to root i. Slot 0 stands in for a pin that
// has no root. Slots are allocated in chunks, so growth copies none and pointers to them stay valid.
type slotTable struct {
	chunks    []*[slotsPerChunk]slot
	slotCount uint32   // Used and free.
	buckets   []uint32 // Heads of hash chains. The length is a power of two.
	firstFree uint32
	pinCount  int
	// active has a bit for each slot that is used and not waiting, so that periodic work can skip the others.
	active       []uint64
	waitingCount int
	wokenCount   int
}

func newSlotTable() slotTable {
	table := slotTable{buckets: make([]uint32, minBucketCount)}
	table.appendSlot()
	return table
}

func (t *slotTable) getSlot(index uint32) *slot {
	return &t.chunks[index/slotsPerChunk][index%slotsPerChunk]
}

func (t *slotTable) getBucket(fingerprint model.Fingerprint) *uint32 {
	return &t.buckets[int(fingerprint)&(len(t.buckets)-1)]
}

// findSlot returns the index of the trace's slot, or zero.
func (t *slotTable) findSlot(id model.TraceID) uint32 {
	index := *t.getBucket(id.Fingerprint())
	for index != 0 && t.getSlot(index).traceID != id {
		index = t.getSlot(index).next
	}
	return index
}

// iterateMatches yields the index of each slot whose trace has this key.
func (t *slotTable) iterateMatches(key model.FeedKey) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := *t.getBucket(key.Fingerprint()); index != 0; index = t.getSlot(index).next {
			if t.getSlot(index).traceID.FeedKey() == key && !yield(index) {
				return
			}
		}
	}
}

// iterateActiveSlots yields each pin that is not waiting. The caller may unlink the yielded slot.
func (t *slotTable) iterateActiveSlots(yield func(uint32, *slot) bool) {
	for wordIndex, word := range t.active {
		for ; word != 0; word &= word - 1 {
			index := uint32(wordIndex*64 + bits.TrailingZeros64(word))
			if !yield(index, t.getSlot(index)) {
				return
			}
		}
	}
}

func (t *slotTable) setActive(index uint32, isActive bool) {
	t.active[index/64] &^= 1 << (index % 64)
	if isActive {
		t.active[index/64] |= 1 << (index % 64)
	}
}

func (t *slotTable) setWaiting(index uint32, isWaiting bool) {
	pinned := t.getSlot(index)
	if pinned.hasAny(slotWaiting) == isWaiting {
		return
	}
	pinned.setFlags(slotWaiting, isWaiting)
	t.setActive(index, !isWaiting)
	if isWaiting {
		t.waitingCount++
	} else {
		t.waitingCount--
	}
}

func (t *slotTable) clearWoken(index uint32) {
	if pinned := t.getSlot(index); pinned.hasAny(slotWoken) {
		pinned.flags &^= slotWoken
		t.wokenCount--
	}
}

func (t *slotTable) appendSlot() uint32 {
	if t.slotCount%slotsPerChunk == 0 {
		t.chunks = append(t.chunks, new([slotsPerChunk]slot))
		t.active = append(t.active, make([]uint64, slotsPerChunk/64)...)
	}
	t.slotCount++
	return t.slotCount - 1
}

// allocateSlot returns the index of an unlinked slot, or zero if maxSlotCount are in use.
func (t *slotTable) allocateSlot(maxSlotCount int) uint32 {
	index := t.firstFree
	if index != 0 {
		t.firstFree = t.getSlot(index).next
		prefetch.LoadValue(t.getSlot(t.firstFree))
	} else if int(t.slotCount) < maxSlotCount {
		index = t.appendSlot()
	}
	return index
}

// linkSlot initializes a slot and adds it to the hash table.
func (t *slotTable) linkSlot(index uint32, id model.TraceID, now shortTime) {
	if t.pinCount++; t.pinCount > len(t.buckets) || 4*t.pinCount > len(t.buckets) && len(t.buckets) < maxSparseBucketCount {
		t.growBuckets()
	}
	linked := t.getSlot(index)
	linked.traceID = id
	linked.deadline = now
	linked.nextRefreshAt = now
	linked.flags |= slotUsed
	t.setActive(index, true)
	t.pushSlot(index)
}

func (t *slotTable) growBuckets() {
	chains := t.buckets
	t.buckets = make([]uint32, 2*len(chains))
	for _, moved := range chains {
		for moved != 0 {
			next := t.getSlot(moved).next
			t.pushSlot(moved)
			moved = next
		}
	}
}

func (t *slotTable) pushSlot(index uint32) {
	pushed := t.getSlot(index)
	head := t.getBucket(pushed.traceID.Fingerprint())
	pushed.next, *head = *head, index
}

// unlinkSlot removes a slot from the hash table and frees it.
func (t *slotTable) unlinkSlot(index uint32) {
	t.setWaiting(index, false)
	t.clearWoken(index)
	t.setActive(index, false)
	link := t.getBucket(t.getSlot(index).traceID.Fingerprint())
	for *link != index {
		link = &t.getSlot(*link).next
	}
	*link = t.getSlot(index).next
	t.pinCount--
	t.freeSlot(index)
}

func (t *slotTable) freeSlot(index uint32) {
	freed := t.getSlot(index)
	flags := freed.flags & slotQueued
	*freed = slot{}
	freed.flags, freed.next, t.firstFree = flags, t.firstFree, index
}

// shrinkIfSparse frees the slots after the last one in use. It also sorts the free list, so that new pins take the
// lowest slots and a later call frees more.
func (t *slotTable) shrinkIfSparse() {
	if len(t.chunks) == 1 || t.pinCount >= int(t.slotCount)/8 {
		return
	}
	for t.slotCount > 1 && !t.getSlot(t.slotCount-1).hasAny(slotUsed|slotQueued) {
		t.slotCount--
	}
	t.chunks = slices.Delete(t.chunks, int(t.slotCount+slotsPerChunk-1)/slotsPerChunk, len(t.chunks))
	t.active = t.active[:len(t.chunks)*slotsPerChunk/64]
	t.firstFree, t.buckets = 0, make([]uint32, max(minBucketCount, 1<<bits.Len(uint(t.pinCount))))
	for index := t.slotCount - 1; index > 0; index-- {
		if t.getSlot(index).hasAny(slotUsed) {
			t.pushSlot(index)
		} else {
			t.freeSlot(index)
		}
	}
}
