package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The lag of every voter follows from majorityTime.latest, so one fast clock must not determine it.
func TestOneFastClockIsNotTheTimeOfTheMajorityWhileAVoterIsDown(t *testing.T) {
	t.Parallel()
	const clockError = 24 * time.Hour
	cluster := startHistoryCluster(t, new(int64))
	shard := cluster.getLeaderShard()
	testutil.WaitUntil(t, "every voter has answered", func() bool {
		return time.Until(shard.fetchMajorityTime(time.Now().Add(clockError)).latest).Abs() < time.Hour
	})
	cluster.replicas[2].stop()
	var actual majorityTime
	testutil.WaitUntil(t, "a majority answers", func() bool {
		actual = shard.fetchMajorityTime(time.Now().Add(clockError))
		return !actual.latest.IsZero()
	})
	require.WithinDuration(t, time.Now(), actual.latest, time.Hour)
}
