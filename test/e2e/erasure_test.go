package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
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
	restartWithEmptyDisk(t, nodes[:2]...)
	testutil.WaitForSuccess(t, func() error { // The shards that had both nodes need a forced recovery.
		if _, err := nodes[5].Client.ForceRecovery(t.Context(), true); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		return localcluster.WaitUntilReady(ctx, nodes...)
	})
	requireCodedTraces(t, nodes[5], stored)
}

func TestDataOfSecondReleaseOpensWholeAndGainsParity(t *testing.T) {
	t.Parallel()
	oldBinary, directory := testutil.GetReleaseAt(t, testutil.SecondReleaseCommit).Binary, t.TempDir()
	cluster := startCluster(t, localcluster.Options{Binary: oldBinary, Shards: 1, HostNames: localcluster.GetHostNames(1)})
	nodes, ids := cluster.Coordinators, make([]client.TraceID, 12)
	stored := make([]codedTrace, len(ids))
	for index := range stored {
		trace := codedTrace{id: newTraceID(), name: "charge", body: generateBody()}
		sendTraces(t, cluster.Agents[0], buildTraces(trace.id, "checkout", testSpan{name: trace.name, id: 1, customize: func(span ptrace.Span) {
			span.Attributes().PutStr("body", trace.body)
		}}))
		triggerTrace(t, cluster.Agents[0], trace.id, "slow")
		stored[index], ids[index] = trace, trace.id
	}
	requireCodedTraces(t, nodes[0], stored)
	for _, arguments := range [][]string{{"delete", "--purge", ids[0].String()}, {"admin", "backup", directory}} {
		output, err := exec.CommandContext(t.Context(), oldBinary, append(arguments, "--url", nodes[0].APIURL)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	oldFragmentCount := len(listFragments(t, nodes[0]))
	require.Positive(t, oldFragmentCount)
	for _, node := range append(cluster.Agents, nodes...) {
		node.Kill()
	}
	for _, node := range nodes {
		node.Command[0] = retraceBinary
		require.NoError(t, node.Start())
	}
	requireCodedTraces(t, nodes[0], stored[1:])
	require.NoError(t, checkTraceIsAbsent(t, nodes[0], ids[0]))
	testutil.WaitUntil(t, "2+1 has become 2+4", func() bool { return len(listFragments(t, nodes[0])) == 2*oldFragmentCount })
	require.Contains(t, requireAdminSuccess(t, nodes[0], "restore", directory), "holds 11 traces")
	_, err := runRetrace(t, "delete", "--purge", ids[1].String(), "--url", nodes[0].APIURL)
	require.NoError(t, err)
	requireAdminSuccess(t, nodes[0], "backup", directory)
	require.Contains(t, requireAdminSuccess(t, nodes[0], "restore", directory, "--dry-run"), "holds 10 traces")
	for _, node := range nodes[1:] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "fragments")))
	}
	requireCodedTraces(t, nodes[0], stored[2:])
}
