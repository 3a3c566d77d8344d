package pin

import (
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// arrivalPinDelay is the time for which an arrival waits for the leader's answer before it is pinned provisionally. Most
	// arrivals in a storm are false matches, which are not worth a pin.
	arrivalPinDelay    = time.Second
	arrivalBucketCount = 1 << 15
)

// arrival is a trace whose first record came after a trigger that may be its own, and that no leader has answered.
type arrival struct {
	next      arrivalLink // In the hash chain or the free list.
	deadline  shortTime   // Of its provisional pin, and then of its next listing.
	isQueued  bool        // It is in arrivalTable.unlisted.
	isPinned  bool
	isOverdue bool // It has had no answer within arrivalPinDelay.
}

// arrivalLink is an index of Options.Arrivals plus one, or zero for none.
type arrivalLink uint32

// arrivalTable indexes Options.Arrivals. A host that catches up with its input fills it, and a map of that size would
// exhaust the heap of a small agent (journal/agent-memory.md).
type arrivalTable struct {
	entries     []arrival // Parallel to a prefix of Options.Arrivals.
	buckets     *[arrivalBucketCount]arrivalLink
	firstFree   arrivalLink
	count       int
	pinnedCount int
	unlisted    [][]model.TraceID // By shard: the arrivals for the next model.FeedAck.
	hasListed   bool              // A shard has listed its arrivals since the last restoreArrivals.
	// emptyAt precedes the first record of each arrival. It is zero if that time is unknown.
	emptyAt summary.Time
}

func (table *arrivalTable) setPinned(entry *arrival, isPinned bool) {
	if entry.isPinned {
		table.pinnedCount--
	}
	if entry.isPinned = isPinned; isPinned {
		table.pinnedCount++
	}
}

// findArrival returns the link that refers to the trace's arrival. If there is none, entry is nil and link ends the chain.
func (t *Table) findArrival(id model.TraceID) (link *arrivalLink, entry *arrival) {
	for link = &t.arrivals.buckets[id.Fingerprint()%arrivalBucketCount]; *link != 0; link = &entry.next {
		if entry = &t.arrivals.entries[*link-1]; t.Arrivals[*link-1] == id {
			return link, entry
		}
	}
	return link, nil
}

func (t *Table) iterateArrivals() iter.Seq2[model.TraceID, *arrival] {
	return func(yield func(model.TraceID, *arrival) bool) {
		for index, id := range t.Arrivals[:len(t.arrivals.entries)] {
			if id != (model.TraceID{}) && !yield(id, &t.arrivals.entries[index]) {
				return
			}
		}
	}
}

// SetShardCount must precede AppendUnreported and Resync. It makes every arrival due to be listed.
func (t *Table) SetShardCount(shardCount int) {
	t.arrivals.unlisted = make([][]model.TraceID, shardCount)
	for id, entry := range t.iterateArrivals() {
		entry.isQueued = false
		t.queueArrival(id, entry)
	}
}

func (t *Table) getShardCount() int { return len(t.arrivals.unlisted) }

// AddArrival lists a trace that the set of triggers may contain, until a leader answers. It may replace the current pin. It
// returns false if the table, the arena and the spill file are all full. A scan of the ring then lists the trace later.
func (t *Table) AddArrival(id model.TraceID) bool {
	if t.storeArrival(id) {
		return true
	}
	t.requestRingScan()
	return false
}

func (t *Table) storeArrival(id model.TraceID) bool {
	return t.insertArrival(id) || t.spillArrivals(false) && t.insertArrival(id)
}

// GetUnansweredCount returns the number of traces, besides the pins that FillStatus counts, that a leader may still need.
func (t *Table) GetUnansweredCount() int {
	return t.arrivals.count + len(t.overflow)*overflowBatchSize + len(t.deferredTraces) + int(*t.NeedsRingScan)
}

// insertArrival returns false if the table is full.
func (t *Table) insertArrival(id model.TraceID) bool {
	table := &t.arrivals
	link, entry := t.findArrival(id)
	switch pinned := t.getSlot(t.findSlot(id)); {
	case entry != nil || pinned.hasAll(slotUsed|slotRequested) || pinned.hasAny(slotWaiting):
		return true
	case table.firstFree != 0:
		*link, table.firstFree = table.firstFree, table.entries[table.firstFree-1].next
	case len(table.entries) == len(t.Arrivals):
		return false
	default:
		*link = arrivalLink(len(table.entries) + 1) // Before append moves the entry that holds link.
		table.entries = append(table.entries, arrival{})
	}
	table.count++
	t.Arrivals[*link-1], table.entries[*link-1] = id, arrival{deadline: t.Clock.getTimeAfter(arrivalPinDelay)}
	t.queueArrival(id, &table.entries[*link-1])
	return true
}

func (t *Table) queueArrival(id model.TraceID, entry *arrival) {
	if table := &t.arrivals; !entry.isQueued && t.getShardCount() > 0 {
		shard := id.Shard(t.getShardCount())
		if ids := table.unlisted[shard]; len(ids) == cap(ids) && len(ids) >= overflowBatchSize {
			t.compactUnlisted(shard)
		}
		table.unlisted[shard], entry.isQueued = append(table.unlisted[shard], id), true
	}
}

// compactUnlisted drops the IDs that have left the table, which accumulate while the shard has no leader.
func (t *Table) compactUnlisted(shard int) {
	ids := t.dequeueArrivals(t.arrivals.unlisted[shard][:0], shard)
	for _, id := range ids {
		_, entry := t.findArrival(id)
		entry.isQueued = true
	}
	t.arrivals.unlisted[shard] = slices.Grow(ids, len(ids)/8)
}

// removeArrival forgets an arrival, and reports whether it held a provisional pin.
func (t *Table) removeArrival(id model.TraceID) (wasPinned bool) {
	table := &t.arrivals
	if table.count == 0 {
		return false
	}
	link, entry := t.findArrival(id)
	if entry == nil {
		return false
	}
	wasPinned, removed := entry.isPinned, *link
	table.setPinned(entry, false)
	*link, table.count = entry.next, table.count-1
	t.freeArrival(removed)
	return wasPinned
}

func (t *Table) freeArrival(link arrivalLink) {
	t.Arrivals[link-1], t.arrivals.entries[link-1], t.arrivals.firstFree = model.TraceID{}, arrival{next: t.arrivals.firstFree}, link
}

// AppendArrivals appends the shard's arrivals that are due to be listed.
func (t *Table) AppendArrivals(dst []model.TraceID, shard int) []model.TraceID {
	t.arrivals.hasListed = true
	return t.dequeueArrivals(dst, shard)
}

func (t *Table) dequeueArrivals(dst []model.TraceID, shard int) []model.TraceID {
	table := &t.arrivals
	for _, id := range table.unlisted[shard] {
		if _, entry := t.findArrival(id); entry != nil && entry.isQueued {
			entry.isQueued, dst = false, append(dst, id)
		}
	}
	table.unlisted[shard] = table.unlisted[shard][:0]
	return dst
}

// sweepArrivals pins the arrivals whose answer is overdue, and lists them again in case it was lost.
func (t *Table) sweepArrivals() {
	if t.GetUnansweredCount() == 0 {
		t.arrivals.emptyAt = t.Clock.Now
	}
	for id, entry := range t.iterateArrivals() {
		if t.Clock.hasReached(entry.deadline) && !t.pinExactMatch(id) {
			if index := t.findSlot(id); index == 0 || !entry.isPinned {
				t.arrivals.setPinned(entry, t.PinProvisional(id))
			} else if pinned := t.getSlot(index); !pinned.hasAny(slotFirm) {
				pinned.deadline = t.Clock.getTimeAfter(provisionalTimeout)
			}
			entry.deadline, entry.isOverdue = t.Clock.getTimeAfter(repeatedReminderDelay), true
			t.queueArrival(id, entry)
		}
	}
}

// pinArrivals pins the arrivals before their deadline, which a fast ring may not last until.
func (t *Table) pinArrivals() {
	for id, entry := range t.iterateArrivals() {
		if !t.pinExactMatch(id) && !entry.isPinned {
			t.arrivals.setPinned(entry, t.PinProvisional(id))
		}
	}
}

// pinExactMatch replaces an arrival with a firm pin if the feed had its key, and reports whether it did. Unlike provisional
// pins, firm ones can spill.
func (t *Table) pinExactMatch(id model.TraceID) bool {
	if !t.Input.HasRecentKey(id) {
		return false
	}
	if t.Input.IsDeferred(id) && t.PinWaiting(id) {
		return true
	}
	index := t.openMatch(id)
	if !t.refreshAndCommit(index) || t.current.modified {
		return false
	}
	t.stopWaiting(index)
	t.markUnreported(index)
	t.trackUnrequested(id, t.Clock.Now)
	t.replaceArrival(id, index)
	return true
}

// replaceArrival forgets the arrival of a trace that now has the firm pin at index.
func (t *Table) replaceArrival(id model.TraceID, index uint32) {
	if pinned := t.getSlot(index); t.removeArrival(id) {
		pinned.triggerCount -= min(pinned.triggerCount, 1)
	}
}

// checkForgottenArrival reports a loss if the current pin answers an arrival and has found no record. The set of overwritten
// traces may have expired the entry during a long outage.
func (t *Table) checkForgottenArrival(index uint32) {
	x := &t.current
	if x.summaryID != 0 || x.flags&(model.ReportOverwritten|model.ReportPreviouslyStored) != 0 || t.getSlot(index).hasAny(slotStale) {
		return
	}
	forgottenAt := t.Ring.GetOverwrittenSet().GetForgottenTime()
	if _, entry := t.findArrival(x.traceID); entry != nil && forgottenAt != 0 && forgottenAt >= t.arrivals.emptyAt {
		x.flags, x.overwrittenAt, x.version, x.modified = x.flags|model.ReportOverwritten, forgottenAt, x.version+1, true
	}
}

func (t *Table) recoverArrivals() {
	table := &t.arrivals
	table.entries = make([]arrival, len(t.Arrivals))
	for index, id := range slices.Backward(t.Arrivals) {
		if link, entry := t.findArrival(id); entry == nil && id != (model.TraceID{}) {
			*link, table.entries[index].deadline = arrivalLink(index+1), t.Clock.getTimeAfter(arrivalPinDelay)
			table.count++
		} else {
			t.freeArrival(arrivalLink(index + 1))
		}
	}
	t.shrinkArrivals()
}

// shrinkArrivals frees the entries after the last one in use. It also sorts the free list, so that a later call frees more.
func (t *Table) shrinkArrivals() {
	table, length := &t.arrivals, len(t.arrivals.entries)
	for length > 0 && t.Arrivals[length-1] == (model.TraceID{}) {
		length--
	}
	table.entries, table.firstFree = append([]arrival(nil), table.entries[:length]...), 0
	for index, id := range slices.Backward(t.Arrivals[:length]) {
		if id == (model.TraceID{}) {
			t.freeArrival(arrivalLink(index + 1))
		}
	}
	for shard, ids := range table.unlisted {
		table.unlisted[shard] = append([]model.TraceID(nil), ids...)
	}
}
