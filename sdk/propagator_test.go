package sdk_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracegrpc"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

const remoteTraceParent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

var remoteSpanID = [8]byte{0x00, 0xf0, 0x67, 0xaa, 0x0b, 0xa9, 0x02, 0xb7}

func serveRequest(handler http.Handler, traceState ...string) http.Header {
	request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header = http.Header{"Traceparent": {remoteTraceParent}, "Tracestate": traceState}
	handler.ServeHTTP(recorder, request)
	return recorder.Header()
}

func TestUnverifiedBreadcrumbGivesUnlinkedVisitAndRevealsNoHost(t *testing.T) {
	for value, expected := range map[string]model.Visit{
		breadcrumb.NewKey("other-cluster").Format(breadcrumb.Exact{ParentSpanID: remoteSpanID, CallID: 7, Caller: 9}): {},
		"1:00f067aa0ba902b7:0000000000000007:0000000000000009":                                                        {CallID: 7, Caller: 9},
	} {
		h := startHost(t, "edge")
		require.Empty(t, serveRequest(retracehttp.NewHandler(h.Provider, http.HandlerFunc(respondEmpty), "serve"), "retrace="+value))
		expected.ParentSpanID, expected.Flags = remoteSpanID, model.VisitRemoteParent
		h.checkVisits(t, expected)
	}
}

func TestServersRemoveInboundBreadcrumb(t *testing.T) {
	h := startHost(t, "host")
	var actual []string
	record := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { actual = request.Header["Tracestate"] })
	for name, handler := range map[string]http.Handler{
		"wrapped":   retracehttp.NewHandler(h.Provider, record, "serve"),
		"filtered":  retracehttp.NewHandler(h.Provider, record, "serve", otelhttp.WithFilter(func(*http.Request) bool { return false })),
		"unwrapped": otelhttp.NewHandler(record, "serve", h.getStockOptions()...),
	} {
		serveRequest(handler, "a=1,retrace=web-1", "b=2")
		require.Equal(t, []string{"a=1,b=2"}, actual, name)
	}
	interceptor := grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		actual = metadata.ValueFromIncomingContext(ctx, "tracestate")
		return handler(ctx, request)
	})
	unwrapped := grpc.StatsHandler(otelgrpc.NewServerHandler(otelgrpc.WithTracerProvider(h.Provider), otelgrpc.WithPropagators(h.Propagator())))
	for _, options := range [][]grpc.ServerOption{retracegrpc.NewServerOptions(h.Provider), {unwrapped}} {
		callGRPC(t, append(options, interceptor), retracegrpc.NewDialOptions(h.Provider), 0)
		require.Empty(t, actual)
	}
}

type readOnlyCarrier struct{ propagation.MapCarrier }

func (readOnlyCarrier) Set(string, string) { panic("read-only") }

func TestExtractRemovesBreadcrumbOrMarksVisit(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	carrier := caller.injectContext(caller.recordSpan(t.Context()))
	callee.recordSpan(callee.Propagator().Extract(t.Context(), readOnlyCarrier{carrier}))
	callee.recordSpan(callee.Propagator().Extract(t.Context(), carrier))
	require.Empty(t, carrier["tracestate"])
	id := caller.checkCalls(t, messageCall)[0].ID
	callee.checkVisits(t, model.Visit{CallID: id, Caller: caller.GetHost(), Flags: model.VisitMessage | model.VisitKeepsBreadcrumb},
		model.Visit{CallID: id, Caller: caller.GetHost(), Flags: model.VisitMessage})
}

// A stock callee must export exactly the traces that it would export behind a stock caller with the same sampler.
func TestSampledFlagMatchesStockSDK(t *testing.T) {
	t.Setenv("OTEL_TRACES_SAMPLER_ARG", "0.5")
	for _, name := range []string{"parentbased_always_on", "parentbased_always_off", "parentbased_traceidratio", "always_on", "always_off", "traceidratio"} {
		t.Setenv("OTEL_TRACES_SAMPLER", name)
		h, stock := startHost(t, "host"), sdktrace.NewTracerProvider().Tracer("stock")
		for index := range 60 {
			// A parent with no span ID gives both SDKs the same trace ID for a root span.
			parent := trace.SpanContextConfig{TraceID: trace.TraceID{0: 1, 8: byte(index * 4)}, Remote: true}
			if index%3 > 0 {
				parent.SpanID, parent.TraceFlags = remoteSpanID, trace.TraceFlags(index%3-1)
			}
			ctx := trace.ContextWithSpanContext(t.Context(), trace.NewSpanContext(parent))
			_, expected := stock.Start(ctx, "span")
			actual := strings.HasSuffix(h.injectContext(h.recordSpan(ctx))["traceparent"], "-01")
			require.Equal(t, expected.SpanContext().IsSampled(), actual, "%s with the parent %v", name, parent)
		}
		h.agent.WaitForSpans(60)
	}
	h := startHost(t, "host", sdk.WithSampler(sdktrace.NeverSample()))
	require.False(t, trace.SpanContextFromContext(h.recordSpan(t.Context())).IsSampled())
}

func TestClusterSettingsReachRunningProvider(t *testing.T) {
	h := startHost(t, "host")
	h.agent.Server.SetPropagation(breadcrumb.Propagation{Key: breadcrumb.NewKey(queuetest.ClusterID), ExternalAddresses: regexp.MustCompile(`^partner:443$`)})
	sendsBreadcrumb := func(destination string) bool {
		ctx, call := h.TrackCall(h.recordSpan(t.Context()), destination)
		defer call.Finish(nil)
		return h.injectContext(ctx)["tracestate"] != ""
	}
	testutil.WaitUntil(t, "the destination is external", func() bool { return !sendsBreadcrumb("Partner:443") })
	require.True(t, sendsBreadcrumb("ledger:443"))
}

func TestPropagatorsVariable(t *testing.T) {
	for names, expected := range map[string][]string{
		"tracecontext, B3": {"traceparent", "tracestate", "b3"},
		"jaeger,unknown":   {"uber-trace-id"},
		"none":             {},
	} {
		t.Setenv("OTEL_PROPAGATORS", names)
		caller, callee := startHost(t, "caller"), startHost(t, "callee")
		ctx := caller.recordSpan(t.Context())
		carrier := caller.injectContext(ctx)
		require.ElementsMatch(t, expected, carrier.Keys())
		callee.recordSpan(callee.Propagator().Extract(t.Context(), carrier))
		call := caller.checkCalls(t, model.Call{Flags: model.CallMessage})[0]
		require.EqualValues(t, trace.SpanContextFromContext(ctx).SpanID(), call.SpanID)
		callee.checkVisits(t, map[int]model.Visit{
			3: {CallID: call.ID, Caller: caller.GetHost(), Flags: model.VisitMessage},
			1: {ParentSpanID: call.SpanID, Flags: model.VisitRemoteParent},
			0: {Flags: model.VisitRoot},
		}[len(expected)])
	}
}

func TestDisabledProviderOnlyPropagates(t *testing.T) {
	t.Setenv("OTEL_SDK_DISABLED", "TRUE")
	h := startHost(t, "host")
	ctx := h.recordSpan(h.Propagator().Extract(t.Context(), propagation.MapCarrier{"traceparent": remoteTraceParent, "tracestate": "retrace=web-1,a=1"}))
	require.Equal(t, propagation.MapCarrier{"traceparent": remoteTraceParent, "tracestate": "a=1"}, h.injectContext(ctx))
	require.NoError(t, h.callHTTP(ctx, h.serveHTTP(t, respondEmpty)))
	visit := h.StartRootVisit(sdk.TraceID{1})
	visit.WriteSpan([]byte("span"))
	visit.End()
	require.ErrorIs(t, h.Trigger(ctx, "slow"), sdk.ErrDisabled)
	require.NoError(t, h.Shutdown(t.Context()))
	require.Zero(t, h.agent.Server.GetStats().QueueCount)
}
