package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func ingestStockSpan(t *testing.T, a *Agent, span *tracepb.Span) {
	spans := []receiver.Span{{Data: otlptest.Marshal(span), Input: model.InputStock}}
	require.NoError(t, otlp.ValidateSpan(spans[0].Data, &spans[0].Fields))
	require.NoError(t, otlpSink{a}.AddSpans(otlptest.NewSource("stock"), spans))
}

// compactRecentLog moves all earlier spans of the agent of newConfig out of the recent log.
func compactRecentLog(t *testing.T, a *Agent) {
	for number := range 100 {
		ingestStockSpan(t, a, otlptest.NewSpan(1_000_000+number, "filler", otlptest.NewAttribute("payload", strings.Repeat("x", 20_000))))
	}
}

func TestRelatedLinksOfAPinnedOrStoredTrace(t *testing.T) {
	a, id, linkedID := startAgent(t, newConfig(t)), otlptest.NewTraceID(1), otlptest.NewTraceID(2)
	p, span := &a.pipeline, otlptest.NewSpan(1, "batch")
	span.Links = []*tracepb.Span_Link{{TraceId: linkedID[:]}}
	ingestStockSpan(t, a, span)
	submitAfterRelease := a.prepareRelated(id, "slow", model.Related{Links: 5})
	var report model.Report
	p.runLocked(func() {
		a.receiveSettingsLocked(settings.NewDefault())
		report = *p.Pin(&model.PinRequest{TraceID: id, TriggerIndex: 1})
	})
	compactRecentLog(t, a)
	require.Zero(t, countSpans(a, 1), "only the pin has the span")
	require.Equal(t, []model.TraceID{linkedID}, a.submitRelated(id, "slow", model.Related{Links: 5}))

	p.runLocked(func() {
		p.Release(&model.Release{TraceID: id, TriggerIndex: 1, PinID: report.PinID, Version: report.Version, Offset: report.EndOffset, Final: true})
	})
	require.Equal(t, []model.TraceID{linkedID}, submitAfterRelease())
}

func TestLastRequestsAreEarlierRequests(t *testing.T) {
	const requestCount, operationCount, lastRequests = 600, 2, 3
	config := newConfig(t)
	a := startAgent(t, config)
	for number := 1; number <= requestCount; number++ {
		if ingestStockSpan(t, a, otlptest.NewSpan(number, fmt.Sprint("operation ", number%operationCount))); number == 200 {
			compactRecentLog(t, a)
		}
	}
	for restartCount := range 2 {
		for _, number := range []int{1, 4, 21, 203, 300, 345, 348, 500, requestCount} {
			var expected []model.TraceID
			for earlier := number - operationCount; earlier > 0 && len(expected) < lastRequests; earlier -= operationCount {
				expected = append(expected, otlptest.NewTraceID(earlier))
			}
			actual := a.submitRelated(otlptest.NewTraceID(number), "slow", model.Related{LastRequests: lastRequests})
			require.Equal(t, expected, actual, "number=%d restart_count=%d", number, restartCount)
		}
		require.NoError(t, a.Close())
		a = startAgent(t, config)
	}
}

func TestLastRequestsAfterARestartOrAResentBatch(t *testing.T) {
	for _, test := range []struct {
		name        string
		restarts    bool
		batchRanges [][2]int
	}{
		{"restart", true, [][2]int{{1, 10}, {11, 20}}},
		{"resent batch", false, [][2]int{{1, 10}, {11, 20}, {11, 20}}},
		{"resent batch that wraps the history", false, [][2]int{{1, 10}, {11, 110}, {111, 210}, {11, 110}}},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := newConfig(t)
			a := startAgent(t, config)
			for index, batch := range test.batchRanges {
				if test.restarts && index > 0 {
					require.NoError(t, a.Close())
					a = startAgent(t, config)
				}
				for number := batch[0]; number <= batch[1]; number++ {
					ingestStockSpan(t, a, otlptest.NewSpan(number, "operation"))
				}
			}
			expected := []model.TraceID{otlptest.NewTraceID(11), otlptest.NewTraceID(10), otlptest.NewTraceID(9)}
			require.Equal(t, expected, a.submitRelated(otlptest.NewTraceID(12), "slow", model.Related{LastRequests: 3}))
		})
	}
}

func TestLastRequestsOfARuleIncludeRequestsBeforeARestart(t *testing.T) {
	config := newConfig(t)
	config.RulesPath = filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(config.RulesPath, []byte("rules: [{name: r, error: true, related: {last_requests: 3}}]"), 0o600))
	a := startAgent(t, config)
	for number, name := range []string{"name", "name", "other", "name", "name"} {
		if number == 4 {
			require.NoError(t, a.Close())
			a = startAgent(t, config)
		}
		ingestStockSpan(t, a, otlptest.NewSpan(1+number, name))
	}
	ingestStockSpan(t, a, newFailedSpan(6))
	testutil.WaitUntil(t, "the earlier requests are triggered", func() bool { return a.dispatcher.GetPendingCount() == 4 })
	require.NoError(t, a.Close())
	logged, err := os.ReadFile(filepath.Join(config.BufferDirectory, "rule-triggers.jsonl"))
	require.NoError(t, err)
	for number, isExpected := range map[int]bool{1: false, 2: true, 3: false, 4: true, 5: true} {
		require.Equal(t, isExpected, strings.Contains(string(logged), otlptest.NewTraceID(number).String()), "number=%d", number)
	}
}

func TestBurstOfRuleMatchesAfterARestartFindsEveryEarlierRequest(t *testing.T) {
	const operationCount = 200
	config := newConfig(t)
	config.RulesPath = filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(config.RulesPath, []byte("rules: [{name: r, error: true, related: {last_requests: 2}}]"), 0o600))
	a := startAgent(t, config)
	for number := 0; number < operationCount; number += 2 { // Every other operation has one earlier request.
		ingestStockSpan(t, a, otlptest.NewSpan(1+number, fmt.Sprint("operation-", number)))
	}
	require.NoError(t, a.Close())
	a = startAgent(t, config)
	spans := make([]receiver.Span, operationCount)
	for number := range spans {
		span := newFailedSpan(1000 + number)
		span.Name = fmt.Sprint("operation-", number)
		spans[number] = receiver.Span{Data: otlptest.Marshal(span), Input: model.InputStock}
		require.NoError(t, otlp.ValidateSpan(spans[number].Data, &spans[number].Fields))
	}
	require.NoError(t, otlpSink{a}.AddSpans(otlptest.NewSource("stock"), spans))
	require.Zero(t, a.pipeline.evaluator.GetDrops())
	testutil.WaitUntil(t, "the earlier requests are triggered", func() bool { return a.dispatcher.GetPendingCount() == operationCount*3/2 })
	require.Zero(t, a.pipeline.evaluator.GetDrops())
}
