package pin

import "github.com/dalmora-pay/retrace/internal/model"

// PinMatch is Pin for a trace that has a key of the feed with this header. It returns nil if a leader already expects the
// pin's updates for that key, or if the pin was waiting and its state must first be read from the disk. AppendUnreported then lists it.
func (t *Table) PinMatch(id model.TraceID, header *model.FeedHeader, credit uint32) *model.Report {
	if t.waitingCount > 0 {
		if index := t.findSlot(id); t.getSlot(index).hasAny(slotWaiting) && !t.isStateReadable(index) {
			t.stopWaiting(index)
			t.markUnreported(index)
			return nil
		}
	}
	x, index := &t.current, t.openMatch(id)
	request := model.PinRequest{TraceID: id, TriggerIndex: header.To, Credit: credit}
	if pinned := t.getSlot(index); x.root != 0 && pinned.hasAny(slotRequested) {
		if !x.isMatchOnly || x.triggerIndex > header.From {
			t.removeArrival(id)
			return nil
		}
		request.PinID, request.Offset = x.pinID, uint64(pinned.sentOffset)
	}
	return t.answerRequest(index, &request)
}

// openMatch is openFirmPin for a trace that has a key of the feed.
func (t *Table) openMatch(id model.TraceID) uint32 {
	x, index := &t.current, t.openPin(id)
	x.isMatchOnly = x.isMatchOnly || !x.firm
	t.makeFirm(index)
	return index
}

// dismissMatch handles model.Release.Discard.
func (t *Table) dismissMatch(release *model.Release) {
	if t.removeArrival(release.TraceID) {
		t.ResolveProvisional(release.TraceID, model.OutcomeOverloaded)
	}
	if x, index := &t.current, t.findSlot(release.TraceID); index != 0 {
		if t.loadPin(index) && x.pinID == release.PinID && x.triggerIndex <= release.TriggerIndex {
			t.discardPin(index)
		}
	}
}

// FindPin returns a pinned trace with this key, or zero. isWhole says that the pin was created before any summary of the
// trace was lost.
func (t *Table) FindPin(key model.FeedKey) (id model.TraceID, isWhole bool) {
	for index := range t.iterateMatches(key) {
		pinned := t.getSlot(index)
		return pinned.traceID, !pinned.hasAny(slotOverwritten | slotPostponed)
	}
	return model.TraceID{}, false
}

// Resync makes a reminder due for each firm pin of the shard that is not waiting, and lists its arrivals again.
func (t *Table) Resync(shard int) {
	now := t.Clock.getTimeAfter(0)
	for index, pinned := range t.iterateActiveSlots {
		if pinned.hasAny(slotFirm) && t.getShard(pinned) == shard {
			pinned.deadline, pinned.nextRefreshAt = now, now
			t.markUnreported(index)
		}
	}
	for id, entry := range t.iterateArrivals() {
		if id.Shard(t.getShardCount()) == shard {
			t.queueArrival(id, entry)
		}
	}
}

func (t *Table) getShard(pinned *slot) int { return pinned.traceID.Shard(t.getShardCount()) }

// AppendUnreported follows FlushReports. It appends the shard's traces whose report is delayed.
func (t *Table) AppendUnreported(dst []model.TraceID, shard int) []model.TraceID {
	for _, index := range t.queue {
		if pinned := t.getSlot(index); pinned.isReportDelayed() && t.getShard(pinned) == shard {
			dst = append(dst, pinned.traceID)
		}
	}
	return dst
}

// MarkDueShards follows FlushReports. It passes each shard for which AppendArrivals or AppendUnreported has a trace to markDue.
func (t *Table) MarkDueShards(markDue func(shard int)) {
	t.arrivals.hasListed = true
	if t.arrivals.count > 0 {
		for shard, ids := range t.arrivals.unlisted {
			if len(ids) > 0 {
				markDue(shard)
			}
		}
	}
	for _, index := range t.queue {
		if pinned := t.getSlot(index); pinned.isReportDelayed() {
			markDue(t.getShard(pinned))
		}
	}
}

func (s *slot) isReportDelayed() bool {
	return s.hasAny(slotStale|slotUnreported) && s.hasAny(slotFirm) && !s.hasAny(slotWaiting)
}
