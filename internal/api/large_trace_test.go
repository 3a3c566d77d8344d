package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/api/jaegerjson"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const eventTrace, oversizedTrace, newestTrace = 10, 11, 12

// oversizedTraceBackend has no memory for oversizedTrace.
type oversizedTraceBackend struct{ *fakeBackend }

func (b oversizedTraceBackend) ForEachTrace(ctx context.Context, ids []model.TraceID, visit func(model.TraceID, model.StoredTrace) error) error {
	return b.fakeBackend.ForEachTrace(ctx, ids, func(id model.TraceID, stored model.StoredTrace) error {
		if id == otlptest.NewTraceID(oversizedTrace) {
			return &model.TraceMemoryError{TraceID: id, Cause: budget.ErrExhausted}
		}
		return visit(id, stored)
	})
}

// startServerWithLargeTraces returns the base URL. The 100 KB of eventTrace need 32 MB for their conversion.
func startServerWithLargeTraces(t *testing.T, limitBytes int64) string {
	backend, span := newFakeBackend(), newSpan("events", 1, 0)
	span.Events = slices.Repeat([]*tracepb.Span_Event{{}}, 50_000)
	backend.addTrace(eventTrace, nil, span)
	backend.addTrace(oversizedTrace, nil, newSpan("oversized", 1, 0))
	backend.addTrace(newestTrace, nil, newSpan("newest", 1, 0))
	dependencies := Dependencies{Backend: oversizedTraceBackend{backend}, Metrics: prometheus.NewRegistry(), Budget: budget.New(limitBytes)}
	server := httptest.NewServer(newHandler(dependencies, new(httpapi.Guard)))
	t.Cleanup(server.Close)
	return server.URL
}

func TestConversionOfManyElementsReservesItsMemory(t *testing.T) {
	smallURL, largeURL, id := startServerWithLargeTraces(t, 32<<20), startServerWithLargeTraces(t, 1<<40), otlptest.NewTraceID(eventTrace).String()
	for _, path := range []string{"/api/v1/traces/", "/jaeger/api/traces/", "/tempo/api/traces/", "/tempo/api/v2/traces/"} {
		checkResponse(t, smallURL+path+id, http.StatusTooManyRequests, id, "--memory-limit")
		checkResponse(t, smallURL+path+otlptest.NewTraceID(newestTrace).String(), http.StatusOK, "newest")
	}
	checkResponse(t, smallURL+"/api/v1/traces/"+id+"?spans=false", http.StatusOK, id)
	checkResponse(t, largeURL+"/tempo/api/traces/"+id, http.StatusOK, "events")
}

func TestJaegerSearchListsATraceThatDoesNotFitInMemory(t *testing.T) {
	status, body := getResponse(t, startServerWithLargeTraces(t, 32<<20)+"/jaeger/api/traces", "*/*")
	require.Equal(t, http.StatusOK, status, "%.200s", body)
	var response struct {
		Data  []struct{ Spans []jaegerjson.Span }
		Total int
	}
	require.NoError(t, json.Unmarshal(body, &response))
	var names []string
	for _, trace := range response.Data {
		names = append(names, trace.Spans[0].OperationName)
	}
	require.Equal(t, []string{"newest", "retrace.status", "retrace.status", "checkout", "checkout"}, names)
	require.Equal(t, len(names), response.Total)
	for index, number := range []int{oversizedTrace, eventTrace} {
		span := response.Data[index+1].Spans[0]
		require.Equal(t, otlptest.NewTraceID(number).String(), span.TraceID)
		require.Contains(t, span.Warnings[0], budget.ErrExhausted.Error())
	}
}
