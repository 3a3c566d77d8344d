package buffer

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func TestReusedSourceOutlastsItsNewestSpan(t *testing.T) {
	t.Parallel()
	f, random, sources := newFixture(t), rand.New(rand.NewPCG(1, 1)), make([]*otlp.Source, 100)
	for index := range sources {
		sources[index] = makeSource(fmt.Sprint(index, strings.Repeat("x", []int{40, 1000, 3000}[index%3])))
	}
	filler, fillerSource := makeSpan(makeTraceID(1<<32), 1, 40_000, false), makeSource("filler")
	for batch := range uint64(2000) {
		for number := 3 * batch; number < 3*batch+3; number++ {
			id := makeTraceID(number)
			f.AddSpan(sources[random.IntN(len(sources))], id, makeSpan(id, 1, 100, false), model.InputStock)
		}
		for number := range uint64(8) {
			f.AddSpan(fillerSource, makeTraceID(1<<32+8*batch+number), filler, model.InputStock)
		}
		for number := 3 * batch; number < 3*batch+3; number++ {
			require.True(t, f.HoldsSpans(makeTraceID(number)), "number=%d", number)
		}
	}
}

func TestSuspendedPinDelaysEvictionOnlyUntilItsTimeout(t *testing.T) {
	canRedact := false
	f, id := newFixture(t, func(o *Options) { o.CanRedact = func() bool { return canRedact } }), makeTraceID(1)
	f.addVisit(id, 1, 1, 100)
	require.Empty(t, f.requestPin(id).Data)
	require.False(t, f.EvictAhead())
	f.advanceTime(5 * time.Second)
	require.True(t, f.EvictAhead())
	f.evictEverything()
	canRedact = true
	require.Equal(t, model.ReportAnswer|model.ReportOverwritten, f.pinTrace(id).Flags)
}

func TestReportDistinguishesStoredSpansFromLostOnes(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 2, 100)
	f.releaseReport(f.pinTrace(id), true)
	f.compactRecentLog()
	report := f.pinForTrigger(id, 2)
	require.EqualValues(t, 2, report.EvictedSpanCount)
	require.NotZero(t, report.Flags&model.ReportEvictedStored)
}

func TestResettingTheFileModeKeepsTheIncarnation(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.NoError(t, os.Chmod(filepath.Join(f.options.Directory, bufferFileName), 0o660))
	f.SetTime(time.Now())
	incarnation, lastUse := f.Incarnation(), time.UnixMicro(f.header.usedAtUnixMicro)
	f.restartBuffer(func() { time.Sleep(max(time.Until(lastUse), 0) + 2*mapped.ChangeTolerance) })
	require.Equal(t, incarnation, f.Incarnation())
}

func TestReplaySkipsTracesThatAnEarlierIncarnationStored(t *testing.T) {
	for startsIncarnation, expectedCount := range map[bool]int{false: 1, true: 0} {
		f, id := newFixture(t), makeTraceID(1)
		f.advanceTime(time.Minute)
		f.addVisit(id, 1, 2, 100)
		f.releaseReport(f.pinTrace(id), true)
		if f.advanceTime(time.Second); startsIncarnation {
			f.startIncarnation()
		}
		_, reports := f.sendFeed(model.FeedHeader{To: 1, IsReplay: true}, id)
		require.Len(t, reports, expectedCount)
	}
}

func TestDamagedPinIsRebuiltFromTheRing(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f, id := newFixture(t), makeTraceID(2)
		spans := f.addVisit(id, 1, 20, 100_000)
		f.compactRecentLog()
		before := f.pinTrace(id)
		f.arena.WaitForDisk(time.Minute)
		require.NoError(t, os.Truncate(f.getSpillPath(), 0))
		if restarts {
			f.restartBuffer()
		}
		report := f.pinTrace(id)
		require.Equal(t, model.ReportAnswer, report.Flags)
		require.Greater(t, report.PinID, before.PinID)
		require.Equal(t, before.SeenSpanCount, report.SeenSpanCount)
		require.Equal(t, before.Visits, report.Visits)
		require.NotEmpty(t, report.Data)
		requireSpans(t, spans[before.EvictedSpanCount:], report.Data)
		f.releaseReport(report, true)
		require.Empty(t, f.collectReports(time.Minute))
		f.requireNoPins()
	}
}

func TestRecoveryDoesNotListAStoredTraceAsAnArrival(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 2, 100)
	_, reports := f.sendFeed(model.FeedHeader{To: 1}, id)
	f.releaseReport(reports[0], true)
	f.requireNoPins()
	f.SetTime(time.Now())
	require.NoError(t, f.closeFiles()) // As in a crash.
	f.openBuffer(f.options)
	require.Zero(t, f.GetUnansweredCount())
}

func TestPinDoesNotRepeatALargeResourceForEachSpan(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	source := makeSource(hex.EncodeToString(makeSpan(id, 0, 100_000, false)))
	var expected [][]byte
	for number := range uint64(200) {
		expected = append(expected, makeSpan(id, number, 100, false))
		f.AddSpan(source, id, expected[number], model.InputStock)
	}
	report := f.pinTrace(id)
	require.Equal(t, model.ReportAnswer|model.ReportHintSpans, report.Flags)
	require.Less(t, len(report.Data), 2*len(source.Resource))
	requireSpans(t, expected, report.Data)
}

func TestRollbackOfBothFilesToARecentCopyStartsNewIncarnation(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems update the change time of a mapped file late")
	}
	f := newFixture(t)
	f.SetTime(time.Now())
	incarnation, copiedAt := f.Incarnation(), time.UnixMicro(f.header.usedAtUnixMicro+1)
	copies := map[string][]byte{bufferFileName: bytes.Clone(f.file.Data), useFileName: bytes.Clone(f.useFile.Data)}
	f.addVisit(makeTraceID(1), 1, 1, 100)
	f.restartBuffer(func() {
		time.Sleep(time.Until(copiedAt.Add(20 * time.Millisecond))) // The change time has the resolution of the kernel's tick.
		for name, content := range copies {
			require.NoError(t, os.WriteFile(filepath.Join(f.options.Directory, name), content, 0o600))
		}
	})
	require.NotEqual(t, incarnation, f.Incarnation())
}

func TestDamagedPinCopiesTheSpansThatTheRingStillHas(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f, id := newFixture(t), makeTraceID(2)
		spans := f.addVisit(id, 1, 20, 100_000)
		before := f.pinTrace(id)
		f.compactRecentLog() // It discards the newest spans, which the pin holds.
		var held [][]byte
		f.ForEachSpan(id, func(_ *otlp.Source, span []byte) { held = append(held, bytes.Clone(span)) })
		require.Less(t, len(held), 20)
		f.arena.WaitForDisk(time.Minute)
		require.NoError(t, os.Truncate(f.getSpillPath(), 0))
		if restarts {
			f.restartBuffer()
		}
		report := f.pinTrace(id)
		require.Equal(t, []any{before.SeenSpanCount, before.SpanBytes, before.Visits}, []any{report.SeenSpanCount, report.SpanBytes, report.Visits})
		delivered := decodeSpans(t, report.Data)
		expectedFlags := model.ReportAnswer
		if slices.ContainsFunc(spans, func(span []byte) bool { return !containsSpan(delivered, span) }) {
			expectedFlags |= model.ReportPinCapacity
		}
		require.Equal(t, expectedFlags, report.Flags)
		for index, span := range held {
			require.True(t, slices.ContainsFunc(delivered, func(other []byte) bool { return bytes.Equal(span, other) }), "index=%d", index)
		}
		f.releaseReport(report, true)
		require.Empty(t, f.collectReports(time.Minute))
		f.requireNoPins()
	}
}
