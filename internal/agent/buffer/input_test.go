package buffer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestExportWaitLapsesAndStillExtendsEveryLoss(t *testing.T) {
	const exportWait = 6 * time.Second
	f, id := newFixture(t), makeTraceID(1)
	requireWait := func(expected time.Duration, isIdle bool) {
		t.Helper()
		require.Equal(t, expected, f.feedTraces().ExportWait)
		require.Equal(t, isIdle, f.GetRoles()&model.RoleIdleExporter != 0)
	}
	f.AddSpan(f.source, id, makeSpan(id, 1, 10, false), model.InputStock)
	f.advanceTime(exportWaitLifetime - time.Second)
	requireWait(exportWait, false)
	f.advanceTime(2 * time.Second)
	f.RecordPluginProcess()
	requireWait(PluginExportWait, true)
	f.advanceTime(exportWaitLifetime + time.Second)
	requireWait(0, true)

	f.RecordLoss(0, true)
	require.True(t, slices.ContainsFunc(f.GetCoverage().Losses, func(loss model.LossInterval) bool { return loss.EndAge == 0 && loss.StartAge >= exportWait }))
	f.RecordStockExporter()
	requireWait(exportWait, true) // Its earlier proofs had no wait.
	f.advanceTime(exportWait + time.Second)
	requireWait(exportWait, false)

	f.advanceTime(exportWaitLifetime + time.Second)
	f.CheckStall(0)
	requireWait(exportWait, false) // The agent has not run since the span, so the exporter may be active.
}
