package pin

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// firstReminderDelay exceeds the settle window, for which a leader holds the pins of an OTLP trace.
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
	// maxDeferredTraceCount limits the finished traces whose late records wait for room in the arena.
	maxDeferredTraceCount = 1 << 16
)

func (t *Table) markStale(index uint32) {
	t.slots[index].stale = true
	t.enqueueSlot(index)
}

func (t *Table) markUnreported(index uint32) {
	t.slots[index].unreported = true
	t.enqueueSlot(index)
}

func (t *Table) enqueueSlot(index uint32) {
	if index != 0 && !t.slots[index].queued {
		t.slots[index].queued, t.queue = true, append(t.queue, index)
	}
}

// FlushReports passes the updates and reminders that are due to send, and discards expired provisional pins.
// A report is valid until send returns. send must not use the Table.
func (t *Table) FlushReports(send func(*model.Report)) {
	if t.Clock.Now >= t.nextSweepAt {
		t.nextSweepAt = t.Clock.Now.Add(sweepInterval)
		t.sweepDeadlines()
		t.retryLateTraces()
	}
	remaining := t.queue[:0]
	for _, index := range t.queue {
		pinned := &t.slots[index]
		if (pinned.stale || pinned.unreported) && pinned.nextRefreshAt <= t.Clock.Now {
			t.flushPin(index, send)
		}
		if pinned.queued = pinned.stale || pinned.unreported; pinned.queued {
			remaining = append(remaining, index)
		}
	}
	t.queue = remaining
}

func (t *Table) flushPin(index uint32, send func(*model.Report)) {
	pinned := &t.slots[index]
	t.loadPin(index)
	pinned.nextRefreshAt = t.Clock.Now.Add(time.Duration(len(t.current.encoded)) * refreshDelayPerByte)
	switch exists := t.refreshAndCommit(index); {
	case !exists || !pinned.unreported || pinned.partial:
	case pinned.requested && pinned.deadline > t.Clock.Now:
		send(t.buildReport(index))
	default:
		delay := firstReminderDelay
		if pinned.reminded {
			delay = repeatedReminderDelay
		}
		pinned.reminded, pinned.deadline = true, t.Clock.Now.Add(delay)
		// The reminder may have replaced a report with data.
		pinned.unreported = pinned.requested && (pinned.unanswered || pinned.credit > 0 && pinned.sentOffset < t.current.endOffset)
		send(t.describePin(model.ReportReminder))
	}
}

func (t *Table) sweepDeadlines() {
	if t.pinCount == 0 {
		return
	}
	reminderCount := 0
	for index := uint32(1); int(index) < len(t.slots); index++ {
		switch pinned := &t.slots[index]; {
		case pinned.deadline == 0 || pinned.deadline > t.Clock.Now:
		case !pinned.firm:
			t.loadPin(index)
			t.deletePin(index)
		case reminderCount < max(maxRemindersPerSweep, t.pinCount/int(firstReminderDelay/sweepInterval)):
			t.markUnreported(index)
			reminderCount++
		}
	}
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
		if t.HandleRecord(id, ring.LateRecord{IsLate: true}); t.findSlot(id) == 0 {
			return
		}
	}
}

// buildReport returns the answer or the update of the current pin.
func (t *Table) buildReport(index uint32) *model.Report {
	report, pinned := t.describePin(0), &t.slots[index]
	if pinned.unreported = pinned.partial; pinned.partial {
		report.TriggerIndex = 0
		return report
	}
	if pinned.unanswered {
		report.Flags |= model.ReportAnswer
	}
	t.attachData(index, pinned.unanswered && pinned.fetch)
	pinned.unanswered = false
	return report
}

// describePin returns a report of the current pin without data.
func (t *Table) describePin(kind model.ReportFlags) *model.Report {
	x, report := &t.current, &t.report
	*report = model.Report{
		TraceID: x.traceID, TriggerIndex: x.triggerIndex, PinID: x.pinID, Version: x.version, Flags: x.flags | kind,
		SummaryID: uint64(x.summaryID), SeenSpanCount: x.seenSpanCount, EvictedSpanCount: x.evictedSpanCount,
		SpanBytes: uint64(x.spanBytes), HistoryAge: x.historyStartAt.GetAge(t.Clock.Now), PinnedAtUnixMicro: x.pinnedAtUnixMicro,
		Visits: report.Visits[:0], Calls: report.Calls[:0], Hints: x.hints,
		StartUnixNano: x.startUnixNano, EndUnixNano: x.endUnixNano, Terms: x.terms,
		ReleasedOffset: uint64(x.releasedOffset), EndOffset: uint64(x.endOffset), DataOffset: uint64(x.releasedOffset),
		Data: report.Data[:0],
	}
	if x.earliestSignAt != 0 {
		report.TraceAge = max(x.earliestSignAt.GetAge(t.Clock.Now), time.Microsecond)
	}
	x.breadcrumbs.FillReport(report, x.exactSpanCount)
	return report
}

// attachData adds to t.report the unsent blocks that the pin's credit covers, and with fetch at least one.
func (t *Table) attachData(index uint32, fetch bool) {
	report, pinned := &t.report, &t.slots[index]
	blocks, offset := t.current.blocks, t.current.releasedOffset
	for ; len(blocks) > 0 && offset+blocks[0].sizeBytes <= pinned.sentOffset; blocks = blocks[1:] {
		offset += blocks[0].sizeBytes
	}
	for blockIndex, stored := range blocks {
		if stored.sizeBytes > pinned.credit && (!fetch || blockIndex > 0) {
			break
		}
		if len(report.Data) >= maxReportDataBytes {
			t.markUnreported(index)
			break
		}
		report.Data = t.Arena.AppendContent(report.Data, stored.reference)
		pinned.credit -= min(stored.sizeBytes, pinned.credit)
	}
	report.DataOffset, pinned.sentOffset = uint64(offset), offset+uint32(len(report.Data))
}
