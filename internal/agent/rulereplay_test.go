package agent

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func newFailedSpan(traceNumber int) *tracepb.Span {
	span := otlptest.NewSpan(traceNumber, "name")
	span.Status = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR}
	return span
}

// applyErrorRule returns once the agent has saved cluster settings with the rule.
func applyErrorRule(t *testing.T, a *Agent, ruleName string) {
	received := settings.NewDefault()
	received.Rules = []byte(`[{"name": "` + ruleName + `", "error": true}]`)
	a.pipeline.runLocked(func() { a.receiveSettingsLocked(received) })
	testutil.WaitUntil(t, "the settings are saved", func() bool {
		saved, _ := os.ReadFile(a.getSettingsPath())
		return bytes.Contains(saved, []byte(ruleName))
	})
}

func TestFirstClusterRulesApplyToBufferedSpans(t *testing.T) {
	config := newConfig(t)
	a := startAgent(t, config)
	ingestStockSpan(t, a, newFailedSpan(1))
	compactRecentLog(t, a)
	require.NoError(t, a.Close())
	a = startAgent(t, config)
	ingestStockSpan(t, a, newFailedSpan(2))
	applyErrorRule(t, a, "first-rule")
	require.Equal(t, 2, a.dispatcher.GetPendingCount())

	applyErrorRule(t, a, "second-rule")
	require.NoError(t, a.Close())
	a = startAgent(t, config)
	applyErrorRule(t, a, "third-rule")
	require.Equal(t, 2, a.dispatcher.GetPendingCount(), "later rules apply only to later spans")
}
