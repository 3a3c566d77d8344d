package traversal

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// On a busy node a trace has left the CPU cache between any two of its reports. So it only queues them, and folds them all
// once the hosts have answered the feed for maxFoldExportWait after the last one, or after maxFoldDelay. Lag thus makes the
// batches larger, and causes no further work.
const (
	maxFoldExportWait = 300 * time.Millisecond
	maxFoldDelay      = 3 * time.Second
)

// maxPrefetchBytes covers the records of a typical report.
const maxPrefetchBytes = 512

// receipt is what the leader knew when a report arrived.
type receipt struct {
	host         *feed.Host
	incarnation  uint64
	sessionCount uint32
	// The host sent the report after its ack of acknowledgedAt, and before any section from sectionTime on.
	acknowledgedAt, sectionTime time.Duration
}

type queuedReport struct {
	receipt
	encoded  []byte // Nil if the host has only announced a report.
	previous *queuedReport
}

// reportSlabLength is the count of queued reports that are allocated together.
const reportSlabLength = 113

// reportQueue is a linked list, so that the reports of all traces are written to consecutive memory.
type reportQueue struct {
	last     *queuedReport
	quietAt  time.Duration // No further report is expected from hosts that have answered the feed up to this time.
	latestAt time.Duration
	isOpen   bool // A fold is pending.
}

// awaitsHost reports whether the host's latest entry announces a report.
func (q *reportQueue) awaitsHost(host *feed.Host) bool {
	for queued := q.last; queued != nil; queued = queued.previous {
		if queued.host == host {
			return queued.encoded == nil
		}
	}
	return false
}

// mayQueue reports whether the trace can wait with its next report.
func (e *Engine) mayQueue(t *trace) bool {
	return e.isFeedFaster() && e.fetcher.getInlineCredit() > 0 && (t.queue.isOpen || t.collection == nil || t.responsiveCount == 0)
}

// postponeFold gives the trace a queue, and restarts the wait for its reports.
func (e *Engine) postponeFold(t *trace) {
	if t.queue.quietAt = e.now; !e.fetcher.isMemoryLow() {
		t.queue.quietAt += min(e.tracker.GetExportWait(), maxFoldExportWait)
	}
	if !t.queue.isOpen {
		t.queue.isOpen, t.queue.latestAt = true, min(e.now+maxFoldDelay, e.verifier.getDeadline(t))
		e.timers.scheduleReview(t, e.now+e.getFoldWait(&t.queue))
	}
}

// getFoldWait returns zero if the queue is due, and otherwise the expected time until then.
func (e *Engine) getFoldWait(queue *reportQueue) time.Duration {
	return max(min(e.tracker.EstimateAnswerWait(e.now, queue.quietAt), queue.latestAt-e.now), 0)
}

// queueMatch asks a host for a trace that it has listed. The answer usually arrives before the fold.
func (e *Engine) queueMatch(t *trace, host *feed.Host) {
	if t.queue.awaitsHost(host) {
		return
	}
	e.fetcher.request = model.PinRequest{TraceID: t.id, TriggerIndex: t.triggerIndex, Credit: e.fetcher.getInlineCredit()}
	e.effects.SendPin(host, &e.fetcher.request)
	e.queueReport(t, receipt{host: host, sessionCount: host.SessionCount}, nil)
}

func (e *Engine) queueReport(t *trace, received receipt, encoded []byte) {
	e.postponeFold(t)
	if len(e.reportSlab) == cap(e.reportSlab) {
		e.reportSlab = make([]queuedReport, 0, reportSlabLength)
	}
	e.reportSlab = append(e.reportSlab, queuedReport{received, encoded, t.queue.last})
	t.queue.last = &e.reportSlab[len(e.reportSlab)-1]
	e.stats.HeldBytes += int64(len(encoded))
}

// foldQueue applies the queued reports to a trace that has a collection, and then asks the origins that have sent none.
func (e *Engine) foldQueue(t *trace) {
	if !t.queue.isOpen {
		return
	}
	reports := make([]*queuedReport, 0, 64)
	for queued := t.queue.last; queued != nil; queued = queued.previous {
		reports = append(reports, queued)
		prefetch.LoadSlice(queued.encoded[:min(len(queued.encoded), maxPrefetchBytes)])
	}
	t.queue = reportQueue{}
	for _, queued := range slices.Backward(reports) {
		encoded := queued.encoded
		queued.encoded, queued.previous = nil, nil // The slab must retain no frame and no other slab.
		if encoded == nil {
			m := e.finder.expectHost(t, queued.host)
			m.isMatched, m.awaitsFeed, m.sessionCount, t.parked = true, false, queued.sessionCount, nil
			continue
		}
		if err := wire.DecodeReport(encoded, &e.queuedReport); err != nil {
			panic(fmt.Sprintf("decode a queued report of trace %s again: %v", t.id, err))
		}
		e.stats.HeldBytes -= int64(len(encoded))
		e.applyReport(t, queued.receipt, &e.queuedReport)
	}
	e.askOrigins(t)
}
