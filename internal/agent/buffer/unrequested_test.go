package buffer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// runWithoutLeader does the periodic work of seconds.
func (f *fixture) runWithoutLeader(seconds int) {
	for range seconds {
		f.collectReports(time.Second)
		require.True(f.t, f.WaitForDisk(time.Minute))
	}
}

// loseBuffer returns the traces that the new incarnation reports.
func (f *fixture) loseBuffer() (ids []model.TraceID) {
	f.restartBuffer(func() { require.NoError(f.t, os.RemoveAll(f.options.Directory)) })
	for _, report := range f.collectReports(0) {
		require.Equal(f.t, model.ReportReminder|model.ReportRecordsDropped, report.Flags&(model.ReportReminder|countLossFlags), "the loss is unconfirmed")
		require.NotZero(f.t, report.SummaryID)
		ids = append(ids, report.TraceID)
	}
	require.True(f.t, f.WaitForDisk(time.Minute))
	return ids
}

// addLateSpans gives a span to a stored trace, to a watched one that is new to the host, and to one with no trigger.
func (f *fixture) addLateSpans() (watchedIDs []model.TraceID) {
	storedID, newID := makeTraceID(1), makeTraceID(2)
	f.addVisit(storedID, 1, 1, 100)
	f.feedTraces(storedID, newID)
	f.releaseReport(f.pinTrace(storedID), true)
	for _, id := range []model.TraceID{storedID, newID, makeTraceID(3)} {
		f.addVisit(id, 2, 1, 100)
	}
	return []model.TraceID{storedID, newID}
}

func TestLateSpansThatAreLostWithTheBufferAreReported(t *testing.T) {
	f := newFixture(t)
	expected := f.addLateSpans()
	f.runWithoutLeader(3)
	f.restartBuffer()
	f.runWithoutLeader(1)
	for range 3 {
		require.ElementsMatch(t, expected, f.loseBuffer())
	}
	for _, id := range expected {
		f.releaseReport(f.pinTrace(id), true)
	}
	f.runWithoutLeader(1)
	require.Empty(t, f.loseBuffer())
}

func TestRestartWithTheBufferReportsNoLossOfLateSpans(t *testing.T) {
	f := newFixture(t)
	ids := f.addLateSpans()
	f.runWithoutLeader(3)
	f.restartBuffer()
	for _, id := range ids {
		require.Zero(t, f.pinTrace(id).Flags&countLossFlags)
	}
}

func TestLateSpansThatALeaderRequestsCauseNoDiskWrite(t *testing.T) {
	f := newFixture(t)
	ids := f.addLateSpans()
	f.collectReports(500 * time.Millisecond)
	for _, id := range ids {
		f.pinTrace(id)
	}
	f.runWithoutLeader(3)
	require.NoFileExists(t, f.getUnrequestedPath())
}

func TestListOfLateSpansIsWrittenAgainAfterAFailure(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.MkdirAll(filepath.Join(f.getUnrequestedPath(), "obstacle"), 0o700))
	expected := f.addLateSpans()
	f.runWithoutLeader(3)
	require.NoError(t, os.RemoveAll(f.getUnrequestedPath()))
	f.runWithoutLeader(1)
	require.ElementsMatch(t, expected, f.loseBuffer())
}

func TestTruncatedListOfLateSpansDoesNotPreventAStart(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.WriteFile(f.getUnrequestedPath(), []byte("short"), 0o600))
	require.Empty(t, f.loseBuffer())
}

func TestExitRightAfterADeliveryLeavesNoLateSpanListed(t *testing.T) {
	f := newFixture(t)
	ids := f.addLateSpans()
	f.runWithoutLeader(3)
	for _, id := range ids {
		f.releaseReport(f.pinTrace(id), true)
	}
	require.Empty(t, f.loseBuffer())
}

func TestLateSpanOfATraceWhoseReleaseWasLostIsReported(t *testing.T) {
	for _, hasRestart := range []bool{false, true} {
		f := newFixture(t)
		lateID, unchangedID, releasedID := makeTraceID(1), makeTraceID(2), makeTraceID(3)
		for _, id := range []model.TraceID{lateID, unchangedID, releasedID} {
			f.addVisit(id, 1, 1, 100)
			f.feedTraces(id)
			f.pinTrace(id)
		}
		f.addVisit(lateID, 2, 1, 100)
		f.addVisit(releasedID, 2, 1, 100)
		f.releaseReport(f.pinTrace(releasedID), true)
		if f.runWithoutLeader(3); hasRestart {
			f.restartBuffer()
			f.runWithoutLeader(3)
		}
		require.Equal(t, []model.TraceID{lateID}, f.loseBuffer())
	}
}
