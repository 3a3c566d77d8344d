package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestForcedRecoveryKeepsTheTracesThatOnlyTheBucketHolds(t *testing.T) {
	t.Parallel()
	cluster := startS3Cluster(t, 3)
	survivor := cluster.Coordinators[2]
	for _, id := range storeOneSpanTraces(t, cluster, 20) {
		waitForTrace(t, survivor, id)
	}
	survivor.Kill()
	ids := storeOneSpanTraces(t, cluster, 20)
	require.NoError(t, cluster.Coordinators[0].Client.DeleteTraces(newWaitContext(t), ids[:1]))
	restartWithEmptyDisk(t, cluster.Coordinators[:2]...)
	require.NoError(t, survivor.Start())
	testutil.WaitForSuccess(t, func() error {
		_, err := runAdminCommand(t, survivor, "force-recovery", "--accept-data-loss")
		return err
	})
	for _, id := range ids[1:] {
		testutil.WaitForSuccess(t, func() error {
			_, err := survivor.Client.GetTrace(newWaitContext(t), id)
			return err
		})
		trace := waitForTrace(t, survivor, id)
		requireTrace(t, trace, client.StatusIncomplete, "charge")
		require.Equal(t, "slow", trace.Triggers[0].Name)
	}
	testutil.WaitForSuccess(t, func() error { return checkTraceIsAbsent(t, survivor, ids[0]) })
}
