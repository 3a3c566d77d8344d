package e2e

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func waitForClusterStatus(t *testing.T, coordinator *localcluster.Node, description string, isExpected func(model.ClusterStatus) bool) (status model.ClusterStatus) {
	t.Helper()
	testutil.WaitUntil(t, description, func() bool {
		var err error
		status, err = coordinator.Client.GetStatus(t.Context())
		return err == nil && isExpected(status)
	})
	return status
}

func TestClusterStatusCountsTriggersThatAnAgentRefuses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	putSettings(t, cluster.Coordinators[0], "trigger_limits: {noisy: mute}", 1)
	for range 5 {
		require.ErrorContains(t, cluster.Agents[0].Client.Trigger(t.Context(), newTraceID(), "noisy"), "mutes its name")
	}
	waitForClusterStatus(t, cluster.Coordinators[0], "the status counts the muted triggers", func(status model.ClusterStatus) bool {
		if len(status.Triggers) != 1 {
			return false
		}
		rate := status.Triggers[0].MutedPerSecond
		return rate > 0 && status.Triggers[0] == model.TriggerCounts{Name: "noisy", Limited: 5, Muted: 5, LimitedPerSecond: rate, MutedPerSecond: rate}
	})
}

func TestHostsStayConnectedWhileTheirGatewaysArePaused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{HostNames: localcluster.GetHostNames(8)})
	waitForClusterStatus(t, cluster.Coordinators[0], "the cluster is healthy", func(status model.ClusterStatus) bool {
		return status.Health == model.HealthOK && len(status.Hosts) == len(cluster.Agents)
	})
	for _, coordinator := range cluster.Coordinators[1:] {
		coordinator.Pause()
		defer coordinator.Resume()
	}
	silentAt := time.Now().Add(time.Second)
	waitForClusterStatus(t, cluster.Coordinators[0], "every host is heard again", func(status model.ClusterStatus) bool {
		for _, host := range status.Hosts {
			require.True(t, host.Connected, "%s was last heard %s ago", host.Host, time.Since(host.LastHeardAt))
		}
		return !slices.ContainsFunc(status.Hosts, func(host model.AgentStatus) bool { return host.LastHeardAt.Before(silentAt) })
	})
}

func TestReadsOfAnUnavailableShardHoldNoMemory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{CoordinatorFlags: []string{"--memory-limit=512MB"}})
	cluster.Coordinators[1].Kill()
	cluster.Coordinators[2].Kill()
	url := cluster.Coordinators[0].APIURL + "/api/v1/traces/" + newTraceID().String()
	testutil.WaitUntil(t, "the shard is unavailable", func() bool {
		status, _ := sendRequest(t, http.MethodGet, url, nil)
		return status == http.StatusServiceUnavailable
	})
	var reads sync.WaitGroup
	for range 200 { // At 2 MiB each, they exceed half of the limit.
		reads.Go(func() {
			status, body := sendRequest(t, http.MethodGet, url, nil)
			assert.Equal(t, http.StatusServiceUnavailable, status, string(body))
		})
	}
	reads.Wait()
	require.NoError(t, cluster.Coordinators[1].Start())
	require.NoError(t, cluster.Coordinators[2].Start())
	testutil.WaitUntil(t, "the shard answers again", func() bool {
		status, _ := sendRequest(t, http.MethodGet, url, nil)
		return status == http.StatusNotFound
	})
}
