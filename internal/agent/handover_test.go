package agent

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The predecessor acts like an earlier release, which sends its state and then waits for the disk.
func TestSuccessorWaitsForAPredecessorThatClosesTheBufferLate(t *testing.T) {
	t.Parallel()
	config := newConfig(t, "--takeover")
	held, err := buffer.Open(buffer.Options{
		Directory: config.BufferDirectory, SpillDirectory: filepath.Join(config.DataDirectory, "spill"), SizeBytes: config.BufferBytes,
	})
	require.NoError(t, err)
	incarnation := held.Incarnation()
	listener, err := takeover.Listen(config.BufferDirectory)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		defer held.Close()
		accepted, err := listener.Accept()
		if !assert.NoError(t, err) {
			return
		}
		defer accepted.Close()
		conn := takeover.Conn{UnixConn: accepted.(*net.UnixConn)}
		for _, answer := range []any{takeover.Offer{}, takeover.State{}} {
			_, err := conn.Receive(new(takeover.Proceed))
			assert.NoError(t, err)
			assert.NoError(t, conn.Send(answer))
		}
		time.Sleep(4 * time.Second) // It exceeds the timeout of mapped.File.Lock.
	}()
	require.Equal(t, incarnation, startAgent(t, config).pipeline.Incarnation())
}

// stallSpillFile gives the agent's arena an operation that runs until the result is called. No real file can be made to block.
func stallSpillFile(a *Agent) (finish func()) {
	result := make(chan error, 1)
	a.pipeline.runLocked(func() {
		field := reflect.ValueOf(a.pipeline.Buffer).Elem().FieldByName("arena").Elem().FieldByName("spill").FieldByName("result")
		*(*chan error)(field.Addr().UnsafePointer()) = result
	})
	return sync.OnceFunc(func() { result <- nil })
}

func TestTakeoverIsRefusedWhileTheDiskIsStalled(t *testing.T) {
	t.Parallel()
	config := newConfig(t, "--takeover")
	first := startAgent(t, config)
	finishOperation := stallSpillFile(first)
	defer finishOperation()
	fallback := time.AfterFunc(time.Minute, finishOperation) // An agent that does not refuse would wait for ever.
	defer fallback.Stop()
	_, err := Start(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	require.ErrorContains(t, err, "the disk of --data-dir has been busy for 10s")
	require.NoError(t, dialHTTP(t, first).finishRequest(encodeHTTPExport(encodeExport(1))))

	finishOperation()
	second := startAgent(t, config)
	require.NoError(t, <-first.Replaced())
	require.EqualValues(t, 1, countSpans(second, 1))
}

func TestTakeoverKeepsTheForwardingQueue(t *testing.T) {
	t.Parallel()
	var (
		isAvailable   atomic.Bool
		receivedCount atomic.Int32
	)
	destination := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); isAvailable.Load() {
			assert.NoError(t, otlp.ScanRequest(body, func(*otlp.Source, model.TraceID, []byte) { receivedCount.Add(1) }))
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer destination.Close()
	config := newConfig(t, "--takeover", "--forward-ratio=1", "--forward-endpoint", destination.URL)
	enableForwarding := func(a *Agent) {
		redactor, err := redaction.New(redaction.Config{})
		require.NoError(t, err)
		a.pipeline.forwarder.SetRedactor(redactor)
	}
	first := startAgent(t, config)
	enableForwarding(first)
	require.NoError(t, dialHTTP(t, first).finishRequest(encodeHTTPExport(encodeExport(1))))
	second := startAgent(t, config)
	require.NoError(t, <-first.Replaced())
	require.NoError(t, first.Close())
	isAvailable.Store(true)
	enableForwarding(second)
	require.NoError(t, dialHTTP(t, second).finishRequest(encodeHTTPExport(encodeExport(2))))
	testutil.WaitUntil(t, "both spans are forwarded", func() bool { return receivedCount.Load() == 2 })
}

func TestSuccessorCopiesNoSpanUnderOlderSettingsThanItsPredecessor(t *testing.T) {
	for runningRevision, expectsPin := range map[uint64]bool{1: true, 2: false} {
		config, saved := newConfig(t, "--takeover"), settings.NewDefault()
		coordinator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if socket, err := transport.AcceptStream(writer, request); assert.NoError(t, err) {
				_ = socket.Close()
			}
		}))
		t.Cleanup(coordinator.Close)
		config.Coordinators, saved.Revision = []string{coordinator.Listener.Addr().String()}, 1
		require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, settingsFileName), saved.Encode(), 0o600))
		first := startAgent(t, config)
		ingestStockSpan(t, first, otlptest.NewSpan(1, "name"))
		running := *saved
		running.Revision = runningRevision
		first.settings.cluster.Store(&running) // As if it arrived after the successor has read the file.

		second := startAgent(t, config)
		second.pipeline.runLocked(func() {
			assert.Equal(t, expectsPin, second.pipeline.PinProvisional(otlptest.NewTraceID(1)))
			second.receiveSettingsLocked(&running)
			assert.True(t, second.pipeline.PinProvisional(otlptest.NewTraceID(1)))
		})
	}
}
