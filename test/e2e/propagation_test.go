package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/otel/propagation"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func TestReleasedLibraryBetweenCurrentOnesGivesExactTrace(t *testing.T) {
	t.Parallel()
	binary := testutil.BuildWithRelease(t, "testdata/releasedproxy")
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(3)})
	backend := startHTTPService(t, retracehttp.NewHandler(connectLibrary(t, cluster.Agents[2]), http.NotFoundHandler(), "serve"))
	service := exec.CommandContext(t.Context(), binary, cluster.Agents[1].SocketPath, backend.Host)
	output, err := service.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, service.Start())
	t.Cleanup(func() { _ = service.Wait() })
	proxy := &url.URL{Scheme: "http"}
	_, err = fmt.Fscan(output, &proxy.Host)
	require.NoError(t, err)

	caller := connectLibrary(t, cluster.Agents[0])
	for _, origin := range cluster.Agents {
		id := sendTracedRequest(t, caller, retracehttp.NewTransport(caller, &http.Transport{}), proxy)
		triggerTrace(t, origin, id, "slow")
		requireCompleteOnHosts(t, waitForTrace(t, cluster.Coordinators[0], id), "exact", map[string]int{"agent-0": 2, "agent-1": 2, "agent-2": 1})
	}
}

// The middle service follows docs/formats/counted-visits.md and uses no package of Retrace.
func TestCountedVisitBetweenLibrariesGivesExactTrace(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(3)})
	backend := startHTTPService(t, retracehttp.NewHandler(connectLibrary(t, cluster.Agents[2]), http.NotFoundHandler(), "serve"))
	parents := make(chan oteltrace.SpanContext, 1)
	middle := startHTTPService(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		parents <- oteltrace.SpanContextFromContext(propagation.TraceContext{}.Extract(t.Context(), propagation.HeaderCarrier(request.Header)))
	}))
	caller := connectLibrary(t, cluster.Agents[0])
	id, parent := sendTracedRequest(t, caller, retracehttp.NewTransport(caller, &http.Transport{}), middle), <-parents

	var answer struct{ Token string }
	_, body := sendRequest(t, http.MethodGet, cluster.Agents[1].HTTPURL+"/api/v1/propagation", nil)
	require.NoError(t, json.Unmarshal(body, &answer))
	expand := strings.NewReplacer("TRACE", id.String(), "PARENT", parent.SpanID().String(), "BREADCRUMB", parent.TraceState().Get("retrace"),
		"VISIT", newSpanID(1).String(), "SPAN", newSpanID(2).String(), "CALL", newSpanID(3).String(), "TOKEN", answer.Token).Replace
	sendRequest(t, http.MethodGet, backend.String(), nil, "traceparent", expand("00-TRACE-SPAN-01"), "tracestate", expand("retrace=2:SPAN:CALL:TOKEN"))
	traces := buildTraces(id, "middle", testSpan{name: "client", id: 2, parentID: 1}, testSpan{name: "server", id: 1, customize: func(span ptrace.Span) {
		span.SetParentSpanID(pcommon.SpanID(parent.SpanID()))
		span.TraceState().FromRaw(parent.TraceState().String())
	}})
	marker := buildTraces(newTraceID(), "middle", testSpan{id: 1, customize: func(span ptrace.Span) {
		span.Attributes().PutStr("retrace.records", expand("H 1 VISIT 1\nS TRACE VISIT PARENT 2 BREADCRUMB\nC TRACE CALL SPAN 3\nE TRACE VISIT PARENT 2 2 1 BREADCRUMB\n"))
	}}).ResourceSpans()
	marker.At(0).ScopeSpans().At(0).Scope().SetName("retrace.visits")
	marker.MoveAndAppendTo(traces.ResourceSpans())
	sendTraces(t, cluster.Agents[1], traces)
	sendTraces(t, cluster.Agents[1], traces) // A retry.

	triggerTrace(t, cluster.Agents[0], id, "slow")
	trace := waitForTrace(t, cluster.Coordinators[0], id)
	requireCompleteOnHosts(t, trace, "exact", map[string]int{"agent-0": 2, "agent-1": 2, "agent-2": 1})
	require.NotContains(t, string(trace.ResourceSpans), "retrace=")
}

// net/http repeats a GET that fails on a reused connection, and reports only that the second attempt was refused.
func TestRefusedRetryDoesNotHideTheFirstCallee(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(1)})
	var requestCount atomic.Int32
	callee := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if requestCount.Add(1) == 2 { // The process dies before it has exported the span of this request.
			panic(http.ErrAbortHandler)
		}
	}))
	defer callee.Close()
	// Closing the listener would not refuse reliably: a child of a parallel test holds a copy of the socket between fork and exec.
	refusingAddress, _ := testutil.BindWithoutListening(t)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if requestCount.Load() >= 2 {
			address = refusingAddress
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	caller := connectLibrary(t, cluster.Agents[0])
	transport := retracehttp.NewTransport(caller, &http.Transport{DialContext: dial})
	sendTracedRequest(t, caller, transport, &url.URL{Scheme: "http", Host: callee.Listener.Addr().String()})

	ctx, root := caller.Tracer("test").Start(t.Context(), "root")
	_, err := transport.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, callee.URL, http.NoBody)) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	root.End()
	id := client.TraceID(root.SpanContext().TraceID())
	triggerTrace(t, cluster.Agents[0], id, "failed")
	trace := waitForTrace(t, cluster.Coordinators[0], id)
	require.Equal(t, client.StatusIncomplete, trace.Status)
	require.EqualValues(t, "call_unresolved", trace.Missing[0].Reason)
}

type readOnlyCarrier struct{ propagation.MapCarrier }

func (readOnlyCarrier) Set(string, string) {}

// The middle service passes its inbound headers on through an uninstrumented client.
func TestForwardedBreadcrumbDoesNotHideTheCallee(t *testing.T) {
	t.Parallel()
	for name, wrapCarrier := range map[string]func(propagation.MapCarrier) propagation.TextMapCarrier{
		"writable":  func(headers propagation.MapCarrier) propagation.TextMapCarrier { return headers },
		"read-only": func(headers propagation.MapCarrier) propagation.TextMapCarrier { return readOnlyCarrier{headers} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(3)})
			caller, middle := connectLibrary(t, cluster.Agents[0]), connectLibrary(t, cluster.Agents[1])
			backend := startHTTPService(t, retracehttp.NewHandler(connectLibrary(t, cluster.Agents[2]), http.NotFoundHandler(), "serve"))
			triggerRequest := func() *client.Trace {
				ctx, root := caller.Tracer("test").Start(t.Context(), "root", oteltrace.WithSpanKind(oteltrace.SpanKindClient))
				headers := propagation.MapCarrier{}
				caller.Propagator().Inject(ctx, headers)
				_, span := middle.Tracer("test").Start(middle.Propagator().Extract(t.Context(), wrapCarrier(headers)), "forward")
				sendRequest(t, http.MethodGet, backend.String(), nil, "traceparent", headers["traceparent"], "tracestate", headers["tracestate"])
				span.End()
				root.End()
				id := client.TraceID(root.SpanContext().TraceID())
				triggerTrace(t, cluster.Agents[0], id, "slow")
				return waitForTrace(t, cluster.Coordinators[0], id)
			}
			require.Equal(t, client.StatusComplete, triggerRequest().Status)
			cluster.Agents[2].Pause()
			defer cluster.Agents[2].Resume()
			trace := triggerRequest()
			require.Equal(t, client.StatusIncomplete, trace.Status)
			require.Equal(t, "agent-2", trace.Missing[0].Host)
		})
	}
}
