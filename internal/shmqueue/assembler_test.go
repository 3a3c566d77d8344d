package shmqueue

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

type fullMemory struct{ Memory }

func (fullMemory) CanAllocate(int) bool { return false }

// The pool returns more than the requested capacity.
func TestSpareCapacityOfOneAssemblyDoesNotDropAnother(t *testing.T) {
	a, sink := assembler{memory: fullMemory{}, maxAssembledBytes: 3 << 20}, &checkingSink{t: t}
	fragment := bytes.Repeat([]byte{1}, maxPayloadBytes)
	var assemblies [2]assembly
	for index := range assemblies {
		current := &assemblies[index]
		require.True(t, a.deliverFragment(nil, current, recordFirstFragment, fragment, sink))
		for len(current.data) < 1<<20 {
			require.True(t, a.deliverFragment(nil, current, recordMiddleFragment, fragment, sink))
			require.False(t, current.isDropped, "assembly %d", index)
		}
	}
}
