package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestFalseMatchesAfterAnElectionDelayNoLateSpan(t *testing.T) {
	const lateSpanAt = 100 * time.Second
	s := newScheduleWithLateSpan(t, lateSpanAt)
	unusedID := s.addTrace().id
	s.runUntil(lateSpanAt - time.Second)
	s.electLeader()
	s.runUntil(lateSpanAt - time.Millisecond)
	var ack model.FeedAck
	for index := range 8000 {
		id := unusedID
		id[1], id[2] = byte(index), byte(index>>8)
		ack.Matches = append(ack.Matches, id)
	}
	s.engine.HandleAck(s.now, s.tracker.GetHost("c"), &ack)
	s.runFor(time.Second)
	require.True(t, s.hasAllSpans(), "%q", s.history)
	s.requireTrace(10*time.Second, "complete with 2 spans")
	require.True(t, s.isIdle())
}

func TestFalseMatchOfAConnectedHostNeedsNoLookupAfterAnElection(t *testing.T) {
	isControl := testutil.StartKnownIssue(t)
	s := newScheduleWithLateSpan(t, 100*time.Second)
	s.runUntil(90 * time.Second)
	if !isControl {
		s.electLeader()
	}
	s.runFor(time.Second)
	require.False(t, s.tracker.MayHaveExpiredMatch(s.tracker.GetHost("c")), "known issue")
}
