package agent

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// newConfig returns the settings of an agent whose coordinator never answers.
func newConfig(t testing.TB, arguments ...string) (config Config) {
	directory, err := os.MkdirTemp("", "agent") // The path of t.TempDir may be too long for a Unix socket.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	coordinator, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { coordinator.Close() })
	flags := pflag.NewFlagSet("agent", pflag.ContinueOnError)
	config.RegisterFlags(flags)
	if err := flags.Parse(append([]string{
		"--http-address=127.0.0.1:0", "--grpc-address=127.0.0.1:0", "--buffer-size=8MB", "--coordinators", coordinator.Addr().String(),
		"--data-dir", directory, "--buffer-dir", filepath.Join(directory, "buffer"), "--socket", filepath.Join(directory, "socket"),
	}, arguments...)); err != nil {
		t.Fatal(err)
	}
	return config
}

func startAgent(t testing.TB, config Config) *Agent {
	a, err := Start(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := a.Close(); err != nil {
			t.Error(err)
		}
	})
	return a
}

func requireResponse(t *testing.T, a *Agent, method, path string, body []byte, expectedStatus int, expectedPattern string) {
	t.Helper()
	request, _ := http.NewRequest(method, "http://"+a.listeners.http.Addr().String()+path, bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != expectedStatus || !regexp.MustCompile(expectedPattern).Match(text) {
		t.Errorf("%s: expected status %d and %q, actual %d and %q", path, expectedStatus, expectedPattern, response.StatusCode, text)
	}
}

func TestRestartKeepsSpansOfBothInputs(t *testing.T) {
	config := newConfig(t)
	a, source := startAgent(t, config), otlptest.NewSource("library")
	producer := shmqueue.NewClient(shmqueue.ClientOptions{SocketPath: config.SocketPath, Resource: source.Resource, SubqueueCount: 1, OnError: func(error) {}})
	defer producer.Close(t.Context())
	if err := producer.WaitUntilConnected(t.Context()); err != nil {
		t.Fatal(err)
	}
	span := otlptest.Marshal(otlptest.NewSpan(1, "name"))
	requireResponse(t, a, http.MethodPost, "/v1/traces", otlptest.NewRequest("stock", span), http.StatusOK, "")
	if err := a.Close(); err != nil {
		t.Fatal(err)
	}
	scope := producer.RegisterScope(source.Scope)
	producer.WriteSpan(&scope, otlptest.NewTraceID(1), span)
	producer.WriteSpan(&scope, otlptest.NewTraceID(2), span) // The span belongs to another trace.
	producer.WriteSpan(&scope, otlptest.NewTraceID(3), []byte("malformed"))

	a = startAgent(t, config)
	a.pipeline.DrainInput()
	for number, expectedCount := range map[int]uint32{1: 2, 2: 0, 3: 0} {
		a.pipeline.runLocked(func() {
			a.receiveSettingsLocked(settings.NewDefault())
			report := a.pipeline.Pin(&model.PinRequest{TraceID: otlptest.NewTraceID(number)})
			if report.SeenSpanCount != expectedCount || expectedCount == 0 && report.Flags&model.ReportRecordsDropped == 0 {
				t.Errorf("trace %d: expected %d spans, actual report %+v", number, expectedCount, report)
			}
		})
	}
	if current, _ := a.getStatus(); !slices.Contains(current.Services, "library") {
		t.Errorf("unexpected services %q", current.Services)
	}
	requireResponse(t, a, http.MethodGet, "/api/v1/status", nil, http.StatusOK, `"pin_count":3`)
	requireResponse(t, a, http.MethodGet, "/metrics", nil, http.StatusOK, "retrace_agent_invalid_queue_records_total 2")
	requireResponse(t, a, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable, "no coordinator is connected")
	requireResponse(t, a, http.MethodPost, "/api/v1/rules/reload", nil, http.StatusBadRequest, "without --rules")
}

func TestStartNamesTheInvalidSetting(t *testing.T) {
	for _, argument := range []string{
		"--coordinators=no-port", "--host-addresses=name", "--redact-pattern=(", "--forward-endpoint=no-scheme",
		"--http-address=127.0.0.1:65536", "--grpc-address=127.0.0.1:65536",
	} {
		expected, _, _ := strings.Cut(argument, "=")
		if _, err := Start(newConfig(t, argument), slog.New(slog.DiscardHandler), prometheus.NewRegistry()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error that names %s, actual %v", expected, err)
		}
	}
}

func TestInputIsIncompleteWhileAProducerHasNoQueue(t *testing.T) {
	config := newConfig(t)
	a := startAgent(t, config)
	presence, err := os.Open(config.SocketPath + ".presence")
	require.NoError(t, err)
	require.NoError(t, unix.Flock(int(presence.Fd()), unix.LOCK_SH))
	lockedAt := time.Now()
	require.True(t, a.pipeline.DrainInput().Before(lockedAt))
	require.NoError(t, presence.Close())
	testutil.WaitUntil(t, "the input is complete", func() bool { return a.pipeline.DrainInput().After(lockedAt) })
}

func TestProcessThatExitsBeforeItGetsAQueueIsALoss(t *testing.T) {
	config := newConfig(t)
	a := startAgent(t, config)
	process, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: config.SocketPath})
	require.NoError(t, err)
	defer process.Close()
	require.NoError(t, process.CloseRead()) // As if it had exited after its hello.
	_, err = process.Write([]byte{2, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0})
	require.NoError(t, err)
	testutil.WaitUntil(t, "the loss is recorded", func() (hasLoss bool) {
		a.pipeline.runLocked(func() { hasLoss = len(a.pipeline.GetCoverage().Losses) == 2 })
		return hasLoss
	})
}

func TestInputIsIncompleteDuringABacklogOfConnections(t *testing.T) {
	a := startAgent(t, newConfig(t))
	isDelayed := func() bool { return time.Since(a.pipeline.DrainInput()) >= buffer.MinStall }
	var clients []net.Conn
	testutil.WaitUntil(t, "the backlog is reported", func() bool {
		for range 8 {
			idle, err := net.Dial("tcp", a.listeners.grpc.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			clients = append(clients, idle)
		}
		return isDelayed()
	})
	for _, idle := range clients {
		idle.Close()
	}
	testutil.WaitUntil(t, "the backlog has ended", func() bool { return !isDelayed() })
}

func TestTriggersBeyondConnectionLimitAreRefusedAndCounted(t *testing.T) {
	a := startAgent(t, newConfig(t))
	api := client.New("http://"+a.listeners.http.Addr().String(), "")
	defer api.Close()
	ctx, stopTriggers := context.WithCancel(t.Context())
	var triggers sync.WaitGroup
	testutil.WaitUntil(t, "a trigger is refused", func() bool {
		for range 8 {
			triggers.Go(func() {
				if client.HasStatus(api.Trigger(ctx, otlptest.NewTraceID(1), "slow"), http.StatusTooManyRequests) {
					stopTriggers()
				}
			})
		}
		return ctx.Err() != nil
	})
	stopTriggers()
	triggers.Wait()
	requireResponse(t, a, http.MethodGet, "/metrics", nil, http.StatusOK, `retrace_agent_triggers_total{outcome="overloaded"} [1-9]`)
}

func TestNothingIsPinnedBeforeTheClusterRedactionIsKnown(t *testing.T) {
	a, id := startAgent(t, newConfig(t)), otlptest.NewTraceID(1)
	requireResponse(t, a, http.MethodPost, "/v1/traces", encodeExport(1), http.StatusOK, "")
	a.pipeline.runLocked(func() {
		require.False(t, a.pipeline.PinProvisional(id))
		a.receiveSettingsLocked(settings.NewDefault())
		require.True(t, a.pipeline.PinProvisional(id))
	})
}

func TestClusterRulesThatExceedTheMemoryAreReported(t *testing.T) {
	a, received := startAgent(t, newConfig(t)), settings.NewDefault()
	var definitions []string
	for index := range 100 {
		definitions = append(definitions, fmt.Sprintf(`{"name": "rule-%d", "latency_percentile": 99}`, index))
	}
	received.Rules = []byte("[" + strings.Join(definitions, ",") + "]")
	a.pipeline.runLocked(func() { a.receiveSettingsLocked(received) })
	testutil.WaitUntil(t, "the status has the error", func() bool {
		current, _ := a.getStatus()
		return strings.Contains(current.SettingsError, "--buffer-size")
	})
}

func TestServiceNamesBeyondTheLimitAreCounted(t *testing.T) {
	a, span := startAgent(t, newConfig(t)), otlptest.Marshal(otlptest.NewSpan(1, "name"))
	var request []byte
	for index := range maxServiceCount + 2 {
		request = append(request, otlptest.NewRequest(fmt.Sprint("service-", index), span)...)
	}
	requireResponse(t, a, http.MethodPost, "/v1/traces", request, http.StatusOK, "")
	requireResponse(t, a, http.MethodGet, "/metrics", nil, http.StatusOK, "retrace_agent_unlisted_services_total 2")
}
