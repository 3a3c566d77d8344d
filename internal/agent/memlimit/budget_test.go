package memlimit

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestHeapAndMappingsShareTheLimit(t *testing.T) {
	const limitBytes, largeBytes = 100 << 20, 60 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	budget := NewBudget(0)
	require.True(t, budget.CanAllocate(largeBytes))

	budget.AddMappedBytes(largeBytes)
	require.False(t, budget.CanAllocate(largeBytes))
	require.EqualValues(t, limitBytes-largeBytes+borrowedGarbageBytes, debug.SetMemoryLimit(-1))
	budget.PrepareToCopy(largeSpanBytes)
	require.EqualValues(t, limitBytes-largeBytes, debug.SetMemoryLimit(-1), "the copies of a large span need the margin")
	budget.AddMappedBytes(-largeBytes)
	require.True(t, budget.CanAllocate(largeBytes))

	live := make([]byte, largeBytes)
	runtime.GC()
	require.False(t, budget.CanAllocate(largeBytes))
	runtime.KeepAlive(live)
	testutil.WaitUntil(t, "the garbage no longer counts", func() bool { return budget.CanAllocate(largeBytes) })
}

func TestBudgetWithoutALimitGrantsNonResidentBytes(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	require.True(t, NewBudget(0).grantBytes(0, -maxNonResidentBytes, 0))
}

func TestMappingLeavesNonResidentBytesToTheCopiesOfALargeSpan(t *testing.T) {
	const limitBytes = 100 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	budget := NewBudget(0)
	budget.PrepareToCopy(minSpanLimitBytes)
	budget.PrepareToCopy(largeSpanBytes)
	budget.collectLocked()
	_, neededBytes := budget.measureLocked()
	freeBytes := limitBytes - int(neededBytes) - spanCopyCount*minSpanLimitBytes
	require.False(t, budget.HasMappingCapacity(0, freeBytes+minNonResidentBytes*3/4))
	require.True(t, budget.HasMappingCapacity(0, freeBytes-minNonResidentBytes))
}
