package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

func TestTraceThatIsRestoredIntoAnotherClusterPromisesNoWatch(t *testing.T) {
	t.Parallel()
	source, directory := startStatusFleet(t), t.TempDir()
	id := source.exportRequest(t)
	original := source.readFirstStatus(t, 0, id)
	require.True(t, original.WatchedUntil.After(time.Now()))
	requireAdminSuccess(t, source.Coordinators[0], "backup", directory)
	target := startCluster(t, localcluster.Options{Coordinators: 1, Shards: 1})

	requireAdminSuccess(t, target.Coordinators[0], "restore", directory)
	restored := waitForTrace(t, target.Coordinators[0], id)
	require.Equal(t, restored.FinishedAt, restored.WatchedUntil)

	requireAdminSuccess(t, source.Coordinators[0], "restore", directory)
	require.True(t, waitForTrace(t, source.Coordinators[0], id).WatchedUntil.After(time.Now()))
}
