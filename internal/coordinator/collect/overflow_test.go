package collect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// A proxy delivers a call a second time, to a host whose queue then drops the whole visit.
func TestOverflowIsListedForATraceThatWasCompleteAndIsStillWatched(t *testing.T) {
	for _, visitAt := range []time.Duration{6 * time.Second, 9 * time.Minute} {
		for _, hasElection := range []bool{false, true} {
			t.Run(fmt.Sprint(visitAt, hasElection), func(t *testing.T) {
				s := newFixedSchedule(t, model.InputLibrary)
				s.addVisit(s.c, s.callHost(s.b, simulatedCall{isProxied: true}), visitAt, visitAt+time.Millisecond)
				s.triggerAfterRequest()
				s.requireTrace(2*time.Second, "complete with 2 spans")
				s.runUntil(visitAt - 100*time.Millisecond)
				if s.c.overflowQueue(time.Second); hasElection {
					s.electLeader()
				}
				s.requireTrace(5*time.Second, "incomplete with 2 spans, c spans_dropped")
				require.Equal(t, model.GapNone, s.gap)
				require.Len(t, s.state.GetCoverage().ListChangedRanges(visitAt-time.Second), 1, "the export sends the trace again")
			})
		}
	}
}

func TestOverflowIsListedForATraceThatIsWrittenAfterIt(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.isDeferred, s.grantsStartAt = func() bool { return true }, time.Minute
	s.addVisit(s.c, s.callHost(s.b, simulatedCall{isProxied: true}), 8*time.Second, 8*time.Second)
	s.scheduleAt(7*time.Second, func() { s.c.overflowQueue(2 * time.Second) })
	s.triggerAfterRequest()
	s.requireTrace(70*time.Second, "incomplete with 2 spans, c spans_dropped")
}

func TestOverflowAfterTheWatchOrBeforeTheRequestIsNotListed(t *testing.T) {
	for name, test := range map[string]struct {
		overflowAt time.Duration
		isDeferred bool
	}{
		"before the request":         {0, false},
		"after the late window":      {model.LateWindow + 10*time.Second, false},
		"after the watch of a storm": {20 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.isDeferred = func() bool { return test.isDeferred }
			s.scheduleAt(test.overflowAt, func() { s.c.overflowQueue(100 * time.Millisecond) })
			s.triggerAfterRequest()
			s.requireTrace(test.overflowAt+5*time.Second, "complete with 1 spans")
		})
	}
}

// The span of a visit whose start and end are dropped makes up for a dropped span in the counts of the other visit on that host.
func TestOverflowMakesTheCountsOfItsHostSuspect(t *testing.T) {
	for _, test := range []struct {
		overflowAt time.Duration
		isOverflow bool
		expected   model.Gap
	}{
		{1400 * time.Millisecond, true, model.GapSuspected},
		{1400 * time.Millisecond, false, model.GapNone}, // Closed OTLP ports drop no record of a queue.
		{10 * time.Second, true, model.GapNone},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.callHost(s.b, simulatedCall{isProxied: true})
			expected := "incomplete with 2 spans, b spans_dropped"
			if test.expected == model.GapSuspected {
				s.addSpan(s.visits[1], s.visits[1].spanID, otlp.SpanKindInternal, test.overflowAt+50*time.Millisecond)
				s.scheduleAt(1700*time.Millisecond, func() {
					s.b.addSpan(s.id, requestStart, simulatedSpan{id: 100, parent: s.root.spanID, kind: otlp.SpanKindServer})
				})
				expected = "incomplete with 3 spans, b spans_dropped"
			}
			s.scheduleAt(test.overflowAt, func() {
				s.b.overflowQueue(100 * time.Millisecond)
				s.b.losses[len(s.b.losses)-1].isOverflow = test.isOverflow
			})
			s.triggerAfterRequest()
			s.requireTrace(10*time.Second, expected)
			require.Equal(t, test.expected, s.gap)
		})
	}
}
