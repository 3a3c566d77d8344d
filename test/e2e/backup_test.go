package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/store/backup"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func runAdminForJSON[Result any](t *testing.T, coordinator *localcluster.Node, arguments ...string) (result Result) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(requireAdminSuccess(t, coordinator, append(arguments, "--output=json")...)), &result))
	return result
}

func TestBackupUnderLoadIsRestoredIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	source := startCluster(t, localcluster.Options{Shards: 3, HostNames: localcluster.GetHostNames(1)})
	admin, provider, directory := source.Coordinators[0], connectLibrary(t, source.Agents[0]), t.TempDir()
	backupFiles := &localcluster.Node{DataDirectory: directory}
	load := startStorageLoad(t, provider)
	stored := load.waitForMore(60)
	requireCodedTraces(t, admin, stored)
	first := runAdminForJSON[backup.CreateResult](t, admin, "backup", directory)
	require.Equal(t, first.TotalBytes, first.CopiedBytes)

	source.Coordinators[2].Kill()
	stored = load.waitForMore(20)
	requireCodedTraces(t, admin, stored)
	second := runAdminForJSON[backup.CreateResult](t, admin, "backup", directory)
	require.Positive(t, second.CopiedBytes)
	require.Equal(t, first.TotalBytes+second.CopiedBytes, second.TotalBytes)

	deleted, stored := stored[0], stored[1:]
	require.NotEmpty(t, listFilesContaining(string(deleted.id[:]), backupFiles))
	require.NoError(t, admin.Client.DeleteTrace(t.Context(), deleted.id))
	runningCtx, _ := provider.Tracer("test").Start(t.Context(), "running")
	unfinished := recordCodedTrace(runningCtx, provider)
	require.NoError(t, provider.Trigger(runningCtx, "running"))
	testutil.WaitUntil(t, "the running request has a stored span", func() bool {
		trace, err := admin.Client.GetTrace(t.Context(), unfinished.id)
		return err == nil && trace.Revision > 0
	})
	requireAdminSuccess(t, admin, "backup", directory)
	require.Empty(t, listFilesContaining(string(deleted.id[:]), backupFiles))
	load.stop()
	for _, node := range source.Coordinators {
		node.Kill()
	}

	target := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 5, HostNames: localcluster.GetHostNames(1)})
	admin, load = target.Coordinators[0], startStorageLoad(t, connectLibrary(t, target.Agents[0]))
	expected := runAdminForJSON[backup.RestoreResult](t, admin, "restore", directory, "--dry-run")
	require.NoError(t, checkTraceIsAbsent(t, admin, stored[0].id))
	require.Greater(t, expected.Traces, len(stored))
	require.Positive(t, expected.UnfinishedTraces)
	require.Equal(t, expected.Traces, runAdminForJSON[backup.RestoreResult](t, admin, "restore", directory).AddedTraces)
	require.Equal(t, expected, runAdminForJSON[backup.RestoreResult](t, admin, "restore", directory))
	requireAdminError(t, admin, "use a new directory", "backup", directory)
	live := load.waitForMore(5)
	load.stop()
	target.Coordinators[3].Kill()
	requireCodedTraces(t, admin, append(stored, live...))
	requireTrace(t, waitForTrace(t, admin, unfinished.id), client.StatusIncomplete, unfinished.name)
	require.NoError(t, checkTraceIsAbsent(t, admin, deleted.id))
	page, err := admin.Client.ListTraces(t.Context(), client.Query{Trigger: "running", Status: client.StatusIncomplete})
	require.NoError(t, err)
	require.Len(t, page.Traces, 1)

	damagedPath := listFilesContaining(string(stored[0].id[:]), backupFiles)[0]
	require.Contains(t, requireAdminSuccess(t, admin, "verify-backup", directory), "All checksums are valid")
	require.NoError(t, os.Truncate(damagedPath, 0))
	requireAdminError(t, admin, damagedPath, "verify-backup", directory)
	requireAdminError(t, admin, damagedPath, "restore", directory, "--dry-run")
}

func TestBackupKeepsLostSpansAndRestoreRepairsThem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 2, HostNames: localcluster.GetHostNames(1)})
	nodes, admin, directory := cluster.Coordinators, cluster.Coordinators[0], t.TempDir()
	traces := storeCodedTraces(t, cluster, 16)
	stored, unrelated := traces[:12], []client.TraceID{traces[12].id, traces[13].id, traces[14].id, traces[15].id}
	requireAdminSuccess(t, admin, "backup", directory)
	for _, node := range append(cluster.Agents, nodes...) {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "fragments")))
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	testutil.WaitForSuccess(t, func() error {
		_, err := admin.Client.ForceRecovery(t.Context(), true)
		if err == nil {
			_, err = admin.Client.GetTraces(t.Context(), []client.TraceID{stored[0].id, stored[1].id})
		}
		return err
	})
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
	requireTrace(t, waitForTrace(t, admin, stored[0].id), client.StatusIncomplete)
	require.NoError(t, admin.Client.DeleteTraces(t.Context(), unrelated))
	requireAdminError(t, admin, "has lost", "backup", directory)

	damagedDirectory := t.TempDir()
	requireAdminSuccess(t, admin, "backup", damagedDirectory)
	require.Contains(t, requireAdminSuccess(t, admin, "restore", damagedDirectory), "Restored 0 traces. The cluster")
	require.Contains(t, requireAdminSuccess(t, nodes[1], "restore", directory), "repaired 12")
	requireCodedTraces(t, admin, stored)
	for _, repeated := range []string{directory, damagedDirectory} {
		require.Contains(t, requireAdminSuccess(t, admin, "restore", repeated), "Restored 0 traces. The cluster")
	}
	requireCodedTraces(t, admin, stored)
	require.NoError(t, checkTraceIsAbsent(t, admin, unrelated[0]))
	page, err := admin.Client.ListTraces(t.Context(), client.Query{Status: client.StatusComplete})
	require.NoError(t, err)
	require.Len(t, page.Traces, len(stored))

	requireAdminSuccess(t, admin, "backup", damagedDirectory)
	target := startCluster(t, localcluster.Options{Coordinators: 1, HostNames: localcluster.GetHostNames(1)}).Coordinators[0]
	requireAdminSuccess(t, target, "restore", damagedDirectory)
	requireCodedTraces(t, target, stored)
}
