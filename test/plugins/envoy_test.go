package plugins

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// startHeaderEcho returns the URL of a server that answers with the trace headers of the request, in JSON.
func startHeaderEcho(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(map[string]string{"traceparent": request.Header.Get("traceparent"), "tracestate": request.Header.Get("tracestate")})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// callThroughProxy makes one request from caller to callee, with the headers that the proxy passes to its echo server.
func callThroughProxy(t *testing.T, caller, callee *driver, proxyURL string) (id client.TraceID, callSpanID string, received map[string]string) {
	span := caller.runCommand(t, command{Op: "start", Span: "call", Kind: kindClient})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, proxyURL, nil)
	require.NoError(t, err)
	sent := caller.runCommand(t, command{Op: "inject", Span: "call"})
	for name, value := range sent {
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&received))
	require.NotContains(t, received["traceparent"], span["span_id"], "the proxy must replace the parent")
	callee.runCommand(t, command{Op: "start", Span: "handler", Kind: kindServer, Headers: received})
	callee.runCommand(t, command{Op: "end", Span: "handler"})
	caller.runCommand(t, command{Op: "end", Span: "call"})
	id, err = model.ParseTraceID(span["trace_id"])
	require.NoError(t, err)
	return id, span["span_id"], received
}

// startQueueDriver returns once the driver has its queue, and with it the token of its breadcrumbs.
func (d *deployment) startQueueDriver(t *testing.T, l loader, host, sampler string) *driver {
	agent := d.findAgent(host)
	started := l.startDriverWithURL(t, agent.HTTPURL, "RETRACE_SOCKET="+agent.SocketPath, "OTEL_TRACES_EXPORTER=none", "OTEL_TRACES_SAMPLER="+sampler)
	started.runCommand(t, command{Op: "start", Span: "probe", Kind: kindServer})
	started.runCommand(t, command{Op: "end", Span: "probe"})
	testutil.WaitUntil(t, "the driver's own trigger is accepted", func() bool {
		return started.runCommand(t, command{Op: "trigger", Name: "probe", Span: "probe"})["code"] == "accepted"
	})
	return started
}

func TestUnsampledRequestThroughEnvoyHasNoGap(t *testing.T) {
	d, _ := startCluster(t, []string{"caller", "callee"}, 64*bytesize.MB, 1)
	proxyURL := testserver.StartEnvoy(t, startHeaderEcho(t), d.findAgent("callee").HTTPURL)
	runForLoaders(t, queueLoaders, func(t *testing.T, l loader) {
		caller := d.startQueueDriver(t, pythonLoader, "caller", "parentbased_always_off")
		callee := d.startQueueDriver(t, l, "callee", "parentbased_always_on")
		id, callSpanID, received := callThroughProxy(t, caller, callee, proxyURL)
		require.True(t, strings.HasSuffix(received["traceparent"], "-00"), received)
		d.triggerTrace(t, id)
		trace := d.waitForTrace(t, id, func(*client.Trace) error { return nil })
		require.Equal(t, client.GapNone, trace.Gap, "%+v", trace.Missing)
		require.Equal(t, "exact", trace.Evidence)
		require.Contains(t, string(trace.ResourceSpans), `"parentSpanId":"`+callSpanID)
		t.Logf("%s %s after the trigger", trace.Status, trace.FinishedAt.Sub(trace.Triggers[0].AcceptedAt).Round(time.Millisecond))
		if l.name != goLoader.name { // Its driver has no inject.
			callee.runCommand(t, command{Op: "start", Span: "next", Kind: kindClient, Headers: received})
			require.Regexp(t, "-0[02]$", callee.runCommand(t, command{Op: "inject", Span: "next"})["traceparent"], "the request must stay unsampled")
			callee.runCommand(t, command{Op: "end", Span: "next"})
		}
		callee.waitForExit(t)
		caller.waitForExit(t)
	})
}

func TestSampledRequestThroughEnvoyNeedsItsSpan(t *testing.T) {
	t.Parallel()
	d, _ := startCluster(t, []string{"caller", "callee"}, 64*bytesize.MB, 1)
	discardingCollector := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(discardingCollector.Close)
	caller := d.startQueueDriver(t, pythonLoader, "caller", "parentbased_always_on")
	callee := d.startQueueDriver(t, nodeLoader, "callee", "parentbased_always_on")
	wholeID, _, _ := callThroughProxy(t, caller, callee, testserver.StartEnvoy(t, startHeaderEcho(t), d.findAgent("callee").HTTPURL))
	partialID, _, _ := callThroughProxy(t, caller, callee, testserver.StartEnvoy(t, startHeaderEcho(t), discardingCollector.URL))
	d.triggerTrace(t, wholeID)
	d.triggerTrace(t, partialID)
	d.waitForCompleteTrace(t, wholeID, "inferred", map[string]int{"caller": 1, "callee": 2})
	require.Equal(t, client.GapSuspected, d.waitForTrace(t, partialID, func(*client.Trace) error { return nil }).Gap)
}
