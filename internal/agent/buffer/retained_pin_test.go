package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

const countLossFlags = model.ReportRecordsDropped | model.ReportSpansDropped

// pinRunningVisit starts a visit with one span, and pins it.
func (f *fixture) pinRunningVisit(id model.TraceID) (span []byte, report *model.Report) {
	span = makeSpan(id, 1, 100, false)
	f.startVisit(id, 1)
	f.AddSpan(f.source, id, span, model.InputLibrary)
	return span, f.pinTrace(id)
}

func TestEndOfAReleasedVisitIsJudgedAgainstItsEvictedRecords(t *testing.T) {
	for countedSpans, expected := range map[int]model.ReportFlags{2: 0, 3: countLossFlags} {
		f, id := newFixture(t), makeTraceID(1)
		_, first := f.pinRunningVisit(id)
		f.releaseReport(first, true)
		require.Zero(t, f.GetStatus().PinCount)
		require.Empty(t, f.collectReports(time.Minute))
		f.evictEverything()
		last := makeSpan(id, 2, 100, false)
		f.AddSpan(f.source, id, last, model.InputLibrary)
		f.endVisit(id, 1, countedSpans, 0)

		second := f.pinForTrigger(id, 2)
		require.Equal(t, expected, second.Flags&countLossFlags)
		require.Equal(t, first.SummaryID, second.SummaryID)
		require.Equal(t, []uint32{2, 1}, []uint32{second.SeenSpanCount, second.EvictedSpanCount})
		require.Equal(t, []model.Visit{{Flags: model.VisitRoot}}, second.Visits)
		requireSpans(t, [][]byte{last}, second.Data)
	}
}

func TestRepeatedTriggerOfAVisitThatOutlastedTheRingShowsNoLoss(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.pinRunningVisit(id)
	f.evictEverything()
	f.endVisit(id, 1, 1, 0)
	first := f.pinTrace(id)
	f.releaseReport(first, true)

	second := f.pinForTrigger(id, 2)
	require.Zero(t, second.Flags&countLossFlags)
	require.Equal(t, first.SummaryID, second.SummaryID)
	f.releaseReport(second, true)
	require.Empty(t, f.collectReports(model.LateWindow+time.Second))
	f.requireNoPins()
}

// The store may have expired the trace since.
func TestReleasedVisitIsDeliveredAgainWhileTheRingHasIt(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	span, first := f.pinRunningVisit(id)
	f.releaseReport(first, true)
	requireSpans(t, [][]byte{span}, f.pinForTrigger(id, 2).Data)
}

func TestCountsOfAReleasedVisitOutlastARestart(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	_, first := f.pinRunningVisit(id)
	f.releaseReport(first, true)
	f.evictEverything()
	f.restartBuffer()
	require.Zero(t, f.GetStatus().PinCount, "the pin would delay a drain")
	require.Empty(t, f.collectReports(model.LateWindow-time.Minute))
	f.endVisit(id, 1, 1, 0)

	second := f.pinForTrigger(id, 2)
	require.Zero(t, second.Flags&countLossFlags)
	require.Equal(t, first.SummaryID, second.SummaryID)
	f.releaseReport(second, true)
	f.restartBuffer()
	require.Empty(t, f.collectReports(model.LateWindow+time.Second))
	f.requireNoPins()
}

func TestReleasedVisitIsDeliveredAgainAfterARestart(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	span, first := f.pinRunningVisit(id)
	f.releaseReport(first, true)
	f.restartBuffer()
	requireSpans(t, [][]byte{span}, f.pinForTrigger(id, 2).Data)
}
