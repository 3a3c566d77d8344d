package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

const stormPinCount = 256

// startStorm creates enough provisional pins to postpone the next ones. The result refuses their triggers.
func (f *fixture) startStorm() (endStorm func()) {
	for number := range uint64(stormPinCount) {
		require.True(f.t, f.PinProvisional(makeTraceID(1<<30+number)))
	}
	return func() {
		for number := range uint64(stormPinCount) {
			f.ResolveProvisional(makeTraceID(1<<30+number), model.OutcomeOverloaded)
		}
	}
}

func TestPostponedPinKeepsItsSpans(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(*fixture, model.TraceID){
		"request":  func(f *fixture, _ model.TraceID) { f.advanceTime(time.Second) },
		"eviction": func(f *fixture, _ model.TraceID) { f.evictEverything() },
		"restart":  func(f *fixture, _ model.TraceID) { f.restartBuffer(); f.evictEverything() },
		"acceptance": func(f *fixture, id model.TraceID) {
			f.ResolveProvisional(id, model.OutcomeAccepted)
			f.evictEverything()
		},
		"one of two triggers is refused": func(f *fixture, id model.TraceID) {
			require.True(f.t, f.PinProvisional(id))
			f.ResolveProvisional(id, model.OutcomeOverloaded)
			f.evictEverything()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := newFixture(t), makeTraceID(1)
			endStorm := f.startStorm()
			spans, usedBytes, pinnedAt := f.addVisit(id, 1, 3, 200), f.arena.GetUsedBytes(), f.clock.UnixMicro
			require.True(t, f.PinProvisional(id))
			require.Equal(t, usedBytes, f.arena.GetUsedBytes(), "the pin is postponed")
			require.Zero(t, f.GetStatus().PinPressure)
			act(f, id)

			report := f.pinTrace(id)
			requireSpans(t, spans, report.Data)
			require.Zero(t, report.Flags&(model.ReportOverwritten|model.ReportPinCapacity))
			require.InDelta(t, pinnedAt, report.PinnedAtUnixMicro, 1000)
			f.releaseReport(report, true)
			endStorm()
			f.requireNoPins()
		})
	}
}

func TestPostponedPinEndsWithARefusalOrItsTimeout(t *testing.T) {
	t.Parallel()
	f, refusedID, unknownID := newFixture(t), makeTraceID(1), makeTraceID(2)
	endStorm := f.startStorm()
	for _, id := range []model.TraceID{refusedID, unknownID} {
		f.addVisit(id, 1, 1, 200)
		require.True(t, f.PinProvisional(id))
	}
	f.ResolveProvisional(refusedID, model.OutcomeOverloaded)
	endStorm()
	require.EqualValues(t, 1, f.GetStatus().PinCount)
	require.Empty(t, f.collectReports(time.Minute))
	f.requireNoPins()
}

func TestPinOfACompactedTraceIsNotPostponed(t *testing.T) {
	t.Parallel()
	f, id := newFixture(t), makeTraceID(1)
	spans := f.addVisit(id, 1, 1, 200)
	f.fillUntil(500, func() bool { return f.ring.GetWrittenBytes() > f.ring.GetPoolBytes()*3/4 })
	spans = append(spans, f.addVisit(id, 2, 1, 200)...)
	f.startStorm()
	usedBytes := f.arena.GetUsedBytes()
	require.True(t, f.PinProvisional(id))
	require.Greater(t, f.arena.GetUsedBytes(), usedBytes)
	f.evictEverything()
	requireSpans(t, spans, f.pinTrace(id).Data)
}
