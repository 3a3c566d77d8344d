package plugins

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// probeListener passes its first probeCount connections to handleProbe, and the others to its server.
type probeListener struct {
	net.Listener
	probeCount  atomic.Int64
	handleProbe func(net.Conn)
}

func (l *probeListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.probeCount.Add(-1) < 0 {
			return connection, err
		}
		l.handleProbe(connection)
		_ = connection.Close()
	}
}

func TestStockExportAfterProbesWithNoIdentity(t *testing.T) {
	const settingsFrame, resetFrame = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x04\x03\x00\x00\x00\x00\x01\x00\x00\x00\x02"
	respondWith := func(frames string) func(net.Conn) {
		return func(probe net.Conn) {
			_, _ = io.WriteString(probe, frames)
			_, _ = io.Copy(io.Discard, probe)
		}
	}
	closeProbe := func(probe net.Conn) { _, _ = probe.Read(make([]byte, 1024)) }
	// After probeCount probes the server answers as an agent, so a further probe would discard the batch.
	for name, test := range map[string]struct {
		probeCount    int64
		handleProbe   func(net.Conn)
		expectedCount int64
	}{
		"collector_resets_the_stream": {1, respondWith(settingsFrame + resetFrame), 3},
		"collector_closes_each_probe": {4, closeProbe, 3},
		"agent_is_killed":             {1, closeProbe, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachLoader(t, func(t *testing.T, l loader) {
				require.Equal(t, test.expectedCount, countStockSpansAfterProbes(t, l, test.probeCount, test.handleProbe, false))
			})
		})
	}
}

// countStockSpansAfterProbes returns how many spans the stock exporter sends to an agent whose first probeCount connections go to handleProbe.
// With isPaused, the agent's HTTP port leaves the plug-in's check for a pause unanswered.
func countStockSpansAfterProbes(t *testing.T, l loader, probeCount int64, handleProbe func(net.Conn), isPaused bool) int64 {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &probeListener{Listener: socket, handleProbe: handleProbe}
	listener.probeCount.Store(probeCount)
	server, counter := grpc.NewServer(), new(grpcSpanCounter)
	ptraceotlp.RegisterGRPCServer(server, counter)
	receiver.RegisterIdentityService(server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	mux, hasCheckedPause := newPropagationMuxWithPort(t, port), new(atomic.Bool)
	if isPaused {
		mux.HandleFunc("HEAD /{$}", func(_ http.ResponseWriter, request *http.Request) {
			hasCheckedPause.Store(true)
			<-request.Context().Done()
		})
	}
	agent := newMockAgent(t, mux)
	agent.Start()

	// The long delay leaves one batch, which the exit exports.
	driver := l.startDriver(t, agent, "OTEL_BSP_SCHEDULE_DELAY=600000", "OTEL_EXPORTER_OTLP_PROTOCOL=grpc",
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://"+listener.Addr().String())
	driver.runCommand(t, command{Op: "serve", Count: 1})
	require.Len(t, agent.takeRecords(t, 3).spans, 3)
	driver.waitForExit(t)
	testutil.WaitUntil(t, "the plug-in connects after the probes", func() bool { return listener.probeCount.Load() < 0 || hasCheckedPause.Load() })
	return counter.spanCount.Load()
}

// The first three probes are closed at once, so that the fourth starts well within the 8 s for which a batch waits.
func TestStockExportAfterTheLastProbeTimesOut(t *testing.T) {
	t.Parallel()
	for name, expectedCount := range map[string]int64{"agent_is_paused": 0, "collector_ignores_the_probe": 3} {
		t.Run(name, func(t *testing.T) {
			runForEachLoader(t, func(t *testing.T, l loader) {
				probeCount := 0
				handleProbe := func(probe net.Conn) {
					_, _ = probe.Read(make([]byte, 1024))
					if probeCount++; probeCount == 4 {
						_, _ = io.Copy(io.Discard, probe)
					}
				}
				require.Equal(t, expectedCount, countStockSpansAfterProbes(t, l, 4, handleProbe, name == "agent_is_paused"))
			})
		})
	}
}

func TestSecondCopyOfTheNodePluginRecordsNothing(t *testing.T) {
	t.Parallel()
	agent, copyDirectory := startMockAgent(t), t.TempDir()
	modules := filepath.Join(nodeLoader.installDriver(t), "node_modules")
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(filepath.Join(modules, "@dalmora-pay/retrace-otel"))))
	require.NoError(t, os.Symlink(modules, filepath.Join(copyDirectory, "node_modules")))
	arguments := nodeLoader.buildCommand(t, stack.Plugin, agent.URL)
	driver := startDriverProcess(t, slices.Insert(arguments, slices.Index(arguments, "node")+1, "--require", filepath.Join(copyDirectory, "src/register.js")))
	driver.runCommand(t, command{Op: "serve", Count: 2})
	driver.waitForExit(t)
	actual := agent.takeRecords(t, 6)
	require.Len(t, actual.spans, 6)
	require.Len(t, actual.filterRecords("C"), 2)
	require.NotContains(t, readFile(t, driver.logPath), "Retrace is disabled")
}
