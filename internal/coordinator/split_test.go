package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFenceIgnoresRepeatedAndLateCommands(t *testing.T) {
	start, end := &fence{ShardCount: 2, Attempt: 5, IsActive: true}, &fence{ShardCount: 4, Attempt: 5}
	active := new(fence).applyCommand(start, 100, 7)
	require.Equal(t, fence{2, 5, true, 100, 7}, *active)
	require.Same(t, active, active.applyCommand(start, 101, 8), "the child starts from the first fence")
	require.Same(t, active, active.applyCommand(end, 101, 7), "commands of the fenced term may follow")
	require.Same(t, active, active.applyCommand(&fence{ShardCount: 2, Attempt: 4}, 101, 8))

	ended := active.applyCommand(end, 102, 8)
	require.Equal(t, []bool{false, false, true}, []bool{active.allowsWrites(8), ended.allowsWrites(7), ended.allowsWrites(8)})
	require.Same(t, ended, ended.applyCommand(start, 103, 8))
	require.Same(t, ended, ended.applyCommand(&fence{ShardCount: 2, Attempt: 5}, 103, 8), "the count never decreases")
	require.Same(t, ended, ended.applyCommand(&fence{ShardCount: 2, Attempt: 6, IsActive: true}, 103, 8))

	decoded, rest, err := cutFence(append(ended.encode(), "snapshot"...))
	require.NoError(t, err)
	require.Equal(t, ended, decoded)
	require.Equal(t, "snapshot", string(rest))
}
