package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func listFilesWithExtension(directory, extension string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) == extension {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// A named pipe in place of the oldest table blocks the rebuild until the test opens it.
func TestReplicaThatRebuildsItsIndexIsNotReadyAndFailsNoRead(t *testing.T) {
	t.Parallel()
	const traceCount = 10
	cluster := startCluster(t, localcluster.Options{Shards: 1, CoordinatorFlags: []string{"--pack-size=1"}})
	var ids []client.TraceID
	for range traceCount { // One at a time, so that each has a pack of its own.
		ids = append(ids, newTraceID())
		sendTraces(t, cluster.Agents[0], buildTraces(ids[len(ids)-1], "checkout", testSpan{name: "charge", id: 1}))
		triggerTrace(t, cluster.Agents[0], ids[len(ids)-1], "slow")
	}
	rebuilding := cluster.Coordinators[2]
	for _, id := range ids {
		waitForTrace(t, rebuilding, id)
	}
	rebuilding.Kill()
	for _, path := range listFilesWithExtension(rebuilding.DataDirectory, ".run") {
		require.NoError(t, os.Remove(path))
	}
	pipePath := listFilesWithExtension(rebuilding.DataDirectory, ".table")[0]
	require.NoError(t, os.Remove(pipePath))
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	require.NoError(t, rebuilding.Start())
	t.Cleanup(rebuilding.Kill)
	testutil.WaitForSuccess(t, func() error { return checkUnreadyReason(t, rebuilding, "is being rebuilt") })

	for _, coordinator := range cluster.Coordinators {
		for _, id := range ids {
			trace, err := coordinator.Client.GetTrace(newWaitContext(t), id)
			require.NoError(t, err, coordinator.Name)
			requireTrace(t, trace, client.StatusComplete, "charge")
		}
		page, err := coordinator.Client.ListTraces(newWaitContext(t), client.Query{})
		require.NoError(t, err, coordinator.Name)
		require.Len(t, page.Traces, traceCount)
	}
	require.NoError(t, os.WriteFile(pipePath, nil, 0o600))
	testutil.WaitForSuccess(t, func() error { return rebuilding.Client.CheckReady(t.Context()) })
}
