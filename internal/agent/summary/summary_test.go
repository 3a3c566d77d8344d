package summary

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestMergeKeepsArrivalOrderAndIgnoresReplay(t *testing.T) {
	for _, visitCount := range []int{1, 3 * maxLinearSearchCount} {
		var expected model.Report
		var starts, ends []byte
		for number := range uint64(visitCount) {
			visit := model.Visit{CallID: model.CallID(1000 + number), Caller: 5}
			call := model.Call{ID: model.CallID(number), Callee: 9, Flags: model.CallDirect} // Its ID equals the visit's.
			starts = AppendEvent(starts, &model.Event{Kind: model.EventVisitStart, VisitID: number, Visit: visit})
			starts = AppendEvent(starts, &model.Event{Kind: model.EventCall, Call: model.Call{ID: call.ID, Flags: model.CallAwaitingResult}})
			ends = append(AppendEvent(nil, &model.Event{Kind: model.EventCall, Call: call}), ends...)
			ends = AppendEvent(ends, &model.Event{Kind: model.EventVisitEnd, VisitID: number, Visit: visit, SpanCount: 2, CallCount: 1})
			expected.Visits, expected.Calls = append(expected.Visits, visit), append(expected.Calls, call)
		}
		var breadcrumbs Breadcrumbs
		breadcrumbs.Merge(slices.Concat(starts, ends))
		breadcrumbs.Load(breadcrumbs.AppendTo(nil))
		breadcrumbs.Merge(AppendEvent(slices.Concat(starts, ends), &model.Event{Kind: model.EventVisitStart}))

		var actual model.Report
		breadcrumbs.FillReport(&actual, uint32(2*visitCount), false)
		if actual.Flags != 0 || !slices.Equal(expected.Visits, actual.Visits) || !slices.Equal(expected.Calls, actual.Calls) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
	}
}

func TestAbortEndsOnlyAnOpenVisit(t *testing.T) {
	const start, end, abort = model.EventVisitStart, model.EventVisitEnd, model.EventVisitAbort
	const lossFlags = model.ReportSpansDropped | model.ReportRecordsDropped
	visits := []model.Visit{{CallID: 2, Caller: 3}}
	for _, test := range []struct {
		kinds    []model.EventKind
		expected model.Report
	}{
		{[]model.EventKind{start, abort}, model.Report{Visits: visits, Flags: lossFlags}},
		{[]model.EventKind{abort, start}, model.Report{Visits: visits, Flags: lossFlags}},
		{[]model.EventKind{start, end, abort}, model.Report{Visits: visits}},
		{[]model.EventKind{start, abort, end}, model.Report{Visits: visits}},
		{[]model.EventKind{abort}, model.Report{}},
	} {
		var breadcrumbs Breadcrumbs
		for _, kind := range test.kinds {
			event := model.Event{Kind: kind, VisitID: 1}
			if kind != abort {
				event.Visit = visits[0]
			}
			breadcrumbs.Merge(AppendEvent(nil, &event))
			breadcrumbs.Load(breadcrumbs.AppendTo(nil))
		}
		var actual model.Report
		breadcrumbs.FillReport(&actual, 0, false)
		require.Equal(t, test.expected, actual, "kinds=%v", test.kinds)
	}
}

func TestAbortConfirmsALossOnlyIfTheRecordsProveAnAbsentSpan(t *testing.T) {
	for name, test := range map[string]struct {
		callCount   byte
		spanCount   uint32
		isConfirmed bool
	}{
		"no span":                 {0, 0, true},
		"only the end is lost":    {0, 1, false},
		"a call is running":       {2, 1, true},
		"every call has its span": {2, 3, false},
	} {
		var breadcrumbs Breadcrumbs
		breadcrumbs.Merge(AppendEvent(nil, &model.Event{Kind: model.EventVisitStart, VisitID: 1, Visit: model.Visit{Flags: model.VisitRoot}}))
		for index := range test.callCount {
			breadcrumbs.Merge(AppendEvent(nil, &model.Event{Kind: model.EventCall, Call: model.Call{ID: model.CallID(index + 1), SpanID: [8]byte{index + 1}}}))
		}
		breadcrumbs.Merge(AppendEvent(nil, &model.Event{Kind: model.EventVisitAbort, VisitID: 1}))
		var report model.Report
		breadcrumbs.FillReport(&report, test.spanCount, false)
		require.NotZero(t, report.Flags&model.ReportRecordsDropped, name)
		require.Equal(t, test.isConfirmed, report.Flags&model.ReportSpansDropped != 0, name)
	}
}

func FuzzBreadcrumbs(f *testing.F) {
	f.Add(AppendEvent(nil, &model.Event{Kind: model.EventVisitEnd, VisitID: 1, Visit: model.Visit{CallID: 2, Caller: 3}, SpanCount: 300}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var breadcrumbs Breadcrumbs
		breadcrumbs.Merge(encoded)
		expected := breadcrumbs.AppendTo(nil)
		breadcrumbs.Load(expected)
		breadcrumbs.Merge(encoded)
		if actual := breadcrumbs.AppendTo(nil); !bytes.Equal(expected, actual) {
			t.Errorf("expected %x after a second merge, actual %x", expected, actual)
		}
	})
}

func TestLossLogCoversEveryInterval(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log LossLog
	var added []lossInterval
	for now := Time(1000); len(added) < 500; now += Time(random.IntN(100)) {
		latest := lossInterval{now - Time(random.IntN(30)), now, LossKind(random.IntN(3))}
		log.Add(latest.kind, latest.start, latest.end)
		added = append(added, latest)
		for _, expected := range added {
			if !log.IsValid() || !slices.ContainsFunc(log.getIntervals(), func(actual lossInterval) bool {
				return actual.kind == expected.kind && actual.start <= expected.start && actual.end >= expected.end
			}) {
				t.Fatalf("expected a valid log that covers %+v, actual %+v", expected, log.getIntervals())
			}
		}
	}
}

func TestFullLossLogKeepsRecentGaps(t *testing.T) {
	var log LossLog
	for end := Time(100); end <= 10_000; end += 100 {
		log.Add(LossDropped, end-10, end-5)
		log.Add(LossDropped, end-5, end)
	}
	expected := []model.LossInterval{
		{StartAge: 110, EndAge: 100, Reason: model.ReasonSpansDropped}, {StartAge: 10, Reason: model.ReasonSpansDropped},
	}
	if actual := log.AppendIntervals(nil, 10_000, true)[maxLossCount-2:]; !slices.Equal(expected, actual) {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}
