package sdk_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/internal/model"
)

// The tests of this file are the evidence for known issues that no rule of the coordinator can fix. Each runs a whole request, and
// a partial one with a further callee whose spans are lost. Both must leave the same records.

// callLostService sends headers to a service that records a span and never exports it. It reports no request to the hooks of httptrace.
func callLostService(t *testing.T, headers http.Header) {
	lostSpans := tracetest.NewSpanRecorder()
	provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(lostSpans))
	server := startHTTPServer(t, otelhttp.NewHandler(http.HandlerFunc(respondEmpty), "serve",
		otelhttp.WithTracerProvider(provider), otelhttp.WithPropagators(propagation.TraceContext{})))
	require.NoError(t, sendRequest(t.Context(), baseTransportFunc(func(request *http.Request) (*http.Response, error) {
		request.Header = headers.Clone()
		return server.Client().Transport.RoundTrip(request)
	}), server))
	server.Close()
	require.True(t, lostSpans.Ended()[0].Parent().IsRemote())
}

func injectHeaders(ctx context.Context, propagator propagation.TextMapPropagator) http.Header {
	headers := http.Header{}
	propagator.Inject(ctx, propagation.HeaderCarrier(headers))
	return headers
}

// formatEvents replaces each random ID with the index of its first occurrence.
func formatEvents(events []model.Event) (lines []string) {
	indexes := map[any]int{}
	getIndex := func(id any) int {
		if _, found := indexes[id]; !found {
			indexes[id] = len(indexes)
		}
		return indexes[id]
	}
	for _, event := range events {
		visit, call := event.Visit, event.Call
		lines = append(lines, fmt.Sprint(event.Kind, getIndex(event.VisitID), event.SpanCount, event.CallCount,
			getIndex(visit.CallID), visit.Caller, getIndex(visit.ParentSpanID), visit.Flags, getIndex(call.ID), call.Callee, getIndex(call.SpanID), call.Flags))
	}
	return lines
}

func TestWholeAndPartialRequestsOfTheLibraryHaveEqualEvents(t *testing.T) {
	server := startHTTPServer(t, http.HandlerFunc(respondEmpty))
	for name, runRequest := range map[string]func(ctx context.Context, h host, send func(http.Header)){
		"other propagator": func(ctx context.Context, _ host, send func(http.Header)) {
			send(injectHeaders(ctx, propagation.TraceContext{}))
		},
		"injection before an instrumented client": func(ctx context.Context, h host, send func(http.Header)) {
			headers := injectHeaders(ctx, h.Propagator())
			send(headers)
			ctx, child := h.tracer.Start(ctx, "GET", trace.WithSpanKind(trace.SpanKindClient))
			h.Propagator().Inject(ctx, propagation.HeaderCarrier(headers))
			child.End()
		},
		"internal span with a declared address": func(ctx context.Context, h host, send func(http.Header)) {
			ctx, span := h.tracer.Start(ctx, "pay", trace.WithAttributes(attribute.String("server.address", "bank.example")))
			send(injectHeaders(ctx, h.Propagator()))
			span.End()
		},
		"injection below stock otelhttp": func(ctx context.Context, h host, send func(http.Header)) {
			base := baseTransportFunc(func(request *http.Request) (*http.Response, error) {
				send(request.Header)
				return injectingTransport{server.Client().Transport, h.Propagator()}.RoundTrip(request)
			})
			require.NoError(t, sendRequest(ctx, otelhttp.NewTransport(base, h.getStockOptions()...), server))
		},
	} {
		recordEvents := func(send func(http.Header)) []string {
			h := startHost(t, "caller")
			ctx, root := h.tracer.Start(t.Context(), "serve", trace.WithSpanKind(trace.SpanKindServer))
			runRequest(ctx, h, send)
			root.End()
			return formatEvents(h.agent.WaitForVisits().Events)
		}
		require.Equal(t, recordEvents(func(http.Header) {}), recordEvents(func(headers http.Header) { callLostService(t, headers) }), name)
	}
}

type sequentialIDGenerator struct{ spanCount byte }

func (g *sequentialIDGenerator) NewIDs(ctx context.Context) (trace.TraceID, trace.SpanID) {
	return trace.TraceID{1}, g.NewSpanID(ctx, trace.TraceID{1})
}

func (g *sequentialIDGenerator) NewSpanID(context.Context, trace.TraceID) trace.SpanID {
	g.spanCount++
	return trace.SpanID{g.spanCount}
}

func TestWholeAndPartialNestedCallsOfAStockSDKHaveEqualSpans(t *testing.T) {
	ledger, timestamp := attribute.String("server.address", "ledger"), trace.WithTimestamp(time.Unix(1, 0))
	for name, attributes := range map[string]struct{ outer, inner attribute.KeyValue }{
		"same address":             {ledger, ledger},
		"alias":                    {ledger, attribute.String("server.address", "192.0.2.1")},
		"wrapper of a database":    {attribute.String("order.id", "17"), attribute.String("db.system.name", "redis")},
		"gRPC with no destination": {ledger, attribute.String("rpc.system", "grpc")},
	} {
		recordSpans := func(isPartial bool) tracetest.SpanStubs {
			exporter := tracetest.NewInMemoryExporter()
			tracer := sdktrace.NewTracerProvider(sdktrace.WithSyncer(exporter), sdktrace.WithIDGenerator(new(sequentialIDGenerator))).Tracer("test")
			ctx, outer := tracer.Start(t.Context(), "outer", timestamp, trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(attributes.outer))
			_, inner := tracer.Start(ctx, "inner", timestamp, trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(attributes.inner))
			if inner.End(timestamp); isPartial {
				callLostService(t, injectHeaders(ctx, propagation.TraceContext{}))
			}
			outer.End(timestamp)
			return exporter.GetSpans()
		}
		require.Equal(t, recordSpans(false), recordSpans(true), name)
	}
}
