package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	backlogPollInterval = time.Second
	// minBacklogTimeout is added to twice the expected time of a backlog. It exceeds the 40 s in which a granted trace finishes.
	minBacklogTimeout = 45 * time.Second
)

// waitForBacklog returns once the traces that were deferred at its start are stored. Until then their spans are only on their hosts, where
// no backup or filter can read them.
func waitForBacklog(ctx context.Context, api *client.Client, progress io.Writer) error {
	var deadline time.Time
	ends := backlogEnds{}
	for {
		status, err := api.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("check for deferred traces: %w", err)
		}
		reason := ends.checkShards(status.Shards)
		switch count, drainTime := status.GetBacklog(); {
		case reason == nil:
			return nil
		case deadline.IsZero():
			deadline = time.Now().Add(2*drainTime + minBacklogTimeout)
			if count > 0 {
				fmt.Fprintf(progress, "Waiting about %s for the deferred traces (%d).\n", drainTime.Round(time.Second), count)
			}
		case time.Now().After(deadline):
			return fmt.Errorf("%w; repeat the command when `retrace status` shows a leader for each shard and no deferred trace", reason)
		}
		if !wait.Sleep(ctx, backlogPollInterval) {
			return ctx.Err()
		}
	}
}

// backlogEnds holds the first ShardStatus.BacklogEnd that each shard's leader has reported.
type backlogEnds map[int]time.Duration

// checkShards returns nil if no shard has an unstored trace that it deferred before its end.
func (ends backlogEnds) checkShards(shards []model.ShardStatus) (reason error) {
	for _, shard := range shards {
		if shard.Leader == "" {
			reason = fmt.Errorf("shard %d has no leader, so its deferred traces are unknown", shard.Shard)
			continue
		}
		if _, isKnown := ends[shard.Shard]; !isKnown {
			ends[shard.Shard] = shard.BacklogEnd
		}
		if count := shard.DeferredCount + shard.GrantedCount; count > 0 && shard.BacklogStart <= ends[shard.Shard] {
			reason = fmt.Errorf("%d deferred traces of shard %d are still on their hosts", count, shard.Shard)
		}
	}
	return reason
}
