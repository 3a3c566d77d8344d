package collect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestAnswerSaysWhetherTheSpansAreStored(t *testing.T) {
	const stored, unstored = model.OutcomeAccepted, model.OutcomeAcceptedUnstored
	for name, test := range map[string]struct {
		prepare  func(*fixedSchedule)
		outcome  model.Outcome
		maxDelay time.Duration
		expected string
	}{
		"quiet node":  {func(*fixedSchedule) {}, stored, 250 * time.Millisecond, "collecting with 2 spans"},
		"silent host": {func(s *fixedSchedule) { s.d.setConnected(false) }, stored, time.Second, "collecting with 2 spans"},
		"host that has been silent for 5 s": {func(s *fixedSchedule) {
			s.d.setConnected(false)
			s.runFor(6 * time.Second)
		}, stored, 250 * time.Millisecond, "collecting with 2 spans"},
		"lagging origin": {func(s *fixedSchedule) { s.a.extraDelay = 4 * time.Second }, unstored, 1700 * time.Millisecond, "collecting with 1 spans"},
		"origin that changes its gateway": {func(s *fixedSchedule) {
			s.a.setConnected(false)
			s.scheduleAt(s.now+time.Second, func() { s.a.setConnected(true) })
		}, stored, 1500 * time.Millisecond, "collecting with 2 spans"},
		"slow commit":        {func(s *fixedSchedule) { s.commitDelay = time.Second }, stored, 1500 * time.Millisecond, "collecting with 2 spans"},
		"commit after 1.5 s": {func(s *fixedSchedule) { s.commitDelay = 4 * time.Second }, unstored, 1700 * time.Millisecond, "collecting with 0 spans"},
		"gap on a busy node": {func(s *fixedSchedule) {
			s.tracker.Tick = 40 * time.Millisecond
			s.a.loseBuffer()
		}, stored, time.Second, "collecting with 1 spans"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputStock)
			s.callHost(s.b, simulatedCall{isUnrecorded: true})
			s.hasHadFault = func(host *simulatedHost) bool { return host.extraDelay > 0 }
			s.runUntil(10 * time.Second)
			test.prepare(s)
			require.Less(t, s.triggerUntilAnswered(test.outcome), test.maxDelay)
			s.requireTrace(0, test.expected)
		})
	}
}

func TestLaggingHostDelaysOnlyTheAnswersOfItsOwnTraces(t *testing.T) {
	const lag = 8500 * time.Millisecond
	for _, tick := range []time.Duration{0, 40 * time.Millisecond} {
		for isCallee, expected := range map[bool]model.Outcome{false: model.OutcomeAccepted, true: model.OutcomeAcceptedUnstored} {
			t.Run(fmt.Sprintf("tick=%v is_callee=%v", tick, isCallee), func(t *testing.T) {
				s := newFixedSchedule(t, model.InputLibrary)
				s.callHost(s.b, simulatedCall{})
				laggingHost := s.d
				if s.tracker.Tick = tick; isCallee {
					laggingHost = s.b
				}
				s.hasHadFault = func(host *simulatedHost) bool { return host == laggingHost }
				for s.runUntil(3 * time.Second); laggingHost.extraDelay < lag; s.runFor(time.Second) {
					laggingHost.extraDelay += 500 * time.Millisecond
				}
				s.runFor(lag)
				require.Equal(t, isCallee, s.triggerUntilAnswered(expected) > 500*time.Millisecond)
				s.requireTrace(2*lag, "complete with 2 spans")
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

func TestTriggerIsAcceptedWhileItsSpansWaitForMemory(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.engine.SetDataBudget(0)
	s.runUntil(3 * time.Second)
	require.InDelta(t, 1500*time.Millisecond, s.triggerUntilAnswered(model.OutcomeAcceptedUnstored), float64(tickInterval))
	require.True(t, s.a.hasPins())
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
	s.engine.HandlePause(outage)
	s.engine.Tick(s.now+outage, 0)
	assert.True(t, s.tracker.IsResyncing())
	assert.Len(t, s.unanswered, 1)
}
