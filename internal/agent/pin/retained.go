package pin

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
)

// The end record of a visit counts all its spans and calls, some of which may have left the ring with an earlier summary. So the
// final release of a long request leaves a retained pin: one with the counts and breadcrumbs and no span, from which a later
// record or trigger continues. It is provisional, so it sends no reminder and delays no drain. Its loss costs only the proof.

// Retained pins leave half of the provisional bytes, and use up to one in retainedSlotShare slots.
const retainedSlotShare = 8

// flagRetained is a stored flag that no report has. It marks a retained pin for the next process.
const flagRetained model.ReportFlags = 1 << 14

// retainOrDeletePin ends the current pin, all of which is stored.
func (t *Table) retainOrDeletePin(index uint32) {
	x, pinned := &t.current, t.getSlot(index)
	hasSpace := t.getProvisionalFreeBytes()-len(x.encoded) > t.provisionalBytes && t.dismissedCount < len(t.Roots)/retainedSlotShare
	hasLoss := x.flags&(model.ReportPinCapacity|model.ReportSizeLimit|model.ReportOverwritten) != 0
	if !hasSpace || hasLoss || x.summaryID == x.cursor.ID && !slices.ContainsFunc(t.describePin(0).Visits, isVisitOpen) {
		t.deletePin(index)
		return
	}
	t.clearWoken(index)
	x.releaseBlocks(uint64(x.endOffset))
	x.pinID, x.triggerIndex, x.firm, x.isMatchOnly, x.modified = t.allocatePinID(), 0, false, false, true
	x.releasedOffset, x.endOffset, x.spanBytes, x.evictedSpanCount = 0, 0, 0, x.seenSpanCount
	if x.flags |= model.ReportPreviouslyStored | model.ReportEvictedStored | flagRetained; t.commitPin(index) {
		t.markRetained(pinned)
	}
}

func (t *Table) markRetained(pinned *slot) {
	t.setDismissed(pinned, true)
	pinned.flags &^= slotFirm | slotRequested | slotReminded | slotUnanswered | slotFetch | slotUnreported
	pinned.triggerCount, pinned.deadline = 0, t.Clock.getTimeAfter(model.LateWindow)
}

// findNeededSlot is findSlot, but deletes a retained pin while the ring has all records of its trace, because a new pin can
// deliver the stored spans again. It may replace the current pin.
func (t *Table) findNeededSlot(id model.TraceID) uint32 {
	x, index := &t.current, t.findSlot(id)
	if pinned := t.getSlot(index); index == 0 || !pinned.hasAny(slotDismissed) || pinned.triggerCount > 0 {
		return index
	}
	if !t.loadPin(index) {
		return 0
	}
	if x.isMatchOnly || x.summaryID <= t.Ring.GetEvictionTime() {
		return index
	}
	t.deletePin(index)
	return 0
}
