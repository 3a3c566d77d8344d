package plugins

import (
	"context"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"

	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

type grpcSpanCounter struct {
	ptraceotlp.UnimplementedGRPCServer
	spanCount atomic.Int64
}

func (c *grpcSpanCounter) Export(_ context.Context, request ptraceotlp.ExportRequest) (ptraceotlp.ExportResponse, error) {
	c.spanCount.Add(int64(request.Traces().SpanCount()))
	return ptraceotlp.NewExportResponse(), nil
}

// An agent in a container can report the port number that a collector has outside it.
func TestStockGRPCExportIsDiscardedOnlyForAnAgent(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		for isAgent, expectedCount := range map[bool]int64{true: 0, false: 3} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server, counter := grpc.NewServer(), new(grpcSpanCounter)
			if ptraceotlp.RegisterGRPCServer(server, counter); isAgent {
				receiver.RegisterIdentityService(server)
			}
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
			_, port, _ := net.SplitHostPort(listener.Addr().String())
			agent := newMockAgent(t, newPropagationMuxWithPort(t, port))
			agent.Start()

			driver := l.startDriver(t, agent, "OTEL_EXPORTER_OTLP_PROTOCOL=grpc", "OTEL_EXPORTER_OTLP_ENDPOINT=http://"+listener.Addr().String())
			driver.runCommand(t, command{Op: "serve", Count: 1})
			require.Len(t, agent.takeRecords(t, 3).spans, 3)
			driver.waitForExit(t)
			require.Equal(t, expectedCount, counter.spanCount.Load(), "isAgent=%v", isAgent)
		}
	})
}

func TestHTTPCollectorOnTheAgentsGRPCPortGetsTheStockExport(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		collector := startMockAgent(t)
		collector.isCollector.Store(true)
		_, port, _ := net.SplitHostPort(collector.Listener.Addr().String())
		agent := newMockAgent(t, newPropagationMuxWithPort(t, port))
		agent.Start()
		driver := l.startDriver(t, agent, "OTEL_EXPORTER_OTLP_ENDPOINT="+collector.URL)
		driver.runCommand(t, command{Op: "serve", Count: 1})
		driver.waitForExit(t)
		require.Len(t, collector.takeRecords(t, 0).uncountedSpans, 3)
	})
}

func TestStockExportBeforeThePeerStartsReachesOnlyACollector(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		for isCollector, expectedCount := range map[bool]int{false: 0, true: 3} {
			address, startListener := testutil.BindWithoutListening(t)
			driver := l.startDriver(t, &mockAgent{Server: &httptest.Server{URL: "http://" + address}}, "OTEL_BSP_SCHEDULE_DELAY=10")
			driver.runCommand(t, command{Op: "serve", Count: 1})
			time.Sleep(500 * time.Millisecond) // A refused connection cannot be observed. A later export also passes.
			peer := newMockAgent(t, newPropagationMux(t))
			peer.isCollector.Store(isCollector)
			require.NoError(t, peer.Listener.Close())
			peer.Listener = startListener()
			peer.Start()
			actual := peer.takeExports(t, func(e exports) bool { return len(e.spans)+len(e.uncountedSpans) >= 3 })
			driver.waitForExit(t)
			require.Len(t, append(actual.uncountedSpans, peer.takeRecords(t, 0).uncountedSpans...), expectedCount, "isCollector=%v", isCollector)
		}
	})
}
