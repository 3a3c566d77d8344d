package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestRemovedReplicaIsListedUntilAllMembersHaveAppliedTheRemoval(t *testing.T) {
	before, after := []string{"leader", "follower", "removed"}, []string{"leader", "follower"}
	for _, expected := range [][]string{before, after} {
		status := model.ClusterStatus{
			Coordinators: []model.CoordinatorStatus{{Name: "follower"}, {Name: "removed"}},
			Shards:       []model.ShardStatus{{Replicas: after}},
		}
		addOutgoingReplicas(&status, []nodeStatus{{Members: map[int][]string{0: expected}}, {Members: map[int][]string{0: before}}})
		require.Equal(t, expected, status.Shards[0].Replicas)
	}
}
