package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// The watermark waits for b, whose export wait includes the last record of the trace.
func TestOverdueTraceListsAnAwaitedHostOnlyIfItLags(t *testing.T) {
	const now, exportWait = triggeredAt + 40*time.Second, 6 * time.Second
	for lag, expected := range map[time.Duration]string{
		time.Second:     "incomplete none, a still_running",
		2 * time.Second: "incomplete none, a still_running, b unreachable",
	} {
		stored := newManifest()
		stored.Facts.End, stored.Facts.WrittenAt = now-time.Second, now-time.Second
		proof := manifest.Proof{AcknowledgedAt: now - lag, ReadUntil: now - lag, VerifiedUntil: now - lag - exportWait}
		log := new(coverage.Log).Apply(now, coverage.Range{End: 1}, &coverage.Update{
			Watermark: coverage.Watermark{Proof: proof, Time: now, DueUntil: now - MaxDelay},
			Silences:  []coverage.Silence{{Host: "b", Exceptions: []manifest.Exception{{Host: "b", Reason: model.ReasonUnreachable, Proof: proof, To: manifest.MaxTime}}}},
		})
		require.Equal(t, expected, formatStatus(stored, State{Log: log}), "lag=%v", lag)
	}
}
