package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/model"
)

// blockedFile is a spill file whose writes wait until unblocked is closed.
type blockedFile struct {
	arena.File
	unblocked chan struct{}
}

func (f blockedFile) WriteAt(data []byte, offset int64) (int, error) {
	<-f.unblocked
	return f.File.WriteAt(data, offset)
}

func TestPinsWaitInTheRingWhileTheDiskIsBlocked(t *testing.T) {
	f := newFixture(t, func(o *Options) { o.SizeBytes = 32e6 })
	file := blockedFile{f.spillFile, make(chan struct{})}
	*f.arena = *arena.New(make([]byte, 512<<10), make([]byte, 512<<10), file, 64<<20)
	expected, unanswered := map[model.TraceID][][]byte{}, map[model.TraceID]bool{}
	lateID := makeTraceID(1000)
	stored := f.pinTrace(lateID)
	for number := range uint64(100) {
		id := makeTraceID(number)
		expected[id] = f.addVisit(id, 1, 3, 10_000)
		if report := f.requestPin(id); report.Flags == model.ReportAnswer {
			requireSpans(t, expected[id], report.Data)
		} else {
			require.Zero(t, report.Flags)
			unanswered[id] = true
		}
	}
	require.Greater(t, len(unanswered), 50)
	lateSpans := f.addVisit(lateID, 1, 1, 100)
	f.releaseReport(stored, true)
	f.FlushReports(func(report *model.Report) { t.Errorf("unexpected report for trace %v", report.TraceID) })

	require.False(t, f.EvictAhead(), "pins still need the ring's records")

	close(file.unblocked)
	for range 50 {
		for _, report := range f.collectReports(flushInterval) {
			if report.TraceID == lateID {
				continue
			}
			require.Equal(t, model.ReportAnswer, report.Flags)
			requireSpans(t, expected[report.TraceID], report.Data)
			delete(unanswered, report.TraceID)
		}
	}
	require.Empty(t, unanswered)
	require.True(t, f.EvictAhead())
	late := f.pinTrace(lateID)
	require.Equal(t, stored.PinID, late.PinID, "a pin with unread records must outlive a final release")
	requireSpans(t, lateSpans, late.Data)
}
