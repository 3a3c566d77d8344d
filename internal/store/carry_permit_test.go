package store

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestOneSegmentOfANodeAtATimeHasLargeCopies(t *testing.T) {
	t.Parallel()
	for factor, isLarge := range map[int64]bool{20: true, 1000: false} {
		t.Run(fmt.Sprint("factor=", factor), func(t *testing.T) {
			t.Parallel()
			cluster, first := startClusterWithLargeTrace(t, factor*carriedDataBytes)
			shard := cluster.getLeaderShard()
			readForCopy := func(ctx context.Context, budget *carryBudget) error {
				_, _, err := shard.readForCopy(ctx, historyTraceID, 0, budget)
				return err
			}
			requireWaitIfLarge := func(budget carryBudget) {
				if !isLarge {
					require.NoError(t, readForCopy(t.Context(), &budget))
					return
				}
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				require.ErrorIs(t, readForCopy(ctx, &budget), context.DeadlineExceeded)
			}
			// A segment that held the permit before its predecessor was written would block that one.
			requireWaitIfLarge(carryBudget{term: cluster.term, sequence: cluster.sequence + 2})
			var other carryBudget
			require.NoError(t, readForCopy(t.Context(), &other))
			requireWaitIfLarge(carryBudget{})
			other.releasePermit()

			cluster.addPendingTrigger([]model.Revision{first})
			cluster.storeSegments(1, cluster.buildRevision(historyTraceID, []model.Revision{first}, "b", "", true))
			require.Zero(t, cluster.builder.GetEncoded().Commit.RetainedPack, "the trace is copied")
			require.True(t, shard.node.carryPermit.TryAcquire(1), "the write has released the permit")
		})
	}
}
