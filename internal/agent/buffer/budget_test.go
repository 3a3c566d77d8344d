package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The buffer file stores no offsets, so the division of the budget belongs to its format.
func TestBudgetHasDivisionOfVersion1(t *testing.T) {
	for sizeBytes, expected := range map[int64][]int{
		64_000_000:    {6_400_000, 250_117, 7_680_000},
		1_000_000_000: {36_400_000, 690_588, 36_000_000},
	} {
		require.Equal(t, expected, []int{int(GetQueueBudget(sizeBytes)), getMaxPinCount(sizeBytes), getArenaBudget(sizeBytes)})
	}
}
