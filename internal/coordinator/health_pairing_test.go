package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestClusterIsNotHealthyWhileAPairingOutlastsItsCause(t *testing.T) {
	for expectedCode, isReachable := range map[string]bool{"coordinator_paired": true, "coordinator_unreachable": false} {
		status := model.ClusterStatus{ClusterID: "test", Coordinators: []model.CoordinatorStatus{
			{Name: "a", Reachable: isReachable, Ready: isReachable},
			{Name: "b", Reachable: true, Ready: true, PairedWith: "c"},
			{Name: "c", Reachable: true, Ready: true},
		}}
		assessHealth(&status)
		require.Equal(t, model.HealthDegraded, status.Health)
		require.Len(t, status.Problems, 1)
		require.Equal(t, expectedCode, status.Problems[0].Code)
	}
}
