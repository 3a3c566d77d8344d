package store

import (
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/clock"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The lag of every voter follows from MajorityTime.Latest, so one fast clock must not determine it.
func TestOneFastClockIsNotTheTimeOfTheMajorityWhileAVoterIsDown(t *testing.T) {
	t.Parallel()
	const clockError = 24 * time.Hour
	cluster := startHistoryCluster(t, new(int64))
	shard := cluster.getLeaderShard()
	testutil.WaitUntil(t, "every voter has answered", func() bool {
		return time.Until(shard.clock.FetchMajorityTime(t.Context(), time.Now().Add(clockError)).Latest).Abs() < time.Hour
	})
	cluster.replicas[2].stop()
	var actual clock.MajorityTime
	testutil.WaitUntil(t, "a majority answers", func() bool {
		actual = shard.clock.FetchMajorityTime(t.Context(), time.Now().Add(clockError))
		return !actual.Latest.IsZero()
	})
	require.WithinDuration(t, time.Now(), actual.Latest, time.Hour)
}

func TestNewProcessTakesTheClockOfASilentVoterFromAPeer(t *testing.T) {
	t.Parallel()
	const clockError = 24 * time.Hour
	cluster := startHistoryCluster(t, new(int64))
	hasCorrectTime := func(replica *testReplica) bool {
		return time.Until(replica.shard.clock.FetchMajorityTime(t.Context(), time.Now().Add(clockError)).Latest).Abs() < time.Hour
	}
	testutil.WaitUntil(t, "every voter has answered the leader", func() bool { return hasCorrectTime(cluster.replicas[0]) })
	cluster.replicas[2].stop()
	cluster.replicas[1].stop()
	cluster.replicas[1].start()
	testutil.WaitUntil(t, "the fast clock is outvoted", func() bool { return hasCorrectTime(cluster.replicas[1]) })
}

// The control starts the third voter too.
func TestFastClockAfterARestartOfAllVoters(t *testing.T) {
	runningCount := 2
	if isControl := testutil.StartKnownIssue(t); isControl {
		runningCount = 3
	}
	cluster := startHistoryCluster(t, new(int64))
	for _, replica := range cluster.replicas {
		replica.stop()
	}
	for _, replica := range cluster.replicas[:runningCount] {
		replica.start()
	}
	shard := cluster.replicas[0].shard
	var latest time.Time
	testutil.WaitUntil(t, "the running voters answer", func() bool {
		latest = shard.clock.FetchMajorityTime(t.Context(), time.Now().Add(24*time.Hour)).Latest
		return !latest.IsZero() && (runningCount == 2 || shard.clock.HasAllReadings())
	})
	require.WithinDuration(t, time.Now(), latest, time.Hour, testutil.KnownIssue)
}
