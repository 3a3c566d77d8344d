package hub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub/health"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestLateAnswersMakeANodeSlowOnlyIfItWasWaitingForThem(t *testing.T) {
	for name, test := range map[string]struct {
		isHandling      bool
		schedulingDelay time.Duration
		expected        bool
	}{
		"slow network":      {false, time.Millisecond, true},
		"backlog of frames": {true, time.Millisecond, false},
		"long run queue":    {false, 60 * time.Millisecond, false},
	} {
		testutil.RunWithFakeClock(t, func(t *testing.T) {
			var p prober
			var monitor health.Monitor
			path := new(health.Path)
			exchangeProbe := func(roundTrip time.Duration) {
				for elapsed := time.Duration(0); elapsed < roundTrip; elapsed += health.Interval {
					require.Equal(t, elapsed == 0, p.takeSample(path, test.schedulingDelay))
					monitor.Update([]*health.Path{path}, false, 0)
					time.Sleep(min(roundTrip-elapsed, health.Interval))
				}
				for _, body := range wire.Messages(wire.AppendProbe(nil, 0)) {
					require.NoError(t, p.handleAnswer(body))
				}
			}
			exchangeProbe(time.Millisecond)
			p.setHandling(test.isHandling)
			for range 20 {
				exchangeProbe(250 * time.Millisecond)
			}
			require.Equal(t, test.expected, monitor.IsSlow(), name)
		})
	}
}
