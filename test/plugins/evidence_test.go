package plugins

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"

	"github.com/dalmora-pay/retrace/internal/agent/receiver"
)

func TestLinkToInjectedProducerIsNoCallee(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent)
		driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindProducer})
		driver.runCommand(t, command{Op: "inject", Span: "a"})
		driver.runCommand(t, command{Op: "end", Span: "a"})
		driver.runCommand(t, command{Op: "start", Span: "b", Kind: kindConsumer, Link: &command{Parent: "a"}})
		driver.runCommand(t, command{Op: "end", Span: "b"})
		driver.waitForExit(t)
		actual := agent.takeRecords(t, 6)
		linkVisit := strings.Fields(actual.records[4])
		require.Len(t, linkVisit, 8, "a visit with no breadcrumb matches any call of its parent span")
		require.NotContains(t, linkVisit[7], strings.Fields(actual.filterRecords("C")[0])[2])
	})
}

func TestCallWithoutTokenSendsItsID(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		mux := http.NewServeMux()
		mux.HandleFunc("GET /api/v1/propagation", func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, `{"token": "", "external_addresses": ""}`)
		})
		agent := newMockAgent(t, mux)
		agent.Start()
		driver := l.startDriver(t, agent)
		spanID := driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})["span_id"]
		actual := driver.runCommand(t, command{Op: "inject", Span: "a"})["tracestate"]
		callID := strings.Fields(agent.takeRecords(t, 2).records[1])[2]
		require.Equal(t, "retrace=1:"+spanID+":"+callID+":0000000000000000", actual)
	})
}

func TestPythonParentReportsExtractedVisitOfKilledChild(t *testing.T) {
	t.Parallel()
	agent, traceID := startMockAgent(t), strings.Repeat("1", 32)
	agent.isUnavailable.Store(true)
	driver := pythonLoader.startDriver(t, agent)
	driver.runCommand(t, command{Op: "kill_in_fork", Headers: map[string]string{"traceparent": "00-" + traceID + "-00f067aa0ba902b7-01"}})
	agent.isUnavailable.Store(false)
	require.Regexp(t, "^S "+traceID+" .* 00f067aa0ba902b7 1$", agent.takeRecords(t, 1).records[0])
}

func TestProbeTimeoutSendsNoStockCopy(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, counter := grpc.NewServer(), new(grpcSpanCounter)
		ptraceotlp.RegisterGRPCServer(server, counter)
		receiver.RegisterIdentityService(server)
		t.Cleanup(server.Stop)
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		agent := newMockAgent(t, newPropagationMuxWithPort(t, port))
		agent.Start()
		driver := l.startDriver(t, agent, "OTEL_BSP_SCHEDULE_DELAY=10", "OTEL_EXPORTER_OTLP_PROTOCOL=grpc",
			"OTEL_EXPORTER_OTLP_ENDPOINT=http://"+listener.Addr().String())
		driver.runCommand(t, command{Op: "serve", Count: 1})

		probe, err := listener.Accept()
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, probe) // Returns when the probe times out.
		require.NoError(t, probe.Close())
		go func() { _ = server.Serve(listener) }()
		require.Len(t, agent.takeRecords(t, 3).spans, 3)
		driver.waitForExit(t)
		require.Zero(t, counter.spanCount.Load())
	})
}

func TestJavaRequestAfterTheSDKHasAVisitWithNoEnd(t *testing.T) {
	runForLoaders(t, []loader{javaAgentLoader, javaSDKLoader}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent)
		driver.runCommand(t, command{Op: "serve_after_shutdown", Headers: buildInboundHeaders("retrace=" + inboundBreadcrumb)})
		driver.waitForExit(t)
		actual := agent.takeExports(t, func(e exports) bool { return len(e.filterRecords("C "+inboundTraceID)) > 0 })
		require.Len(t, actual.filterRecords("S "+inboundTraceID), 2, "the extraction and the injection")
		require.Empty(t, actual.filterRecords("E "+inboundTraceID))
	})
}

func TestReplacedGlobalPropagatorRecordsEachCallOnce(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent)
		driver.waitForToken(t, agent)
		for _, name := range []string{"extend", "copy", "replace"} { // Only Python can extend the global propagator.
			driver.runCommand(t, command{Op: "replace_propagator", Name: name})
			driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
			actual := driver.runCommand(t, command{Op: "inject", Span: "a"})["tracestate"]
			driver.runCommand(t, command{Op: "end", Span: "a"})
			records := agent.takeExports(t, func(e exports) bool { return len(e.filterRecords("E")) > 0 }).records
			require.Regexp(t, "^E .* root 2 1 1$", records[len(records)-1], name)
			require.Contains(t, actual, strings.Fields(records[1])[2], name)
		}
	})
}
