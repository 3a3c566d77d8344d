package traversal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
)

func TestResubmissionAfterAnElectionIsVerifiedUpToItsFirstAttempt(t *testing.T) {
	const unchanged, listed = "complete with 1 spans", "incomplete with 1 spans, d unreachable"
	for name, test := range map[string]struct {
		firstAttemptAt, missed time.Duration
		hasHostsAnswered       bool
		expected               string
	}{
		"recorded attempt":         {3 * time.Second, 0, true, unchanged},
		"unrecorded attempt":       {3500 * time.Millisecond, 0, true, listed},
		"hosts answer later":       {3 * time.Second, 0, false, unchanged},
		"attempt in the outage":    {3 * time.Second, 2 * time.Second, false, listed},
		"clock is corrected later": {3 * time.Second, 2 * time.Second, true, listed},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.triggerAfterRequest()
			s.requireTrace(2*time.Second, unchanged)
			s.d.stop()
			s.runUntil(7 * time.Second)
			for _, host := range []*simulatedHost{s.a, s.b, s.c} {
				host.setConnected(test.hasHostsAnswered)
			}
			s.electLeader()
			s.runFor(time.Second)
			if s.resubmitTrigger(test.firstAttemptAt); test.missed > 0 {
				s.now += test.missed
				s.engine.HandlePause(s.now, test.missed)
				s.engine.HandleClockJump(s.now, test.missed)
			}
			s.runFor(time.Second)
			for _, host := range []*simulatedHost{s.a, s.b, s.c} {
				host.setConnected(true)
			}
			s.requireTrace(15*time.Second, test.expected)
		})
	}
}

// newScheduleWithLaterLoss returns a new term in which no host has answered. The trace was complete before d reported a loss that
// starts an export wait early.
func newScheduleWithLaterLoss(t *testing.T) *fixedSchedule {
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(2*time.Second, "complete with 1 spans")
	for _, host := range s.hosts {
		host.setConnected(false)
	}
	s.d.losses = append(s.d.losses, simulatedLoss{requestStart, s.now, model.ReasonSpansDropped})
	s.electLeader()
	return s
}

func TestFirstAnswersOfATermDoNotChangeTheStatusOfAResubmission(t *testing.T) {
	s := newScheduleWithLaterLoss(t)
	trigger := s.resubmitTrigger(3 * time.Second)
	for _, host := range s.hosts {
		s.runFor(500 * time.Millisecond)
		host.setConnected(true)
	}
	s.requireTrace(15*time.Second, "complete with 1 spans")
	require.Equal(t, model.OutcomeAccepted, trigger.outcome)
	require.True(t, s.isIdle())
}

func TestResubmissionCountsAsNewIfNoHostCorrectsTheClock(t *testing.T) {
	s := newScheduleWithLaterLoss(t)
	s.resubmitTrigger(3 * time.Second)
	s.requireTrace(15*time.Second, "incomplete with 1 spans, a unreachable, b unreachable, c unreachable, d unreachable")
}

func TestResubmissionDoesNotHideTheLossOfAnExpiredHost(t *testing.T) {
	for _, returnDelay := range []time.Duration{0, time.Second} {
		for _, hasElection := range []bool{false, true} {
			s := newScheduleWithExpiredHost(t)
			s.d.stop() // The round waits for it, and so outlasts the search for the absence.
			s.b.loseBuffer()
			s.resubmitTrigger(72 * time.Second)
			s.runFor(returnDelay)
			s.b.setConnected(true)
			s.runFor(2 * time.Second)
			s.engine.FinishAbsences(s.tracker.ListAbsences())
			if s.runFor(1500 * time.Millisecond); hasElection {
				s.electLeader()
			}
			s.runFor(20 * time.Second)
			s.requireListed("b", model.ReasonBufferLost)
		}
	}
}

func TestResubmissionDuringTheCommitOfTheStatusDoesNotChangeIt(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.commitDelay = 2 * time.Second
	s.triggerAfterRequest()
	s.requireTrace(3*time.Second, "collecting with 1 spans")
	s.d.stop()
	s.runFor(500 * time.Millisecond)
	s.resubmitTrigger(3 * time.Second)
	s.requireTrace(time.Second, "complete with 1 spans")
	s.requireTrace(20*time.Second, "complete with 1 spans")
	require.True(t, s.isIdle())
}

// The round of the first resubmission waits 10 s for d.
func TestResubmissionKeepsTheStatusThroughFurtherAttemptsAndAnElection(t *testing.T) {
	const unchanged, listed = "complete with 1 spans", "incomplete with 1 spans, d unreachable"
	resubmit := func(s *fixedSchedule) { s.resubmitTrigger(3 * time.Second) }
	resubmitLaterTrigger := func(s *fixedSchedule) { s.resubmitTrigger(6 * time.Second) }
	trigger := func(s *fixedSchedule) { s.trigger("a"); s.runFor(time.Millisecond) }
	elect := func(s *fixedSchedule) { s.electLeader() }
	wait := func(s *fixedSchedule) { s.runFor(1500 * time.Millisecond) }
	for name, test := range map[string]struct {
		steps    []func(*fixedSchedule)
		expected string
	}{
		"attempt":                      {[]func(*fixedSchedule){resubmit}, unchanged},
		"election":                     {[]func(*fixedSchedule){elect}, unchanged},
		"attempt before election":      {[]func(*fixedSchedule){resubmit, wait, elect}, unchanged},
		"attempt at election":          {[]func(*fixedSchedule){elect, resubmit}, unchanged},
		"attempt after election":       {[]func(*fixedSchedule){elect, wait, resubmit}, unchanged},
		"later trigger's attempt":      {[]func(*fixedSchedule){resubmitLaterTrigger}, listed},
		"later trigger's, at election": {[]func(*fixedSchedule){elect, resubmitLaterTrigger}, listed},
		"trigger before election":      {[]func(*fixedSchedule){trigger, elect}, listed},
		"trigger, attempt, election":   {[]func(*fixedSchedule){trigger, resubmit, wait, elect}, listed},
		"trigger at election":          {[]func(*fixedSchedule){elect, trigger}, listed},
		"trigger after election":       {[]func(*fixedSchedule){elect, wait, trigger}, listed},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.triggerAfterRequest()
			s.requireTrace(2*time.Second, unchanged)
			s.d.stop()
			s.runFor(2 * time.Second)
			resubmit(s)
			wait(s)
			for _, step := range test.steps {
				step(s)
			}
			s.requireTrace(20*time.Second, test.expected)
			require.True(t, s.isIdle())
		})
	}
}

// No record of the coverage follows the resubmission before its leader fails.
func TestResubmissionKeepsItsAgeIfItsLeaderFailsAtOnce(t *testing.T) {
	const unchanged, listed = "complete with 1 spans", "incomplete with 1 spans, d unreachable"
	resubmit := func(s *fixedSchedule) { s.resubmitTrigger(3 * time.Second) }
	resubmitLaterTrigger := func(s *fixedSchedule) { s.resubmitTrigger(5500 * time.Millisecond) }
	trigger := func(s *fixedSchedule) { s.trigger("a"); s.runFor(time.Millisecond) }
	elect := func(s *fixedSchedule) { s.electLeader() }
	correctClock := func(s *fixedSchedule) {
		s.now += 2 * time.Second
		s.engine.HandlePause(s.now, 2*time.Second)
		s.engine.HandleClockJump(s.now, 2*time.Second)
	}
	for name, test := range map[string]struct {
		steps    []func(*fixedSchedule)
		expected string
	}{
		"attempt":                  {[]func(*fixedSchedule){resubmit, elect}, unchanged},
		"attempt for each leader":  {[]func(*fixedSchedule){resubmit, elect, resubmit}, unchanged},
		"later trigger's attempt":  {[]func(*fixedSchedule){resubmitLaterTrigger, elect}, listed},
		"both attempts":            {[]func(*fixedSchedule){resubmitLaterTrigger, resubmit, elect}, listed},
		"trigger, attempt":         {[]func(*fixedSchedule){trigger, resubmit, elect}, listed},
		"attempt, trigger":         {[]func(*fixedSchedule){resubmit, trigger, elect}, listed},
		"trigger after election":   {[]func(*fixedSchedule){resubmit, elect, trigger}, listed},
		"attempt on a stale clock": {[]func(*fixedSchedule){elect, resubmit, elect, correctClock}, listed},
		"clock is corrected first": {[]func(*fixedSchedule){elect, resubmit, correctClock, commitRecord, elect}, listed},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.triggerAfterRequest()
			s.requireTrace(2*time.Second, unchanged)
			s.d.stop()
			s.runFor(time.Second)
			for _, step := range test.steps {
				step(s)
			}
			s.requireTrace(20*time.Second, test.expected)
			require.True(t, s.isIdle())
		})
	}
}

// commitRecord commits the record that is due.
func commitRecord(s *fixedSchedule) {
	s.applyCommand(shard.Command{Coverage: s.tracker.TakeRecord(s.now)})
}
