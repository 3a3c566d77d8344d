package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestTraceIsCollectingUntilItsLastTriggerIsVerified(t *testing.T) {
	const lastTriggerTime, exportWait = 35 * time.Second, 6 * time.Second
	s := newFixedSchedule(t, model.InputStock)
	for at := 3 * time.Second; at <= lastTriggerTime; at += 4 * time.Second {
		s.runUntil(at)
		s.trigger("a")
	}
	s.requireTrace(exportWait-time.Second, "collecting with 1 spans")
	s.requireTrace(1500*time.Millisecond, "complete with 1 spans")
}

func TestEndlessTriggersGetAStatusWithin40Seconds(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	var finishedAt []time.Duration
	s.onChange = func(trace *committedTrace) {
		if trace.manifest.Status != model.StatusCollecting {
			finishedAt = append(finishedAt, s.now)
		}
	}
	for at := 3 * time.Second; at < 100*time.Second; at += 4 * time.Second {
		s.runUntil(at)
		s.trigger("a")
	}
	s.requireTrace(10*time.Second, "complete with 1 spans")
	previous := 3 * time.Second
	for _, at := range finishedAt {
		require.Less(t, at-previous, 44*time.Second)
		previous = at
	}
	require.Less(t, finishedAt[0], 43*time.Second)
}
