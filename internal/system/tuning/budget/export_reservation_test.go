package budget

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledExportLeavesMemoryForReads(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for collectionBytes, expectedReadBytes := range map[int64]int64{1 << 20: 24 << 20, 50 << 20: 8 << 20} {
		b := New(128 << 20)
		b.readLiveBytes = func() int64 { return collectionBytes }
		for {
			release, err := b.ReserveForExport(ended, 3<<20)
			if err != nil {
				break
			}
			defer release()
		}
		require.Positive(t, b.GetUsage().ReservedBytes)
		release, err := b.Reserve(ended, expectedReadBytes)
		require.NoError(t, err)
		release()
	}
}
