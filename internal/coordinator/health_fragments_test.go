package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestClusterIsNotHealthyWithDegradedFragments(t *testing.T) {
	status := model.ClusterStatus{ClusterID: "test", Shards: []model.ShardStatus{{Leader: "a"}, {Shard: 1, Leader: "a", DegradedBytes: 1}}}
	assessHealth(&status)
	require.Equal(t, model.HealthDegraded, status.Health)
	require.Equal(t, "fragments_degraded", status.Problems[0].Code)
	require.Contains(t, status.Problems[0].Cause, "1 of 2 (1)")
}
