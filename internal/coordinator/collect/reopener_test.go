package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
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

// The coverage log of a shard with triggers says how far the hosts had answered. An idle shard's does not, but it has few false matches.
func TestFalseMatchOfAConnectedHostNeedsNoLookupAfterAnElection(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.runUntil(90 * time.Second)
	s.trigger("a")
	s.runFor(time.Second)
	s.electLeader()
	for range 100 {
		require.False(t, s.tracker.MayHaveExpiredMatch(s.tracker.GetHost("c")), "at %v", s.now)
		s.runFor(10 * time.Millisecond)
	}
}
