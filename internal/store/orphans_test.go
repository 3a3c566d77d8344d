package store

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestPurgeRemovesWhatExpiredTracesHaveLeft(t *testing.T) {
	t.Parallel()
	for _, isWholeCopy := range []bool{true, false} {
		t.Run(fmt.Sprint("whole_copy=", isWholeCopy), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, Config{DisableCompression: true, DisableErasureCoding: isWholeCopy, Parity: 1}, useSmallBlobs)
			shard, generator := cluster.getLeaderShard(), newTraceGenerator(largeBlockBytes)
			first := generateOldTraces(generator, 2)
			expired := []model.Revision{first[0], generator.generateNextRevision(first[0].Header)}
			kept := []model.Revision{first[1], generator.generateNextRevision(first[1].Header)}
			cluster.storeSegments(1, expired[0])
			expiredPosition := shard.getCatalog().EndPosition
			shard.allocator.ClosePack(cluster.term, shard.getCatalog().Open) // The blob continues in the next pack.
			cluster.storeSegments(2, kept[0], expired[1], kept[1])
			cluster.commit(catalog.EncodeExpire(expiredPosition))

			require.NoError(t, shard.EraseExpiredTraces(t.Context()))
			_, err := shard.Purge(t.Context())
			require.NoError(t, err)
			testutil.WaitUntil(t, "no file holds the expired spans", func() bool {
				content := lifecycleFixture{}.readStoredBytes(cluster)
				return !slices.ContainsFunc(expired, func(revision model.Revision) bool { return bytes.Contains(content, revision.Data[0].Blocks[:16]) })
			})
			cluster.requireLookup(first, kept)
		})
	}
}

func TestRepeatedDeletionKeepsTraceThatWasStoredAgain(t *testing.T) {
	t.Parallel()
	cluster, revisions := startCluster(t, Config{}, useSmallBlobs), newTraceGenerator(10).generateTraces(2)
	cluster.storeSegments(2, revisions...)
	require.NoError(t, cluster.getLeaderShard().RepeatDeletions(t.Context(), []catalog.Tombstone{
		{TraceID: revisions[0].Header.TraceID, DeletedAtUnixMicro: time.Now().UnixMicro()},
		{TraceID: revisions[1].Header.TraceID, DeletedAtUnixMicro: time.Now().Add(-2 * tombstoneLifetime).UnixMicro()},
	}))
	cluster.requireLookup(revisions, revisions[1:])
}

// A purge lists the packs once, so one of them can expire before the purge reaches it.
func TestPurgeFindsNoPagesInAPackThatHasExpired(t *testing.T) {
	t.Parallel()
	cluster, _ := startClusterWithOldRevision(t, Config{})
	shard := cluster.getLeaderShard()
	pack := shard.getCatalog().Sealed[0]
	hasTable := func() bool {
		_, err := os.Stat(shard.index.GetTablePath(pack.ID))
		return err == nil
	}
	testutil.WaitUntil(t, "the pack has a table", hasTable)
	cluster.storeSpan(model.TraceID{2}, "b", "", true)
	cluster.expireOldPacks()
	testutil.WaitUntil(t, "the table is removed", func() bool { return !hasTable() })
	pages, err := shard.findExpiredPages(t.Context(), shard.getCatalog(), pack)
	require.NoError(t, err)
	require.Empty(t, pages)
}

func TestScheduledPurgeErasesTheExpiredOriginalOfADeletedCopy(t *testing.T) {
	t.Parallel()
	config := oneParity
	config.DisableCompression = true
	cluster := startCluster(t, config, useSmallBlobs)
	shard, generator := cluster.getLeaderShard(), newTraceGenerator(largeBlockBytes)
	first := generateOldTraces(generator, 2)
	deleted, kept := first[:1], first[1:]
	cluster.storeSegments(1, deleted...)
	expiredPosition := shard.getCatalog().EndPosition
	shard.allocator.ClosePack(cluster.term, shard.getCatalog().Open) // The blob continues in the next pack.
	cluster.addPendingTrigger(deleted)
	cluster.storeSegments(1, kept...)
	require.NoError(t, shard.sealEarlierWrites(t.Context(), cluster.term))
	cluster.storeSegments(1, generator.generateNextRevision(deleted[0].Header))
	cluster.commit(catalog.EncodeExpire(expiredPosition))
	require.NoError(t, shard.Delete(t.Context(), listTraceIDs(deleted)))
	require.NotEmpty(t, shard.getCatalog().ClosedBlobs)

	require.NoError(t, shard.purgeIfDue(time.Now().Add(2*purgeDelay)))
	testutil.WaitUntil(t, "no file holds the deleted spans", func() bool {
		return !bytes.Contains(lifecycleFixture{}.readStoredBytes(cluster), deleted[0].Data[0].Blocks[:16])
	})
	cluster.requireLookup(first, kept)
}
