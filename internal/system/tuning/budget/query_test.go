package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestQueriesGetASmallShareOfSaturatedProcessors(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		const taskCount, taskDuration = 1000, 10 * time.Millisecond
		b := New(MinLimitBytes)
		b.queryLimiter.SetLimit(saturatedQueryShare * 1e6) // That of one processor.
		runTasks := func() time.Duration {
			startTime := time.Now()
			for range taskCount {
				require.NoError(t, b.RunQueryTask(t.Context(), func() error {
					time.Sleep(taskDuration)
					return nil
				}))
			}
			return time.Since(startTime)
		}
		b.SetSaturated(true)
		require.InEpsilon(t, saturatedQueryShare, float64(taskCount*taskDuration)/float64(runTasks()), 0.05)
		b.SetSaturated(false)
		require.Equal(t, taskCount*taskDuration, runTasks())
	})
}
