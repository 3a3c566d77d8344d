package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckpointIsDueBySizeOrAge(t *testing.T) {
	for name, test := range map[string]struct {
		logBytes, snapshotBytes int
		ageTicks                uint64
		expected                bool
	}{
		"large log":                  {defaultCheckpointBytes, 0, 0, true},
		"recent checkpoint":          {defaultCheckpointBytes - 1, 0, checkpointTicks - 1, false},
		"old checkpoint":             {minCheckpointBytes, 0, checkpointTicks, true},
		"old checkpoint, small log":  {minCheckpointBytes - 1, 0, checkpointTicks, false},
		"snapshot as large as a log": {defaultCheckpointBytes, defaultCheckpointBytes, checkpointTicks, false},
	} {
		state := applier{logBytes: test.logBytes, snapshotBytes: test.snapshotBytes, checkpointTick: 7000}
		require.Equal(t, test.expected, state.isCheckpointDue(state.checkpointTick+test.ageTicks, defaultCheckpointBytes), name)
	}
}
