package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// applyLoad returns the tick after duration at itemsPerSecond.
func applyLoad(clock *Clock, itemsPerSecond int, duration time.Duration) time.Duration {
	tick := clock.GetTick()
	for range duration / loadWindow {
		clock.AddItems(itemsPerSecond / int(time.Second/loadWindow))
		time.Sleep(loadWindow)
		tick = clock.GetTick()
	}
	return tick
}

func TestTickRisesAtOnceAndFallsOnlyAfterALastingDrop(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		clock, top := new(Clock), tickLevels[len(tickLevels)-1]
		threshold := int(top.itemsPerSecond)
		require.Zero(t, applyLoad(clock, 200, time.Minute))
		require.Equal(t, top.tick, applyLoad(clock, threshold, loadWindow))
		require.Equal(t, top.tick, applyLoad(clock, threshold*6/10, time.Minute))
		require.Equal(t, top.tick, applyLoad(clock, 0, fallDelay/2))
		require.Equal(t, top.tick, applyLoad(clock, threshold, loadWindow))
		require.Equal(t, top.tick/2, applyLoad(clock, threshold*4/10, fallDelay))
		time.Sleep(time.Minute)
		require.Zero(t, clock.GetDelay(time.Now()), "the first trigger after a storm must not wait")
	})
}

func TestMaxTickRequiresALongerExportWait(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		clock := new(Clock)
		clock.SetExportWait(0)
		require.Equal(t, MaxTick/2, applyLoad(clock, 1e6, loadWindow))
		clock.SetExportWait(300 * time.Millisecond)
		require.Equal(t, MaxTick, clock.GetTick())
	})
}

func TestAllPhasesPassWithinOneTick(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		clock := new(Clock)
		tick := applyLoad(clock, 1e6, loadWindow)
		time.Sleep(clock.GetPhaseDelay(time.Now(), PhaseToLeaders))
		start := time.Now()
		for _, phase := range []Phase{PhaseLeaders, PhaseToGateways, PhaseToAgents, PhaseToLeaders} {
			time.Sleep(clock.GetPhaseDelay(time.Now(), phase))
		}
		require.Equal(t, tick, time.Since(start))
	})
}
