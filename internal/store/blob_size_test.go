package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlobSizeFollowsTheMemoryLimit(t *testing.T) {
	t.Parallel()
	for limitBytes, expected := range map[int64]int64{0: defaultPackBytes, 128 << 20: 16 << 20, 1 << 30: defaultPackBytes} {
		cluster := startCluster(t, Config{MemoryLimitBytes: limitBytes}, func(node *Node) { node.packBytes = defaultPackBytes })
		require.Equal(t, expected, cluster.replicas[0].shard.blobs.BlobBytes, "MemoryLimitBytes=%d", limitBytes)
	}
}
