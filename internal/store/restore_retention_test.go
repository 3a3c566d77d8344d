package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// startClusterWithOldRevision returns a cluster whose only pack is sealed, is an hour old and has the returned revision.
func startClusterWithOldRevision(t *testing.T, config Config) (*historyCluster, model.Revision) {
	cluster := &historyCluster{startCluster(t, config, useSmallBlobs), new(int64), map[string]bool{}}
	first := cluster.buildRevision(historyTraceID, nil, "a", "", true)
	cluster.storeOldRevision(first)
	return cluster, first
}

// storeOldRevision seals a pack with revision that is an hour old.
func (c *historyCluster) storeOldRevision(revision model.Revision) {
	_, err := c.write(revision)
	require.NoError(c.t, err)
	appended := c.builder.GetEncoded().Commit
	appended.WrittenAtUnixMicro = time.Now().Add(-time.Hour).UnixMicro()
	c.commit(catalog.EncodeAppend(appended))
	require.NoError(c.t, c.getLeaderShard().sealEarlierWrites(c.t.Context(), c.term))
	c.readRevisions(historyTraceID)
}

// expireOldPacks applies a retention of half an hour.
func (c *historyCluster) expireOldPacks() {
	position, _ := planExpiry(c.getLeaderShard().getCatalog(), &Config{Retention: 30 * time.Minute}, time.Now())
	c.commit(catalog.EncodeExpire(position))
}

func TestAddedRevisionRenewsTheRetentionWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{true, false} {
		for _, memoryLimitBytes := range []int64{0, 100} {
			t.Run(fmt.Sprint("restored=", isRestored, ",memory_limit=", memoryLimitBytes), func(t *testing.T) {
				t.Parallel()
				cluster, first := startClusterWithOldRevision(t, Config{MemoryLimitBytes: memoryLimitBytes})
				shard, second := cluster.getLeaderShard(), cluster.buildRevision(historyTraceID, []model.Revision{first}, "b", "", true)
				if isRestored {
					result, err := shard.Import(t.Context(), []segment.Page{{Revision: second, Earlier: []model.Revision{first}}}, ImportOptions{})
					require.NoError(t, err)
					require.Equal(t, 1, result.RepairedCount)
				} else {
					cluster.addPendingTrigger([]model.Revision{first})
					cluster.storeSegments(1, second)
				}
				cluster.expireOldPacks()
				require.Equal(t, "complete [a b] []", cluster.describeHistory(historyTraceID))
				require.Equal(t, memoryLimitBytes > 0, shard.getCatalog().StartPosition == 0, "the pack is retained in place of a copy")
			})
		}
	}
}

func TestExpiryKeepsATraceThatIsBeingRestored(t *testing.T) {
	t.Parallel()
	cluster, _ := startClusterWithOldRevision(t, Config{})
	shard := cluster.getLeaderShard()
	shard.historyGuard.setImportedIDs([]model.TraceID{historyTraceID})
	require.Zero(t, shard.limitExpiry(shard.getCatalog(), shard.getCatalog().EndPosition))
}
