package traversal_test

import (
	"testing"
	"time"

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
		"clock is not corrected":   {3 * time.Second, 0, false, listed},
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
