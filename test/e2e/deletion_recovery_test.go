package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestForcedRecoveryRepeatsDeletionsThatAnyCoordinatorKnows(t *testing.T) {
	t.Parallel()
	for _, isDownInRecovery := range []bool{false, true} {
		t.Run(fmt.Sprint("down_in_recovery=", isDownInRecovery), func(t *testing.T) {
			t.Parallel()
			testDeletionAfterForcedRecovery(t, isDownInRecovery)
		})
	}
}

// testDeletionAfterForcedRecovery leaves the only record of a deletion on the coordinator that has no replica of the shard.
func testDeletionAfterForcedRecovery(t *testing.T, isDownInRecovery bool) {
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 1, HostNames: localcluster.GetHostNames(1)})
	provider := connectLibrary(t, cluster.Agents[0])
	ctx, span := provider.Tracer("test").Start(t.Context(), "deleted")
	span.End()
	require.NoError(t, provider.Trigger(ctx, "manual"))
	id := client.TraceID(span.SpanContext().TraceID())
	waitForTrace(t, cluster.Coordinators[0], id)
	cluster.Agents[0].Kill()

	var replicas []*localcluster.Node
	var other *localcluster.Node
	for _, node := range cluster.Coordinators {
		if _, err := os.Stat(filepath.Join(node.DataDirectory, "shards", "0")); err == nil {
			replicas = append(replicas, node)
		} else {
			other = node
		}
	}
	require.Len(t, replicas, 3)
	waitForTrace(t, replicas[0], id)
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), replicas[0]))
	replicas[0].Stop()
	testutil.WaitForSuccess(t, func() error { return other.Client.DeleteTrace(t.Context(), id) })
	if isDownInRecovery {
		other.Kill()
	}
	for _, node := range replicas[1:] {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range replicas {
		require.NoError(t, node.Start())
	}
	testutil.WaitForSuccess(t, func() error {
		_, err := replicas[0].Client.ForceRecovery(t.Context(), true)
		return err
	})
	if isDownInRecovery {
		require.NoError(t, other.Start())
		testutil.WaitForSuccess(t, func() error { return checkTraceIsAbsent(t, replicas[0], id) })
	}
	require.NoError(t, checkTraceIsAbsent(t, replicas[0], id))
}

// An earlier release writes no deletion log, so only the catalogs of the two returning replicas have the deletion.
func TestReturningReplicaRepeatsADeletionThatNoCoordinatorLogged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1, HostNames: localcluster.GetHostNames(1)})
	survivor, returning := cluster.Coordinators[0], cluster.Coordinators[1:]
	provider := connectLibrary(t, cluster.Agents[0])
	ctx, span := provider.Tracer("test").Start(t.Context(), "deleted")
	span.End()
	require.NoError(t, provider.Trigger(ctx, "manual"))
	id := client.TraceID(span.SpanContext().TraceID())
	waitForTrace(t, survivor, id)
	cluster.Agents[0].Kill()
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), survivor))
	survivor.Stop()
	testutil.WaitForSuccess(t, func() error { return returning[0].Client.DeleteTrace(t.Context(), id) })
	testutil.WaitForSuccess(t, func() error {
		_, err := returning[0].Client.Purge(t.Context())
		return err
	})
	for _, node := range returning {
		node.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "deletions")))
	}
	require.NoError(t, survivor.Start())
	testutil.WaitForSuccess(t, func() error {
		_, err := survivor.Client.ForceRecovery(t.Context(), true)
		return err
	})
	for _, node := range returning {
		require.NoError(t, node.Start())
	}
	testutil.WaitForSuccess(t, func() error { return checkTraceIsAbsent(t, survivor, id) })
}
