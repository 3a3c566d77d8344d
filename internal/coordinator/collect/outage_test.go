package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
)

// runOutage elects a leader whose shard time lacks duration.
func (s *fixedSchedule) runOutage(duration time.Duration) {
	s.losesTime, s.pausedUntil = true, s.now+duration+1
	s.runFor(duration)
	s.electLeader()
}

// addTriggeredRequest gives the hosts a position in the feed, so that they can correct the shard time.
func (s *fixedSchedule) addTriggeredRequest() {
	s.triggerAfterRequest()
	s.requireTrace(2*time.Second, "complete with 1 spans")
}

func TestHostThatRetiresInAnOutageIsListedForTheRequestsOfThatOutage(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.addTriggeredRequest()
	r := s.addRequest()
	root := r.addVisit(s.a, nil, 30*time.Second, 31*time.Second)
	r.addVisit(s.b, r.addCall(simulatedCall{caller: root, isUnrecorded: true}, s.b), 30*time.Second, 31*time.Second)
	s.scheduleAt(50*time.Second, func() { s.b.leaveFleet(31 * time.Second) })
	s.runOutage(time.Minute)
	s.runFor(time.Second)
	r.trigger("a")
	s.runFor(20 * time.Second)
	require.Equal(t, "incomplete with 1 spans, b unreachable", r.String(), "%q", s.history)
}

func TestHostThatExpiresInAnOutageStaysListedUntilTheClockIsCorrected(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.d.stop()
	s.triggerAfterRequest()
	s.requireTrace(15*time.Second, "incomplete with 1 spans, d unreachable")
	for _, host := range s.hosts {
		host.extraDelay = 2 * time.Second
	}
	s.onChange = func(trace *committedTrace) { require.NotEmpty(t, trace.missing, "%q", s.history) }
	s.runOutage(3 * time.Minute)
	s.requireTrace(20*time.Second, "incomplete with 1 spans, d unreachable")
}

// The leader moves the end of the period by the jump, and a reader moves it again. The watermark must reach the reader's end.
func TestPeriodThatEndsBeforeAShortClockJumpGetsItsStatus(t *testing.T) {
	const missed = 200 * time.Millisecond
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isMessage: true})
	s.b.extraDelay = 2 * missed
	s.runUntil(3 * time.Second)
	s.engine.SetDataBudget(0)
	s.trigger("a")
	s.runFor(time.Second)
	s.shardLag -= missed
	s.engine.HandleClockJump(s.getShardTime(), missed)
	s.b.extraDelay = 0
	s.engine.SetDataBudget(s.budget)
	s.requireTrace(10*time.Second, "complete with 2 spans")
}

func TestOverwriteThatTheTrackerForgetsDuringALoadIsListed(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isUnrecorded: true})
	s.runUntil(3 * time.Second)
	s.b.evictSummaries()
	s.loadDelay = 3 * feed.OverwriteRetention
	s.trigger("a")
	s.requireTrace(s.loadDelay+10*time.Second, "incomplete with 1 spans, b history_expired")
}

func TestResubmissionWithASlowLoadChangesNoStatus(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.addTriggeredRequest()
	s.d.stop()
	s.runFor(10 * time.Second)
	s.loadDelay = 2 * feed.OverwriteRetention
	s.submitTrigger(resubmittedID)
	s.requireTrace(s.loadDelay+20*time.Second, "complete with 1 spans")
	require.Len(t, s.revisions, 1)
}

// The new leader commits the trigger, and gets its reports, before the ack that corrects its clock.
func TestRequestAtTheEndOfAnOutageListsNoEarlierFaultOfThatOutage(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.addTriggeredRequest()
	r := s.addRequest()
	r.addVisit(s.a, nil, 60*time.Second, 61*time.Second)
	s.scheduleAt(30*time.Second, func() { s.d.dropInput(time.Second) })
	s.runOutage(time.Minute)
	r.trigger("a")
	s.runFor(20 * time.Second)
	require.Equal(t, "complete with 1 spans", r.String(), "%q", s.history)
}
