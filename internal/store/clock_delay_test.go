package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledComparisonIsNoClockLag(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{}, useSmallLimits)
	cluster.waitForConnections()
	cluster.mutex.Lock() // The comparison stalls before it sends its requests.
	time.AfterFunc(minClockLag*5/4, cluster.mutex.Unlock)
	shard := cluster.getLeaderShard()
	shard.compareClocks(time.Now())
	require.Zero(t, shard.clock.lag.Load())
}
