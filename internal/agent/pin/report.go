package pin

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	// firstReminderDelay exceeds the time that a busy leader takes to store a pin.
	firstReminderDelay    = 8 * time.Second
	repeatedReminderDelay = 10 * time.Second
	sweepInterval         = 100 * time.Millisecond
	// maxRemindersPerSweep spreads the reminders of many pins, as after a restart, over several sweeps.
	maxRemindersPerSweep = 2048
	// refreshDelayPerByte times the size of a state record is the pause between two updates of that pin. An update
	// rewrites and sends the whole state, so without it an endless trace would cost quadratic time.
	refreshDelayPerByte = time.Microsecond
	// maxReportDataBytes ends a report's data early. Updates carry the rest of the credit.
	maxReportDataBytes = 16 << 20
	// maxDeferredTraceCount limits the finished traces whose late records wait for space in the arena.
	maxDeferredTraceCount = 1 << 16
)

func (t *Table) markStale(index uint32) { t.enqueueSlot(index, slotStale) }

func (t *Table) markUnreported(index uint32) { t.enqueueSlot(index, slotUnreported) }

func (t *Table) enqueueSlot(index uint32, reason slotFlags) {
	pinned := t.getSlot(index)
	if pinned.flags |= reason; index != 0 && !pinned.hasAny(slotQueued) {
		pinned.flags, t.queue = pinned.flags|slotQueued, append(t.queue, index)
	}
}

// FlushReports passes the updates and reminders that are due to send, and discards expired provisional pins.
// A report is valid until send returns. send must not use the Table.
func (t *Table) FlushReports(send func(*model.Report)) {
	if t.Clock.Now >= t.nextSweepAt {
		t.nextSweepAt = t.Clock.Now.Add(sweepInterval)
		t.scanRing()
		t.sweepArrivals()
		t.restoreArrivals()
		t.sweepDeadlines()
		t.sweepWaitingPins()
		t.retryLateTraces()
	}
	remaining, awaitsDisk := t.queue[:0], false
	for _, index := range t.queue {
		pinned := t.getSlot(index)
		if pinned.hasAny(slotStale|slotUnreported) && t.Clock.hasReached(pinned.nextRefreshAt) &&
			(!pinned.hasAny(slotPartial) || t.getWritableBytes() > 0) {
			// The disk reads one state at a time, so after a miss only the states in memory are worth a try.
			switch {
			case awaitsDisk && arena.Reference(*t.getRoot(index)).IsSpilled():
			case t.isStateReadable(index):
				t.flushPin(index, send)
			default:
				awaitsDisk = true
			}
		}
		if pinned.hasAny(slotStale | slotUnreported) {
			remaining = append(remaining, index)
		} else {
			pinned.flags &^= slotQueued
		}
	}
	t.queue = remaining
}

func (t *Table) flushPin(index uint32, send func(*model.Report)) {
	pinned := t.getSlot(index)
	if !t.loadPin(index) {
		return
	}
	pinned.nextRefreshAt = t.Clock.getTimeAfter(time.Duration(len(t.current.encoded)) * refreshDelayPerByte)
	switch exists := t.refreshAndCommit(index); {
	case !exists || !pinned.hasAny(slotUnreported) || pinned.hasAny(slotPartial):
	case pinned.hasAny(slotRequested) && !t.Clock.hasReached(pinned.deadline):
		if report := t.buildReport(index); report.TriggerIndex == t.current.triggerIndex {
			send(report)
		}
	default:
		delay := firstReminderDelay
		if pinned.hasAny(slotReminded) {
			delay = repeatedReminderDelay
		}
		pinned.flags, pinned.deadline = pinned.flags|slotReminded, t.Clock.getTimeAfter(delay)
		// The reminder may have replaced a report with data.
		hasData := pinned.hasAny(slotUnanswered) || pinned.credit > 0 && pinned.sentOffset < t.current.endOffset
		pinned.setFlags(slotUnreported, pinned.hasAny(slotRequested) && hasData)
		send(t.describePin(model.ReportReminder))
	}
}

func (t *Table) sweepDeadlines() {
	if t.pinCount == 0 || t.Clock.Now < t.noDeadlineBefore {
		return
	}
	// Each deadline that is set later is at least firstReminderDelay away.
	reminderCount, now, minDelay := 0, t.Clock.getTimeAfter(0), firstReminderDelay-time.Millisecond
	for index, pinned := range t.iterateActiveSlots {
		delay := time.Duration(int32(pinned.deadline-now)) * time.Millisecond
		switch minDelay = min(minDelay, delay-time.Millisecond); {
		case delay > 0:
		case !pinned.hasAny(slotFirm):
			if t.loadPin(index) {
				t.discardPin(index)
			}
		case reminderCount < max(maxRemindersPerSweep, (t.pinCount-t.waitingCount)/int(firstReminderDelay/sweepInterval)):
			t.markUnreported(index)
			reminderCount++
		}
	}
	t.noDeadlineBefore = t.Clock.Now.Add(minDelay)
}

// deferLateTrace remembers a finished trace whose late record could not be pinned.
func (t *Table) deferLateTrace(id model.TraceID) {
	if len(t.deferredTraces) < maxDeferredTraceCount {
		t.deferredTraces[id] = struct{}{}
	}
}

// retryLateTraces pins deferred traces until one fails again.
func (t *Table) retryLateTraces() {
	for id := range t.deferredTraces {
		delete(t.deferredTraces, id)
		if !t.pinLateTrace(id, nil) {
			return
		}
	}
}

// buildReport returns the answer or the update of the current pin.
func (t *Table) buildReport(index uint32) *model.Report {
	report, pinned := t.describePin(0), t.getSlot(index)
	if pinned.flags &^= slotUnreported; pinned.hasAny(slotPartial) || !t.attachData(index, pinned.hasAny(slotFetch)) {
		if pinned.hasAny(slotUsed) {
			t.markUnreported(index)
		}
		report.TriggerIndex = 0
		return report
	}
	if pinned.hasAny(slotUnanswered) {
		report.Flags |= model.ReportAnswer
	}
	pinned.flags &^= slotUnanswered | slotFetch
	return report
}

func isVisitOpen(visit model.Visit) bool { return visit.Flags&model.VisitOpen != 0 }

// describePin returns a report of the current pin without data.
func (t *Table) describePin(kind model.ReportFlags) *model.Report {
	x, report := &t.current, &t.report
	*report = model.Report{
		TraceID: x.traceID, TriggerIndex: x.triggerIndex, PinID: x.pinID, Version: x.version, Flags: x.flags&^(flagUnindexed|flagRetained) | kind,
		SummaryID: uint64(x.summaryID), SeenSpanCount: x.seenSpanCount, EvictedSpanCount: x.evictedSpanCount,
		SpanBytes: uint64(x.spanBytes), PinnedAtUnixMicro: x.pinnedAtUnixMicro,
		Visits: report.Visits[:0], Calls: report.Calls[:0], Hints: x.hints,
		StartUnixNano: x.interval.StartUnixNano, EndUnixNano: x.interval.EndUnixNano, Terms: x.terms,
		ReleasedOffset: uint64(x.releasedOffset), EndOffset: uint64(x.endOffset), DataOffset: uint64(x.releasedOffset),
		Data: bufferpool.ReleaseScratch(report.Data), ShardTime: t.Input.GetShardTime(x.traceID),
	}
	x.breadcrumbs.FillReport(report, x.exactSpanCount, t.Input.HasReceivedPluginSpans())
	if startedAt := x.earliestActivityAt; startedAt != 0 {
		report.TraceAge = max(startedAt.GetAge(t.Clock.Now), time.Microsecond)
		if x.seenSpanCount == 0 || slices.ContainsFunc(report.Visits, isVisitOpen) {
			report.StallDuration = t.Stalls.GetEarliestWriteTime(startedAt).GetAge(startedAt)
		}
	}
	if x.evictedSpanCount > 0 && t.Input.HasReceivedPluginSpans() {
		report.Flags |= model.ReportEvictedMayRepeat
	}
	report.WasStored = x.flags&model.ReportPreviouslyStored != 0 &&
		(t.Ring.GetWatch(x.traceID) != ring.WatchNone || t.Ring.GetOverwrittenSet().ContainsStored(x.traceID.Hash()))
	if x.flags&model.ReportOverwritten != 0 {
		report.OverwrittenAge = x.overwrittenAt.GetAge(t.Clock.Now)
	}
	return report
}

// attachData adds to t.report the unsent blocks that the pin's credit covers, and with fetch at least one. It returns
// false if the first is still being read from the disk, or if one is damaged.
func (t *Table) attachData(index uint32, fetch bool) bool {
	report, pinned := &t.report, t.getSlot(index)
	blocks, offset := t.current.blocks, t.current.releasedOffset
	for ; len(blocks) > 0 && offset+blocks[0].sizeBytes <= pinned.sentOffset; blocks = blocks[1:] {
		offset += blocks[0].sizeBytes
	}
	for blockIndex, stored := range blocks {
		if stored.sizeBytes > pinned.credit && (!fetch || blockIndex > 0) {
			break
		}
		if len(report.Data) >= maxReportDataBytes || !t.Arena.PrepareRead(stored.reference) {
			if blockIndex == 0 {
				return false
			}
			t.markUnreported(index)
			break
		}
		t.PrepareToCopy(int(stored.sizeBytes))
		var isValid bool
		if report.Data, isValid = t.appendBlock(bufferpool.GrowScratch(report.Data, int(stored.sizeBytes)), stored); !isValid {
			report.Data = report.Data[:0]
			if t.loadPin(index) { // The current state may be that of an aborted transaction.
				t.removeDamagedBlocks(index, t.findDamagedBlocks(), model.ReportPinCapacity)
			}
			t.describePin(0)
			return false
		}
		pinned.credit -= min(stored.sizeBytes, pinned.credit)
	}
	report.DataOffset, pinned.sentOffset = uint64(offset), offset+uint32(len(report.Data))
	return true
}
