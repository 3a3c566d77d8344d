package tuning

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseDoesNotCountAsIdleTime(t *testing.T) {
	for name, test := range map[string]struct {
		maxCount                       int
		usage                          float64
		countBefore, expectedAfterward int
	}{
		"idle":          {4, 0, 1, 4},
		"busy":          {4, 0.6, 2, 4},
		"two cores":     {2, 0.6, 2, 2},
		"large machine": {32, 5, 10, 10},
	} {
		t.Run(name, func(t *testing.T) {
			scaler := processorScaler{
				ProcessorScaling: ProcessorScaling{MinCount: 1, MaxCount: test.maxCount, Utilization: 0.5, SampleInterval: time.Second}, count: 1,
			}
			addSample := func(elapsed time.Duration, usage float64) int {
				scaler.addSample(elapsed, time.Duration(usage*float64(elapsed)))
				scaler.updateCount()
				return scaler.count
			}
			require.Equal(t, test.countBefore, addSample(time.Second, test.usage))
			require.Equal(t, test.expectedAfterward, addSample(8*time.Second, 0))
			for range 20 {
				addSample(1100*time.Millisecond, 0)
			}
			require.Equal(t, 1, scaler.count, "after 22 s without CPU use")
		})
	}
}
