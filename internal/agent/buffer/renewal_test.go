package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestRenewalReportsOnlyUnstoredTraces(t *testing.T) {
	f, stored, late := newFixture(t), makeTraceID(1), makeTraceID(2)
	f.addVisit(stored, 1, 1, 100)
	f.releaseReport(f.pinTrace(stored), true)
	f.addVisit(late, 1, 1, 100)
	_, reports := f.sendFeed(model.FeedHeader{From: 5, To: 5}, stored, late)
	require.Len(t, reports, 1)
	require.Equal(t, late, reports[0].TraceID)
	f.releaseReport(reports[0], true)

	f.addVisit(stored, 2, 1, 100)
	require.Equal(t, stored, f.requireOneReport(time.Second).TraceID)
}
