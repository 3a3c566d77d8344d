package collect

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// This file queues the hosts' messages on their traces.

const (
	// A late report waits for lateTickCount ticks, so that one revision holds those of several hosts. maxLateDelay leaves the
	// time for the report, a fetch and a slow commit within 2 s of the export.
	lateTickCount = 16
	maxLateDelay  = 600 * time.Millisecond
	// revisionDelay is added for each earlier revision, which bounds those of a request that keeps sending spans.
	revisionDelay = 20 * time.Millisecond
	// reportSlabLength is the count of queued reports that are allocated together.
	reportSlabLength = 101
	// maxPrefetchBytes covers the records of a typical report.
	maxPrefetchBytes = 512
)

// receipt is what the leader knew when a message arrived.
type receipt struct {
	host         *feed.Host
	incarnation  uint64
	sessionCount uint32
	// The host sent the message after its ack of acknowledgedAt, and before any section from sectionTime on.
	acknowledgedAt, sectionTime time.Duration
}

type entryKind uint8

const (
	entryReport       entryKind = iota
	entryMatch                  // The host has listed the trace, and reports it on request.
	entryAnnouncement           // The host is copying the trace, and then reports it.
)

type queueEntry struct {
	receipt
	kind        entryKind
	isConfirmed bool   // The host of an entryMatch has been sent a request.
	encoded     []byte // Of entryReport.
	position    uint64 // Of the host in the feed, for entryMatch.
	previous    *queueEntry
}

// reportQueue is a linked list, so that the reports of all traces are written to consecutive memory.
type reportQueue struct {
	last *queueEntry
	// isUrgent says that an entry needs a request, which should not wait for the other hosts.
	isUrgent bool
}

// reportScratch is reused between reports.
type reportScratch struct {
	received, queued model.Report
	slab             []queueEntry
	entries          []*queueEntry
}

// HandleReport handles the body of a wire.TypeReport message, which must not change afterwards.
func (e *Engine) HandleReport(now time.Duration, host *feed.Host, incarnation uint64, encoded []byte) error {
	report := &e.reportScratch.received
	if err := wire.DecodeReport(encoded, report); err != nil {
		return err
	}
	e.now = now
	t := e.traces[report.TraceID]
	if t == nil {
		t = e.createTrace(report.TraceID)
	}
	received := receipt{host, incarnation, host.SessionCount, host.GetAcknowledgedTime(), e.tracker.GetNextSectionTime(now)}
	switch {
	case report.TriggerIndex == 0 && report.Flags&model.ReportReminder == 0:
		e.queueReport(t, received, entryAnnouncement, nil)
	case len(t.submissions) == 0 && len(report.Data) <= InlineCreditBytes: // It may wait, and must not retain its frame.
		e.queueReport(t, received, entryReport, slices.Clone(encoded))
	default:
		e.queueReport(t, received, entryReport, encoded)
	}
	needsFetch := report.DataOffset+uint64(len(report.Data)) < report.EndOffset
	e.scheduleFold(t, needsFetch || t.collection != nil && t.responsiveCount > 0)
	e.followBreadcrumbs(t, host, report)
	return nil
}

// HandleAck asks the host for each trace that it has matched, and records what its ack proves.
func (e *Engine) HandleAck(now time.Duration, host *feed.Host, ack *model.FeedAck) {
	e.now = now
	for _, id := range ack.Matches {
		t := e.traces[id]
		if t == nil && !e.tracker.IsTriggered(id) && !e.tracker.MayHaveExpiredMatch(host) && (e.backlog.isEmpty() || !e.effects.GetTraceState(id).IsDeferred) {
			e.effects.SendRelease(host, &model.Release{TraceID: id, TriggerIndex: ack.To, Discard: true})
			continue
		}
		if t == nil {
			t = e.createTrace(id)
		}
		e.queueReport(t, receipt{host: host, sessionCount: host.SessionCount}, entryMatch, nil)
		t.queue.last.position = ack.To
		e.scheduleFold(t, true)
	}
	e.tracker.HandleAck(now, host, ack)
}

func (e *Engine) queueReport(t *trace, received receipt, kind entryKind, encoded []byte) {
	if t.logState == logIdle {
		e.setLogState(t, logUnmarked)
		e.unmarked, t.openedAt = append(e.unmarked, t), e.now
	}
	if t.queue.last == nil && len(t.submissions) == 0 && (t.collection == nil || !t.isModified()) {
		delay := lateTickCount*e.tracker.Tick + revisionDelay*time.Duration(t.last.header.Revision)
		t.writeAt = e.now + min(delay, maxLateDelay)
	}
	slab := &e.reportScratch.slab
	if len(*slab) == cap(*slab) {
		*slab = make([]queueEntry, 0, reportSlabLength)
	}
	*slab = append(*slab, queueEntry{receipt: received, kind: kind, encoded: encoded, previous: t.queue.last})
	t.queue.last = &(*slab)[len(*slab)-1]
	e.stats.HeldBytes += int64(len(encoded))
}

// scheduleFold follows queueReport. A trace that waits for the feed, a load or a commit is reviewed after that.
func (e *Engine) scheduleFold(t *trace, isUrgent bool) {
	t.queue.isUrgent = t.queue.isUrgent || isUrgent || e.fetcher.isMemoryLow()
	e.unparkTrace(t)
	switch {
	case t.state != stateOpen && t.state != stateQueued:
	case t.queue.isUrgent:
		e.timers.scheduleReview(t, e.now)
	case t.fedAt <= e.tracker.GetCollectedTime():
		e.timers.scheduleReview(t, t.writeAt)
	}
}

// takeEntries empties the queue, and returns its entries in the order of their arrival. The next call reuses the result.
func (e *Engine) takeEntries(t *trace) []*queueEntry {
	entries := e.reportScratch.entries[:0]
	for entry := t.queue.last; entry != nil; entry = entry.previous {
		entries = append(entries, entry)
		e.stats.HeldBytes -= int64(len(entry.encoded))
		prefetch.LoadSlice(entry.encoded[:min(len(entry.encoded), maxPrefetchBytes)])
	}
	slices.Reverse(entries)
	t.queue, e.reportScratch.entries = reportQueue{}, entries
	return entries
}

// consumeEntry returns the report of an entry, or nil. It is valid until the next call.
func (e *Engine) consumeEntry(entry *queueEntry) *model.Report {
	encoded := entry.encoded
	entry.encoded, entry.previous = nil, nil // The slab must retain no frame and no other slab.
	if entry.kind != entryReport {
		return nil
	}
	if err := wire.DecodeReport(encoded, &e.reportScratch.queued); err != nil {
		panic(fmt.Sprintf("decode a queued report of %d bytes again: %v", len(encoded), err))
	}
	return &e.reportScratch.queued
}

// discardTrace ends a trace that has no revision and no named trigger: it shares its key with another, has expired or was deleted.
func (e *Engine) discardTrace(t *trace) {
	for _, entry := range e.takeEntries(t) {
		release := model.Release{TraceID: t.id, TriggerIndex: entry.position, Discard: true}
		if report := e.consumeEntry(entry); report != nil {
			release.TriggerIndex, release.PinID = report.TriggerIndex, report.PinID
		}
		e.effects.SendRelease(entry.host, &release)
	}
	for _, nameless := range t.submissions {
		nameless.progress = submissionWritten
	}
	t.submissions = nil
	e.completeTrace(t)
	e.removeTrace(t)
}
