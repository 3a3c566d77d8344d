package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetReturnsTheSmallestSufficientSlice(t *testing.T) {
	var pool SlicePool[byte]
	for _, capacity := range []int{3000, 1000, 2000, 100_000, maxCapacity + 1} {
		pool.Put(make([]byte, 1, capacity))
	}
	for _, expected := range []int{2000, 3000, 1500 + 1500/4} {
		actual := pool.Get(1500)
		require.Empty(t, actual)
		require.Equal(t, expected, cap(actual))
	}
	require.Len(t, pool.idle, 2)
}

func TestGrowKeepsElementsAndClearsPointers(t *testing.T) {
	pool := SlicePool[*int]{hasPointers: true}
	original := append(pool.Get(0), new(7))
	grown := pool.Grow(original, cap(original))
	require.Equal(t, []*int{new(7)}, grown)
	require.Greater(t, cap(grown), cap(original))
	require.Nil(t, original[0])
}

func TestSmallRequestsDoNotRetainTheSlicesOfABurst(t *testing.T) {
	var pool SlicePool[byte]
	pool.Put(pool.Get(4 << 20))
	small := pool.Get(1000)
	for range 2 {
		pool.Put(small)
		pool.dropIdle()
		require.Same(t, &small[:1][0], &pool.Get(1000)[:1][0])
	}
	require.Empty(t, pool.idle)
}
