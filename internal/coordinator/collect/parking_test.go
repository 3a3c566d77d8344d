package collect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A busy leader keeps no copy of a whole trace's manifest. The trace is parked while a resubmission waits for b, and then gets a late span.
func TestParkedTraceWithoutItsManifestContinuesItsRevision(t *testing.T) {
	const visitEnd, resubmittedAt = 8 * time.Second, 10500 * time.Millisecond
	for delay := 250 * time.Millisecond; delay < 2*time.Second; delay += 250 * time.Millisecond {
		t.Run(fmt.Sprint("late_span_delay=", delay), func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.tick, s.tracker.Tick = 40*time.Millisecond, 40*time.Millisecond
			s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b), requestStart, visitEnd)
			lateAt := resubmittedAt + delay
			s.addVisit(s.c, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.c), lateAt, lateAt)
			s.publishRegistry()
			s.triggerAfterRequest()
			s.runUntil(visitEnd - 2*time.Second)
			s.d.setConnected(false) // It holds the watermark, so the trace keeps its collection.
			s.runUntil(visitEnd + 1500*time.Millisecond)
			s.b.setConnected(false)
			s.runUntil(resubmittedAt)
			s.submitTrigger(resubmittedID)
			s.d.setConnected(true)
			s.runFor(3 * time.Second)
			s.b.setConnected(true)
			s.requireTrace(20*time.Second, "complete with 3 spans")
		})
	}
}
