package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestReadersOfTriggersLeaveTheBufferToExportsAfterAPause(t *testing.T) {
	a := startAgent(t, newConfig(t))
	ingestStockSpan(t, a, newFailedSpan(1))
	resumedAt := time.Now()
	a.pipeline.runLocked(func() { a.pipeline.exportPriority.drainedAt = resumedAt.Add(-8 * time.Second) })
	a.pipeline.DrainInput()
	require.GreaterOrEqual(t, time.Since(resumedAt), exportPriorityDuration)
}

func TestExportPriorityNeedsAPauseOTLPInputAndFreePages(t *testing.T) {
	for name, test := range map[string]struct {
		interval, timeUntilFull time.Duration
		hasReceivedOTLP         bool
		expectedWait            time.Duration
	}{
		"pause":           {8 * time.Second, time.Second, true, 100 * time.Millisecond},
		"no pause":        {time.Second, time.Second, true, 0},
		"only library":    {8 * time.Second, time.Second, false, 0},
		"reserve used up": {8 * time.Second, 19500 * time.Microsecond, true, 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunWithFakeClock(t, func(t *testing.T) {
				p := new(pipeline)
				measureWait := func() time.Duration {
					startedAt := time.Now()
					p.waitForExports(p.exportPriority.recordDrain(startedAt, test.hasReceivedOTLP))
					return time.Since(startedAt)
				}
				require.Zero(t, measureWait(), "at the start")
				time.Sleep(test.interval)
				defer time.AfterFunc(test.timeUntilFull, func() { p.isFull.Store(true) }).Stop()
				require.Equal(t, test.expectedWait, measureWait())
				require.Zero(t, measureWait(), "in the next drain")
			})
		})
	}
}
