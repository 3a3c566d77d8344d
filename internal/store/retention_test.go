package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderWithClockAheadExpiresNothing(t *testing.T) {
	cluster := startCluster(t, Config{Backend: BackendReplicated, Retention: time.Hour}, useSmallLimits)
	revisions := newTraceGenerator(500).generateTraces(90)
	cluster.storeSegments(3, revisions...)
	enforcer := retentionEnforcer{shard: cluster.getLeaderShard()}
	require.NotEmpty(t, enforcer.shard.getCatalog().Sealed)
	for stoppedCount := range 3 {
		if stoppedCount > 0 {
			cluster.replicas[stoppedCount].stop()
		}
		require.NoError(t, enforcer.enforce(time.Now().AddDate(1, 0, 0)))
		require.Zero(t, enforcer.shard.getCatalog().StartPosition, "with %d stopped followers", stoppedCount)
	}
}
