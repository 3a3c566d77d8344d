package arena

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestBitmapGrowsWithoutCopies(t *testing.T) {
	const unitCount = 4_000_000_000 / unitBytes
	var (
		grown         region
		before, after runtime.MemStats
	)
	runtime.ReadMemStats(&before)
	for grown.getUnitCount() < unitCount {
		grown.addUnits(spillGrowthUnits)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(unitCount/8*11/10))
}

func TestBitmapOfALargeSpillFileIsSmall(t *testing.T) {
	const unitCount, blockUnitCount = 16_000_000_000 / unitBytes, 1000
	startBytes := testutil.MeasureLiveHeapBytes()
	var spill region
	spill.addUnits(unitCount)
	for blockCount := 0; spill.cursor < unitCount; blockCount++ {
		if first, count := spill.allocateRun(blockUnitCount); blockCount%16 == 0 {
			spill.freeRun(first+count/2, 3)
		}
	}
	require.Less(t, testutil.MeasureLiveHeapBytes()-startBytes, int64(3<<20))
	runtime.KeepAlive(&spill)
}

func TestCompressedChunksKeepTheirBits(t *testing.T) {
	const chunkUnitCount, chunkCount = wordsPerChunk * unitsPerWord, maxExpandedChunkCount + 50
	var spill region
	spill.addUnits(chunkCount * chunkUnitCount)
	random, isUsed := rand.New(rand.NewPCG(1, 1)), map[int]bool{}
	toggleUnit := func(unit int) {
		require.Equal(t, !isUsed[unit], spill.claimRun(unit, 1), "unit=%d", unit)
		if isUsed[unit] = !isUsed[unit]; !isUsed[unit] {
			spill.freeRun(unit, 1)
		}
	}
	for range 2 {
		for unit := range chunkUnitCount { // The first chunk is incompressible.
			if random.IntN(2) == 0 {
				toggleUnit(unit)
			}
		}
		for range 10_000 {
			toggleUnit((1+random.IntN(chunkCount-1))*chunkUnitCount + random.IntN(20)*3001)
		}
	}
}
