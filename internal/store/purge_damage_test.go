package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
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
	cluster := startClusterInZones(t, Config{}, useSmallBlobs, make([]string, 5)...)
	revisions := newTraceGenerator(largeBlockBytes).generateTraces(4)
	cluster.storeSegments(2, revisions...)
	cluster.waitForEqualPackFiles()
	cluster.discardCommitsOf(func() {
		cluster.replicas[2].stop()
		cluster.waitForConnections()
		require.NoError(t, cluster.getLeaderShard().Delete(t.Context(), listTraceIDs(revisions[:1])))
		_, err := cluster.getLeaderShard().Purge(t.Context())
		require.NoError(t, err)
		cluster.leader.Store(nil)
	})
	cluster.electLeader(2)
	testutil.WaitForSuccess(t, func() error {
		_, err := cluster.getLeaderShard().AcceptDataLoss(t.Context())
		return err
	})
	cluster.waitForIntactFragments()
	cluster.requireStored(revisions[1:])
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
