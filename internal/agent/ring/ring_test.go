package ring

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The buffer file stores no offsets, so the sizes of the parts belong to its format.
func TestPartsHaveSizesOfVersion1(t *testing.T) {
	for memoryBytes, expected := range map[int][]int{
		49_000_000:  {51_041, 9_800_000, 113_647, 1024, 37_814_272},
		925_000_000: {87_381, 16_777_216, 1_017_325, 16_384, 899_219_456},
	} {
		r := New(make([]byte, memoryBytes), make([]byte, GetTierBytes(memoryBytes)), CompressionDelayed)
		require.Equal(t, expected, []int{len(r.recent.index), len(r.recent.data), len(r.tiers[0].fragments), len(r.tiers[0].spans.pages), r.pool.getPageCount() * pageBytes})
	}
}
