package bufferpool

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreeListKeepsOnlyBuffersThatAreUsed(t *testing.T) {
	list, idle, used := &NewFreeLists(0)[0], new(Buffer), &Buffer{Bytes: []byte{1}}
	list.Put(idle)
	list.Put(used)
	for range 2 {
		runtime.GC()
		runtime.GC()
		require.Same(t, used, list.Get())
		require.Empty(t, used.Bytes)
		list.Put(used)
		dropIdleBuffers()
	}
	require.Same(t, used, list.Get())
	require.Nil(t, list.Get())

	list.Put(used)
	DropBuffers()
	require.Nil(t, list.Get())
}
