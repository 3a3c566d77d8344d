package checker

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
)

const (
	maxFinishTime = 40 * time.Second
	// maxElectionTime is how long a shard may be unable to commit after a fault of a coordinator.
	maxElectionTime = 10 * time.Second
)

// findLateFinish requires a status within maxFinishTime of the latest acceptance, or of a later grant. The faults of coordinators add to that time.
// A further trigger moves trace.FirstFinishedAt, and so can the late spans of a host that had a fault.
func (w *worker) findLateFinish(o *outcome, trace *client.Trace) *violation {
	if len(trace.Triggers) == 0 || !o.isUnaffected {
		return nil
	}
	latest := slices.MaxFunc(trace.Triggers, func(a, b client.Trigger) int { return a.AcceptedAt.Compare(b.AcceptedAt) })
	start, end := o.deferral.getCollectionStart(w.clock.ConvertTimestamp(latest.AcceptedAt)), w.getFirstFinishTime(trace)
	if elapsed := end - start - w.faults.coordinatorFaults.measureOverlap(start, end); elapsed > maxFinishTime {
		return newViolation(violationLateFinish, "accepted or granted at %v and finished at %v, of which %v had no coordinator fault", start, end, elapsed)
	}
	return nil
}
