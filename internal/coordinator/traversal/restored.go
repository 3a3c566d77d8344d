package traversal

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// maxWallClockError is the difference between wall times and shard times from which a revision counts as restored.
const maxWallClockError = 5 * time.Second

// toShardTime converts a wall time of a revision. The result may only widen a period or keep an entry.
func (e *environment) toShardTime(unixMicro int64) time.Duration {
	return e.now - e.GetWallTime().Sub(time.UnixMicro(unixMicro))
}

// findRestoredPeriod returns bounds of the period on this shard's clock if stored came from a backup of another cluster and may
// lack a host's spans. That host must then cover the true period, which the other cluster's shard times do not give.
func (e *environment) findRestoredPeriod(t *trace, stored *manifest.Manifest) (start, end time.Duration, isRestored bool) {
	facts := &stored.Facts
	// While the shard time lacks an outage, every earlier revision looks restored. That must not widen the period of pending traces.
	isCorrected := e.tracker.IsClockCorrected()
	if stored.Status == model.StatusComplete || facts.TriggeredAt == 0 || !isCorrected && t.isPendingRevision(stored) {
		return 0, 0, false
	}
	storedAt := e.toShardTime(stored.StoredAtUnixMicro)
	triggeredAt := storedAt
	for _, trigger := range stored.Triggers {
		triggeredAt = min(triggeredAt, e.toShardTime(trigger.AcceptedAtUnixMicro))
	}
	// On one clock, a period ends between the first trigger and the revision.
	isRestored = facts.End > storedAt+maxWallClockError || len(stored.Triggers) > 0 && facts.End < triggeredAt-maxWallClockError
	// A leader with a wrong wall clock looks like another cluster, so the bounds also include the stored period.
	start = min(triggeredAt-(facts.End-facts.Start), facts.Start)
	if end = storedAt; !isCorrected {
		end = e.now
	} else if facts.End <= e.now {
		end = max(end, facts.End)
	}
	return max(start, -manifest.MaxTime), min(end, e.now), isRestored
}

// isPendingRevision reports whether an earlier leader stored a collecting revision for the triggers that t resumes. This shard
// finishes each trace that it has started, so any other collecting revision came from a backup.
func (t *trace) isPendingRevision(stored *manifest.Manifest) bool {
	return stored.Status == model.StatusCollecting && t.isResumed && stored.StoredAtUnixMicro >= t.acceptedAtUnixMicro-maxWallClockError.Microseconds()
}
