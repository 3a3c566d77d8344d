package agent

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

// A process that is killed before it exports its first span has sent only watermarks.
func TestWatermarkWithNoSpanGivesTheHostTheExportWaitOfPlugins(t *testing.T) {
	a, encoder := startAgent(t, newConfig(t)), counted.NewEncoder(nil)
	hasExportWait := func() (hasWait bool) {
		a.pipeline.runLocked(func() { hasWait = a.pipeline.HasReceivedPluginSpans() })
		return hasWait
	}
	require.False(t, hasExportWait())
	encoder.AddWatermark(time.Second)
	requireResponse(t, a, http.MethodPost, "/v1/traces", encoder.AppendMarker(nil), http.StatusOK, "")
	require.True(t, hasExportWait())
}
