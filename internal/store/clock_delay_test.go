package store

import (
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/clock"

	"github.com/stretchr/testify/require"
)

func TestStalledComparisonIsNoClockLag(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{}, useSmallLimits)
	cluster.waitForConnections()
	cluster.mutex.Lock() // The comparison stalls before it sends its requests.
	time.AfterFunc(clock.MinLag*5/4, cluster.mutex.Unlock)
	shard := cluster.getLeaderShard()
	shard.clock.Compare(t.Context(), time.Now())
	require.Zero(t, shard.clock.GetLag())
}
