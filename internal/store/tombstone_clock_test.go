package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestFastClockOfTheLeaderEndsNoDeletion(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	cluster.storeSealedSpan("a")
	shard := cluster.getLeaderShard()
	require.NoError(t, shard.Delete(t.Context(), []model.TraceID{historyTraceID}))
	require.NoError(t, shard.purgeIfDue(time.Now().Add(2*tombstoneLifetime)))
	require.True(t, shard.IsDeleted(historyTraceID))
}

func TestLeaderWithSlowClockDatesADeletionByTheMajority(t *testing.T) {
	t.Parallel()
	shard := startHistoryCluster(t, new(int64)).getLeaderShard()
	var id model.TraceID
	testutil.WaitUntil(t, "a tombstone has the time of the majority", func() bool {
		shard.clock.Compare(t.Context(), time.Now().Add(-time.Hour)) // The other clocks are an hour ahead of this one.
		expected := time.Now().Add(time.Hour - time.Minute).UnixMicro()
		id[0]++
		require.NoError(t, shard.Delete(t.Context(), []model.TraceID{id}))
		tombstones := shard.getCatalog().Tombstones
		return tombstones[len(tombstones)-1].DeletedAtUnixMicro > expected
	})
}

// purgeAfterTombstoneLifetime acts as if the clocks of all replicas had passed the lifetime of each tombstone.
func (s *Shard) purgeAfterTombstoneLifetime() error {
	now := time.Now().Add(2 * tombstoneLifetime)
	return s.purgeIfDueAt(now, now)
}

func TestPurgeDropsATombstoneThatIsOldByEveryClock(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	cluster.storeSealedSpan("a")
	cluster.commit(catalog.EncodeDelete([]model.TraceID{historyTraceID}, time.Now().Add(-2*tombstoneLifetime).UnixMicro()))
	shard := cluster.getLeaderShard()
	testutil.WaitUntil(t, "the tombstone is dropped", func() bool { // A peer's answer may time out.
		require.NoError(t, shard.purgeIfDue(time.Now()))
		return !shard.IsDeleted(historyTraceID)
	})
	require.Equal(t, "absent", cluster.describeHistory(historyTraceID))
}
