package agent

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// httpConnection is one HTTP connection, which never reconnects.
type httpConnection struct {
	net.Conn
	reader *bufio.Reader
}

func dialHTTP(t *testing.T, a *Agent) httpConnection {
	conn, err := net.Dial("tcp", a.listeners.http.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return httpConnection{conn, bufio.NewReader(conn)}
}

func encodeExport(traceNumber int) []byte {
	return otlptest.NewRequest("stock", otlptest.Marshal(otlptest.NewSpan(traceNumber, "name")))
}

func encodeHTTPExport(body []byte) []byte {
	return fmt.Appendf(nil, "POST /v1/traces HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-protobuf\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

// finishRequest writes the rest of a request and expects status 200.
func (conn httpConnection) finishRequest(rest []byte) error {
	if _, err := conn.Write(rest); err != nil {
		return err
	}
	response, err := http.ReadResponse(conn.reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return nil
}

func countSpans(a *Agent, traceNumber int) (count int64) {
	a.pipeline.DrainInput()
	a.pipeline.runLocked(func() {
		a.pipeline.ForEachSpan(otlptest.NewTraceID(traceNumber), func(*otlp.Source, []byte) { count++ })
	})
	return count
}

func requireNoLossSinceFirstStart(t *testing.T, a *Agent) {
	a.pipeline.runLocked(func() {
		for _, loss := range a.pipeline.GetCoverage().Losses {
			require.Equal(t, model.ReasonBufferLost, loss.Reason)
		}
	})
}

func TestTakeoversLoseNoInputAndFailNoRequest(t *testing.T) {
	config := newConfig(t, "--takeover", "--buffer-size=32MB")
	config.BufferDirectory = filepath.Join(config.BufferDirectory, strings.Repeat("longer than a socket address ", 4))
	a, source := startAgent(t, config), otlptest.NewSource("library")
	producer := shmqueue.NewClient(shmqueue.ClientOptions{
		SocketPath: config.SocketPath, Resource: source.Resource, MaxBacklogBytes: 64 << 20, OnError: func(error) {},
	})
	defer producer.Close(t.Context())
	exporter, err := otlpclient.New("grpc://"+a.listeners.grpc.Addr().String(), nil)
	require.NoError(t, err)
	defer exporter.Close()
	conn, scope := dialHTTP(t, a), producer.RegisterScope(source.Scope)

	var (
		senders    sync.WaitGroup
		isDone     atomic.Bool
		sentCounts [3]atomic.Int64
	)
	for index, send := range []func() error{
		func() error { return conn.finishRequest(encodeHTTPExport(encodeExport(1))) },
		func() error { _, err := exporter.Send(t.Context(), encodeExport(2)); return err },
		func() error {
			producer.WriteSpan(&scope, otlptest.NewTraceID(3), otlptest.Marshal(otlptest.NewSpan(3, "name")))
			time.Sleep(100 * time.Microsecond)
			return nil
		},
	} {
		senders.Go(func() {
			for !isDone.Load() && assert.NoError(t, send()) {
				sentCounts[index].Add(1)
			}
		})
	}
	testutil.WaitUntil(t, "each input is in use", func() bool { return min(countSpans(a, 1), countSpans(a, 2), countSpans(a, 3)) > 0 })
	for range 8 {
		predecessor := a
		a = startAgent(t, config)
		assert.NoError(t, <-predecessor.Replaced())
		assert.NoError(t, predecessor.Close())
	}
	isDone.Store(true)
	senders.Wait()
	require.NoError(t, producer.Flush(t.Context()))
	for index := range sentCounts {
		require.Equal(t, sentCounts[index].Load(), countSpans(a, index+1), "input %d", index)
	}
	requireNoLossSinceFirstStart(t, a)
}

func TestRequestInProgressOutlastsTwoTakeovers(t *testing.T) {
	config := newConfig(t, "--takeover")
	first, request := startAgent(t, config), encodeHTTPExport(encodeExport(1))
	conn := dialHTTP(t, first)
	require.NoError(t, conn.finishRequest(request))
	_, err := conn.Write(request[:len(request)-1])
	require.NoError(t, err)
	second := startAgent(t, config)
	third := startAgent(t, config)
	require.NoError(t, <-second.Replaced())
	require.NoError(t, conn.finishRequest(request[len(request)-1:]))
	require.NoError(t, <-first.Replaced())
	require.NoError(t, conn.finishRequest(request))
	require.EqualValues(t, 3, countSpans(third, 1))
	requireNoLossSinceFirstStart(t, third)

	id := otlptest.NewTraceID(1)
	require.NoError(t, otlpSink{first}.AddEvents([]model.Event{{TraceID: id, Kind: model.EventCall, Call: model.Call{ID: 1<<63 + 1}}}))
	require.NoError(t, otlpSink{first}.MarkDropped(id))
	third.pipeline.runLocked(func() {
		third.receiveSettingsLocked(settings.NewDefault())
		report := third.pipeline.Pin(&model.PinRequest{TraceID: id})
		require.Equal(t, model.CallID(1<<63+1), report.Calls[0].ID)
		require.NotZero(t, report.Flags&model.ReportRecordsDropped)
	})
}

func TestFailedTakeoverLeavesTheAgentRunning(t *testing.T) {
	config := newConfig(t, "--takeover")
	a := startAgent(t, config)
	for flag, change := range map[string]func(*Config){
		"--buffer-size":    func(changed *Config) { changed.BufferBytes *= 2 },
		"--host":           func(changed *Config) { changed.Host = "other" },
		"--data-dir":       func(changed *Config) { changed.DataDirectory = t.TempDir() },
		"--redact-pattern": func(changed *Config) { changed.Redaction.Patterns = []string{"("} },
		"--grpc-address":   func(changed *Config) { changed.GRPCAddress = config.Coordinators[0] },
	} {
		changed := config
		change(&changed)
		_, err := Start(changed, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		require.ErrorContains(t, err, flag)
		require.NoError(t, dialHTTP(t, a).finishRequest(encodeHTTPExport(encodeExport(1))))
	}
	require.EqualValues(t, 5, countSpans(startAgent(t, config), 1))
}
