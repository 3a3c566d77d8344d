package agent

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestDrainWaitsForUnansweredTracesAndForEveryShard(t *testing.T) {
	a, id := startAgent(t, newConfig(t)), otlptest.NewTraceID(1)
	requireDrainError := func(expected string) {
		t.Helper()
		testutil.WaitUntil(t, expected, func() bool { return strings.Contains(fmt.Sprint(a.getDrainState().checkQuiet()), expected) })
	}
	requireDrainError("no coordinator is connected")
	a.pipeline.runLocked(func() {
		a.pipeline.SetCluster("cluster", 1)
		a.pipeline.HandleFeed(&model.Feed{Keys: model.FeedKeys{}.Append(id.FeedKey())}, nil, new(model.FeedAck))
	})
	require.NoError(t, dialHTTP(t, a).finishRequest(encodeHTTPExport(encodeExport(1))))
	requireDrainError("unanswered_trace_count=1")
}

func TestDrainContinuesWhileDeliveryProgresses(t *testing.T) {
	cases := []struct {
		name             string
		releaseTimes     []time.Duration // One for each pin.
		processCount     int
		outageEndsAt     time.Duration // The outage starts at 20 s.
		expectedDuration time.Duration
		expectedToLeave  bool
	}{
		{"late release", []time.Duration{38 * time.Second}, 0, 0, 38 * time.Second, true},
		{"election before a late release", []time.Duration{38 * time.Second}, 0, 30 * time.Second, 38 * time.Second, true},
		{"lasting outage", []time.Duration{time.Hour}, 0, time.Hour, 20*time.Second + outageTimeout, false},
		{"slow delivery", []time.Duration{40 * time.Second, 80 * time.Second, 2 * time.Minute}, 0, 0, 2 * time.Minute, true},
		{"delivery stops", []time.Duration{10 * time.Second, time.Hour}, 0, 0, 10*time.Second + deliveryTimeout, false},
		{"service keeps running", []time.Duration{20 * time.Second, 40 * time.Second}, 1, 0, drainTimeout, false},
	}
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			testutil.RunWithFakeClock(t, func(t *testing.T) {
				startedAt := time.Now()
				err := waitUntilQuiet(t.Context(), func() drainState {
					state := drainState{processCount: test.processCount, lastRecordAge: time.Since(startedAt)}
					if elapsed := time.Since(startedAt); elapsed > 20*time.Second && elapsed < test.outageEndsAt {
						state.feedErr = errors.New("a shard has no leader")
					}
					for _, releaseTime := range test.releaseTimes {
						if time.Since(startedAt) < releaseTime {
							state.pinCount++
						}
					}
					return state
				})
				require.Equal(t, test.expectedToLeave, err == nil, "error: %v", err)
				require.Equal(t, test.expectedDuration, time.Since(startedAt))
			})
		})
	}
}
