package plugins

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestRefusedExportDelaysTheRetry(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		t.Run("503", func(t *testing.T) { checkRetryDelay(t, l, http.StatusServiceUnavailable, "2", 2*time.Second) })
		t.Run("401", func(t *testing.T) { checkRetryDelay(t, l, http.StatusUnauthorized, "", 5*time.Second) })
		t.Run("403", func(t *testing.T) { checkRetryDelay(t, l, http.StatusForbidden, "1", 5*time.Second) })
	})
}

// checkRetryDelay answers every export with status and retryAfter, and fills a batch after the first one.
func checkRetryDelay(t *testing.T, l loader, status int, retryAfter string, minDelay time.Duration) {
	const timerTolerance = 10 * time.Millisecond // The plug-ins' clocks round to milliseconds.
	t.Parallel()
	mux, exportTimes := newPropagationMux(t), make(chan time.Time, 2)
	mux.HandleFunc("POST /v1/traces", func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case exportTimes <- time.Now():
		default:
		}
		if retryAfter != "" {
			writer.Header().Set("Retry-After", retryAfter)
		}
		writer.WriteHeader(status)
	})
	agent := &mockAgent{Server: httptest.NewServer(mux)}
	t.Cleanup(agent.Close)
	driver := l.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none")
	testutil.WaitUntil(t, "the plug-in sends an export", func() bool { return len(exportTimes) > 0 })
	driver.runCommand(t, command{Op: "serve", Count: 200}) // 600 spans and 600 records.
	testutil.WaitUntil(t, "the plug-in repeats the export", func() bool { return len(exportTimes) > 1 })
	firstTime, secondTime := <-exportTimes, <-exportTimes
	require.GreaterOrEqual(t, secondTime.Sub(firstTime), minDelay-timerTolerance)
}
