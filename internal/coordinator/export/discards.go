package export

import (
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
)

// discardReportDuration is how long the status reports the spans of a partial success. No retry or command can repair that loss,
// so only time ends the report.
const discardReportDuration = 10 * time.Minute

// discardTracker sums the partial successes that follow each other within discardReportDuration.
type discardTracker struct {
	mutex     sync.Mutex
	lastAt    time.Time
	spanCount int64
	reason    string // The last message that was not empty.
}

func (t *discardTracker) recordDiscard(now time.Time, answer otlpclient.PartialSuccess) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expireLocked(now)
	t.lastAt = now
	t.spanCount += answer.RejectedSpanCount
	if answer.Message != "" {
		t.reason = answer.Message
	}
}

func (t *discardTracker) getDiscards(now time.Time) (spanCount int64, reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expireLocked(now)
	return t.spanCount, t.reason
}

func (t *discardTracker) expireLocked(now time.Time) {
	if now.Sub(t.lastAt) >= discardReportDuration {
		t.spanCount = 0
		t.reason = ""
	}
}

// reportPartialSuccess counts and logs what the destination has said about r, which it has accepted.
func (e *Exporter) reportPartialSuccess(r request, answer otlpclient.PartialSuccess) {
	if answer.RejectedSpanCount > 0 {
		e.discards.recordDiscard(time.Now(), answer)
		e.rejectedSpans.Add(float64(answer.RejectedSpanCount))
		e.discardedSpans.Add(float64(answer.RejectedSpanCount))
	}
	attributes := []any{"span_count", r.countSpans(), "trace_count", len(r.parts)}
	if len(r.parts) > 0 {
		attributes = append(attributes, "first_trace_id", r.parts[0].id)
	}
	e.partialSuccessLog.WriteEntry(e.logger, answer, attributes...)
}
