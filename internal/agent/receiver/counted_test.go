package receiver

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpjson"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func getTestKey() *breadcrumb.Key { return breadcrumb.NewKey("test-cluster") }

func (sink *recordingSink) AddEvents(events []model.Event) error {
	for _, event := range events {
		sink.calls = append(sink.calls, []string{"start", "call", "end"}[event.Kind-1])
	}
	return nil
}

func (sink *recordingSink) RecordDrop(since time.Duration) error {
	sink.calls = append(sink.calls, fmt.Sprint("drop ", since))
	return nil
}

func (sink *recordingSink) RecordOverflow(since time.Duration) error {
	sink.calls = append(sink.calls, fmt.Sprint("overflow ", since))
	return nil
}

func (sink *recordingSink) RecordWatermark(watermark counted.Watermark) {
	if watermark.Time != 0 {
		sink.calls = append(sink.calls, fmt.Sprint("watermark ", watermark.Time))
	}
}

func (sink *recordingSink) recordCountedSpans(spans []Span) {
	for _, span := range spans {
		if span.Input == model.InputPlugin {
			sink.calls, sink.spans = append(sink.calls, "span "+string(span.Fields.Name)), append(sink.spans, bytes.Clone(span.Data))
		}
	}
}

func exportAll(t *testing.T, isJSON bool, requests ...[]byte) (sink *recordingSink, last exportResponse) {
	sink = new(recordingSink)
	receiver := New(sink, getTestKey, bytesize.GB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	for _, request := range requests {
		var err error
		if isJSON {
			request, err = otlpjson.ConvertToJSON(request)
			require.NoError(t, err)
		}
		last, err = receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: -1, isJSON: isJSON})
		require.NoError(t, err)
	}
	return sink, last
}

func newMarker(encoder *counted.Encoder) []byte {
	event := model.Event{TraceID: otlptest.NewTraceID(1), VisitID: 1, Visit: model.Visit{Flags: model.VisitRoot}, Call: model.Call{ID: 1, SpanID: [8]byte{1}}}
	for _, event.Kind = range []model.EventKind{model.EventVisitStart, model.EventCall, model.EventVisitEnd} {
		encoder.AddEvent(&event)
	}
	return encoder.AppendMarker(nil)
}

func newRequest(spanName string) []byte {
	return otlptest.NewRequest("service", otlptest.Marshal(otlptest.NewSpan(1, spanName)))
}

func TestCountedRequestIsStoredOnceWithEndsLast(t *testing.T) {
	for _, isJSON := range []bool{false, true} {
		encoder := counted.NewEncoder(nil)
		first := slices.Concat(newRequest("a"), newMarker(encoder), newRequest("b"))
		encoder.AddLoss(3 * time.Second)
		encoder.AddWatermark(4 * time.Second)
		sink, _ := exportAll(t, isJSON, first, first, newRequest("stock"), encoder.AppendMarker(nil), counted.NewEncoder(nil).AppendMarker(newRequest("c")))
		require.Equal(t, []string{"start", "call", "span a", "span b", "end", "overflow 3s", "watermark 4s", "span c"}, sink.calls)
		require.Equal(t, effects{SpanCount: 4}, sink.effects)
	}
}

func TestCountedSpanLosesOnlyItsBreadcrumbs(t *testing.T) {
	newSpan := func(own, linked string) []byte {
		span := otlptest.NewSpan(1, "span", otlptest.NewAttribute("text", "retrace=kept"))
		span.TraceState, span.Flags = own, 1
		span.Links = []*tracepb.Span_Link{{TraceId: span.TraceId, SpanId: span.SpanId, TraceState: linked, Attributes: span.Attributes}}
		return otlptest.Marshal(span)
	}
	member := "retrace=" + getTestKey().Format(breadcrumb.Exact{Caller: 1})
	request := otlptest.NewRequest("service", newSpan(member, "a=1,"+member), newSpan(member+",b=2", member))
	sink, _ := exportAll(t, false, counted.NewEncoder(nil).AppendMarker(request))
	require.Equal(t, [][]byte{newSpan("", "a=1"), newSpan("b=2", "")}, sink.spans)
}

func TestUnknownMarkerVersionLeavesSpansUncounted(t *testing.T) {
	sink, response := exportAll(t, false, append(newRequest("a"), bytes.Replace(newMarker(counted.NewEncoder(nil)), []byte("H 1"), []byte("H 9"), 1)...))
	require.ErrorContains(t, response.firstCause, `expected "H 1 PROCESS SEQUENCE"`)
	require.Equal(t, effects{SpanCount: 1}, sink.effects)
	require.Empty(t, sink.calls)
}

func TestMalformedRecordIsAnUnconfirmedLoss(t *testing.T) {
	marker := bytes.Replace(newMarker(counted.NewEncoder(nil)), []byte("root"), []byte("ROOT"), 1)
	sink, _ := exportAll(t, false, bytes.Replace(marker, []byte("C 00"), []byte("C xx"), 1))
	require.Equal(t, []string{"drop 1s", "end"}, sink.calls)
	require.Equal(t, effects{IsRefused: true}, sink.effects)
}
