package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestRefusedSpanIsAnUnconfirmedLossOfItsTrace(t *testing.T) {
	f, storedID, absentID, untriggeredID := newFixture(t), makeTraceID(1), makeTraceID(2), makeTraceID(3)
	f.addVisit(storedID, 1, 1, 100)
	f.addVisit(untriggeredID, 1, 1, 100)
	f.releaseReport(f.pinTrace(storedID), true)
	f.feedTraces(absentID)
	for _, id := range []model.TraceID{storedID, absentID, untriggeredID} {
		f.MarkRefused(id)
	}
	require.Equal(t, storedID, f.requireOneReport(time.Millisecond).TraceID)
	_, reports := f.sendFeed(model.FeedHeader{From: 1, To: 1})
	require.Len(t, reports, 1)
	require.Equal(t, absentID, reports[0].TraceID)
	f.restartBuffer()
	const lossFlags = model.ReportRecordsDropped | model.ReportSpansDropped
	require.Equal(t, model.ReportRecordsDropped, f.pinTrace(storedID).Flags&lossFlags)
	require.Equal(t, model.ReportRecordsDropped, f.pinTrace(absentID).Flags&lossFlags)
	require.Equal(t, model.ReportRecordsDropped, f.pinTrace(untriggeredID).Flags&lossFlags)
	f.MarkDropped(storedID)
	require.Equal(t, lossFlags, f.pinTrace(storedID).Flags&lossFlags)
}
