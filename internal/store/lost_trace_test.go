package store

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// storeAndLoseOpenPack stores one span, lets every replica index it, and then destroys all copies of its segment.
func (c *historyCluster) storeAndLoseOpenPack() catalog.Loss {
	loss := c.storeSpan(historyTraceID, "a", "", true)
	c.waitForEqualPackFiles()
	for _, replica := range c.replicas {
		_, err := replica.shard.Lookup(c.t.Context(), []model.TraceID{historyTraceID}, false)
		require.NoError(c.t, err)
		replica.shard.stopTasks() // No repair may copy the segment between the following writes.
	}
	for _, replica := range c.replicas {
		require.NoError(c.t, os.WriteFile(replica.listFiles("packs/*.pack")[0], make([]byte, loss.Extent.End), 0o600))
	}
	return loss
}

func TestLostTraceThatOnlyTheIndexListsIsReadAndFound(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	loss := cluster.storeAndLoseOpenPack()
	loss.Fingerprints = nil // As for more than maxLossTraceCount traces.
	cluster.commit(catalog.EncodeLoss(loss))
	require.Equal(t, "incomplete [] [store]", cluster.describeHistory(historyTraceID))
	require.Equal(t, "absent", cluster.describeHistory(model.TraceID{0xff}))
	for _, test := range []struct {
		query         model.Query
		expectedCount int
	}{
		{model.Query{Status: model.StatusIncomplete}, 1},
		{model.Query{Terms: model.AppendTerm(nil, model.TermService, "a"), ConfirmedLoss: new(true)}, 1},
		{model.Query{Terms: model.AppendTerm(nil, model.TermService, "b")}, 0},
		{model.Query{Status: model.StatusComplete}, 0},
	} {
		headers, err := cluster.getLeaderShard().Search(t.Context(), test.query)
		require.NoError(t, err)
		require.Len(t, headers, test.expectedCount, test.query)
	}
}

func TestLossListsTheTracesThatOnlyAFollowerHasIndexed(t *testing.T) {
	t.Parallel()
	cluster := &historyCluster{startCluster(t, Config{ScrubInterval: 50 * time.Millisecond}, useSmallBlobs), new(int64), map[string]bool{}}
	cluster.storeSpan(historyTraceID, "a", "", true)
	cluster.waitForEqualPackFiles()
	leader, follower := cluster.replicas[0], cluster.replicas[1]
	_, err := follower.shard.Lookup(t.Context(), []model.TraceID{historyTraceID}, false)
	require.NoError(t, err)
	leader.stop()
	cluster.replicas[2].stop()
	require.NoError(t, os.Remove(follower.listFiles("packs/*.pack")[0]))
	testutil.WaitUntil(t, "the follower notices the loss", func() bool { return !follower.shard.HoldsAllSegments() })
	leader.restartEmpty()
	cluster.replicas[2].restartEmpty()
	testutil.WaitUntil(t, "the loss is recorded", func() bool {
		lostBytes, err := leader.shard.AcceptDataLoss(t.Context())
		return err == nil && lostBytes > 0
	})
	testutil.WaitForSuccess(t, leader.shard.indexer.CheckProgress)
	require.Equal(t, "incomplete [] [store]", cluster.describeHistory(historyTraceID))
}

func TestPurgeRemovesALostSegmentThatTheLeaderHasNotIndexed(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	loss := cluster.storeSpan(historyTraceID, "a", "", true)
	cluster.storeSpan(model.TraceID{2}, "b", "", true)
	cluster.waitForEqualPackFiles()
	for _, replica := range cluster.replicas {
		replica.stop()
		require.NoError(t, os.RemoveAll(replica.directory+"/index"))
	}
	cluster.commit(catalog.EncodeLoss(loss))
	leader := cluster.replicas[0]
	content, err := os.ReadFile(leader.listFiles("packs/*.pack")[0])
	require.NoError(t, err)
	clear(content[:segment.HeaderBytes]) // It must not be indexed during the replay of the log.
	require.NoError(t, os.WriteFile(leader.listFiles("packs/*.pack")[0], content, 0o600))
	leader.start()
	cluster.electLeader(0)
	require.NoError(t, leader.shard.Delete(t.Context(), []model.TraceID{historyTraceID}))
	_, err = leader.shard.Purge(t.Context())
	require.NoError(t, err)
	require.True(t, leader.shard.getCatalog().Sealed[0].Removed.Contains(loss.Extent))
}

func TestBackupKeepsATraceThatHasLostAllRevisions(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	loss := source.storeAndLoseOpenPack()
	loss.TraceIDs = nil // As an earlier release records it.
	source.commit(catalog.EncodeLoss(loss))
	expected := source.describeHistory(historyTraceID)
	require.NotEqual(t, "absent", expected)
	directory := source.createBackup()
	require.Equal(t, 1, target.restoreBackup(directory).AddedTraces)
	require.Equal(t, expected, target.describeHistory(historyTraceID))
	repeated := target.restoreBackup(directory)
	require.Zero(t, repeated.AddedTraces+repeated.RepairedTraces)
}

// No index lists the trace here, so the backup depends on the catalog.
func TestIntactBackupReplacesThePlaceholderOfALostTrace(t *testing.T) {
	t.Parallel()
	source := startHistoryCluster(t, new(int64))
	loss := source.storeSpan(historyTraceID, "a", "", true)
	intact := source.createBackup()
	source.waitForEqualPackFiles()
	for _, replica := range source.replicas {
		replica.stop()
		require.NoError(t, os.RemoveAll(replica.directory))
	}
	source.commit(catalog.EncodeLoss(loss))
	for _, replica := range source.replicas {
		replica.start()
	}
	source.electLeader(0)
	damaged := source.createBackup()

	for _, directories := range [][2]string{{damaged, intact}, {intact, damaged}} {
		target := startHistoryCluster(t, source.clock)
		target.restoreBackup(directories[0])
		target.restoreBackup(directories[1])
		require.Equal(t, "incomplete [a] [store]", target.describeHistory(historyTraceID))
		revisions := target.readRevisions(historyTraceID)
		require.False(t, revisions[len(revisions)-1].Header.ConfirmedLoss)
	}
	for _, directory := range []string{damaged, intact, damaged} { // The source knows that intact covers the loss.
		source.restoreBackup(directory)
	}
	require.Equal(t, "complete [a] []", source.describeHistory(historyTraceID))
}
