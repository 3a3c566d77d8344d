package traversal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
)

// triggerUntilAnswered triggers the request on host a, and returns the time until the engine answers it with expected.
func (s *fixedSchedule) triggerUntilAnswered(expected model.Outcome) time.Duration {
	for s.trigger("a"); len(s.unanswered) == 0; {
		s.runFor(time.Millisecond)
	}
	trigger := s.unanswered[0]
	for len(s.unanswered) > 0 {
		s.runFor(time.Millisecond)
	}
	require.Equal(s.t, expected, trigger.outcome)
	return s.now - trigger.fedAt
}

func (s *fixedSchedule) triggerUntilAccepted() time.Duration {
	return s.triggerUntilAnswered(model.OutcomeAccepted)
}

func TestAcceptanceFollowsTheCommitOfTheSpans(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*fixedSchedule)
		maxDelay time.Duration
		expected string
	}{
		"quiet node":  {func(*fixedSchedule) {}, 250 * time.Millisecond, "collecting with 2 spans"},
		"silent host": {func(s *fixedSchedule) { s.d.setConnected(false) }, 5200 * time.Millisecond, "collecting with 2 spans"},
		"host that has been silent for 5 s": {func(s *fixedSchedule) {
			s.d.setConnected(false)
			s.runFor(6 * time.Second)
		}, time.Second, "collecting with 2 spans"},
		"lagging host": {func(s *fixedSchedule) { s.b.extraDelay = 4 * time.Second }, 5 * time.Second, "collecting with 2 spans"},
		"host that changes its gateway": {func(s *fixedSchedule) {
			s.b.setConnected(false)
			s.scheduleAt(s.now+2*time.Second, func() { s.b.setConnected(true) })
		}, 3 * time.Second, "collecting with 2 spans"},
		"slow commit":                     {func(s *fixedSchedule) { s.commitDelay = time.Second }, 2500 * time.Millisecond, "collecting with 2 spans"},
		"commit after MaxAcceptanceDelay": {func(s *fixedSchedule) { s.commitDelay = 4 * time.Second }, 10 * time.Second, "collecting with 2 spans"},
		"gap on a busy node": {func(s *fixedSchedule) {
			s.tracker.Tick = 40 * time.Millisecond
			s.a.loseBuffer()
		}, time.Second, "collecting with 1 spans"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputStock)
			s.callHost(s.b, simulatedCall{isUnrecorded: true})
			s.runUntil(10 * time.Second)
			test.prepare(s)
			require.Less(t, s.triggerUntilAccepted(), test.maxDelay)
			s.requireTrace(0, test.expected)
		})
	}
}

// Agents and coordinators answer 503 from 7.5 s on.
func TestLaggingHostPreventsOnlyTheAcceptanceOfItsOwnTraces(t *testing.T) {
	const requesterTimeout, lag = 7500 * time.Millisecond, 8500 * time.Millisecond
	for _, tick := range []time.Duration{0, 40 * time.Millisecond} {
		for _, isCallee := range []bool{false, true} {
			t.Run(fmt.Sprintf("tick=%v is_callee=%v", tick, isCallee), func(t *testing.T) {
				s := newFixedSchedule(t, model.InputLibrary)
				s.callHost(s.b, simulatedCall{})
				laggingHost := s.d
				if s.tracker.Tick = tick; isCallee {
					laggingHost = s.b
				}
				for s.runUntil(3 * time.Second); laggingHost.extraDelay < lag; s.runFor(time.Second) {
					laggingHost.extraDelay += 500 * time.Millisecond
				}
				s.runFor(lag)
				require.Equal(t, isCallee, s.triggerUntilAccepted() > requesterTimeout-time.Second)
				require.Contains(t, s.String(), "with 2 spans")
				require.Empty(t, s.violations)
			})
		}
	}
}

func TestRepeatedTriggerOfAParkedTraceIsAcceptedBeforeItsStatus(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.runUntil(10 * time.Second)
	s.triggerUntilAccepted()
	s.runFor(time.Second)
	require.Less(t, s.triggerUntilAccepted(), 250*time.Millisecond)
	s.requireTrace(0, "collecting with 1 spans")
}

func TestOutcomeIsUnknownWhileSpansWaitForMemory(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.engine.SetDataBudget(0)
	s.runUntil(3 * time.Second)
	require.InDelta(t, traversal.MaxAcceptanceDelay, s.triggerUntilAnswered(model.OutcomeUnknown), float64(tickInterval))
}

// A new leader adds an outage to the shard time when the first host answers.
func TestClockJumpEndsNoWaitOfAnAcceptance(t *testing.T) {
	const outage = 8 * time.Second
	s := newFixedSchedule(t, model.InputLibrary)
	s.runUntil(3 * time.Second)
	s.b.setConnected(false)
	s.electLeader()
	s.trigger("a")
	s.runFor(100 * time.Millisecond)
	s.engine.HandlePause(s.now+outage, outage)
	s.engine.Tick(s.now+outage, 0)
	assert.True(t, s.tracker.IsResyncing())
	assert.Len(t, s.unanswered, 1)
}
