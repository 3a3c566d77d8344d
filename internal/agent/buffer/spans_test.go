package buffer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
)

func TestRetainsSpansCountsPinsAndStoredTraces(t *testing.T) {
	f := newFixture(t)
	firm, provisional, stored, unpinned, empty := makeTraceID(1), makeTraceID(2), makeTraceID(3), makeTraceID(4), makeTraceID(5)
	listRetained := func() (ids []model.TraceID) {
		for _, id := range []model.TraceID{firm, provisional, stored, unpinned, empty} {
			if f.RetainsSpans(id) {
				ids = append(ids, id)
			}
		}
		return ids
	}
	for _, id := range []model.TraceID{firm, provisional, stored, unpinned} {
		f.addVisit(id, 1, 2, 100)
	}
	f.pinTrace(firm)
	f.PinProvisional(provisional)
	f.PinProvisional(empty)
	f.releaseReport(f.pinTrace(stored), true)
	f.addVisit(makeTraceID(6), 1, 15, 100_000) // Compacts the other traces.
	require.Equal(t, []model.TraceID{firm, provisional, stored, unpinned}, listRetained())
	f.evictEverything()
	require.Equal(t, []model.TraceID{firm, provisional}, listRetained())
}

func TestScanTracesVisitsEachTraceOnceInOrder(t *testing.T) {
	f, random := newFixture(t, func(o *Options) { o.SizeBytes = 32 << 20 }), rand.New(rand.NewPCG(1, 2))
	var expected, actual []model.TraceID
	addTraces := func(count int) {
		for range count {
			expected = append(expected, makeTraceID(uint64(len(expected)+1)))
			f.addVisit(expected[len(expected)-1], 1, 1, 10)
			f.addVisit(expected[random.IntN(len(expected))], uint64(len(expected)+1), 1, 10)
		}
	}
	addTraces(20_000)
	stepCount := 0
	for position, isDone := (ring.ScanPosition{}), false; !isDone; stepCount++ {
		addTraces(200)
		position, isDone = f.ScanTraces(position, func(id model.TraceID) { actual = append(actual, id) })
	}
	require.Greater(t, stepCount, 2)
	require.True(t, slices.Equal(expected, actual), "expected %d traces, actual %d", len(expected), len(actual))
}
