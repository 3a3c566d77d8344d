package agent

import (
	"bytes"
	"os"
	"path/filepath"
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

func applyErrorRule(t *testing.T, a *Agent, ruleName string) {
	applyRule(t, a, ruleName, `"error": true`)
}

// applyRule returns once the agent has saved cluster settings with the rule.
func applyRule(t *testing.T, a *Agent, ruleName, condition string) {
	received := settings.NewDefault()
	received.Rules = []byte(`[{"name": "` + ruleName + `", ` + condition + `}]`)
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

func TestRepeatedCallsCountsCallsBeforeAndAfterTheFirstSettings(t *testing.T) {
	config := newConfig(t)
	config.RulesPath = filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(config.RulesPath, []byte("rules: [{name: local, repeated_calls: 9}]"), 0o600))
	a := startAgent(t, config)
	ingestCall := func(callNumber byte) {
		span := otlptest.NewSpan(1, "call")
		span.Kind, span.SpanId = tracepb.Span_SPAN_KIND_CLIENT, []byte{7: callNumber}
		ingestStockSpan(t, a, span)
	}
	ingestCall(1)
	ingestCall(2)
	applyRule(t, a, "retries", `"repeated_calls": 3`)
	ingestCall(2)
	require.Zero(t, a.dispatcher.GetPendingCount(), "a resent call does not count")
	ingestCall(3)
	require.Equal(t, 1, a.dispatcher.GetPendingCount())
}

func TestConfirmedRulesApplyToSpansThatMetOnlyStaleRules(t *testing.T) {
	a := startAgent(t, newConfig(t))
	ingestStockSpan(t, a, newFailedSpan(1))
	stale := settings.NewDefault()
	stale.IsUnconfirmed, stale.Rules = true, []byte(`[{"name": "unchanged", "error": true}]`)
	a.pipeline.runLocked(func() { a.receiveSettingsLocked(stale) })
	testutil.WaitUntil(t, "the stale rule has matched", func() bool { return a.dispatcher.GetPendingCount() == 1 })
	applyRule(t, a, "added", `"error": true}, {"name": "unchanged", "error": true`)
	require.Equal(t, 2, a.dispatcher.GetPendingCount())
}
