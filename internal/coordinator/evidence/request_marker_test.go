package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestEachRequestMarkerExpectsItsOwnEntrySpan(t *testing.T) {
	spanID := [8]byte{7: 2}
	calls := []model.Call{{ID: 1, SpanID: spanID}, {ID: model.GetRequestMarkerID(spanID, 0), SpanID: spanID}, {ID: model.GetRequestMarkerID(spanID, 1), SpanID: spanID}}
	for name, test := range map[string]struct {
		report     model.Report
		traceState string
	}{
		"counted callees":                  {report: model.Report{Visits: []model.Visit{{CallID: 1, Caller: keyA}, {CallID: 1, Caller: keyA}}}},
		"stock callees":                    {model.Report{Flags: model.ReportHintSpans}, "retrace=" + clusterKey.Format(breadcrumb.Exact{ParentSpanID: spanID, CallID: 1, Caller: keyA})},
		"stock callees with no tracestate": {report: model.Report{Flags: model.ReportHintSpans}},
	} {
		t.Run(name, func(t *testing.T) {
			f, first, second := newFixture(), newSpan(3, 2, kindServer), newSpan(4, 2, kindServer)
			editedCopy := newSpan(3, 2, kindServer, otlptest.NewAttribute("region", "west"))
			for _, span := range []*tracepb.Span{first, second, editedCopy} {
				span.TraceState = test.traceState
			}
			f.deliverReport("a", model.Report{Visits: rootVisits, Calls: calls}, newSpan(1, 0, kindServer), newHTTPCall("ledger", ""), newSpan(5, 2, kindInternal))
			f.deliverReport("b", test.report, first, first, editedCopy)
			for range 2 {
				require.Equal(t, "a call_unresolved ledger span=2", f.formatMissing())
				f.storeAndRestore(t)
			}
			f.deliverReport("c", test.report, second)
			require.Empty(t, f.formatMissing())
		})
	}
}

func TestRequestMarkerOfADeclaredDestinationExpectsNoEntrySpan(t *testing.T) {
	f, spanID := newFixture(), [8]byte{7: 2}
	calls := []model.Call{{ID: 1, SpanID: spanID}, {ID: model.GetRequestMarkerID(spanID, 0), SpanID: spanID}}
	f.deliverReport("a", model.Report{Visits: rootVisits, Calls: calls}, newSpan(1, 0, kindServer), newHTTPCall("api.partner.example", ""))
	require.Empty(t, f.formatMissing())
}
