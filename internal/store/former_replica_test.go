package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestSegmentsOnAReplicaOutsideTheGroupAreNotLost(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{}, useSmallLimits, make([]string, 4)...)
	revisions, former := newTraceGenerator(500).generateTraces(6), cluster.nodes[3]
	cluster.storeSegments(3, revisions...)
	cluster.waitForEqualPackFiles()
	for _, replica := range cluster.replicas {
		replica.stop()
	}
	require.NoError(t, os.Rename(cluster.replicas[0].directory+"/packs", former.directory+"/packs"))
	shard, err := former.node.OpenShard(0, former.directory, cluster.replicas[0].directory, former)
	require.NoError(t, err)
	defer shard.Close()
	for _, replica := range cluster.replicas {
		replica.restartEmpty()
	}
	for _, replica := range cluster.replicas {
		testutil.WaitUntil(t, replica.name+" holds all segments", replica.shard.HoldsAllSegments)
		testutil.WaitForSuccess(t, replica.shard.indexer.CheckProgress)
	}
	cluster.waitForEqualPackFiles()
	cluster.requireStored(revisions)
}
