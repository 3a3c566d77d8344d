package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// One tick reviews only a part of the batch. A host then joins, so the batch is no longer collected when the hold of that part ends.
func TestHeldTraceOfALargeBatchIsStoredAfterAHostJoins(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	other := s.addRequest()
	s.tick, s.tracker.Tick = 80*time.Millisecond, 80*time.Millisecond
	s.runUntil(3 * time.Second)
	s.commitTrigger(s.id, model.Trigger{ID: 1, Name: "slow", Host: "a"})
	for range 1500 {
		s.commitTrigger(other.id, model.Trigger{ID: 2, Name: "slow", Host: "a"})
	}
	hasJoined := false
	s.betweenTicks = func() {
		if !hasJoined {
			hasJoined = true
			s.addHost("e", "other", model.InputLibrary).stop()
			s.publishRegistry()
			s.tracker.Refresh(s.getShardTime()+100*time.Millisecond, 0) // An earlier one is not due.
		}
	}
	s.runFor(4 * time.Second)
	require.True(t, hasJoined)
	require.NotEmpty(t, s.revisions)
}
