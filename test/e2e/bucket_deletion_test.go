package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestForcedRecoveryRepeatsADeletionThatOnlyTheBucketKnows(t *testing.T) {
	t.Parallel()
	cluster := startS3Cluster(t, 3)
	survivor, others := cluster.Coordinators[0], cluster.Coordinators[1:]
	deletedID, keptID := newTraceID(), newTraceID()
	testutil.WaitForSuccess(t, func() error { return survivor.Client.Trigger(t.Context(), deletedID, "manual") })
	testutil.WaitForSuccess(t, func() error { return survivor.Client.Trigger(t.Context(), keptID, "manual") })
	waitForTrace(t, survivor, deletedID)
	waitForTrace(t, survivor, keptID)
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), survivor))
	survivor.Stop()
	testutil.WaitForSuccess(t, func() error { return others[0].Client.DeleteTrace(t.Context(), deletedID) })
	for _, node := range others {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range cluster.Coordinators {
		require.NoError(t, node.Start())
	}
	testutil.WaitForSuccess(t, func() error {
		_, err := survivor.Client.ForceRecovery(t.Context(), true)
		return err
	})
	waitForTrace(t, survivor, keptID)
	require.NoError(t, checkTraceIsAbsent(t, survivor, deletedID))
}
