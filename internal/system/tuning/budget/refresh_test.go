package budget

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
	"github.com/dalmora-pay/retrace/internal/testutil"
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
	go b.refreshLiveHeap(t.Context())
	require.Eventually(t, func() bool { return b.GetCollectionLoad() < 0.5 }, time.Minute, 100*time.Millisecond)
}

func TestWaitingReadShortensTheIntervalAfterASlowCycle(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		const cycleCost = 4 * time.Second
		b := New(MinLimitBytes)
		b.readLiveBytes = func() int64 { return MinLimitBytes / 2 }
		require.Equal(t, 200*time.Second, b.getCycleInterval(cycleCost))
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = b.Reserve(ctx, MinLimitBytes/8) }()
		synctest.Wait()
		require.Equal(t, 10*time.Second, b.getCycleInterval(cycleCost))
		cancel()
		synctest.Wait()
		require.Equal(t, 200*time.Second, b.getCycleInterval(cycleCost))
	})
}
