package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuietShardWaitsForNoPeriodicSection(t *testing.T) {
	f := newTrackerFixture()
	f.now += idleInterval - time.Millisecond
	dueAt := f.now
	require.Less(t, f.EstimateAnswerWait(f.now, dueAt), time.Millisecond)
	f.runFor(time.Millisecond)
	require.Zero(t, f.EstimateAnswerWait(f.now, dueAt))
}

func TestAnswerWithBacklogMakesAnotherSectionDue(t *testing.T) {
	f := newTrackerFixture()
	f.nextAck.Backlog = time.Millisecond
	f.commitTrigger()
	f.requireVerdict(t, time.Millisecond, "waiting")
	f.requireVerdict(t, time.Millisecond, "verified")
}
