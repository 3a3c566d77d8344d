package pin

import (
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// provisionalTimeout is the lifetime of a provisional pin whose trigger has no known outcome.
	provisionalTimeout = 30 * time.Second
	// provisionalShare is the inverse of the share of the arena's memory that provisional pins may use.
	provisionalShare = 4
)

// PinProvisional pins a trace whose trigger is not yet accepted. It returns false if provisional pins are at their
// cap. Otherwise the caller must call ResolveProvisional once.
func (t *Table) PinProvisional(id model.TraceID) bool {
	if t.isCopySuspended() {
		return false
	}
	index := t.findNeededSlot(id)
	if index == 0 {
		if t.getProvisionalFreeBytes() <= 0 {
			return false
		}
		index = t.createPin(id)
		if !t.refreshAndCommit(index) {
			return false
		}
	}
	pinned := t.getSlot(index)
	if pinned.triggerCount = min(pinned.triggerCount, math.MaxUint16-1) + 1; !pinned.hasAny(slotFirm) {
		pinned.deadline = t.Clock.getTimeAfter(provisionalTimeout)
	}
	return true
}

// ResolveProvisional makes a provisional pin firm if its trigger was accepted, and discards it once all its triggers
// are refused. After an unknown outcome the pin waits for a PinRequest until provisionalTimeout.
func (t *Table) ResolveProvisional(id model.TraceID, outcome model.Outcome) {
	index := t.findSlot(id)
	if index == 0 || outcome == model.OutcomeUnknown || outcome.IsAccepted() && t.getSlot(index).hasAny(slotFirm) {
		return
	}
	if pinned := t.getSlot(index); !outcome.IsAccepted() && (pinned.triggerCount > 1 || pinned.hasAny(slotFirm)) {
		pinned.triggerCount -= min(pinned.triggerCount, 1)
		return
	}
	if !t.loadPin(index) {
		return
	}
	if outcome.IsAccepted() {
		t.current.isMatchOnly = false
		t.makeFirm(index)
		t.refreshAndCommit(index)
	} else {
		t.discardPin(index)
	}
}

// Pin handles a PinRequest. The report is valid until the next call of any method. If the trace is too large to copy
// in one call, the report has TriggerIndex zero, so it proves nothing, and FlushReports later sends the answer.
func (t *Table) Pin(request *model.PinRequest) *model.Report {
	delete(t.unrequested, request.TraceID)
	x, index := &t.current, t.openFirmPin(request.TraceID)
	if x.isMatchOnly {
		x.isMatchOnly, x.modified = false, true
	}
	return t.answerRequest(index, request)
}

// answerRequest applies a request to the current pin, which is firm.
func (t *Table) answerRequest(index uint32, request *model.PinRequest) *model.Report {
	x := &t.current
	t.stopWaiting(index)
	if request.TriggerIndex > x.triggerIndex {
		if x.triggerIndex != 0 {
			x.flags |= model.ReportPreviouslyStored // The final release for the earlier trigger may be lost or delayed.
		}
		x.triggerIndex, x.modified = request.TriggerIndex, true
	}
	if x.chargedBytes > 0 {
		t.spillBlocks(arena.Bulk)
	}
	t.refreshPin(index)
	t.checkForgottenArrival(index)
	if t.commitPin(index) {
		t.removeArrival(request.TraceID) // Without a pin, only the arrival repeats a report that is lost.
	} else {
		index = 0
	}
	pinned := t.getSlot(index)
	t.setDismissed(pinned, false)
	pinned.flags = pinned.flags&^slotReminded | slotRequested | slotUnanswered
	pinned.setFlags(slotFetch, request.Fetch)
	pinned.deadline, pinned.credit, pinned.sentOffset = t.Clock.getTimeAfter(firstReminderDelay), request.Credit, 0
	if request.PinID == x.pinID {
		pinned.sentOffset = uint32(min(request.Offset, uint64(x.endOffset)))
	}
	return t.buildReport(index)
}

// Release handles a Release.
func (t *Table) Release(release *model.Release) {
	if release.Discard {
		t.dismissMatch(release)
		return
	}
	x, index := &t.current, t.findSlot(release.TraceID)
	if index == 0 || !t.loadPin(index) || x.pinID != release.PinID {
		return
	}
	delete(t.unrequested, release.TraceID)
	t.stopWaiting(index)
	t.refreshPin(index)
	if release.Final && x.triggerIndex <= release.TriggerIndex {
		if x.version <= release.Version && !t.getSlot(index).hasAny(slotStale) {
			t.Ring.MarkStored(t.Clock.Now, x.traceID) // Before the deletion, so that a crash cannot lose the watch.
			if x.summaryID <= t.Ring.GetEvictionTime() && x.flags&model.ReportOverwritten == 0 {
				t.Ring.GetOverwrittenSet().Remove(x.traceID.Hash())
			}
			t.retainOrDeletePin(index)
			return
		}
		t.getSlot(index).flags &^= slotRequested
		t.trackUnrequested(x.traceID, t.Clock.Now)
		t.markUnreported(index)
	}
	x.isMatchOnly, x.modified = false, x.modified || x.isMatchOnly
	x.releaseBlocks(release.Offset)
	t.commitPin(index)
}

// HandleRecord must follow each record that is added to the ring. late is what the ring returned.
func (t *Table) HandleRecord(id model.TraceID, late ring.LateRecord) {
	if t.pinCount > 0 {
		if index := t.findSlot(id); index != 0 {
			t.markStale(index)
			t.trackUpdate(id, index)
		}
	}
	if late.IsLate {
		t.pinLateTrace(id, late.Stored)
	}
}

// pinLateTrace gives a finished trace a firm pin, or defers it and returns false. stored is ring.LateRecord.Stored.
func (t *Table) pinLateTrace(id model.TraceID, stored *summary.Summary) bool {
	index := t.findSlot(id)
	if index != 0 && t.getSlot(index).hasAny(slotFirm) {
		return true
	}
	t.trackUnrequested(id, t.Clock.Now)
	if index = t.openFirmPin(id); t.current.root == 0 && stored != nil {
		t.current.skipStoredSpans(*stored)
	}
	if !t.refreshAndCommit(index) {
		t.deferLateTrace(id)
		t.AddArrival(id) // The leader's request then gets a report of the loss.
		return false
	}
	t.markUnreported(index)
	return true
}

// createPin makes a new provisional pin the current one. It returns its slot, or zero if there is no free slot.
func (t *Table) createPin(id model.TraceID) uint32 {
	t.beginNewPin(id)
	index := t.allocateSlot(t.getMaxSlotCount())
	if index != 0 {
		t.linkSlot(index, id, t.Clock.getTimeAfter(0))
	}
	t.getSlot(index).flags |= slotStale
	return index
}

func (t *Table) beginNewPin(id model.TraceID) {
	x := &t.current
	x.reset()
	x.traceID = id
	x.pinID, x.version, x.pinnedAtUnixMicro = t.allocatePinID(), 1, t.Clock.UnixMicro
	x.begin(0)
}

func (t *Table) allocatePinID() uint64 {
	mapped.Commit(t.LastPinID, *t.LastPinID+1)
	return *t.LastPinID
}

// loadPin makes a committed or postponed pin the current one. It returns false if it has removed the pin because it is unreadable.
func (t *Table) loadPin(index uint32) bool {
	if pinned := t.getSlot(index); pinned.hasAny(slotPostponed) {
		t.beginPostponedPin(pinned)
		return true
	}
	err := t.current.load(arena.Reference(*t.getRoot(index)))
	if err != nil {
		t.removeUnreadablePin(index, err)
	}
	return err == nil
}

// openPin loads or creates the trace's pin, and returns its slot as createPin does.
func (t *Table) openPin(id model.TraceID) uint32 {
	index := t.findNeededSlot(id)
	if index == 0 || !t.loadPin(index) {
		return t.createPin(id)
	}
	return index
}

func (t *Table) openFirmPin(id model.TraceID) uint32 {
	index := t.openPin(id)
	t.makeFirm(index)
	return index
}

func (t *Table) makeFirm(index uint32) {
	if !t.current.firm {
		t.current.firm, t.current.modified, t.current.flags = true, true, t.current.flags&^flagRetained
		pinned := t.getSlot(index)
		pinned.flags, pinned.deadline = pinned.flags|slotFirm, t.Clock.getTimeAfter(firstReminderDelay)
		t.setDismissed(pinned, false)
	}
}

func (t *Table) setDismissed(pinned *slot, isDismissed bool) {
	if pinned.hasAny(slotDismissed) {
		t.dismissedCount--
	}
	if pinned.setFlags(slotDismissed, isDismissed); isDismissed {
		t.dismissedCount++
	}
}

// commitPin commits the current pin and reports whether it still exists. If there is no space, a firm or dismissed
// pin keeps its committed state and tries again later, and a new pin or another provisional one is deleted.
func (t *Table) commitPin(index uint32) bool {
	x := &t.current
	t.endPostponement(t.getSlot(index))
	if x.flags&model.ReportPinCapacity != 0 {
		t.wakePin(index)
	}
	if x.isWaiting && !t.getSlot(index).hasAny(slotWaiting) {
		x.isWaiting = false
		x.modified = true
	}
	if !x.modified {
		return true
	}
	chargedBytes := x.chargedBytes
	isWithinCap := x.firm || x.flags&model.ReportPinCapacity == 0 && int(x.endOffset)-chargedBytes <= t.getProvisionalFreeBytes()
	if index != 0 && isWithinCap && x.commit(t.getRoot(index)) {
		t.chargeProvisional(chargedBytes, x.chargedBytes)
		t.getSlot(index).setFlags(slotOverwritten, x.flags&model.ReportOverwritten != 0)
		if x.firm && !t.getSlot(index).hasAny(slotStale) && x.flags&(model.ReportPinCapacity|model.ReportSizeLimit) == 0 {
			t.Ring.MarkPinned(x.traceID)
		}
		return true
	}
	x.abort()
	t.wakePin(index)
	t.getSlot(index).flags &^= slotPartial
	if (x.firm || x.isMatchOnly) && x.root != 0 {
		t.getSlot(index).nextRefreshAt = t.Clock.getTimeAfter(sweepInterval)
		t.getSlot(index).flags |= slotUncommitted
		t.markStale(index)
		return true
	}
	if index != 0 {
		t.deletePin(index)
	}
	return false
}

// discardPin deletes the current pin, whose trace was not triggered. If the ring has discarded spans because a false match
// pinned them, the pin becomes provisional instead, and lasts until the ring would have evicted them. So does the pin of a
// trigger of this host.
func (t *Table) discardPin(index uint32) {
	x, pinned := &t.current, t.getSlot(index)
	t.stopWaiting(index)
	t.clearWoken(index)
	hasLocalTrigger := x.firm && pinned.triggerCount > 0
	hasDiscardedSpans := (x.firm || x.isMatchOnly) && t.Ring.UnmarkPinned(x.traceID)
	if !x.isMatchOnly || !hasDiscardedSpans && !hasLocalTrigger {
		t.deletePin(index)
		return
	}
	t.setDismissed(pinned, true)
	x.modified, x.firm, x.triggerIndex, x.pinID = x.firm, false, 0, t.allocatePinID()
	if t.commitPin(index); x.modified {
		return // There is no space, so the pin stays firm, and the answer to its reminder repeats the dismissal.
	}
	pinned.flags &^= slotFirm | slotRequested | slotReminded | slotUnanswered | slotFetch | slotUnreported
	if pinned.deadline = t.Clock.getTimeAfter(provisionalTimeout); !hasLocalTrigger {
		pinned.triggerCount = 0
	}
}

// deletePin deletes the current pin.
func (t *Table) deletePin(index uint32) {
	t.setDismissed(t.getSlot(index), false)
	t.endPostponement(t.getSlot(index))
	mapped.Commit(t.getRoot(index), 0)
	t.current.freeAll()
	t.chargeProvisional(t.current.chargedBytes, 0)
	t.unlinkSlot(index)
}

func (t *Table) getProvisionalFreeBytes() int {
	return t.Arena.GetMemoryBytes()/provisionalShare - t.provisionalBytes
}

// chargeProvisional accounts for a change in the size of one pin. The size of a firm or absent pin is zero.
func (t *Table) chargeProvisional(oldBytes, newBytes int) {
	t.provisionalBytes += newBytes - oldBytes
	t.provisionalCount += min(newBytes, 1) - min(oldBytes, 1)
}

// spillBlocks moves the blocks that the current pin wrote while it was provisional out of the arena's memory, if new ones with this
// priority would spill. The memory then holds more state records, which unlike blocks are read again for the release.
// A large pin moves only if it waits, because waiting pins would fill the memory that a failure of the disk leaves.
func (t *Table) spillBlocks(priority arena.Priority) {
	x := &t.current
	sizeBytes := int(x.endOffset - x.releasedOffset)
	isWorthMoving := sizeBytes > 0 && (sizeBytes <= targetBlockBytes || priority == arena.Cold)
	if !isWorthMoving || !t.Arena.PrefersSpill(priority) || t.getWritableBytes() < sizeBytes {
		return
	}
	var moved []storedBlock
	for _, stored := range x.blocks {
		var reference arena.Reference
		t.PrepareToCopy(int(stored.sizeBytes))
		if content, isValid := t.appendBlock(x.block[:0], stored); isValid {
			x.block = content[:0]
			reference = t.Arena.Write(content, priority)
		}
		if reference == 0 {
			x.freeBlocks(moved)
			return
		}
		moved = append(moved, storedBlock{reference, stored.sizeBytes})
	}
	x.releasedBlocks = append(x.releasedBlocks, x.blocks...)
	x.addedBlockCount = copy(x.blocks, moved)
}
