package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestSpansStoredUnderAnEarlierSummaryAreNotEvicted(t *testing.T) {
	for _, test := range []struct {
		flags                      model.ReportFlags
		storedCount, expectedCount uint32
	}{{model.ReportEvictedStored, 3, 0}, {model.ReportEvictedStored, 1, 2}, {model.ReportEvictedStored, 0, 2}, {0, 3, 2}} {
		f := newFixture()
		index := f.getPartIndex("a")
		if test.storedCount > 0 {
			f.AddReport(index, 1, &model.Report{SummaryID: 1, SeenSpanCount: test.storedCount, Visits: rootVisits}, reportTime)
			f.Parts[index].AccountForSpans(true)
		}
		report := model.Report{SummaryID: 2, SeenSpanCount: 2, EvictedSpanCount: 2, Flags: test.flags}
		f.CheckSummary(index, 1, &report, false)
		f.AddReport(index, 1, &report, reportTime)
		require.Equal(t, test.expectedCount, f.Parts[index].EvictedSpanCount, "%+v", test)
	}
}
