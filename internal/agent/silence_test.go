package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

func TestResumedPluginProcessLeavesNoLoss(t *testing.T) {
	a := startAgent(t, newConfig(t))
	p, sink := &a.pipeline, otlpSink{a}
	countLosses := func() (count int) {
		p.runLocked(func() { count = len(p.GetCoverage().Losses) })
		return count
	}
	expected := countLosses()
	p.runLocked(func() {
		now := time.Now()
		p.watermarks.recordWatermark(now.Add(-time.Minute), counted.Watermark{ProcessID: 1, Time: time.Hour}, 0)
		for _, process := range p.watermarks.removeSilentProcesses(now) {
			p.RecordSilence(&p.silences, process.ID, process.ClockAge, process.Lag)
		}
	})
	require.Equal(t, expected+1, countLosses())
	sink.RecordWatermark(counted.Watermark{ProcessID: 1, Time: time.Hour + time.Second})
	require.Equal(t, expected+1, countLosses(), "the backlog has not arrived")
	sink.RecordWatermark(counted.Watermark{ProcessID: 1, Time: 2 * time.Hour})
	require.Equal(t, expected, countLosses())
}
