package export

import (
	"fmt"
	"sync/atomic"
	"time"
)

// minStallDuration keeps a failure that a retry repairs out of the status.
const minStallDuration = 10 * time.Second

// Status describes the export of the shards that one coordinator leads.
type Status struct {
	// StalledFor is the longest time for which a shard has had failures and no progress, or zero. Failure is its last one.
	StalledFor   time.Duration
	Failure      string
	RefusedCount int
	// DiscardedSpanCount covers the recent partial successes, and DiscardReason is the last of their messages.
	DiscardedSpanCount int64
	DiscardReason      string
}

type stall struct {
	startedAt time.Time
	failure   string
}

// stallTracker holds nil while one stage of a shard's export makes progress.
type stallTracker struct{ atomic.Pointer[stall] }

func (t *stallTracker) recordFailure(err error) {
	next := &stall{time.Now(), fmt.Sprintf("%.250s", err)}
	if previous := t.Load(); previous != nil {
		next.startedAt = previous.startedAt
	}
	t.Store(next)
}

// GetStatus returns the zero Status if the export is off.
func (e *Exporter) GetStatus(now time.Time) (status Status) {
	status.DiscardedSpanCount, status.DiscardReason = e.discards.getDiscards(now)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for source, s := range e.shards {
		if e.client == nil || !source.IsLeading() {
			continue
		}
		status.RefusedCount += len(source.ListRefusals())
		for _, current := range []*stall{s.readStall.Load(), s.deliveryStall.Load()} {
			if current != nil && now.Sub(current.startedAt) >= max(minStallDuration, status.StalledFor) {
				status.StalledFor, status.Failure = now.Sub(current.startedAt), current.failure
			}
		}
	}
	return status
}
