package pin

import "github.com/dalmora-pay/retrace/internal/model"

// PinMatch gives a firm pin to a trace that has a key of the trigger feed. It reports whether the trace must be listed
// in model.FeedAck.Matches, because no leader expects its updates.
func (t *Table) PinMatch(id model.TraceID) bool {
	if index := t.findSlot(id); index != 0 && t.getSlot(index).hasAny(slotFirm) {
		return !t.getSlot(index).hasAny(slotRequested)
	}
	index := t.openFirmPin(id)
	t.current.isMatchOnly = t.current.root == 0
	t.refreshAndCommit(index)
	return true
}

// dismissMatch handles the answer that a listed trace was not triggered.
func (t *Table) dismissMatch(id model.TraceID) {
	if t.removeArrival(id) {
		t.ResolveProvisional(id, model.OutcomeOverloaded)
	}
	if index := t.findSlot(id); index != 0 {
		if t.loadPin(index); t.current.isMatchOnly && t.current.flags&model.ReportPreviouslyStored == 0 {
			t.deletePin(index)
		}
	}
}

// FindPin returns a pinned trace with this key, or zero. isWhole says that the pin was created before any summary of the
// trace was lost.
func (t *Table) FindPin(key model.FeedKey) (id model.TraceID, isWhole bool) {
	for index := range t.iterateSlots(key.Fingerprint()) {
		if t.loadPin(index); t.current.traceID.FeedKey() == key {
			return t.current.traceID, t.current.flags&model.ReportOverwritten == 0
		}
	}
	return model.TraceID{}, false
}

// Resync makes a reminder due for each firm pin of the shard, and lists its arrivals again.
func (t *Table) Resync(shard int) {
	now := t.Clock.getTimeAfter(0)
	for index := uint32(1); index < t.slotCount; index++ {
		if pinned := t.getSlot(index); pinned.hasAny(slotFirm) && t.isInShard(pinned, shard) {
			pinned.deadline, pinned.nextRefreshAt = now, now
			t.markUnreported(index)
		}
	}
	for id, entry := range t.arrivals.byID {
		if id.Shard(t.getShardCount()) == shard {
			t.queueArrival(id, entry)
		}
	}
}

func (t *Table) isInShard(pinned *slot, shard int) bool {
	return pinned.shardHash%uint32(t.getShardCount()) == uint32(shard)
}

// AppendUnreported follows FlushReports. It appends the shard's new arrivals, and the traces whose report is delayed.
func (t *Table) AppendUnreported(dst []model.TraceID, shard int) []model.TraceID {
	for _, index := range t.queue {
		if pinned := t.getSlot(index); pinned.hasAny(slotStale|slotUnreported) && pinned.hasAny(slotFirm) && t.isInShard(pinned, shard) {
			dst = append(dst, t.getTraceID(index))
		}
	}
	return t.appendArrivals(dst, shard)
}
