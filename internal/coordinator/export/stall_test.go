package export

import (
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestRefusedCredentialsPauseTheExportAndShowInItsStatus(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	source, destination := newTestSource(), startDestination(t, func([]receivedSpan) int {
		requestCount.Add(1)
		return http.StatusUnauthorized
	})
	source.addRevision(model.TraceID{1}, model.StatusComplete, "pay")
	exporter, err := New(Config{Endpoint: destination.url}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	require.NoError(t, err)
	t.Cleanup(exporter.Close)
	t.Cleanup(exporter.StartShard(source))
	testutil.WaitUntil(t, "the export has failed", func() bool { return exporter.GetStatus(time.Now().Add(minStallDuration)).StalledFor > 0 })
	require.Contains(t, exporter.GetStatus(time.Now().Add(minStallDuration)).Failure, "401")
	require.Never(t, func() bool { return requestCount.Load() > 1 }, time.Second, 50*time.Millisecond)
	require.Zero(t, source.GetExportPosition())
	require.Empty(t, source.ListRefusals())
}
