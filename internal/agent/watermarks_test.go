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
		return table.recordWatermark(start.Add(arrival), counted.Watermark{ProcessID: 1, Time: processTime}, 0)
	}
	require.Zero(t, recordWatermark(0, time.Hour))
	require.InDelta(t, 3*time.Second, recordWatermark(4*time.Second, time.Hour+time.Second), tolerance)
	require.InDelta(t, 5*time.Second, table.measureLag(start.Add(6*time.Second)), tolerance)
	table.restartTimeouts(start.Add(28 * time.Second))
	require.Zero(t, table.removeSilentProcesses(start.Add(30*time.Second)), "the timeout does not run while the agent is paused")
	successor := importProcesses(start.Add(30*time.Second), table.exportProcesses(start.Add(30*time.Second)))
	require.InDelta(t, 29*time.Second, successor.measureLag(start.Add(30*time.Second)), tolerance)
	require.InDelta(t, 33*time.Second, table.removeSilentProcesses(start.Add(34 * time.Second))[0].Lag, tolerance, "the process was killed")
	require.Empty(t, table)

	recordWatermark(40*time.Second, 2*time.Hour)
	recordWatermark(41*time.Second, 0)
	require.Empty(t, table, "the process has made its final export")
}

func TestPluginBacklogIsInputLagOnlyIfTheAgentIsItsBottleneck(t *testing.T) {
	const requestInterval = 100 * time.Millisecond
	for serviceTime, expected := range map[time.Duration]time.Duration{requestInterval / 2: 500 * time.Millisecond, requestInterval / 50: 0} {
		table, now := watermarkTable{}, time.Now()
		for index := range time.Duration(11) { // Each request advances the watermark by half the interval.
			now = now.Add(requestInterval)
			table.recordWatermark(now, counted.Watermark{ProcessID: 1, Time: time.Hour + index*requestInterval/2}, serviceTime)
		}
		require.InDelta(t, expected, table.measureQueueDelay(now), float64(5*time.Millisecond), "serviceTime=%s", serviceTime)
		require.Zero(t, table.measureQueueDelay(now.Add(queueDelayLifetime)), "the process is silent")
	}
}
