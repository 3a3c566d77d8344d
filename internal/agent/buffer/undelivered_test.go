package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A host may still receive the feed while its reports no longer reach the leader.
func TestLateSpanIsListedUntilALeaderAnswersItsReport(t *testing.T) {
	id := makeTraceID(1)
	for name, test := range map[string]struct {
		handleReport func(*fixture, *model.Report)
		expected     []model.TraceID
	}{
		"no answer":       {func(*fixture, *model.Report) {}, []model.TraceID{id}},
		"restart":         {func(f *fixture, _ *model.Report) { f.restartBuffer() }, []model.TraceID{id}},
		"request":         {func(f *fixture, _ *model.Report) { f.pinTrace(id) }, nil},
		"partial release": {func(f *fixture, report *model.Report) { f.releaseReport(report, false) }, nil},
		"final release":   {func(f *fixture, report *model.Report) { f.releaseReport(report, true) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.sendFeed(model.FeedHeader{To: 1}, id)
			f.addVisit(id, 1, 1, 100)
			_, reports := f.sendFeed(model.FeedHeader{From: 1, To: 1})
			require.Len(t, reports, 1)
			test.handleReport(f, reports[0])
			f.runWithoutLeader(3)
			require.Equal(t, test.expected, f.loseBuffer())
		})
	}
}
