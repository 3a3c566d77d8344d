package api

import (
	"context"
	"net/url"
	"testing"
	"time"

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
		model.TermService: " web", model.TermTrigger: " ",
	})
	require.Contains(t, backend.lastSearch.Load().Queries[0], `{ name = "GET " && resource.service.name = " web" && ((.payment.id = "\"v1\"" ||`)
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

func TestSpanSearchSkipsEmptyService(t *testing.T) {
	checkResponse(t, startServer(t, newFakeBackend(), "")+"/api/v1/traces?service=&service=cart&has_error=true", 200, `"traces":[]`)
}

func TestSlowestPagesKeepEndPositionsOfFirstPage(t *testing.T) {
	backend := newFakeBackend()
	api, query := client.New(startServer(t, backend, ""), ""), client.Query{Service: "shop/web", Order: client.OrderSlowest, Limit: 1}
	for id, stored := range backend.traces {
		for index := range stored.Revisions {
			backend.traces[id].Revisions[index].Header.EndUnixNano += uint64(time.Second) // The trace is no shorter than its spans.
		}
	}
	first, err := api.ListTraces(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, otlptest.NewTraceID(incompleteTrace), first.Traces[0].TraceID)

	backend.traces[otlptest.NewTraceID(9)] = model.StoredTrace{}
	query.PageToken = first.NextPageToken
	second, err := api.ListTraces(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, second.Traces, 1)
	require.Equal(t, otlptest.NewTraceID(completeTrace), second.Traces[0].TraceID)
	require.Equal(t, []int64{0, 300}, backend.lastQuery.Load().EndPositions)
}
