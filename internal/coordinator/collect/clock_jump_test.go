package collect_test

import (
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// On the corrected clock, b drops input shortly before the trigger. On the old one that is long after it.
func TestClockJumpMovesTheEndOfAPeriod(t *testing.T) {
	const missed = 20 * time.Second
	for name, jumpDelay := range map[string]time.Duration{"collecting": time.Second, "finished": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.b.setConnected(false)
			s.triggerAfterRequest()
			s.runFor(jumpDelay)
			s.b.losses = append(s.b.losses, simulatedLoss{from: requestStart + missed, to: requestEnd + missed, reason: model.ReasonSpansDropped})
			s.now += missed
			s.engine.HandlePause(missed)
			s.engine.HandleClockJump(s.now, missed)
			s.b.setConnected(true)
			s.requireTrace(10*time.Second, "incomplete with 1 spans, b spans_dropped")
		})
	}
}

// The second trigger follows the limit of the first round's period.
func TestClockJumpMovesTheTimeOfADeferredTrigger(t *testing.T) {
	const missed, secondTriggerAt = 20 * time.Second, 35 * time.Second
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.c, simulatedCall{})
	s.visits[1].isKilled = true // The first round waits for this callee.
	s.triggerAfterRequest()
	s.runUntil(secondTriggerAt)
	s.electLeader()
	s.trigger("a")
	s.runFor(time.Millisecond)
	s.b.losses = append(s.b.losses, simulatedLoss{from: secondTriggerAt + missed - 2*time.Second, to: secondTriggerAt + missed - time.Second, reason: model.ReasonSpansDropped})
	s.now += missed
	s.engine.HandlePause(missed)
	s.engine.HandleClockJump(s.now, missed)
	s.runFor(time.Minute)
	s.requireListed("b", model.ReasonSpansDropped)
}
