package collect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimersThatAreDueTogetherFireOnceInBoundedBatches(t *testing.T) {
	var wheel timerWheel
	traces, fireCounts := make([]trace, 2*maxFireCount+1), map[*trace]int{}
	for index := range traces {
		wheel.scheduleReview(&traces[index], time.Duration(1+index%2)*time.Second)
	}
	fire := func(fired *trace) {
		fireCounts[fired]++
		wheel.scheduleReview(fired, time.Minute)
	}
	require.False(t, wheel.fireDue(time.Second-1, fire))
	require.Empty(t, fireCounts)
	require.True(t, wheel.fireDue(2*time.Second, fire))
	require.Len(t, fireCounts, maxFireCount)
	require.True(t, wheel.fireDue(2*time.Second, fire))
	require.False(t, wheel.fireDue(2*time.Second, fire))
	for index := range traces {
		require.Equal(t, 1, fireCounts[&traces[index]])
	}
}
