package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// newScheduleWithExpiredHost returns a complete trace that lacks a span of b, which is cut off and has expired.
func newScheduleWithExpiredHost(t *testing.T) *fixedSchedule {
	s := newFixedSchedule(t, model.InputLibrary)
	s.root.isKilled = true
	s.root = s.addVisit(s.a, nil, 70*time.Second, 71*time.Second)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.b), 70*time.Second, 71*time.Second)
	s.runFor(time.Second)
	s.b.setConnected(false)
	s.runUntil(72 * time.Second)
	s.trigger("a")
	s.requireTrace(5*time.Second, "complete with 1 spans")
	return s
}

func TestLossOfAnExpiredHostIsListedAfterItsReturn(t *testing.T) {
	for name, test := range map[string]struct {
		loseSpan func(*simulatedHost)
		expected string
	}{
		"lost buffer":          {(*simulatedHost).loseBuffer, "b buffer_lost"},
		"overwritten trace":    {(*simulatedHost).evictSummaries, "b history_expired"},
		"expired fingerprints": {(*simulatedHost).evictFingerprints, "b history_expired"},
	} {
		for _, electionDelay := range []time.Duration{0, 200 * time.Millisecond, 1500 * time.Millisecond, 10 * time.Second} {
			t.Run(name+", election after "+electionDelay.String(), func(t *testing.T) {
				s := newScheduleWithExpiredHost(t)
				test.loseSpan(s.b)
				s.b.setConnected(true)
				s.scheduleAt(s.now+electionDelay, s.electLeader)
				s.requireTrace(8*time.Second, "incomplete with 1 spans, "+test.expected)
				s.requireTrace(10*time.Second, "incomplete with 1 spans, "+test.expected)
				require.Empty(t, s.state.GetCoverage().GetSilences())
			})
		}
	}
}

func TestLossAfterTheReturnOfAnExpiredHostChangesNoTrace(t *testing.T) {
	s := newScheduleWithExpiredHost(t)
	s.b.setConnected(true)
	s.requireTrace(10*time.Second, "complete with 2 spans")
	s.b.loseBuffer()
	s.electLeader()
	s.requireTrace(10*time.Second, "complete with 2 spans")
}

func TestAgentsThatShareAHostNameProveNothingAfterAnElection(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	for _, incarnation := range []uint64{2, 1} {
		s.runFor(200 * time.Millisecond)
		s.b.incarnation = incarnation
		s.b.setConnected(true)
	}
	s.runUntil(3 * time.Second)
	s.electLeader()
	s.trigger("a")
	s.requireTrace(5*time.Second, "incomplete with 1 spans, b buffer_lost")

	s.simulatedRequest = s.addRequest()
	s.addVisit(s.a, nil, 70*time.Second, 71*time.Second)
	s.runUntil(72 * time.Second)
	s.trigger("a")
	s.requireTrace(5*time.Second, "complete with 1 spans")
}

func TestExpiredHostIsListedOnlyWhileTheTraceHasAGap(t *testing.T) {
	const start, consumedAt = 100 * time.Second, 150 * time.Second
	s := newFixedSchedule(t, model.InputLibrary)
	s.root.isKilled = true
	s.d.stop()
	s.root = s.addVisit(s.a, nil, start, start+time.Second)
	s.addVisit(s.b, s.addCall(simulatedCall{caller: s.root, sentAt: start, isMessage: true}, s.b), consumedAt, consumedAt)
	s.runUntil(start + 2*time.Second)
	s.trigger("a")
	s.requireTrace(40*time.Second, "incomplete with 1 spans, a call_unresolved, d unreachable")
	s.requireTrace(20*time.Second, "complete with 2 spans")
}
