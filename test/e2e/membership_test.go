package e2e

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// membershipWorkload triggers traces while a test waits for a membership change, and remembers the accepted ones.
type membershipWorkload struct {
	t           *testing.T
	agent       *localcluster.Node
	acceptedIDs []client.TraceID
}

// runUntil triggers traces until check returns nil and a trigger is accepted.
func (w *membershipWorkload) runUntil(check func() error) {
	w.t.Helper()
	ctx := newWaitContext(w.t)
	testutil.WaitForSuccess(w.t, func() error {
		id := newTraceID()
		sendTraces(w.t, w.agent, buildTraces(id, "checkout", testSpan{name: id.String(), id: 1}))
		if err := w.agent.Client.Trigger(ctx, id, "membership"); err != nil {
			return err
		}
		w.acceptedIDs = append(w.acceptedIDs, id)
		return check()
	})
}

func (w *membershipWorkload) triggerTraces(count int) {
	w.t.Helper()
	for range count {
		w.runUntil(func() error { return nil })
	}
}

// verifyTraces checks that each coordinator becomes ready and serves every accepted trace.
func (w *membershipWorkload) verifyTraces(coordinators ...*localcluster.Node) {
	w.t.Helper()
	require.NoError(w.t, localcluster.WaitUntilReady(newWaitContext(w.t), coordinators...))
	for _, coordinator := range coordinators {
		for _, id := range w.acceptedIDs {
			requireTrace(w.t, waitForTrace(w.t, coordinator, id), client.StatusComplete, id.String())
		}
	}
}

func runAdminCommand(t *testing.T, coordinator *localcluster.Node, arguments ...string) (string, error) {
	return runRetrace(t, slices.Concat([]string{"admin"}, arguments, []string{"--url", coordinator.APIURL})...)
}

func requireAdminSuccess(t *testing.T, coordinator *localcluster.Node, arguments ...string) string {
	t.Helper()
	output, err := runAdminCommand(t, coordinator, arguments...)
	require.NoError(t, err)
	return output
}

func requireAdminError(t *testing.T, coordinator *localcluster.Node, expected string, arguments ...string) {
	t.Helper()
	if _, err := runAdminCommand(t, coordinator, arguments...); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("admin %v: expected an error with %q, actual %v", arguments, expected, err)
	}
}

func checkUnreadyReason(t *testing.T, coordinator *localcluster.Node, expected string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if actual := fmt.Sprint(coordinator.Client.CheckReady(ctx)); !strings.Contains(actual, expected) {
		return fmt.Errorf("readiness of %s: expected %q, actual %s", coordinator.Name, expected, actual)
	}
	return nil
}

// restartWithEmptyDisk stops all of the coordinators before it starts any.
func restartWithEmptyDisk(t *testing.T, coordinators ...*localcluster.Node) {
	for _, coordinator := range coordinators {
		coordinator.Kill()
		require.NoError(t, os.RemoveAll(coordinator.DataDirectory))
		require.NoError(t, os.RemoveAll(coordinator.MarkDirectory))
	}
	for _, coordinator := range coordinators {
		require.NoError(t, coordinator.Start())
	}
}

// copyFirstDisk copies the data directory of the first coordinator while it is down. restartFromCopy leaves that copy as the
// only data of the cluster, and waits until shard 0 needs forced recovery.
func copyFirstDisk(t *testing.T, coordinators []*localcluster.Node) (copiedAt time.Time, restartFromCopy func()) {
	survivor, copyDirectory := coordinators[0], t.TempDir()
	survivor.Kill()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(survivor.DataDirectory)))
	copiedAt = time.Now()
	require.NoError(t, survivor.Start())
	return copiedAt, func() {
		for _, node := range coordinators {
			node.Kill()
		}
		restartWithEmptyDisk(t, coordinators[1:]...)
		require.NoError(t, os.RemoveAll(survivor.MarkDirectory))
		require.NoError(t, os.RemoveAll(survivor.DataDirectory))
		require.NoError(t, os.CopyFS(survivor.DataDirectory, os.DirFS(copyDirectory)))
		require.NoError(t, survivor.Start())
		for _, node := range coordinators {
			testutil.WaitForSuccess(t, func() error { return checkUnreadyReason(t, node, "shard 0: ") })
		}
	}
}

func TestRemoveAddAndReplaceCoordinatorsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 4})
	nodes, workload := cluster.Coordinators, &membershipWorkload{t: t, agent: cluster.Agents[0]}
	admin, ctx := nodes[3], t.Context()
	removeAndErase := func(node *localcluster.Node) {
		requireAdminSuccess(t, admin, "remove", node.Name)
		workload.runUntil(func() error { return checkUnreadyReason(t, node, "holds 0 replicas") })
		restartWithEmptyDisk(t, node)
		workload.runUntil(func() error { return checkUnreadyReason(t, node, "not a cluster member") })
	}
	workload.triggerTraces(20)
	workload.verifyTraces(admin)

	removeAndErase(nodes[0])
	requireAdminError(t, admin, "would have 2 coordinators", "remove", nodes[1].Name)
	requireAdminSuccess(t, admin, "add", nodes[0].ClusterAddress)
	workload.runUntil(func() error { return nodes[0].Client.CheckReady(ctx) })
	removeAndErase(nodes[1])
	nodes[2].Kill()
	requireAdminSuccess(t, admin, "replace", nodes[2].Name, nodes[1].ClusterAddress)
	workload.runUntil(func() error {
		status, err := admin.Client.GetStatus(ctx)
		for _, shard := range status.Shards {
			if shard.Leader == "" || slices.Contains(shard.Replicas, nodes[2].Name) {
				return fmt.Errorf("shard %d has leader %q and replicas %v", shard.Shard, shard.Leader, shard.Replicas)
			}
		}
		return err
	})
	admin.Kill() // No disk from the start of the test is left.
	workload.verifyTraces(nodes[:2]...)
}

func TestSecondCoordinatorRebootsWhileOneOfThreeIsDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 3})
	survivors, workload := cluster.Coordinators[1:], &membershipWorkload{t: t, agent: cluster.Agents[0]}
	cluster.Coordinators[0].Kill()
	for _, node := range survivors {
		workload.triggerTraces(10)
		workload.verifyTraces(survivors...)
		node.Kill()
		require.NoError(t, os.RemoveAll(node.MarkDirectory))
		require.NoError(t, node.Start())
	}
	workload.triggerTraces(10)
	require.NoError(t, cluster.Coordinators[0].Start())
	workload.verifyTraces(cluster.Coordinators...)
}

func TestEveryServiceOfAHostWithThousandsIsRegistered(t *testing.T) {
	t.Parallel()
	const expected = 3000
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, BufferBytes: 128e6})
	traces := ptrace.NewTraces()
	for index := range expected {
		buildTraces(newTraceID(), fmt.Sprintf("%0100d", index), testSpan{name: "span", id: 1}).ResourceSpans().MoveAndAppendTo(traces.ResourceSpans())
	}
	sendTraces(t, cluster.Agents[0], traces)
	testutil.WaitForSuccess(t, func() error {
		status, err := cluster.Coordinators[0].Client.GetStatus(t.Context())
		if err == nil && len(status.Hosts[0].Services) != expected {
			return fmt.Errorf("expected %d services, actual %d", expected, len(status.Hosts[0].Services))
		}
		return err
	})
}

func TestForceRecoveryAfterPowerLossWithOneNodeLost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 3})
	survivors, workload := cluster.Coordinators[1:], &membershipWorkload{t: t, agent: cluster.Agents[0]}
	workload.triggerTraces(20)
	workload.verifyTraces(survivors...)
	workload.triggerTraces(20) // These are still pending.
	for _, node := range cluster.Coordinators {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.MarkDirectory))
	}
	for _, node := range survivors {
		require.NoError(t, node.Start())
	}
	for _, node := range survivors {
		testutil.WaitForSuccess(t, func() error { return checkUnreadyReason(t, node, "no answer from coordinator-0;") })
	}
	var requests sync.WaitGroup
	for _, request := range []func() error{
		func() error { return survivors[0].Client.Trigger(t.Context(), newTraceID(), "refused") },
		func() error { return workload.agent.Client.Trigger(t.Context(), newTraceID(), "refused") },
		func() error { _, err := survivors[1].Client.GetTrace(t.Context(), newTraceID()); return err },
	} {
		requests.Go(func() { assert.ErrorContains(t, request(), "retrace admin force-recovery") })
	}
	requests.Wait()
	if output := requireAdminSuccess(t, survivors[0], "force-recovery"); strings.Count(output, "adopted") != 4 {
		t.Errorf("expected 4 adopted groups, actual:\n%s", output)
	}
	workload.verifyTraces(survivors...)
}

func TestForceRecoveryAfterLossOfTwoDisks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 3})
	survivor, workload := cluster.Coordinators[2], &membershipWorkload{t: t, agent: cluster.Agents[0]}
	workload.triggerTraces(20)
	workload.verifyTraces(survivor)
	restartWithEmptyDisk(t, cluster.Coordinators[:2]...)
	for _, node := range cluster.Coordinators[:2] {
		testutil.WaitForSuccess(t, func() error { return checkUnreadyReason(t, node, "has no log") })
	}
	requireAdminError(t, cluster.Coordinators[0], "already initialized", "init")
	requireAdminError(t, survivor, "--accept-data-loss", "force-recovery")
	if output := requireAdminSuccess(t, survivor, "force-recovery", "--accept-data-loss"); strings.Count(output, "rebuilt") != 4 {
		t.Errorf("expected 4 rebuilt groups, actual:\n%s", output)
	}
	workload.triggerTraces(20)
	workload.verifyTraces(cluster.Coordinators...)
}

func TestDecommissionedHostLeavesRegistry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1})
	admin, retired := cluster.Coordinators[1], cluster.Agents[1]
	requireAdminError(t, admin, "stop it first", "decommission", retired.Name)
	retired.Kill()
	testutil.WaitForSuccess(t, func() error {
		_, err := runAdminCommand(t, admin, "decommission", retired.Name)
		return err
	})
	waitForExportWait()
	workload := &membershipWorkload{t: t, agent: cluster.Agents[0]}
	workload.triggerTraces(1)
	if trace := waitForTrace(t, admin, workload.acceptedIDs[0]); len(trace.Warnings)+len(trace.Missing) > 0 {
		t.Errorf("expected no mention of %s, actual warnings %+v and missing hosts %+v", retired.Name, trace.Warnings, trace.Missing)
	}
}
