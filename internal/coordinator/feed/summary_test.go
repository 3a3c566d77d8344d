package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuietShardWaitsForNoPeriodicSection(t *testing.T) {
	f := newTrackerFixture()
	f.now += IdleInterval - time.Millisecond
	dueAt := f.now
	f.RequestAnswers(f.now, dueAt)
	f.runFor(time.Millisecond)
	require.GreaterOrEqual(t, f.GetAnsweredTime(), dueAt)
}

func TestAnswerWithBacklogMakesAnotherSectionDue(t *testing.T) {
	f := newTrackerFixture()
	f.nextAck.Backlog = time.Millisecond
	f.commitTrigger()
	f.requireVerdict(t, time.Millisecond, "waiting")
	f.requireVerdict(t, time.Millisecond, "verified")
}
