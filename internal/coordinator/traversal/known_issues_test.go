package traversal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestClockJumpMovesTheEndOfAPeriodOfAnEarlierLeader(t *testing.T) {
	const missed = 20 * time.Second
	isControl, s := testutil.StartKnownIssue(t), newFixedSchedule(t, model.InputLibrary)
	s.b.setConnected(false)
	s.triggerAfterRequest()
	s.requireTrace(15*time.Second, "incomplete with 1 spans, b unreachable")
	if !isControl {
		s.electLeader()
	}
	s.b.losses = append(s.b.losses, simulatedLoss{requestStart + missed, requestEnd + missed, model.ReasonSpansDropped})
	s.now += missed
	s.engine.HandlePause(s.now, missed)
	s.engine.HandleClockJump(s.now, missed)
	s.b.setConnected(true)
	s.runFor(10 * time.Second)
	require.Equal(t, "incomplete with 1 spans, b spans_dropped", s.String(), testutil.KnownIssue)
}

func TestRestoredTraceThatIsTriggeredAtTheStartOfATermKeepsItsHost(t *testing.T) {
	isControl, s := testutil.StartKnownIssue(t), restoreTraceWithUnreachableHost(t, time.Minute)
	s.electLeader()
	if isControl {
		s.runFor(5 * time.Second)
	}
	s.trigger("a")
	s.runFor(15 * time.Second)
	require.Contains(t, s.String(), "incomplete with 1 spans, b ", testutil.KnownIssue)
}

func TestLateSpanIsStoredAfterADiscardAtTheEndOfTheWindow(t *testing.T) {
	discardAt := model.LateWindow - 2*time.Second
	if testutil.StartKnownIssue(t) {
		discardAt -= time.Minute
	}
	s := newScheduleWithLateSpan(t, discardAt+time.Second)
	s.scheduleAt(discardAt, func() {
		s.b.endWatches()
		s.b.watchStart = 4 * time.Second // The host keeps all keys after that of the trigger at 3 s.
	})
	s.runUntil(discardAt + 30*time.Second)
	require.NotEqual(t, "complete with 1 spans", s.String(), testutil.KnownIssue)
}
