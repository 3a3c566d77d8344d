package agent

import (
	"context"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/model"
)

// submitHTTPTrigger refuses a trigger if too many HTTP requests already wait for their outcome.
func (a *Agent) submitHTTPTrigger(ctx context.Context, request model.TriggerRequest) model.Outcome {
	outcome := model.OutcomeOverloaded
	if !connlimit.SuspendConnection(ctx, request.Name, func() { outcome = a.submitTrigger(ctx, request) }) {
		a.uplink.CountRefusal(request.Name)
	}
	return outcome
}

// submitTrigger waits for the outcome of a trigger, which is model.OutcomeUnknown if ctx ends first. A successor repeats a
// trigger that the takeover interrupted.
func (a *Agent) submitTrigger(ctx context.Context, request model.TriggerRequest) model.Outcome {
	outcomes := make(outcomeChannel, 1)
	// An HTTP server reads the connection while its handler runs, so the connection does not show that the trigger waits.
	releaseGate := a.pipeline.gate.Hold()
	connlimit.ExemptConnection(ctx)
	isSubmitted := a.runAsOwner(func() { a.uplink.SubmitTriggers(outcomes, []model.TriggerRequest{request}) })
	releaseGate()
	if isSubmitted {
		select {
		case outcome := <-outcomes:
			if outcome != model.OutcomeUnknown || a.runAsOwner(func() {}) {
				return outcome
			}
		case <-ctx.Done():
			return model.OutcomeUnknown
		}
	}
	result, err := a.relayCall(ctx, &takeover.Call{Trigger: &takeover.Trigger{ID: request.ID, TraceID: request.TraceID, Name: request.Name}})
	if err != nil || isSubmitted && !result.Outcome.IsAccepted() {
		return model.OutcomeUnknown // An attempt may have been recorded.
	}
	return result.Outcome
}

// outcomeChannel is the uplink.Requester of a single trigger.
type outcomeChannel chan model.Outcome

func (outcomes outcomeChannel) SendResults(results []model.TriggerResult) {
	outcomes <- results[0].Outcome
}
