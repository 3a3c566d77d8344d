package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

func TestAgentOfAnotherClusterDoesNotTakeOver(t *testing.T) {
	t.Parallel()
	cluster, other := startCluster(t, localcluster.Options{Coordinators: 1}), startCluster(t, localcluster.Options{Coordinators: 1})
	agent := cluster.Agents[0]
	waitForLogLine(t, agent, "cluster settings received")
	pid, command := agent.GetPID(), agent.Command
	agent.Command = slices.Clone(command)
	for index, argument := range command {
		agent.Command[index] = strings.ReplaceAll(argument, cluster.Coordinators[0].ClusterAddress, other.Coordinators[0].ClusterAddress)
	}
	require.ErrorContains(t, agent.Upgrade(newWaitContext(t)), "not in the host's cluster")
	require.Equal(t, pid, agent.GetPID())
	agent.Command = command
	require.NoError(t, agent.Upgrade(newWaitContext(t)))
}
