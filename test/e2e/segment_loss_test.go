package e2e

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestOnlyAnOperatorGivesUpLostSegments(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	coordinator := cluster.Coordinators[0]
	_, id := recordLargeTrace(t, connectLibrary(t, cluster.Agents[0]), 0)
	triggerTrace(t, cluster.Agents[0], id, "slow")
	waitForTrace(t, coordinator, id)
	for _, node := range append(cluster.Agents, cluster.Coordinators...) {
		node.Kill()
	}
	for _, node := range cluster.Coordinators {
		require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
			if filepath.Ext(path) == ".pack" {
				return os.Remove(path)
			}
			return err
		}))
	}
	for _, node := range cluster.Coordinators {
		require.NoError(t, node.Start())
	}
	recoverCluster := func(acceptDataLoss bool) (lostBytes int64) {
		testutil.WaitForSuccess(t, func() error {
			recoveries, err := coordinator.Client.ForceRecovery(t.Context(), acceptDataLoss)
			for _, recovery := range recoveries {
				lostBytes += recovery.LostBytes
			}
			return err
		})
		return lostBytes
	}
	require.Zero(t, recoverCluster(false))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := coordinator.Client.GetTrace(ctx, id)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.Positive(t, recoverCluster(true))
	var failure *client.Error
	_, err = coordinator.Client.GetTrace(t.Context(), id)
	require.ErrorAs(t, err, &failure)
	require.Equal(t, http.StatusNotFound, failure.StatusCode)
}

func TestForcedRecoveryFromOlderCopyReportsUnknownLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1})
	survivor := cluster.Coordinators[0]
	storeOneSpanTraces(t, cluster, 1)
	copiedAt, restartFromCopy := copyFirstDisk(t, cluster.Coordinators)
	lostID := storeOneSpanTraces(t, cluster, 1)[0]
	restartFromCopy()

	groups := runAdminForJSON[struct{ Groups []client.Recovery }](t, survivor, "force-recovery", "--accept-data-loss").Groups
	shard := groups[len(groups)-1]
	require.NoError(t, checkTraceIsAbsent(t, survivor, lostID))
	require.True(t, shard.LossUnknown, "%+v", shard)
	require.WithinRange(t, shard.LastWriteAt, copiedAt.Add(-testutil.Timeout), copiedAt)
}
