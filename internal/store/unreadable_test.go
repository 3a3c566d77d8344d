package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestBlobIsUnreadableOnlyWithTooFewFragments(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, oneParity, useSmallBlobs)
	cluster.storeSegments(1, newTraceGenerator(largeBlockBytes).generateTraces(1)...)
	shard := cluster.getLeaderShard()
	blob := shard.getCatalog().ListBlobs()[0]
	cluster.nodes[2].stop()
	testutil.WaitUntil(t, "the blob is degraded", func() bool { return shard.blobs.CountDegradedBytes() > 0 })
	require.Zero(t, shard.blobs.CountUnreadableBytes())
	for index := range blob.Fragments {
		if cluster.findHolder(blob, index) == cluster.nodes[1] {
			require.NoError(t, os.Remove(cluster.getFragmentPath(blob, index)))
		}
	}
	cluster.nodes[1].stop()
	cluster.nodes[1].start()
	testutil.WaitUntil(t, "the blob is unreadable", func() bool { return shard.blobs.CountUnreadableBytes() > 0 })
}
