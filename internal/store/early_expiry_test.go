package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestExpiryKeepsAPendingTraceWhileTheIndexIsStalled(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	cluster := startHistoryCluster(t, new(int64))
	cluster.storeSealedSpan("a")
	state, shard := cluster.storeSealedSpan("b"), cluster.getLeaderShard()
	shard.stopTasks()
	shard.index.Close()
	firstEnd := state.Sealed[0].GetEndPosition()
	for name, test := range map[string]struct {
		packAge, stallAge, triggerAge time.Duration
		expectedPosition              int64
	}{
		"trigger during the stall, before the pack is due": {8 * day, 3 * day, 2 * day, 0},
		"trigger before the stall, after the pack is due":  {10 * day, day, 2 * day, 0},
		"trigger at the size cap":                          {day, time.Hour, time.Minute, 0},
		"trigger after both":                               {10 * day, 2 * day, day, firstEnd},
		"trigger older than the retention":                 {10 * day, 9 * day, 8 * day, firstEnd},
	} {
		aged := *state
		aged.Sealed = append([]catalog.Pack(nil), state.Sealed...)
		aged.Sealed[0].WrittenAtUnixMicro = time.Now().Add(-test.packAge).UnixMicro()
		cluster.setPendingTrigger(historyTraceID, model.Trigger{Name: "pending", AcceptedAtUnixMicro: time.Now().Add(-test.triggerAge).UnixMicro()})
		shard.indexer.RecordResult(time.Now(), 0, nil)
		shard.indexer.RecordResult(time.Now().Add(-test.stallAge), 0, checksum.ErrCorrupt)
		require.Equal(t, test.expectedPosition, shard.limitExpiry(&aged, aged.EndPosition), name)
	}
}

// A pack with the leader's time would expire an hour early once the third voter has returned.
func TestLeaderWithSlowClockWritesTheTimeOfTheMajorityWhileAVoterIsDown(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	shard := cluster.getLeaderShard()
	cluster.replicas[2].stop()
	testutil.WaitUntil(t, "the pack has the time of the majority", func() bool {
		shard.clock.Compare(t.Context(), time.Now().Add(-time.Hour)) // The other clocks are an hour ahead of this one.
		expected := time.Now().Add(time.Hour - time.Minute)
		cluster.storeSpan(historyTraceID, "a", "", true)
		return shard.GetLastWriteTime().After(expected)
	})
}
