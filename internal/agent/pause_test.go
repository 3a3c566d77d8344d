package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExportsCountAsDelayedUntilJustAfterAPause(t *testing.T) {
	start := time.Now()
	detector := pauseDetector{checkedAt: start}
	for _, step := range []struct{ now, acceptDelay, expectedPause, expectedDelay time.Duration }{ // In milliseconds.
		{500, 0, 0, 0},
		{1000, 100, 0, 0},
		{4000, 0, 3000, 3000},
		{4500, 500, 0, 3500},
		{4950, 950, 950, 3950}, // A backlog of connections continues the pause.
		{5500, 0, 0, 4500},
		{6000, 0, 0, 0},
		{7000, 0, 1000, 1000},
	} {
		pause, delay := detector.measureDelay(start.Add(step.now*time.Millisecond), step.acceptDelay*time.Millisecond)
		require.Equal(t, step.expectedPause*time.Millisecond, pause, "at %d ms", step.now)
		require.Equal(t, step.expectedDelay*time.Millisecond, delay, "at %d ms", step.now)
	}
}
