package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"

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
