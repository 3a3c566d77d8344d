package buffer

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Without the file last-use of the newer state, a restore of the directory looks like chmod, so the content is kept.
func TestRestoredBufferTakesNoBlocksOfOtherTracesFromANewerSpillFile(t *testing.T) {
	f, releasedID, keptID, newerID := newFixture(t), makeTraceID(1), makeTraceID(2), makeTraceID(3)
	releasedSpans, keptSpans := f.spillTrace(releasedID), f.spillTrace(keptID)
	copies := map[string][]byte{}
	f.restartBuffer(func() {
		for _, name := range []string{bufferFileName, useFileName} {
			content, err := os.ReadFile(filepath.Join(f.options.Directory, name))
			require.NoError(t, err)
			copies[name] = content
		}
	})
	f.releaseReport(f.pinTrace(releasedID), true)
	f.restartBuffer() // The allocator starts at the lowest free extent.
	newerSpans := f.spillTrace(newerID)
	spilled, err := os.ReadFile(f.getSpillPath())
	require.NoError(t, err)
	require.True(t, bytes.Contains(spilled, newerSpans[15][500:520]))
	incarnation := f.Incarnation()
	f.restartBuffer(func() {
		for name, content := range copies {
			require.NoError(t, os.WriteFile(filepath.Join(f.options.Directory, name), content, 0o600))
		}
	})
	f.arena.WaitForDisk(time.Minute)

	require.NotEqual(t, incarnation, f.Incarnation())
	report := f.pinTrace(releasedID)
	for index, span := range decodeSpans(t, report.Data) {
		require.True(t, containsSpan(releasedSpans, span), "span %d belongs to another trace", index)
	}
	require.Equal(t, model.ReportOverwritten, report.Flags&(model.ReportOverwritten|model.ReportPinCapacity), "the absent spans may be stored")
	requireSpans(t, keptSpans, f.pinTrace(keptID).Data)
}
