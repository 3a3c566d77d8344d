package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// The store may have expired the first request, of which nothing else would tell the leader.
func TestHostRemembersAStoredTraceThatItHasOverwritten(t *testing.T) {
	f, storedID, newID := newFixture(t), makeTraceID(1), makeTraceID(2)
	f.addVisit(storedID, 1, 1, 100)
	f.releaseReport(f.pinTrace(storedID), true)
	f.evictEverything()
	f.restartBuffer()
	require.Empty(t, f.feedTraces(storedID).Overwritten, "a stored part is no loss")

	for id, expected := range map[model.TraceID]bool{storedID: true, newID: false} {
		spans := f.addVisit(id, 2, 1, 100)
		report := f.pinForTrigger(id, 2)
		require.Equal(t, expected, report.WasStored)
		require.Equal(t, expected, report.Flags&model.ReportPreviouslyStored != 0)
		require.Zero(t, report.Flags&model.ReportOverwritten)
		requireSpans(t, spans, report.Data)
	}
}
