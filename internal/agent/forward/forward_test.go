package forward

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func startForwarder(t *testing.T, ratio float64, destination http.HandlerFunc) *Forwarder {
	server := httptest.NewServer(destination)
	t.Cleanup(server.Close)
	forwarder, err := Start(Config{Endpoint: server.URL, Ratio: ratio}, memlimit.NewBudget(0), slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { forwarder.Close() })
	redactor, err := redaction.New(redaction.Config{Keys: []string{"password"}})
	if err != nil {
		t.Fatal(err)
	}
	forwarder.SetRedactor(redactor)
	return forwarder
}

func TestRatioIsForwardedRedactedAfterAnOutage(t *testing.T) {
	const traceCount = 2000
	var attemptCount atomic.Int32
	received := make(chan model.TraceID, traceCount)
	forwarder := startForwarder(t, 0.25, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if attemptCount.Add(1) <= 2 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		err := otlp.ScanRequest(body, func(_ *otlp.Source, id model.TraceID, _ []byte) { received <- id })
		if err != nil || bytes.Contains(body, []byte("secret")) {
			t.Errorf("request is malformed or not redacted: %v", err)
		}
	})
	var expectedIDs []model.TraceID
	password := otlptest.NewAttribute("password", "secret")
	for number := 1; number <= traceCount; number++ {
		id := otlptest.NewTraceID(number)
		forwarder.AddSpan(otlptest.NewSource("service", password), id, otlptest.Marshal(otlptest.NewSpan(number, "name", password)))
		if otlp.IsInRatio(id, 0.25) {
			expectedIDs = append(expectedIDs, id)
		}
	}
	if len(expectedIDs) < 440 || len(expectedIDs) > 560 {
		t.Errorf("ratio 0.25 selects %d of %d sequential trace IDs", len(expectedIDs), traceCount)
	}
	for _, expected := range expectedIDs {
		if actual := <-received; actual != expected {
			t.Fatalf("expected %s, actual %s", expected, actual)
		}
	}
}

func TestStalledDestinationDropsAndCounts(t *testing.T) {
	resume := make(chan struct{})
	defer close(resume)
	forwarder := startForwarder(t, 1, func(_ http.ResponseWriter, request *http.Request) {
		<-resume
		_, _ = io.Copy(io.Discard, request.Body)
	})
	span := otlptest.Marshal(otlptest.NewSpan(1, strings.Repeat("x", 1e6)))
	for range 20 {
		forwarder.AddSpan(otlptest.NewSource("service"), otlptest.NewTraceID(1), span)
	}
	var dropped dto.Metric
	if err := forwarder.droppedSpans.Write(&dropped); err != nil || dropped.Counter.GetValue() != 12 {
		t.Errorf("expected 12 dropped spans, actual %v and error %v", dropped.Counter, err)
	}
}

func TestNothingIsForwardedWithoutTheClusterRedaction(t *testing.T) {
	for _, receivesSettings := range []bool{false, true} {
		t.Run(fmt.Sprint("receives_settings=", receivesSettings), func(t *testing.T) {
			t.Parallel()
			bodies := make(chan []byte, 1)
			forwarder := startForwarder(t, 1, func(_ http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				bodies <- body
			})
			clusterRedactor := forwarder.redactor.Load()
			forwarder.SetRedactor(nil)
			span := otlptest.NewSpan(1, "name", otlptest.NewAttribute("password", "secret"))
			forwarder.AddSpan(otlptest.NewSource("service"), otlptest.NewTraceID(1), otlptest.Marshal(span))
			time.Sleep(4 * flushInterval)
			if receivesSettings {
				forwarder.SetRedactor(clusterRedactor)
				require.Contains(t, string(<-bodies), redaction.Placeholder)
			}
			require.NoError(t, forwarder.Close())
			require.Empty(t, bodies)
		})
	}
}
