package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// newScheduleWithExpiryBeforeReopening returns a schedule whose trace has expired just before the leader learns of a late span.
func newScheduleWithExpiryBeforeReopening(t *testing.T) *fixedSchedule {
	const lateSpanAt = 100 * time.Second
	s := newScheduleWithLateSpan(t, lateSpanAt)
	s.runUntil(lateSpanAt - time.Millisecond)
	for s.revisions, s.commitDelay = nil, time.Second; s.engine.GetStats().ActiveTraces == 0; {
		s.runFor(time.Millisecond / 2)
	}
	return s
}

func TestLateSpanDoesNotCreateAnExpiredTraceAgain(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		s := newScheduleWithExpiryBeforeReopening(t)
		if s.runFor(10 * time.Millisecond); hasElection {
			s.electLeader()
		}
		s.runFor(time.Minute)
		require.Empty(t, s.revisions, "%q", s.history)
		require.Zero(t, s.state.CountPending())
		require.True(t, s.isIdle())
	}
}

func TestTriggerDuringTheReopeningOfAnExpiredTraceIsStored(t *testing.T) {
	for _, delay := range []time.Duration{0, 6 * time.Millisecond, 100 * time.Millisecond} { // Before, during and after the load.
		s := newScheduleWithExpiryBeforeReopening(t)
		s.runFor(delay)
		trigger := s.commitTrigger(s.id, model.Trigger{Name: "again", Host: "a"})
		clear(s.spanHosts)
		s.runFor(time.Minute)
		require.Equal(t, model.OutcomeAccepted, trigger.outcome)
		require.True(t, s.hasAllSpans(), "%q", s.history)
		require.Equal(t, "again", s.manifest.Triggers[0].Name)
		require.True(t, s.isIdle())
	}
}
