package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

const resubmittedID = 1 // That of the first trigger of a request.

func (s *fixedSchedule) submitTrigger(id model.TriggerID) *committedTrigger {
	return s.commitTrigger(s.id, model.Trigger{ID: id, Name: "slow", Host: "a"})
}

// Host d fails after the trace is complete. It is listed exactly if a trigger with another ID follows, or if the trace is pending
// at an election: the earlier leader may have had a report from d.
func TestOnlyATriggerWithANewIDIsVerifiedAgain(t *testing.T) {
	const unchanged, listed = "complete with 1 spans", "incomplete with 1 spans, d unreachable"
	resubmit := func(s *fixedSchedule) { s.submitTrigger(resubmittedID) }
	trigger := func(s *fixedSchedule) { s.submitTrigger(resubmittedID + 1) }
	triggerWithoutID := func(s *fixedSchedule) { s.submitTrigger(0) }
	elect := func(s *fixedSchedule) { s.electLeader() }
	wait := func(s *fixedSchedule) { s.runFor(1500 * time.Millisecond) }
	waitBriefly := func(s *fixedSchedule) { s.runFor(100 * time.Millisecond) }
	correctClock := func(s *fixedSchedule) {
		s.now += 2 * time.Second
		s.engine.HandlePause(2 * time.Second)
		s.engine.HandleClockJump(s.now, 2*time.Second)
	}
	for name, test := range map[string]struct {
		steps    []func(*fixedSchedule)
		expected string
	}{
		"attempt":                    {[]func(*fixedSchedule){resubmit}, unchanged},
		"two attempts":               {[]func(*fixedSchedule){resubmit, wait, resubmit}, unchanged},
		"attempt, election":          {[]func(*fixedSchedule){resubmit, elect}, listed},
		"attempt, two elections":     {[]func(*fixedSchedule){resubmit, elect, waitBriefly, elect}, listed},
		"attempt before election":    {[]func(*fixedSchedule){resubmit, wait, elect}, unchanged},
		"attempt at election":        {[]func(*fixedSchedule){elect, resubmit}, unchanged},
		"attempt after election":     {[]func(*fixedSchedule){elect, wait, resubmit}, unchanged},
		"attempt for each leader":    {[]func(*fixedSchedule){resubmit, elect, resubmit}, listed},
		"attempt on a stale clock":   {[]func(*fixedSchedule){elect, resubmit, elect, correctClock}, listed},
		"trigger":                    {[]func(*fixedSchedule){trigger}, listed},
		"trigger with no ID":         {[]func(*fixedSchedule){triggerWithoutID}, listed},
		"trigger, election":          {[]func(*fixedSchedule){trigger, elect}, listed},
		"trigger at election":        {[]func(*fixedSchedule){elect, trigger}, listed},
		"trigger after election":     {[]func(*fixedSchedule){elect, wait, trigger}, listed},
		"trigger, attempt":           {[]func(*fixedSchedule){trigger, resubmit, elect}, listed},
		"attempt, trigger":           {[]func(*fixedSchedule){resubmit, trigger, elect}, listed},
		"attempt, election, trigger": {[]func(*fixedSchedule){resubmit, elect, trigger}, listed},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.triggerAfterRequest()
			s.requireTrace(2*time.Second, unchanged)
			s.d.stop()
			s.runFor(2 * time.Second)
			for _, step := range test.steps {
				step(s)
			}
			s.requireTrace(20*time.Second, test.expected)
			require.True(t, s.isIdle())
		})
	}
}

func TestResubmissionIsAnsweredAsStoredAndAddsNoRevision(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.triggerAfterRequest()
	s.requireTrace(10*time.Second, "complete with 1 spans")
	s.onChange = func(trace *committedTrace) { t.Errorf("the trace is %s in revision %d", trace, len(trace.revisions)) }
	trigger := s.submitTrigger(resubmittedID)
	s.runFor(time.Second)
	require.Equal(t, model.OutcomeAccepted, trigger.outcome)
}

// An outage counts from an export wait before its start, so it overlaps the period of the trace.
func TestResubmissionIgnoresALossThatWasReportedAfterTheStatus(t *testing.T) {
	for id, expected := range map[model.TriggerID]string{resubmittedID: "complete with 1 spans", resubmittedID + 1: "incomplete with 1 spans, d spans_dropped"} {
		for _, hasElection := range []bool{false, true} {
			s := newFixedSchedule(t, model.InputLibrary)
			s.triggerAfterRequest()
			s.requireTrace(2*time.Second, "complete with 1 spans")
			s.d.losses, s.d.isCoverageSent = append(s.d.losses, simulatedLoss{from: requestStart, to: s.now, reason: model.ReasonSpansDropped}), false
			if hasElection {
				s.electLeader()
			}
			s.submitTrigger(id)
			s.requireTrace(15*time.Second, expected)
		}
	}
}

func TestResubmissionDoesNotHideTheLossOfAnExpiredHost(t *testing.T) {
	for _, returnDelay := range []time.Duration{0, time.Second} {
		for _, hasElection := range []bool{false, true} {
			s := newScheduleWithExpiredHost(t)
			s.d.stop()
			s.b.loseBuffer()
			s.submitTrigger(resubmittedID)
			s.runFor(returnDelay)
			s.b.setConnected(true)
			if s.runFor(3500 * time.Millisecond); hasElection {
				s.electLeader()
			}
			s.runFor(20 * time.Second)
			s.requireListed("b", model.ReasonBufferLost)
		}
	}
}

func TestResubmissionDuringTheCommitOfTheRevisionDoesNotChangeTheStatus(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.commitDelay = 2 * time.Second
	s.triggerAfterRequest()
	s.requireTrace(time.Second, "collecting with 0 spans")
	s.d.stop()
	s.runFor(500 * time.Millisecond)
	s.submitTrigger(resubmittedID)
	s.requireTrace(20*time.Second, "complete with 1 spans")
	require.True(t, s.isIdle())
}
