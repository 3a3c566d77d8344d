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
	topology := n.cluster.GetTopology()
	if topology == nil {
		return model.OutcomeUnknown
	}
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	trigger := clientTrigger{request, n.cluster.GetSelf().Name}
	outcome, repeated, err := triggerOperation.run(ctx, n, request.TraceID.Shard(len(topology.Shards)), trigger)
	// A refusal promises that the trigger was not recorded, which an earlier attempt may have done.
	if err != nil || repeated && !outcome.IsAccepted() {
		return model.OutcomeUnknown
	}
	return outcome
}
