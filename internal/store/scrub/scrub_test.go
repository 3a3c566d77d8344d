package scrub

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSchedulesCoverEveryFileAndAreNotInPhase(t *testing.T) {
	const fileCount, intervalSeconds = 8, 1024
	startTime, firstSeconds := time.Now(), make(map[int]bool)
	for range 24 {
		schedule := NewSchedule(intervalSeconds*time.Second, startTime)
		var indexes []int
		for second := range intervalSeconds + 1 {
			if index, isDue := schedule.SelectFile(startTime.Add(time.Duration(second)*time.Second), fileCount); isDue {
				if indexes = append(indexes, index); len(indexes) == 1 {
					firstSeconds[second] = true
				}
			}
		}
		slices.Sort(indexes)
		require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 7}, indexes)
	}
	require.Greater(t, len(firstSeconds), 4)
}
