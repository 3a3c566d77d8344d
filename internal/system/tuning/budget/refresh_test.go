package budget

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

func TestMemoryLoadFallsAfterABurstWithoutAllocation(t *testing.T) {
	b := New(MinLimitBytes)
	var buffers [64][]byte
	for index := range buffers {
		buffers[index] = bufferpool.Bytes.Get(1 << 20)
	}
	runtime.GC()
	for _, buffer := range buffers[:] {
		bufferpool.Bytes.Put(buffer)
	}
	clear(buffers[:])
	require.Greater(t, b.GetCollectionLoad(), 1.0)
	go refreshLiveHeap(t.Context())
	require.Eventually(t, func() bool { return b.GetCollectionLoad() < 0.5 }, time.Minute, 100*time.Millisecond)
}
