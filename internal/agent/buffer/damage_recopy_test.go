package buffer

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func containsSpan(spans [][]byte, span []byte) bool {
	return slices.ContainsFunc(spans, func(other []byte) bool { return bytes.Equal(span, other) })
}

func TestDamagedPinReportsALossOnlyIfItLacksASpan(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, isInRing := range []bool{false, true} {
			f, id := newFixture(t), makeTraceID(2)
			var spans [][]byte
			for visitID := range uint64(30) {
				spans = append(spans, f.addVisit(id, visitID+1, 1, 100_000)...)
				f.pinTrace(id)
				f.arena.WaitForDisk(time.Minute)
			}
			var held [][]byte
			f.fillUntil(100_000, func() bool {
				held = nil
				f.ForEachSpan(id, func(_ *otlp.Source, span []byte) { held = append(held, bytes.Clone(span)) })
				return len(held) <= len(spans)/2
			})
			f.arena.WaitForDisk(time.Minute)
			spilled, err := os.ReadFile(f.getSpillPath())
			require.NoError(t, err)
			index := slices.IndexFunc(spans, func(span []byte) bool {
				return bytes.Contains(spilled, span[500:520]) && containsSpan(held, span) == isInRing
			})
			f.corruptSpillFile(spans[index][500:520], 0)
			spans = append(spans, f.addVisit(id, 31, 2, 100)...) // These must not count as replacements.
			if restarts {
				f.restartBuffer()
			}
			report := f.pinTrace(id)
			delivered := decodeSpans(t, report.Data)
			isAbsent := func(span []byte) bool { return !containsSpan(delivered, span) }
			require.Equal(t, !isInRing, slices.ContainsFunc(spans, isAbsent))
			require.Equal(t, !isInRing, report.Flags&model.ReportPinCapacity != 0, "restarts=%t", restarts)
		}
	}
}
