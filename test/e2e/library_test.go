package e2e

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/demo"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func connectLibrary(t *testing.T, agent *localcluster.Node, options ...sdk.Option) *sdk.Provider {
	provider := sdk.NewProvider(append([]sdk.Option{sdk.WithSocketPath(agent.SocketPath), sdk.WithServiceName("service-on-" + agent.Host)}, options...)...)
	t.Cleanup(func() { _ = provider.Shutdown(t.Context()) })
	require.NoError(t, provider.WaitUntilConnected(newWaitContext(t)))
	return provider
}

func startHTTPService(t *testing.T, handler http.Handler) *url.URL {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
}

// sendTracedRequest calls destination under a new root span.
func sendTracedRequest(t *testing.T, provider oteltrace.TracerProvider, transport http.RoundTripper, destination *url.URL) client.TraceID {
	ctx, root := provider.Tracer("test").Start(t.Context(), "root")
	defer root.End()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, destination.String(), nil)
	require.NoError(t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return client.TraceID(root.SpanContext().TraceID())
}

func TestStockGoSDKOnDifferentAgentsGivesCompleteTrace(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(4)})
	startSDK := func(service string, exportClient otlptrace.Client) (*sdktrace.TracerProvider, []otelhttp.Option) {
		exporter, err := otlptrace.New(t.Context(), exportClient)
		require.NoError(t, err)
		provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter, sdktrace.WithBatchTimeout(time.Second)),
			sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", service))))
		t.Cleanup(func() { require.NoError(t, provider.Shutdown(context.Background())) })
		return provider, []otelhttp.Option{otelhttp.WithTracerProvider(provider), otelhttp.WithPropagators(propagation.TraceContext{})}
	}
	checkout, checkoutOptions := startSDK("checkout", otlptracegrpc.NewClient(otlptracegrpc.WithEndpoint(cluster.Agents[0].GRPCAddress), otlptracegrpc.WithInsecure()))
	_, paymentsOptions := startSDK("payments", otlptracehttp.NewClient(otlptracehttp.WithEndpointURL(cluster.Agents[1].HTTPURL+"/v1/traces")))
	_, ledgerOptions := startSDK("ledger", otlptracegrpc.NewClient(
		otlptracegrpc.WithEndpoint(cluster.Agents[2].GRPCAddress), otlptracegrpc.WithInsecure(), otlptracegrpc.WithCompressor("gzip")))

	payments := httputil.NewSingleHostReverseProxy(startHTTPService(t, otelhttp.NewHandler(http.NotFoundHandler(), "post", ledgerOptions...)))
	payments.Transport = otelhttp.NewTransport(&http.Transport{}, paymentsOptions...)
	paymentsURL := startHTTPService(t, otelhttp.NewHandler(payments, "charge", paymentsOptions...))
	id := sendTracedRequest(t, checkout, otelhttp.NewTransport(&http.Transport{}, checkoutOptions...), paymentsURL)

	triggerTrace(t, cluster.Agents[2], id, "slow") // Before the SDKs export their batches.
	requireCompleteOnHosts(t, waitForTrace(t, cluster.Coordinators[0], id), "inferred", map[string]int{"agent-0": 2, "agent-1": 2, "agent-2": 1})
}

func TestDemoTracesAreExactAndNeedNoBroadcast(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(5)})
	expectedSpanCounts := map[string]map[string]int{
		"slow":           {"agent-0": 3, "agent-1": 5, "agent-2": 4, "agent-3": 2, "agent-4": 3},
		"payment_failed": {"agent-0": 3, "agent-1": 4, "agent-2": 3, "agent-3": 2},
	}
	ctx, cancel := context.WithCancel(newWaitContext(t))
	defer cancel()
	options := demo.Options{OnTrigger: func(trigger demo.Trigger) {
		trace, err := cluster.Coordinators[0].Client.WaitForTrace(ctx, trigger.TraceID)
		if ctx.Err() != nil {
			return
		}
		if err := errors.Join(trigger.Err, err); err != nil || trace.Status != client.StatusComplete || trace.Evidence != "exact" {
			t.Errorf("expected a complete and exact trace, actual %+v and error %v", trace, err)
			cancel()
			return
		}
		// On a busy machine any request can be slow, and a late response can cause a broadcast.
		if !trace.Broadcast && maps.Equal(expectedSpanCounts[trigger.Name], getSpanCounts(trace)) {
			delete(expectedSpanCounts, trigger.Name)
		}
		if len(expectedSpanCounts) == 0 {
			cancel()
		}
	}}
	for _, agent := range cluster.Agents {
		options.SocketPaths = append(options.SocketPaths, agent.SocketPath)
	}
	require.NoError(t, demo.Run(ctx, options))
	if len(expectedSpanCounts) > 0 {
		t.Fatalf("no trace without a broadcast had these spans: %v", expectedSpanCounts)
	}
}

func TestLibraryTraceIncludesHostOfProxyRetry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(3)})
	startBackend := func(agent *localcluster.Node) http.Handler {
		return httputil.NewSingleHostReverseProxy(startHTTPService(t, retracehttp.NewHandler(connectLibrary(t, agent), http.NotFoundHandler(), "serve")))
	}
	first, second := startBackend(cluster.Agents[1]), startBackend(cluster.Agents[2])
	proxyURL := startHTTPService(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		first.ServeHTTP(httptest.NewRecorder(), request) // The caller never sees this attempt.
		second.ServeHTTP(writer, request)
	}))
	caller := connectLibrary(t, cluster.Agents[0])
	id := sendTracedRequest(t, caller, retracehttp.NewTransport(caller, &http.Transport{}), proxyURL)
	triggerTrace(t, cluster.Agents[0], id, "slow")
	requireCompleteOnHosts(t, waitForTrace(t, cluster.Coordinators[0], id), "exact", map[string]int{"agent-0": 2, "agent-1": 1, "agent-2": 1})
}

// recordLargeTrace records a root and childCount children of 1 MiB each, and returns the root's context.
func recordLargeTrace(t *testing.T, provider *sdk.Provider, childCount int) (context.Context, client.TraceID) {
	ctx, root := provider.Tracer("test").Start(t.Context(), "root")
	defer root.End()
	for range childCount {
		_, child := provider.Tracer("test").Start(ctx, "child", oteltrace.WithAttributes(attribute.String("body", strings.Repeat("x", 1<<20))))
		child.End()
	}
	return ctx, client.TraceID(root.SpanContext().TraceID())
}

func TestLibraryLosesNothingWhileAgentIsDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	agent := cluster.Agents[0]
	provider := connectLibrary(t, agent)
	agent.Kill()
	ctx, id := recordLargeTrace(t, provider, 3)
	require.NoError(t, agent.Start())
	testutil.WaitForSuccess(t, func() error { return provider.Trigger(ctx, "slow") })
	trace := waitForTrace(t, cluster.Coordinators[0], id)
	require.Equal(t, "exact", trace.Evidence)
	require.Equal(t, map[string]int{"agent-0": 4}, getSpanCounts(trace))
	// A stock SDK may have sent its first span while the OTLP ports were closed.
	require.Equal(t, client.StatusIncomplete, trace.Status)
	requireOnlyUnverified(t, trace, "agent-0 spans_dropped")
}

func TestLibraryDropMakesTraceIncomplete(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	_, id := recordLargeTrace(t, connectLibrary(t, cluster.Agents[0], sdk.WithBacklogBytes(0)), 1)
	triggerTrace(t, cluster.Agents[0], id, "slow")
	trace := waitForTrace(t, cluster.Coordinators[0], id)
	requireTrace(t, trace, client.StatusIncomplete, "root")
	if missing := trace.Missing[0]; missing.Host != "agent-0" || missing.Reason != "spans_dropped" {
		t.Fatalf("expected spans_dropped on agent-0, actual %+v", trace.Missing)
	}
}

func TestCallToUntracedServer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	destination := startHTTPService(t, http.NotFoundHandler())
	collectTrace := func(options ...sdk.Option) *client.Trace {
		caller := connectLibrary(t, cluster.Agents[0], options...)
		id := sendTracedRequest(t, caller, retracehttp.NewTransport(caller, &http.Transport{}), destination)
		triggerTrace(t, cluster.Agents[0], id, "slow")
		return waitForTrace(t, cluster.Coordinators[0], id)
	}
	expectedSpanCounts := map[string]int{"agent-0": 2}
	requireCompleteOnHosts(t, collectTrace(sdk.WithExternalDestinations(destination.Host)), "exact", expectedSpanCounts)
	undeclared := collectTrace()
	require.Equal(t, expectedSpanCounts, getSpanCounts(undeclared))
	require.Len(t, undeclared.Missing, 1)
	require.Equal(t, "agent-0 call_unresolved", undeclared.Missing[0].Host+" "+undeclared.Missing[0].Reason)
}
