package agent

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestDrainWaitsForUnansweredTracesAndForEveryShard(t *testing.T) {
	a, id := startAgent(t, newConfig(t)), otlptest.NewTraceID(1)
	requireDrainError := func(expected string) {
		t.Helper()
		testutil.WaitUntil(t, expected, func() bool { return strings.Contains(fmt.Sprint(a.checkQuiet()), expected) })
	}
	requireDrainError("no coordinator is connected")
	a.pipeline.runLocked(func() {
		a.pipeline.SetCluster("cluster", 1)
		a.pipeline.HandleFeed(&model.Feed{Keys: model.FeedKeys{}.Append(id.FeedKey())}, nil, new(model.FeedAck))
	})
	require.NoError(t, dialHTTP(t, a).finishRequest(encodeHTTPExport(encodeExport(1))))
	requireDrainError("unanswered_trace_count=1")
}
