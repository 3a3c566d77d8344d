package store

import (
	"os"
	"testing"

	"github.com/dalmora-pay/retrace/internal/store/indexer"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestReplicaReportsAnIndexThatItCannotWrite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{}, useSmallLimits)
	replica := cluster.replicas[1]
	indexPath := replica.directory + "/index"
	require.NoError(t, os.RemoveAll(indexPath))
	require.NoError(t, os.WriteFile(indexPath, nil, 0o600))
	revisions := newTraceGenerator(500).generateTraces(90)
	cluster.storeSegments(3, revisions...)
	_, err := replica.shard.Lookup(t.Context(), listTraceIDs(revisions), true)
	require.ErrorContains(t, err, "storage operation failed")
	require.ErrorContains(t, replica.node.CheckReady(nil), "storage operation failed")

	require.NoError(t, os.Remove(indexPath))
	testutil.WaitForSuccess(t, func() error { return replica.node.CheckReady(nil) })
	cluster.requireStored(revisions)
}

func TestLostTableIsRebuiltAlone(t *testing.T) {
	t.Parallel()
	for _, hasPeers := range []bool{true, false} {
		cluster := startCluster(t, Config{}, useSmallLimits)
		revisions := newTraceGenerator(500).generateTraces(300)
		cluster.storeSegments(3, revisions...)
		cluster.requireStored(revisions)
		cluster.waitForEqualPackFiles()
		if !hasPeers {
			cluster.replicas[1].stop()
			cluster.replicas[2].stop()
		}
		shard := cluster.getLeaderShard()
		paths := cluster.replicas[0].listFiles("index/*.table")
		require.Greater(t, len(paths), 3)
		lastTable, err := os.Stat(paths[len(paths)-1])
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[0]))
		require.NoError(t, os.WriteFile(paths[1], []byte("not a table"), 0o600))

		_, err = shard.Search(indexer.WithFailover(t.Context()), model.Query{Limit: len(revisions)})
		require.ErrorIs(t, err, index.ErrTableDamaged)
		headers, err := shard.Search(t.Context(), model.Query{Limit: len(revisions)})
		require.NoError(t, err)
		require.Len(t, headers, len(revisions))
		actual, err := os.Stat(paths[len(paths)-1])
		require.NoError(t, err)
		require.Equal(t, lastTable.ModTime(), actual.ModTime(), "a later pack was indexed again")
	}
}
