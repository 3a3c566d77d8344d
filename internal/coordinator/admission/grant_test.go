package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrantConvergesToTheCapacityAndEndsWithTheOverload(t *testing.T) {
	const hostCount, capacity = 100, 1000 // Per interval.
	var state grantState
	runInterval := func(offeredCount float64) (submittedCount float64) {
		if submittedCount = offeredCount; state.perSecond > 0 {
			submittedCount = min(offeredCount, state.perSecond*grantInterval.Seconds()*hostCount)
		}
		state.admittedCount = min(submittedCount, capacity)
		state.refusedCount, state.hostRefusedCount = submittedCount-state.admittedCount, offeredCount-submittedCount
		state.endInterval(grantInterval, capacity/grantInterval.Seconds())
		return submittedCount
	}
	for range grantDelay / grantInterval {
		require.EqualValues(t, 10*capacity, runInterval(10*capacity))
	}
	for range 10 {
		require.GreaterOrEqual(t, runInterval(10*capacity), float64(capacity))
	}
	require.InEpsilon(t, grantSurplus*capacity, runInterval(10*capacity), 0.05)
	runInterval(capacity / 2)
	require.Zero(t, state.perSecond)
}

func TestGrantKeepsTheMeanRateWhileNothingIsAdmitted(t *testing.T) {
	const hostCount, meanPerSecond = 100, 4000
	const expected = grantSurplus * meanPerSecond / hostCount
	state := grantState{perSecond: expected}
	for range 12 {
		state.refusedCount = state.perSecond * grantInterval.Seconds() * hostCount
		state.endInterval(grantInterval, meanPerSecond)
	}
	require.InEpsilon(t, expected, state.perSecond, 0.01)
}
