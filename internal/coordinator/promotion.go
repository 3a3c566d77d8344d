package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// promotionTimeout is the time for which a read waits for a deferred trace.
	promotionTimeout      = 5 * time.Second
	promotionPollInterval = 20 * time.Millisecond
)

var promotionOperation = shardOperation[[]model.TraceID, struct{}]{"/shard/v1/promote", (*replica).checkLeadership, (*replica).promoteTraces}

func (r *replica) promoteTraces(ctx context.Context, ids []model.TraceID) (struct{}, error) {
	leader := r.leadership.Load()
	if leader == nil {
		return struct{}{}, raftgroup.ErrNotLeader
	}
	leader.PromoteTraces(ids)
	ctx, cancel := context.WithTimeout(ctx, promotionTimeout)
	defer cancel()
	for _, id := range ids {
		for r.GetPending(id).Deferral != shard.NotDeferred {
			if !wait.Sleep(ctx, promotionPollInterval) {
				return struct{}{}, nil
			}
		}
	}
	return struct{}{}, nil
}

// PromoteTraces has the deferred traces among ids collected next, and waits up to promotionTimeout until they are stored. The read that
// follows reports a shard that cannot answer.
func (n *Node) PromoteTraces(ctx context.Context, ids []model.TraceID) {
	shards, err := n.listShardIndexes()
	if err != nil {
		return
	}
	byShard := map[int][]model.TraceID{}
	for _, id := range ids {
		byShard[id.Shard(len(shards))] = append(byShard[id.Shard(len(shards))], id)
	}
	ctx, cancel := context.WithTimeout(ctx, promotionTimeout)
	defer cancel()
	_ = readShards(ctx, slices.Collect(maps.Keys(byShard)), func(ctx context.Context, shard int) error {
		_, _, _ = promotionOperation.run(ctx, n, shard, byShard[shard])
		return nil
	})
}
