package traversal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// The trigger at 35 s follows the period of the first round, which ends at about 37 s.
func TestDeferredTriggerIsVerifiedUpToItsOwnTime(t *testing.T) {
	const lastTriggerTime, exportWait = 35 * time.Second, 6 * time.Second
	s := newFixedSchedule(t, model.InputStock)
	for at := 3 * time.Second; at <= lastTriggerTime; at += 4 * time.Second {
		s.runUntil(at)
		s.trigger("a")
	}
	s.requireTrace(exportWait-time.Second, "complete with 1 spans")
	require.False(t, s.isIdle(), "before the export wait of the last trigger")
	s.requireTrace(1500*time.Millisecond, "complete with 1 spans")
	require.True(t, s.isIdle(), "%q", s.history)
}
