package erasure

import (
	"testing"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/stretchr/testify/require"
)

func TestNodeWithLittleMemoryRebuildsOneBlobAtATime(t *testing.T) {
	for limitBytes, expected := range map[int64]int64{0: 2, 256 << 20: 1, 4 << 30: 2} {
		cluster := NewCluster(ClusterOptions{MemoryLimitBytes: limitBytes, FullBlobBytes: 4 << 20})
		full := catalog.Blob{Layout: catalog.Layout{DataCount: 4}, Extents: catalog.ExtentSet{{End: 1 << 20}}}
		for range expected {
			_, err := cluster.reserveRebuild(t.Context(), &full)
			require.NoError(t, err)
		}
		require.False(t, cluster.rebuilds.TryAcquire(1))
	}
}
