package traversal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// newScheduleWithExpiryBeforeReopening returns a schedule whose trace has expired between the check of a late span and the commit
// of its nameless trigger.
func newScheduleWithExpiryBeforeReopening(t *testing.T) *fixedSchedule {
	const lateSpanAt = 100 * time.Second
	s := newScheduleWithLateSpan(t, lateSpanAt)
	for s.runUntil(lateSpanAt - time.Millisecond); s.engine.GetStats().QueuedTraces == 0; {
		s.runFor(time.Millisecond / 2)
	}
	for s.engine.GetStats().QueuedTraces > 0 {
		s.runFor(time.Millisecond / 2)
	}
	require.Zero(t, s.state.CountPending())
	s.revisions, s.commitDelay = nil, time.Second
	for s.state.CountPending() == 0 {
		s.runFor(time.Millisecond / 2)
	}
	return s
}

func TestLateSpanDoesNotCreateAnExpiredTraceAgain(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		s := newScheduleWithExpiryBeforeReopening(t)
		if s.runFor(100 * time.Millisecond); hasElection {
			s.electLeader()
		}
		s.runFor(time.Minute)
		require.Empty(t, s.revisions, "%q", s.history)
		require.Zero(t, s.state.CountPending())
		require.True(t, s.isIdle())
	}
}

func TestTriggerDuringTheReopeningOfAnExpiredTraceIsStored(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond} { // During the load, and during the commit of the discard.
		s := newScheduleWithExpiryBeforeReopening(t)
		s.runFor(delay)
		s.commitTrigger(s.id, model.Trigger{Name: "again", Host: "a"})
		trigger := s.unanswered[0]
		clear(s.spanHosts)
		s.runFor(time.Minute)
		require.Equal(t, model.OutcomeAccepted, trigger.outcome)
		require.True(t, s.hasAllSpans(), "%q", s.history)
		require.Equal(t, "again", s.manifest.Triggers[0].Name)
		require.True(t, s.isIdle())
	}
}
