package receiver

import (
	"context"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestLongQueueIsRefusedBeforeTheHolderOfTheMapping(t *testing.T) {
	previousLimit := debug.SetMemoryLimit(0)
	memory := newRequestMemory(64*bytesize.MB, memlimit.NewBudget(bytesize.GB), new(Backlog)) // Its budget refuses everything.
	defer debug.SetMemoryLimit(previousLimit)
	require.True(t, memory.acquireMappingSlot(t.Context()))
	const waiterCount = 20
	results := make(chan bool, waiterCount)
	for range waiterCount {
		go func() { results <- memory.acquireMappingSlot(t.Context()) }()
	}
	testutil.WaitUntil(t, "the end of the queue is refused", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.False(t, memory.waitForMappingStep(ctx, 0))
		return len(results) >= waiterCount-minWaiterCount
	})
	for range waiterCount - minWaiterCount {
		require.False(t, <-results)
	}
	for range minWaiterCount {
		memory.mappingSlot.Release(1)
		require.True(t, <-results)
	}
}
