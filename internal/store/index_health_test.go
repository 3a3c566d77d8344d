package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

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
