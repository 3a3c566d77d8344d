package collect_test

import (
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const laterRootStart = 30 * time.Second

// newScheduleAfterLoss returns a request from laterRootStart to rootEnd. Host c has lost its
// buffer 5 s before it.
func newScheduleAfterLoss(t *testing.T, rootEnd time.Duration) *fixedSchedule {
	s := newFixedSchedule(t, model.InputLibrary)
	s.root.isKilled = true
	s.root = s.addVisit(s.a, nil, laterRootStart, rootEnd)
	s.scheduleAt(laterRootStart-5*time.Second, s.c.loseBuffer)
	return s
}

// triggerRunningRootInNewBuffer makes the root's start record reach a buffer that cannot say how long it has waited.
func (s *fixedSchedule) triggerRunningRootInNewBuffer() {
	s.scheduleAt(laterRootStart-catchUpDuration/2, s.a.loseBuffer)
	s.runUntil(laterRootStart + 500*time.Millisecond)
	s.trigger("a")
}

func TestSpanOfTheRootReplacesTheStartOfItsOpenVisit(t *testing.T) {
	for name, test := range map[string]struct {
		duration    time.Duration
		hasElection bool
	}{
		"before the first revision": {600 * time.Millisecond, false},
		"after an election":         {2 * time.Second, true},
		"after a finished revision": {50 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScheduleAfterLoss(t, laterRootStart+test.duration)
			s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, sentAt: laterRootStart}, s.b), laterRootStart, laterRootStart)
			s.triggerRunningRootInNewBuffer()
			if s.runFor(time.Second); test.hasElection {
				s.electLeader()
			}
			s.requireTrace(time.Minute, "complete with 2 spans")
		})
	}
}

func TestRootThatNeverEndsKeepsTheStartOfItsOpenVisit(t *testing.T) {
	s := newScheduleAfterLoss(t, time.Hour)
	s.triggerRunningRootInNewBuffer()
	s.requireTrace(time.Minute, "incomplete with 0 spans, a buffer_lost, c buffer_lost")
	s.a.loseBuffer()
	s.electLeader()
	s.addVisit(s.a, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.a), s.now+5*time.Second, s.now+6*time.Second)
	s.requireTrace(time.Minute, "incomplete with 1 spans, a buffer_lost, a parent_not_found, c buffer_lost")
}

func TestLagOfTheRootHostDoesNotMoveTheStart(t *testing.T) {
	s := newScheduleAfterLoss(t, laterRootStart+time.Second)
	s.runUntil(laterRootStart + 2*time.Second)
	s.a.extraDelay, s.hasHadFault = 8*time.Second, func(host *simulatedHost) bool { return host == s.a }
	s.trigger("a")
	s.requireTrace(time.Minute, "complete with 1 spans")
}

func TestUpdateFromALaggingHostDoesNotMoveTheStart(t *testing.T) {
	s := newScheduleAfterLoss(t, laterRootStart+9*time.Second)
	s.runUntil(laterRootStart + time.Second)
	s.trigger("a")
	s.runFor(time.Second)
	s.a.extraDelay = 8 * time.Second
	s.requireTrace(time.Minute, "complete with 1 spans")
}

func TestShortWatchDoesNotShortenThePeriodOfATraceWithNoRecord(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.scheduleAt(5*time.Second, s.a.loseBuffer)
	s.scheduleAt(190*time.Second, s.d.endWatches)
	s.runUntil(200 * time.Second)
	s.trigger("b")
	s.runFor(15 * time.Second)
	s.requireListed("a", model.ReasonBufferLost)
}
