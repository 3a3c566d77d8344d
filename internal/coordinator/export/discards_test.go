package export

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestPartialSuccessReachesTheStatusAndTheLog(t *testing.T) {
	encodeResponse := func(rejectedCount int64, message string) []byte {
		return encodeMessage(&collectorpb.ExportTraceServiceResponse{
			PartialSuccess: &collectorpb.ExportTracePartialSuccess{RejectedSpans: rejectedCount, ErrorMessage: message},
		})
	}
	responses := make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(<-responses) }))
	defer server.Close()
	var log bytes.Buffer
	registry := prometheus.NewRegistry()
	exporter, err := New(Config{Endpoint: server.URL}, slog.New(slog.NewTextHandler(&log, nil)), registry)
	require.NoError(t, err)
	defer exporter.Close()
	exporter.logFailure("export request failed", http.ErrHandlerTimeout) // It must not suppress the next lines.
	for _, response := range [][]byte{
		encodeResponse(1, "too old"), encodeResponse(1, "too old"), []byte(`{"partialSuccess": {"rejectedSpans": "2", "errorMessage": "quota exceeded"}}`),
		encodeResponse(0, "attributes truncated"), nil,
	} {
		responses <- response
		require.NoError(t, exporter.sendRequest(t.Context(), request{parts: []tracePart{{id: model.TraceID{1}, spanCount: 5}}}))
	}

	for _, expected := range []string{`discarded_count=1 message="too old"`, `discarded_count=2 message="quota exceeded"`, `message="attributes truncated"`} {
		require.Equal(t, 1, bytes.Count(log.Bytes(), []byte(expected)), "%s in %s", expected, &log)
	}
	require.Contains(t, log.String(), model.TraceID{1}.String())
	require.Equal(t, Status{DiscardedSpanCount: 4, DiscardReason: "quota exceeded"}, exporter.GetStatus(time.Now()))
	families, err := registry.Gather()
	require.NoError(t, err)
	counts := map[string]float64{}
	for _, family := range families {
		counts[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
	}
	require.Subset(t, counts, map[string]float64{"retrace_export_discarded_spans_total": 4, "retrace_export_sent_spans_total": 21})
	require.Zero(t, exporter.GetStatus(time.Now().Add(discardReportDuration)))
}
