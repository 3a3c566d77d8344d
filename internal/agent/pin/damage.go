package pin

import (
	"errors"
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

// claimPin loads a pin of an earlier process and claims its space in the arena. It returns the blocks that the spill file
// has lost.
func (t *Table) claimPin(root arena.Reference, mayBeRestored bool) (damaged []storedBlock, err error) {
	if mayBeRestored {
		if err := t.verifyStateOwner(root); err != nil {
			return nil, err
		}
	}
	if err := t.Arena.Claim(root); err != nil {
		return nil, err
	}
	if err := t.current.load(root); err != nil {
		return nil, err
	}
	var decoder block.Decoder
	for _, stored := range t.current.blocks {
		if mayBeRestored && !t.ownsBlock(stored, &decoder) {
			damaged = append(damaged, stored)
		} else if err := t.claimBlock(stored); errors.Is(err, arena.ErrSpillDamaged) {
			damaged = append(damaged, stored)
		} else if err != nil {
			return nil, err
		}
	}
	return damaged, nil
}

// claimBlock leaves the check of a waiting pin's block to its delivery, so that a restart does not read the whole spill file.
func (t *Table) claimBlock(stored storedBlock) error {
	if t.current.isWaiting {
		return t.Arena.ClaimUnread(stored.reference, int(stored.sizeBytes))
	}
	return t.Arena.Claim(stored.reference)
}

// removeDamagedBlocks makes the current pin read the ring again if that has all its spans, and otherwise copy those that it
// has and set the flag loss. Both change the offsets of its stream, so it gets a new ID.
func (t *Table) removeDamagedBlocks(index uint32, damaged []storedBlock, loss model.ReportFlags) {
	if len(damaged) == 0 {
		return
	}
	x := &t.current
	t.stopWaiting(index)
	t.Logger.Warn("the pin spill file has lost spans", "trace_id", x.traceID, "block_count", len(damaged))
	x.blocks = slices.DeleteFunc(x.blocks, func(stored storedBlock) bool { return slices.Contains(damaged, stored) })
	for _, stored := range damaged {
		x.endOffset -= stored.sizeBytes
	}
	x.outdatedBlockCount = min(x.outdatedBlockCount, uint32(len(x.blocks)))
	x.pinID, x.version, x.modified = t.allocatePinID(), x.version+1, true
	if t.Ring.UnmarkPinned(x.traceID); t.canRebuildPin() {
		x.clearContent()
		t.enqueueSlot(index, slotStale|slotPartial)
		t.refreshPin(index)
	} else {
		if x.flags |= loss; loss == model.ReportOverwritten {
			x.overwrittenAt = t.Clock.Now
		}
		t.recopyCursors[x.pinID] = summary.Summary{}
		t.enqueueSlot(index, slotStale|slotPartial)
	}
	if !t.commitPin(index) {
		return
	}
	if x.modified { // The arena has no space for the new state.
		t.deferLateTrace(x.traceID)
		t.deletePin(index)
		t.Ring.UnmarkPinned(x.traceID)
		return
	}
	pinned := t.getSlot(index)
	pinned.flags, pinned.sentOffset = pinned.flags|slotUnanswered, 0
	t.markUnreported(index)
}

// discardingVisitor is a ring.Visitor for a read that needs only the ring.ReadResult.
type discardingVisitor struct{}

func (discardingVisitor) VisitBreadcrumbs([]byte) {}

func (discardingVisitor) VisitSpan(*ring.Span) {}

// recopyingVisitor is a ring.Visitor for spans that the pin has already counted.
type recopyingVisitor struct{ *transaction }

func (recopyingVisitor) VisitBreadcrumbs([]byte) {}

func (recopyingVisitor) CanTakeEncoded(int) bool { return false }

func (visitor recopyingVisitor) VisitSpan(span *ring.Span) {
	spanBytes := visitor.spanBytes
	visitor.spanBytes = 0
	visitor.copySpan(span)
	visitor.spanBytes = spanBytes
}

// recopySpans copies about maxBytes more of the ring's spans into the current pin, if removeDamagedBlocks has asked for that.
// The pin does not know which spans its damaged blocks had. Readers of the stored trace remove the duplicates.
func (t *Table) recopySpans(maxBytes int) (hasCopied bool) {
	x := &t.current
	cursor, found := t.recopyCursors[x.pinID]
	if !found {
		return false
	}
	result := t.Ring.ReadTrace(x.traceID, cursor, maxBytes, recopyingVisitor{x})
	x.flushBlock()
	if t.recopyCursors[x.pinID] = result.Summary; !result.Partial {
		delete(t.recopyCursors, x.pinID)
		if t.holdsAllSpans(result.Summary) {
			x.flags &^= model.ReportPinCapacity
		}
	}
	x.version, x.modified = x.version+1, true
	return true
}

// holdsAllSpans reports whether the current pin has as many distinct span IDs as spans have arrived up to latest.
func (t *Table) holdsAllSpans(latest summary.Summary) bool {
	x := &t.current
	expectedCount := x.seenSpanCount + latest.SpanCount
	if latest.ID == x.cursor.ID {
		expectedCount -= x.cursor.SpanCount
	}
	if expectedCount > maxHashSetCount || x.flags&(model.ReportOverwritten|model.ReportSummaryTruncated) != 0 {
		return false
	}
	spanIDs := map[otlp.SpanID]struct{}{}
	t.forEachCurrentSpan(func(_ *otlp.Source, span []byte) {
		var fields otlp.SpanFields
		if otlp.ScanSpan(span, &fields) == nil {
			spanIDs[fields.SpanID] = struct{}{}
		}
	})
	return len(spanIDs) == int(expectedCount)
}

// canRebuildPin reports whether the ring has every span and breadcrumb that the current pin has read.
func (t *Table) canRebuildPin() bool {
	x := &t.current
	result := t.Ring.ReadTrace(x.traceID, summary.Summary{}, math.MaxInt, discardingVisitor{})
	return result.Summary.ID == x.summaryID && !result.Truncated && result.LastEvictedSpan <= x.evictedSpanCount
}

// clearContent removes what the pin has read from the ring, so that the next read starts at the first record.
func (x *transaction) clearContent() {
	x.releasedBlocks = append(x.releasedBlocks, x.blocks...)
	x.blocks, x.spanHashes, x.cursor = x.blocks[:0], x.spanHashes[:0], summary.Summary{}
	x.outdatedBlockCount = 0
	x.seenSpanCount, x.exactSpanCount, x.evictedSpanCount, x.spanBytes, x.releasedOffset, x.endOffset = 0, 0, 0, 0, 0, 0
	x.flags &^= model.ReportPinCapacity | model.ReportEvictedStored
	x.breadcrumbs.Reset()
}

// findDamagedBlocks reads all blocks of the current pin, so that its stream restarts only once.
func (t *Table) findDamagedBlocks() (damaged []storedBlock) {
	var content []byte
	for _, stored := range t.current.blocks {
		t.PrepareToCopy(int(stored.sizeBytes))
		var isValid bool
		if content, isValid = t.appendBlock(content[:0], stored); !isValid {
			damaged = append(damaged, stored)
		}
	}
	return damaged
}

func (t *Table) appendBlock(dst []byte, stored storedBlock) (extended []byte, isValid bool) {
	extended, err := t.Arena.AppendContent(dst, stored.reference)
	return extended, err == nil && len(extended)-len(dst) == int(stored.sizeBytes)
}

// removeUnreadablePin frees the slot of a pin whose state record is damaged. A new pin reports what the ring still has and what
// it has evicted.
func (t *Table) removeUnreadablePin(index uint32, cause error) {
	t.Logger.Warn("the pin spill file has lost a pin", "error", cause)
	pinned := t.getSlot(index)
	t.Ring.UnmarkPinned(pinned.traceID)
	t.deferLateTrace(pinned.traceID)
	if pinned.hasAny(slotWaiting) || t.Ring.GetSummary(pinned.traceID).ID == 0 {
		t.recordUnknownPinLoss() // The pin may have outlived every other evidence of the trace.
	}
	mapped.Commit(t.getRoot(index), 0)
	t.unlinkSlot(index)
}

// recordUnknownPinLoss handles the loss of pins or arrivals whose trace IDs are unreadable.
func (t *Table) recordUnknownPinLoss() {
	t.Input.RecordBufferLoss()
	t.requestRingScan()
}
