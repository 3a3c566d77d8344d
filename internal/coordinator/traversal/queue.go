package traversal

import (
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// On a busy node a trace has left the CPU cache between any two of its reports. So it only queues them, and folds them all
// once they have stopped for foldTickCount ticks and the export wait of the plug-ins, or after maxFoldDelay.
const (
	foldTickCount     = 3
	maxFoldExportWait = 300 * time.Millisecond
	maxFoldDelay      = 1200 * time.Millisecond
)

// maxPrefetchBytes covers the records of a typical report.
const maxPrefetchBytes = 512

// receipt is what the leader knew when a report arrived.
type receipt struct {
	host        *feed.Host
	incarnation uint64
	// The host sent the report after its ack of acknowledgedAt, and before any section from sectionTime on.
	acknowledgedAt, sectionTime time.Duration
}

type queuedReport struct {
	receipt
	encoded []byte
}

type reportQueue struct {
	reports          []queuedReport
	foldAt, latestAt time.Duration
}

// mayQueue reports whether nothing waits for the answer to a report.
func (e *Engine) mayQueue(t *trace, report *model.Report) bool {
	hasAllData := report.DataOffset+uint64(len(report.Data)) == report.EndOffset
	return hasAllData && e.isFeedFaster() && e.stats.HeldBytes < e.fetcher.budget/2 && (t.collection == nil || t.responsiveCount == 0)
}

// postponeFold gives the trace a queue, and sets the time of its fold.
func (e *Engine) postponeFold(t *trace) {
	if t.queue == nil {
		t.queue = e.queues.Get().(*reportQueue)
		t.queue.latestAt = e.now + maxFoldDelay
	}
	t.queue.foldAt = min(e.now+foldTickCount*e.tracker.Tick+min(e.tracker.GetExportWait(), maxFoldExportWait), t.queue.latestAt)
	e.timers.scheduleReview(t, t.queue.foldAt)
}

func (e *Engine) queueReport(t *trace, report queuedReport) {
	e.postponeFold(t)
	t.queue.reports = append(t.queue.reports, report)
	e.stats.HeldBytes += int64(len(report.encoded))
}

// foldQueue applies the queued reports to a trace that has a collection, and then asks the origins that have sent none.
func (e *Engine) foldQueue(t *trace) {
	queue := t.queue
	if t.queue = nil; queue == nil {
		return
	}
	for _, queued := range queue.reports {
		prefetch.LoadSlice(queued.encoded[:min(len(queued.encoded), maxPrefetchBytes)])
	}
	for _, queued := range queue.reports {
		if err := wire.DecodeReport(queued.encoded, &e.queuedReport); err != nil {
			panic(fmt.Sprintf("decode a queued report of trace %s again: %v", t.id, err))
		}
		e.stats.HeldBytes -= int64(len(queued.encoded))
		e.applyReport(t, queued.receipt, &e.queuedReport)
	}
	clear(queue.reports)
	queue.reports = queue.reports[:0]
	e.queues.Put(queue)
	e.askOrigins(t)
}
