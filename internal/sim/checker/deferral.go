package checker

import (
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// deferral is what a trace says about the grant of its collection. Only the cluster knows that time.
type deferral struct {
	isDeferred bool
	grantTime  time.Duration // workload.Never while the trace waits.
}

// findDeferral ignores a grant that follows an answer of stored: true to every accepted trigger. Such a trace was
// promised to be stored, so it gets none of the exemptions of a deferred one. trace may be nil.
func (c *Checker) findDeferral(request *workload.Request, trace *client.Trace) deferral {
	if trace == nil || !trace.Deferred && trace.GrantedAt.IsZero() {
		return deferral{}
	}
	found := deferral{isDeferred: true, grantTime: workload.Never}
	if !trace.Deferred {
		found.grantTime = c.clock.ConvertTimestamp(trace.GrantedAt)
	}
	for index, source := range request.Sources {
		key := ledger.NewKey(request.Index, index)
		wasStoredEarlier := c.answers.GetAnswer(key) == ledger.Accepted && source.Time+c.answers.GetDelay(key) < found.grantTime
		if !wasStoredEarlier && c.isAccepted(request, index, trace.Triggers) {
			return found
		}
	}
	return deferral{}
}

// getCollectionStart returns the time from which the spans of a trace that was triggered at triggerTime may be stored.
func (d deferral) getCollectionStart(triggerTime time.Duration) time.Duration {
	if d.isDeferred {
		return max(triggerTime, d.grantTime)
	}
	return triggerTime
}

// getDeliveryDeadline returns the latest time at which a running host may still hold spans of a deferred trace: when
// the trace first had a status, and at most maxFinishTime after the grant.
func (c *Checker) getDeliveryDeadline(d deferral, trace *client.Trace) time.Duration {
	if d.grantTime == workload.Never {
		return workload.Never
	}
	deadline := d.grantTime + maxFinishTime
	if trace.Status != client.StatusCollecting {
		deadline = min(deadline, c.getFirstFinishTime(trace))
	}
	return max(deadline, d.grantTime)
}

// failedBeforeDelivery reports whether a host of a deferred request fell silent while it still held spans. That is
// certain before the grant. After it, the host must lack a span. It follows compareSpans.
func (v *verifier) failedBeforeDelivery(request *workload.Request, trace *client.Trace, d deferral, faults *faultIndex) bool {
	if !d.isDeferred {
		return false
	}
	for index := range request.Visits {
		endTime := d.grantTime
		if v.lossTimes[index] != workload.Never {
			endTime = v.getDeliveryDeadline(d, trace)
		}
		if faults.silenceByHost[request.Visits[index].Host].overlapsInterval(request.Start, endTime) {
			return true
		}
	}
	return false
}
