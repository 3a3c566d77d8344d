package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// discardCommitsOf runs change, and then restarts the replicas without its commits, as a forced recovery from an older log does.
func (c *testCluster) discardCommitsOf(change func()) {
	c.mutex.Lock()
	commandCount := len(c.log)
	c.mutex.Unlock()
	change()
	leader := c.leader.Swap(nil)
	for _, replica := range c.replicas {
		replica.stop()
	}
	c.log = c.log[:commandCount]
	for _, replica := range c.replicas {
		replica.start()
	}
	c.waitForConnections()
	c.leader.Store(leader)
}

func TestRecoveryFromAReplicaThatMissedAPurgeKeepsTheOtherTraces(t *testing.T) {
	t.Parallel()
	testRecoveryAfterMissedPurge(t, 0, 0)
	testRecoveryAfterMissedPurge(t, 1, 2)
}

func testRecoveryAfterMissedPurge(t *testing.T, deletedIndex, lostDiskCount int) {
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 5)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(4)
	cluster.storeSegments(2, revisions...)
	cluster.waitForEqualPackFiles()
	cluster.discardCommitsOf(func() {
		cluster.replicas[2].stop()
		cluster.waitForConnections()
		require.NoError(t, cluster.getLeaderShard().Delete(t.Context(), listTraceIDs(revisions[deletedIndex:][:1])))
		_, err := cluster.getLeaderShard().Purge(t.Context())
		require.NoError(t, err)
		cluster.leader.Store(nil)
	})
	for _, replica := range cluster.replicas[:lostDiskCount] {
		replica.restartEmpty()
	}
	cluster.waitForConnections()
	cluster.electLeader(2)
	testutil.WaitForSuccess(t, func() error {
		_, err := cluster.getLeaderShard().AcceptDataLoss(t.Context())
		return err
	})
	cluster.waitForIntactFragments()
	cluster.requireStored(slices.Delete(revisions, deletedIndex, deletedIndex+1))
}

func TestPurgeRemovesTheTermsOfACorruptSegment(t *testing.T) {
	t.Parallel()
	const secretTerm = "secret-service"
	cluster, revisions := startCluster(t, Config{DisableCompression: true}, useSmallBlobs), newTraceGenerator(500).generateTraces(2)
	revisions[0].Header.Terms = model.AppendTerm(revisions[0].Header.Terms, model.TermService, secretTerm)
	cluster.storeSegments(2, revisions...)
	cluster.waitForEqualPackFiles()
	corruptFile(t, cluster.replicas[1].listFiles("packs/*.pack")[0], 0.2)
	require.NoError(t, cluster.getLeaderShard().Delete(t.Context(), listTraceIDs(revisions[:1])))
	_, err := cluster.getLeaderShard().Purge(t.Context())
	require.NoError(t, err)
	require.False(t, bytes.Contains(lifecycleFixture{}.readStoredBytes(cluster), []byte(secretTerm)))
	cluster.requireStored(revisions[1:])
}

func TestRebuildIgnoresTheRowsOfDiscardedCommits(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 5)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(3)
	cluster.storeSegments(2, revisions[:2]...)
	cluster.discardCommitsOf(func() {
		cluster.storeSegments(1, revisions[2])
		require.NoError(t, cluster.getLeaderShard().sealEarlierWrites(t.Context(), 1))
		testutil.WaitUntil(t, "the table is written", func() bool { return len(cluster.replicas[0].listFiles("index/*.table")) > 0 })
	})
	cluster.electLeader(0)
	require.NoError(t, cluster.getLeaderShard().Delete(t.Context(), listTraceIDs(revisions[:1])))
	_, err := cluster.getLeaderShard().Purge(t.Context())
	require.NoError(t, err)
	cluster.requireStored(revisions[1:2])
}

func TestRebuildIgnoresAnErasedPayloadOfAnExpiredTrace(t *testing.T) {
	t.Parallel()
	cluster, generator := startCluster(t, oneParity, useSmallBlobs), newTraceGenerator(largeBlockBytes)
	shard, expired, kept := cluster.getLeaderShard(), generateOldTraces(generator, 1), generator.generateTraces(1)
	cluster.storeSegments(1, expired...)
	position := shard.getCatalog().EndPosition
	cluster.electLeader(0)
	cluster.storeSegments(2, generator.reviseTraces(expired)[0], kept[0])
	require.NoError(t, shard.sealEarlierWrites(t.Context(), 2))
	blob := shard.getCatalog().ListBlobs()[1]
	payloads, err := shard.listBlobPayloads(t.Context(), &blob)
	require.NoError(t, err)
	cluster.commit(catalog.EncodeExpire(position))
	payloads = slices.DeleteFunc(payloads, func(payload segment.Pointer) bool { return payload.Range.Start > 0 })
	require.NoError(t, shard.blobs.ErasePayloads(t.Context(), payloads))
	require.NoError(t, shard.EraseExpiredTraces(t.Context()))
	cluster.requireStored(kept)
}
