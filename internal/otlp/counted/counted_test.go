package counted

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
)

func collectRecords(marker Marker, key *breadcrumb.Key) []Record {
	return slices.AppendSeq(slices.Collect(marker.RecordsBeforeSpans(key)), marker.RecordsAfterSpans(key))
}

func TestRoundTrip(t *testing.T) {
	key, id, parent := breadcrumb.NewKey("cluster"), model.TraceID{1}, [8]byte{2}
	expected := []Record{
		{LossAge: time.Second},
		{Event: model.Event{TraceID: id, Kind: model.EventVisitStart, VisitID: 3, Visit: model.Visit{Flags: model.VisitContinuation}}},
		{Event: model.Event{TraceID: id, Kind: model.EventVisitStart, VisitID: 4, Visit: model.Visit{ParentSpanID: parent, Flags: model.VisitRemoteParent}}},
		{Event: model.Event{TraceID: id, Kind: model.EventCall, Call: model.Call{ID: 5, SpanID: parent, Flags: model.CallMessage}}},
		{Event: model.Event{TraceID: id, Kind: model.EventVisitEnd, VisitID: 6, Visit: model.Visit{CallID: 7, Caller: 9, Flags: model.VisitMessage}, SpanCount: 12, CallCount: 1}},
	}
	encoder := NewEncoder(key)
	encoder.AddLoss(time.Second)
	for _, record := range expected[1:] {
		record.Event.Visit.ParentSpanID = parent
		encoder.AddEvent(&record.Event)
	}
	marker, _, err := FindMarker(encoder.AppendMarker(nil))
	require.NoError(t, err)
	require.Equal(t, expected, collectRecords(marker, key))
	require.Equal(t, model.Visit{ParentSpanID: parent, Flags: model.VisitRemoteParent | model.VisitMessage},
		collectRecords(marker, breadcrumb.NewKey("other"))[4].Event.Visit)

	request := make([]byte, 0, 1024)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		encoder.AddEvent(&expected[4].Event)
		encoder.AppendMarker(request)
	}))
}

func FuzzRecords(f *testing.F) {
	f.Add("E 0af7651916cd43dd8448eb211c80319c 00f067aa0ba902b7 root 2 2 1\nC 0af7651916cd43dd8448eb211c80319c 0000000000000000 b7ad6b7169203331 3\nL 99999999999999999\nX 1")
	f.Fuzz(func(t *testing.T, records string) {
		for _, record := range collectRecords(Marker{records: []byte(records)}, nil) {
			event := record.Event
			require.GreaterOrEqual(t, record.LossAge, time.Duration(0))
			require.True(t, event.Kind == 0 || event.TraceID != model.TraceID{} && (event.VisitID != 0 || event.Call.ID != 0), event)
		}
	})
}

// BenchmarkParseVisit parses the start, the call and the end of a linked visit.
func BenchmarkParseVisit(b *testing.B) {
	key := breadcrumb.NewKey("cluster")
	encoder := NewEncoder(key)
	visit := model.Event{TraceID: model.TraceID{1}, Kind: model.EventVisitStart, VisitID: 3, Visit: model.Visit{CallID: 7, Caller: 9, ParentSpanID: [8]byte{2}}}
	encoder.AddEvent(&visit)
	encoder.AddEvent(&model.Event{TraceID: visit.TraceID, Kind: model.EventCall, Call: model.Call{ID: 5, SpanID: [8]byte{4}}})
	visit.Kind = model.EventVisitEnd
	encoder.AddEvent(&visit)
	marker := Marker{records: encoder.records}
	for b.Loop() {
		for range marker.RecordsBeforeSpans(key) {
		}
		for range marker.RecordsAfterSpans(key) {
		}
	}
}
