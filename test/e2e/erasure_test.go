package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func listFragments(t *testing.T, node *localcluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "fragments", "*", "*.fragment"))
	require.NoError(t, err)
	return paths
}

func TestErasureCodedTracesSurviveFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 5, Shards: 5, HostNames: localcluster.GetHostNames(1)})
	nodes, load := cluster.Coordinators, startStorageLoad(t, connectLibrary(t, cluster.Agents[0]))
	waitUntilReady := func(nodes ...*localcluster.Node) {
		require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
	}
	load.waitForMore(40)

	nodes[0].Pause()
	requireCodedTraces(t, nodes[4], load.waitForMore(20))
	nodes[0].Resume()

	for _, node := range nodes[1:3] {
		waitUntilReady(nodes...)
		require.NotEmpty(t, listFragments(t, node))
		restartWithEmptyDisk(t, node)
		load.waitForMore(20)
	}
	waitUntilReady(nodes...)

	requireAdminSuccess(t, nodes[4], "remove", nodes[0].Name)
	testutil.WaitForSuccess(t, func() error { return checkUnreadyReason(t, nodes[0], "holds 0 replicas") })
	nodes[0].Kill()
	nodes = nodes[1:]
	waitUntilReady(nodes...)

	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes[1:] {
		require.NoError(t, node.Start())
	}
	load.waitForMore(20)
	load.stop()
	requireCodedTraces(t, nodes[3], load.listAccepted())

	require.NoError(t, nodes[0].Start())
	waitUntilReady(nodes...)
	for _, path := range listFragments(t, nodes[1]) {
		if status, err := os.Stat(path); err == nil {
			require.NoError(t, os.WriteFile(path, make([]byte, status.Size()), 0o600))
		}
	}
	requireCodedTraces(t, nodes[1], load.listAccepted())
}

func TestTracesSurviveTwoLostDisksByDefault(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 6, Shards: 6, HostNames: localcluster.GetHostNames(1)})
	nodes := cluster.Coordinators
	stored := storeCodedTraces(t, cluster, 30)
	require.NotEmpty(t, listFragments(t, nodes[0]))
	cluster.Agents[0].Kill()
	for _, node := range nodes[:2] {
		node.Kill()
	}
	for _, node := range nodes[:2] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "fragments")))
	}
	for _, node := range nodes[:2] {
		require.NoError(t, node.Start())
	}
	requireCodedTraces(t, nodes[5], stored)
}
