package erasure

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeWithLittleMemoryRebuildsOneBlobAtATime(t *testing.T) {
	for limitBytes, expected := range map[int64]int64{0: 2, 256 << 20: 1, 4 << 30: 2} {
		rebuilds := NewCluster(ClusterOptions{MemoryLimitBytes: limitBytes}).rebuilds
		require.True(t, rebuilds.TryAcquire(expected))
		require.False(t, rebuilds.TryAcquire(1))
	}
}
