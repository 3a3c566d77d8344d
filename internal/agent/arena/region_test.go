package arena

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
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
