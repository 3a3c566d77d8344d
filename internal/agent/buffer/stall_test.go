package buffer

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestExportsCountAsDelayedUntilJustAfterAStall(t *testing.T) {
	f := newFixture(t)
	f.CheckStall(0)
	for index, step := range []struct{ elapsed, waitAge, expectedDelay time.Duration }{ // In milliseconds.
		{500, 0, 0},
		{500, 100, 0},
		{3000, 0, 3000},
		{500, 500, 3500},
		{450, 950, 3950}, // A backlog of connections continues the stall.
		{550, 0, 4500},
		{500, 0, 0},
		{1000, 0, 1000},
	} {
		f.advanceTime(step.elapsed * time.Millisecond)
		require.Equal(t, step.expectedDelay*time.Millisecond, f.CheckStall(step.waitAge*time.Millisecond), "step %d", index)
	}
	require.Len(t, f.GetCoverage().Losses, 1)
}

// runFor advances the time as a running agent does, and returns the latest loss.
func (f *fixture) runFor(duration time.Duration) model.LossInterval {
	for range duration / CheckInterval {
		f.advanceTime(CheckInterval)
		f.CheckStall(0)
	}
	losses := f.GetCoverage().Losses
	return losses[len(losses)-1]
}

func (f *fixture) addSpanOfKind(kind model.InputKind) {
	f.AddSpan(f.source, makeTraceID(1), makeSpan(makeTraceID(1), 1, 10, false), kind)
}

func TestOutageLastsUntilTheRetriesOfStockSDKsHaveEnded(t *testing.T) {
	const outage = 24 * time.Second
	for kind, isExtended := range map[model.InputKind]bool{model.InputStock: true, model.InputPlugin: false, model.InputLibrary: false} {
		f := newFixture(t)
		f.addSpanOfKind(kind)
		f.advanceTime(outage)
		f.CheckStall(0)
		loss := f.runFor(30 * time.Second)
		require.Equal(t, model.ReasonSpansDropped, loss.Reason)
		require.GreaterOrEqual(t, loss.StartAge, outage+30*time.Second)
		require.Equal(t, isExtended, loss.EndAge == 0, "input %d", kind)
		require.Equal(t, kind == model.InputLibrary, loss.IsGapOnly)
		require.Greater(t, f.runFor(10*time.Second).EndAge, 5*time.Second)
	}
}

func TestDowntimeOfALibraryHostCountsFullyAfterItsFirstStockSpan(t *testing.T) {
	f := newFixture(t)
	f.addSpanOfKind(model.InputLibrary)
	f.restartBuffer()
	require.True(t, f.runFor(time.Second).IsGapOnly)
	require.Zero(t, f.feedTraces().Backlog)
	f.addSpanOfKind(model.InputStock)
	loss := f.runFor(time.Second)
	require.False(t, loss.IsGapOnly)
	require.Zero(t, loss.EndAge)
}

func TestDowntimeIncludesTheExportsThatWereLate(t *testing.T) {
	f := newFixture(t)
	f.addSpanOfKind(model.InputPlugin)
	f.SetExportDelay(4 * time.Second)
	f.restartBuffer()
	require.Greater(t, f.runFor(0).StartAge, 4*time.Second)
}

func TestStockSDKsRetryAfterALostBufferButNotAtTheFirstStart(t *testing.T) {
	f := newFixture(t)
	isOutage := func(loss model.LossInterval) bool { return loss.Reason == model.ReasonSpansDropped }
	for _, expected := range []bool{false, true} {
		f.addSpanOfKind(model.InputStock)
		require.Equal(t, expected, slices.ContainsFunc(f.GetCoverage().Losses, isOutage))
		f.restartBuffer(func() { require.NoError(t, os.RemoveAll(f.options.Directory)) })
	}
}
