package agent

import (
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

// hasOngoingLoss verifies the host at now, and reports whether an interval of dropped spans reaches that time.
func hasOngoingLoss(p *pipeline, now time.Time) bool {
	p.Lock(now)
	defer p.Unlock()
	p.checkExportsLocked(now, 0)
	return slices.ContainsFunc(p.GetCoverage().Losses, func(loss model.LossInterval) bool {
		return loss.Reason == model.ReasonSpansDropped && loss.EndAge == 0
	})
}

func countDroppedIntervals(p *pipeline) (count int) {
	p.runLocked(func() {
		for _, loss := range p.GetCoverage().Losses {
			if loss.Reason == model.ReasonSpansDropped {
				count++
			}
		}
	})
	return count
}

func TestExporterWithARevokedTokenIsAnOngoingLoss(t *testing.T) {
	const oldToken, newToken, unknownToken = "retrace_trigger_AAAAAAAAAAAAAAAA", "retrace_trigger_BBBBBBBBBBBBBBBB", "retrace_trigger_CCCCCCCCCCCCCCCC"
	for path, method := range map[string]string{"/v1/traces": http.MethodPost, "/api/v1/propagation": http.MethodGet} {
		a, directory := startAgent(t, newConfig(t)), t.TempDir()
		tokenPath := httpapi.GetTokenPath(directory, httpapi.ScopeTrigger)
		require.NoError(t, os.WriteFile(tokenPath, []byte(oldToken), 0o600))
		guard, err := httpapi.NewGuard(httpapi.GuardOptions{Address: "127.0.0.1:0", CredentialsDirectory: directory, Logger: a.logger})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(tokenPath, []byte(newToken), 0o600))
		guard.Reload()
		mux := a.newMux(guard, http.NotFoundHandler())
		isRefused := func(token string) bool {
			request, response := httptest.NewRequestWithContext(t.Context(), method, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			mux.ServeHTTP(response, request)
			return response.Code == http.StatusUnauthorized
		}
		require.False(t, isRefused(newToken), path)
		require.True(t, isRefused(unknownToken), path)
		require.Nil(t, a.pipeline.untrackedExportAt.Load(), "a valid token, and one that was never valid, are no loss")

		require.True(t, isRefused(oldToken), path)
		require.NotZero(t, countDroppedIntervals(&a.pipeline), path)
		refusedAt := a.pipeline.untrackedExportAt.Load()
		require.NotNil(t, refusedAt, path)
		require.True(t, hasOngoingLoss(&a.pipeline, refusedAt.Add(4*time.Second)), "the loss continues until the next request")
	}
}

func TestPluginProcessBeyondTheLimitIsAnOngoingLoss(t *testing.T) {
	a := startAgent(t, newConfig(t))
	p, sink := &a.pipeline, otlpSink{a}
	p.runLocked(func() {
		for id := range uint64(maxWatermarkCount) { // They do not time out during the test.
			p.watermarks.recordWatermark(time.Now().Add(time.Hour), counted.Watermark{ProcessID: id, Time: time.Hour}, 0)
		}
	})
	sink.RecordWatermark(counted.Watermark{ProcessID: maxWatermarkCount})
	require.Nil(t, p.untrackedExportAt.Load(), "a final export needs no entry")
	sink.RecordWatermark(counted.Watermark{ProcessID: maxWatermarkCount, Time: time.Hour})
	require.NotZero(t, countDroppedIntervals(p))
	require.NotNil(t, p.untrackedExportAt.Load())
}
