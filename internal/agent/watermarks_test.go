package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

func TestLagFollowsTheBacklogOfAPluginProcess(t *testing.T) {
	const tolerance = float64(10 * time.Millisecond)
	table, start := watermarkTable{}, time.Now()
	recordWatermark := func(arrival, processTime time.Duration) time.Duration {
		return table.recordWatermark(start.Add(arrival), counted.Watermark{ProcessID: 1, Time: processTime})
	}
	require.Zero(t, recordWatermark(0, time.Hour))
	require.InDelta(t, 3*time.Second, recordWatermark(4*time.Second, time.Hour+time.Second), tolerance)
	require.InDelta(t, 5*time.Second, table.measureLag(start.Add(6*time.Second), time.Time{}), tolerance)
	require.InDelta(t, 29*time.Second, table.measureLag(start.Add(30*time.Second), start.Add(28*time.Second)), tolerance,
		"the timeout does not run while the agent is paused")
	require.Zero(t, table.measureLag(start.Add(34*time.Second), start.Add(28*time.Second)), "the process was killed")

	recordWatermark(40*time.Second, 2*time.Hour)
	recordWatermark(41*time.Second, 0)
	require.Zero(t, table.measureLag(start.Add(42*time.Second), time.Time{}), "the process is idle")
}
