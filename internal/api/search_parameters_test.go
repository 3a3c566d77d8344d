package api

import (
	"context"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func (b *fakeBackend) ListEndPositions(context.Context) ([]int64, error) {
	return []int64{0, int64(100 * len(b.traces))}, nil
}

func TestJaegerSearchKeepsSpaceAndQuotes(t *testing.T) {
	backend := newFakeBackend()
	parameters := url.Values{"service": {" web"}, "operation": {"GET "}, "tags": {`{"payment.id":"\"v1\"","retrace.trigger":" "}`}}
	checkResponse(t, startServer(t, backend, "")+"/jaeger/api/traces?"+parameters.Encode(), 200, `"errors":null`)
	checkQuery(t, *backend.lastQuery.Load(), model.Query{Limit: defaultPageSize}, map[model.TermKind]string{
		model.TermService: " web", model.TermOperation: " web\x00GET ", model.TermTrigger: " ", model.TermAttribute: "payment.id\x00\"v1\"",
	})
}

func TestJaegerSearchRejectsUnknownAndRepeatedParameters(t *testing.T) {
	base := startServer(t, newFakeBackend(), "") + "/jaeger/api/traces?"
	checkResponse(t, base+"traceID=1", 400, "unknown parameter")
	checkResponse(t, base+"start=1&start=2", 400, "2 values")
	checkResponse(t, base+"service=%zz", 400, "escape")
}

func TestJaegerListsOperationsOfServiceWithPathSyntax(t *testing.T) {
	for _, service := range []string{"/cart", "a//b", "a/../b", "cart/"} {
		backend := newFakeBackend()
		backend.headers[0].Terms = model.AppendTerm(nil, model.TermOperation, service+"\x00add")
		checkResponse(t, startServer(t, backend, "")+"/jaeger/api/services/"+service+"/operations", 200, `"data":["add"]`)
	}
}

// overflowBackend has one trace, which matches only model.TermOverflow.
type overflowBackend struct{ *fakeBackend }

func (b overflowBackend) Search(_ context.Context, query model.Query) ([]model.TraceHeader, error) {
	if query.Terms.Contains(model.TermOverflow, nil) {
		return b.headers[:1], nil
	}
	return nil, nil
}

func TestJaegerSearchReturnsPossibleMatchesWithWarning(t *testing.T) {
	base := startServer(t, overflowBackend{newFakeBackend()}, "") + "/jaeger/api/traces?service=web"
	checkResponse(t, base+"&tag=payment.id:7", 200, `"total":1`, `"processID":"p1","warnings":["Possible match`)
	checkResponse(t, base, 200, `"total":0`)
}

func TestSpanSearchSkipsEmptyService(t *testing.T) {
	checkResponse(t, startServer(t, newFakeBackend(), "")+"/api/v1/traces?service=&service=cart&has_error=true", 200, `"traces":[]`)
}

func TestSlowestPagesIgnoreRevisionsAfterFirstPage(t *testing.T) {
	backend, revised, id := newFakeBackend(), newFakeBackend(), otlptest.NewTraceID(completeTrace)
	query := client.Query{Service: "shop/web", Order: client.OrderSlowest, Limit: 1}
	first, err := client.New(startServer(t, backend, ""), "").ListTraces(t.Context(), query)
	require.NoError(t, err)
	require.NotEqual(t, id, first.Traces[0].TraceID)

	revised.addTrace(completeTrace, nil, newTimedSpan("late", 3, 1, 0, 900))
	late := revised.traces[id].Revisions[0]
	late.Header.Revision = 2
	revised.traces[id] = model.StoredTrace{Revisions: []model.Revision{backend.traces[id].Revisions[0], late}}
	revised.headers, revised.traces[otlptest.NewTraceID(9)] = backend.headers, model.StoredTrace{}
	query.PageToken = first.NextPageToken
	second, err := client.New(startServer(t, revised, ""), "").ListTraces(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, second.Traces, 1)
	require.Equal(t, id, second.Traces[0].TraceID)
	require.Equal(t, []int64{0, 300}, revised.lastQuery.Load().EndPositions)
}
