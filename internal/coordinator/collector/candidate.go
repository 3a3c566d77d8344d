package collector

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

const (
	// deferralDelay covers the next report of each node's admissions.
	deferralDelay    = admission.ReportInterval + 50*time.Millisecond
	maxDeferralCount = 3
)

// candidate is a trigger that awaits its admission.
type candidate struct {
	request        model.TriggerRequest
	trigger        model.Trigger // Without its time, ID and weight.
	recipient      waiter
	originPressure float64
	deferralCount  int
}

// submitCandidate is considerLocked, but also sends a refusal.
func (in *intake) submitCandidate(c candidate) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if outcome, isRefused := in.considerLocked(time.Now(), &c); isRefused {
		countRefusals(in.options, c.request.Name, outcome, 1)
		c.recipient.sendOutcome(wire.Lazy, outcome)
	}
}

// considerLocked adds c to a batch, or returns its refusal. If only the estimate of other nodes' admissions exhausts the
// name's limit, it repeats the decision after their reports instead.
func (in *intake) considerLocked(now time.Time, c *candidate) (outcome model.Outcome, isRefused bool) {
	if outcome = in.admitLocked(now, &c.request, c.originPressure); outcome.IsAccepted() {
		c.trigger.AcceptedAtUnixMicro, c.trigger.ID, c.trigger.Weight = now.UnixMicro(), c.request.ID, c.request.Weight
		added := shard.Submission{TraceID: c.request.TraceID, Trigger: c.trigger}
		if outcome == model.OutcomeAcceptedUnstored {
			added.Deferral = shard.Deferred
			in.options.Clock.AddItems(itemsPerUncollected)
		}
		in.appendLocked(added, c.recipient)
		return outcome, false
	}
	return outcome, outcome != model.OutcomeLimited || c.deferralCount == maxDeferralCount || !in.deferCandidate(*c)
}

func (in *intake) deferCandidate(c candidate) (isDeferred bool) {
	release := in.options.Limiter.DeferDecision(c.request.Name)
	if release != nil {
		deferred := c // Only this copy escapes to the heap.
		deferred.deferralCount++
		time.AfterFunc(deferralDelay, func() {
			release()
			in.submitCandidate(deferred)
		})
	}
	return release != nil
}
