package e2e

import (
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
)

func hasProblemCode(status model.ClusterStatus, code string) bool {
	return slices.ContainsFunc(status.Problems, func(problem model.Problem) bool { return problem.Code == code })
}

func TestStatusShowsTheBacklog(t *testing.T) {
	runBacklogCases(t, map[string]func(*testing.T, *url.URL){"stalled store": func(t *testing.T, endpoint *url.URL) {
		fleet := startBacklogFleet(t, endpoint)
		waitForClusterStatus(t, fleet.Coordinators[0], "the answers count as slow", func(status model.ClusterStatus) bool {
			fleet.deferRequest(t)
			return hasProblemCode(status, "answers_slow")
		})
		getSecondHost := func(status model.ClusterStatus) model.AgentStatus {
			return status.Hosts[slices.IndexFunc(status.Hosts, func(host model.AgentStatus) bool { return host.Host == fleet.Agents[1].Name })]
		}
		status := waitForClusterStatus(t, fleet.Coordinators[0], "the host has a deferred pin", func(status model.ClusterStatus) bool {
			return getSecondHost(status).WaitingPinCount > 0
		})
		count, drainTime := status.GetBacklog()
		require.Positive(t, count)
		require.Positive(t, drainTime)
		fleet.Agents[1].Kill()
		status = waitForClusterStatus(t, fleet.Coordinators[0], "the host is silent", func(status model.ClusterStatus) bool { return !getSecondHost(status).Connected })
		require.Positive(t, getSecondHost(status).WaitingPinCount)
	}})
}

func TestHealthIsDegradedWhileTracesEndUnverified(t *testing.T) {
	t.Parallel()
	fleet := startStatusFleetWithOptions(t, localcluster.Options{})
	fleet.Agents[len(fleet.Agents)-1].Kill()
	waitForClusterStatus(t, fleet.Coordinators[0], "the traces count as unverified", func(status model.ClusterStatus) bool {
		require.NoError(t, fleet.Agents[0].Client.Trigger(t.Context(), fleet.exportRequest(t), "slow"))
		return hasProblemCode(status, "traces_unverified")
	})
}
