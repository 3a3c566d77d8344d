package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutScaleRisesAtOnceAndFallsInSteps(t *testing.T) {
	var scale TimeoutScale
	runFor := func(duration time.Duration, roundTrips ...time.Duration) int {
		for range duration / Interval {
			scale.Update(roundTrips)
		}
		return scale.GetFactor()
	}
	require.Equal(t, 1, runFor(time.Minute, 80*time.Millisecond, time.Minute), "one slow peer")
	require.Equal(t, 2, runFor(Interval, scaledRoundTrip, time.Minute))
	require.Equal(t, maxTimeoutScale, runFor(Interval, time.Minute))
	require.Equal(t, maxTimeoutScale, runFor(scaleHoldTime-Interval))
	require.Equal(t, maxTimeoutScale/2, runFor(Interval))
	require.Equal(t, 1, runFor(2*scaleHoldTime, time.Millisecond))
}
