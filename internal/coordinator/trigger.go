package coordinator

import (
	"context"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
)

// clientTrigger is a trigger that the coordinator named Receiver got over HTTP.
type clientTrigger struct {
	Request  model.TriggerRequest
	Receiver string
}

var triggerOperation = shardOperation[clientTrigger, model.Outcome]{"/shard/v1/trigger", (*replica).checkLeadership, (*replica).submitTrigger}

func (r *replica) checkLeadership(context.Context) error {
	if r.leadership.Load() == nil {
		return raftgroup.ErrNotLeader
	}
	return nil
}

func (r *replica) submitTrigger(ctx context.Context, trigger clientTrigger) (model.Outcome, error) {
	leader := r.leadership.Load()
	if leader == nil {
		return model.OutcomeUnknown, raftgroup.ErrNotLeader
	}
	ctx, cancel := context.WithTimeout(ctx, collect.MaxAcceptanceDelay)
	defer cancel()
	select {
	case outcome := <-leader.SubmitTrigger(&trigger.Request, trigger.Receiver):
		if outcome == model.OutcomeUnknown || outcome == model.OutcomeNotLeader {
			return model.OutcomeUnknown, raftgroup.ErrLeadershipLost
		}
		return outcome, nil
	case <-ctx.Done():
		return model.OutcomeUnknown, ctx.Err()
	}
}

// SubmitTrigger submits a trigger that has no origin host to the leader of its shard.
func (n *Node) SubmitTrigger(ctx context.Context, request model.TriggerRequest) model.Outcome {
	if n.cluster.GetTopology() == nil {
		return model.OutcomeUnknown
	}
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	trigger := clientTrigger{request, n.cluster.GetSelf().Name}
	for mayBeRecorded := false; ; {
		ctx := n.PinShardCount(ctx)
		outcome, repeated, err := triggerOperation.run(ctx, n, request.TraceID.Shard(n.getShardCount(ctx)), trigger)
		mayBeRecorded = mayBeRecorded || repeated
		switch {
		case err != nil && n.checkPinnedCount(ctx) != nil: // A split may have given the trace to another shard.
		case err != nil || mayBeRecorded && !outcome.IsAccepted(): // A refusal promises that the trigger was not recorded.
			return model.OutcomeUnknown
		default:
			return outcome
		}
	}
}
