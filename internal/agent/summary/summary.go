// Package summary defines the evidence that an agent keeps besides spans: the counts and breadcrumbs of each trace,
// and the intervals in which the host may have lost input.
package summary

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Time is a reading of the machine's monotonic clock in nanoseconds, so it stays valid when the agent restarts.
// Zero means never.
type Time uint64

// GetAge returns the time from t to now, or model.UnlimitedAge if t is zero.
func (t Time) GetAge(now Time) time.Duration {
	if t == 0 {
		return model.UnlimitedAge
	}
	return min(time.Duration(now-min(t, now)), model.UnlimitedAge)
}

// Add returns t plus duration, which may be negative. The result is at least 1.
func (t Time) Add(duration time.Duration) Time { return Time(max(time.Duration(t)+duration, 1)) }

// Summary counts what has arrived for one trace. Every stored record repeats it, so the counts stay right when older
// records are evicted. It is stored as it is laid out in memory.
type Summary struct {
	// ID is the arrival time of the first record, made unique on the host. It is zero until a record arrives.
	ID Time
	// RecordCount counts spans, breadcrumb events and rejections.
	RecordCount uint32
	SpanCount   uint32
	// HintSpanCount counts the spans that arrived over OTLP. SpanCount includes them.
	HintSpanCount uint32
	// RejectedSpanCount counts the spans that the agent refused. SpanCount excludes them. It may also have RefusalBit.
	RejectedSpanCount uint32
}

// RefusalBit says that the agent refused a whole request with a span of the trace. That proves no loss, because the sender may retry.
const RefusalBit = 1 << 31
