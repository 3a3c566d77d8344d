package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestProblemTotalsExcludeDrainedHosts(t *testing.T) {
	status := model.ClusterStatus{ClusterID: "test", Hosts: []model.AgentStatus{
		{Host: "drained", Left: true}, {Host: "running", Connected: true}, {Host: "silent"}, {Host: "expired", Left: true, Expired: true},
	}}
	assessHealth(&status)
	require.Len(t, status.Problems, 2)
	require.Contains(t, status.Problems[0].Cause, "1 of 3 (silent)")
	require.Contains(t, status.Problems[1].Cause, "1 of 3 (expired)")
	require.Equal(t, "drained", status.Hosts[0].Host)
}
