package traversal_test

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
			s.b.losses = append(s.b.losses, simulatedLoss{requestStart + missed, requestEnd + missed, model.ReasonSpansDropped})
			s.now += missed
			s.engine.HandlePause(s.now, missed)
			s.engine.HandleClockJump(s.now, missed)
			s.b.setConnected(true)
			s.requireTrace(10*time.Second, "incomplete with 1 spans, b spans_dropped")
		})
	}
}
