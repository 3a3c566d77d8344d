package collect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Only b has a stock SDK. No record refers to its span, which is in the exporter when b returns.
func TestReturningHostOwesItsExportWait(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		t.Run(fmt.Sprint("has_election=", hasElection), func(t *testing.T) {
			const start, exportedAt = 30 * time.Second, 35 * time.Second
			s := newFixedSchedule(t, model.InputLibrary)
			s.root.isKilled, s.b.input = true, model.InputStock
			s.root = s.addVisit(s.a, nil, start, start+100*time.Millisecond)
			s.scheduleAt(exportedAt, func() {
				s.b.addSpan(s.id, start, simulatedSpan{id: 9, parent: s.root.spanID, kind: otlp.SpanKindServer, endedAt: start})
			})
			s.runUntil(3 * time.Second)
			s.b.setConnected(false)
			if s.runUntil(20 * time.Second); hasElection {
				s.electLeader()
			}
			s.onChange = func(trace *committedTrace) {
				require.NotEqual(t, "complete with 1 spans", trace.String(), "at %v: %q", s.now, s.history)
			}
			s.runUntil(start + 200*time.Millisecond)
			s.trigger("a")
			s.runFor(time.Second)
			s.b.setConnected(true)
			s.requireTrace(20*time.Second, "complete with 2 spans")
		})
	}
}

// The trace has no revision while b is silent, and the feed discards its key before b returns.
func TestHostThatMissedADiscardedKeyIsAskedOrListed(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		t.Run(fmt.Sprint("has_election=", hasElection), func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.callHost(s.b, simulatedCall{isUnrecorded: true})
			s.budget = 0
			s.engine.SetDataBudget(0)
			s.runUntil(requestEnd + 500*time.Millisecond)
			s.b.setConnected(false)
			s.triggerAfterRequest()
			s.runFor(model.LateWindow + 45*time.Second)
			s.addRequest().trigger("a")
			if s.runFor(time.Second); hasElection {
				s.electLeader()
			}
			s.b.setConnected(true)
			s.runFor(10 * time.Second)
			s.engine.SetDataBudget(1 << 20)
			s.runFor(time.Minute)
			require.True(t, s.hasAllSpans() || s.isListed(s.b), "%q", s.history)
		})
	}
}
