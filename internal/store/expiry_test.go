package store

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func (c *testCluster) setPendingTrigger(id model.TraceID, trigger model.Trigger) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingTriggers[id] = []model.Trigger{trigger}
}

// The shard lists a repeated trigger once, with the time of its first acceptance.
func TestRepeatedTriggerExtendsRetention(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	_, err := cluster.write(cluster.buildRevision(historyTraceID, nil, "a", "", false))
	require.NoError(t, err)
	appended := cluster.builder.GetEncoded().Commit
	appended.WrittenAtUnixMicro = time.Now().Add(-time.Hour).UnixMicro()
	cluster.commit(catalog.EncodeAppend(appended))
	cluster.setPendingTrigger(historyTraceID, model.Trigger{Name: "repeated", AcceptedAtUnixMicro: appended.WrittenAtUnixMicro})
	cluster.electLeader(0)
	shard := cluster.getLeaderShard()
	firstEnd := shard.getCatalog().EndPosition
	cluster.storeSpan(historyTraceID, "b", "", true)
	cluster.readRevisions(historyTraceID)
	require.Equal(t, firstEnd, shard.limitExpiry(shard.getCatalog(), firstEnd), "start position once the trace has left the first pack")
	cluster.commit(catalog.EncodeExpire(firstEnd))
	require.Equal(t, "complete [a b] []", cluster.describeHistory(historyTraceID))
}

func TestExpiryDoesNotOverlapACollection(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	cluster.storeSpan(historyTraceID, "a", "", true)
	shard, ids := cluster.getLeaderShard(), []model.TraceID{historyTraceID}
	require.NoError(t, shard.sealEarlierWrites(t.Context(), cluster.term))
	cluster.readRevisions(historyTraceID)
	state := shard.getCatalog()
	cluster.setPendingTrigger(historyTraceID, model.Trigger{})
	require.Zero(t, shard.limitExpiry(state, state.EndPosition), "start position while a late span is collected")
	cluster.clearPendingTriggers()

	var lookupErr error
	cluster.beforeProposal.Store(new(func() {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, lookupErr = shard.Lookup(ctx, ids, false)
	}))
	isExpired, err := shard.expirePacks(state, state.EndPosition)
	require.NoError(t, err)
	require.True(t, isExpired)
	require.ErrorIs(t, lookupErr, context.Canceled, "a lookup between the check for triggers and the commit must wait")
	require.Equal(t, "absent", cluster.describeHistory(historyTraceID))
}

func TestLeaderWithSlowClockWritesTheTimeOfTheMajority(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	shard := cluster.getLeaderShard()
	testutil.WaitUntil(t, "the pack has the time of the majority", func() bool {
		shard.clock.Compare(t.Context(), time.Now().Add(-time.Hour)) // The other clocks are an hour ahead of this one.
		expected := time.Now().Add(time.Hour - time.Minute)
		cluster.storeSpan(historyTraceID, "a", "", true)
		return shard.GetLastWriteTime().After(expected)
	})
}

func TestExpiryWaitsForTheExportOfTheOpenPack(t *testing.T) {
	t.Parallel()
	cluster := &historyCluster{startCluster(t, Config{RetainUnexported: true}, useSmallBlobs), new(int64), map[string]bool{}}
	shard := cluster.getLeaderShard()
	for _, id := range []model.TraceID{{2}, historyTraceID} {
		cluster.storeSpan(id, "a", "", true)
		cluster.electLeader(0)
	}
	cluster.exportSpans()
	cluster.storeSpan(historyTraceID, "late", "", true)
	sealed := shard.getCatalog().Sealed
	for _, lastExpired := range sealed {
		_, err := shard.expirePacks(shard.getCatalog(), sealed[1].GetEndPosition())
		require.NoError(t, err)
		require.Equal(t, lastExpired.GetEndPosition(), shard.getCatalog().StartPosition)
		cluster.exportSpans()
	}
}
