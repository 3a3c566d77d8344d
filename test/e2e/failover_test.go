package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// splitByRole returns the leader of shard 0 and the other coordinators.
func splitByRole(t *testing.T, cluster *localcluster.Cluster) (leader *localcluster.Node, followers []*localcluster.Node) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error {
		status, err := cluster.Coordinators[0].Client.GetStatus(t.Context())
		if err != nil {
			return err
		}
		index := slices.IndexFunc(cluster.Coordinators, func(node *localcluster.Node) bool { return node.Name == status.Shards[0].Leader })
		if index < 0 {
			return errors.New("shard 0 has no leader")
		}
		leader, followers = cluster.Coordinators[index], slices.Delete(slices.Clone(cluster.Coordinators), index, index+1)
		return nil
	})
	return leader, followers
}

// sendTwoHostRequest leaves the spans "root" and "child" of a new trace on the first two agents.
func sendTwoHostRequest(t *testing.T, cluster *localcluster.Cluster) client.TraceID {
	t.Helper()
	id := newTraceID()
	sendTraces(t, cluster.Agents[0], buildTraces(id, "checkout", testSpan{name: "root", id: 1}))
	sendTraces(t, cluster.Agents[1], buildTraces(id, "ledger", testSpan{name: "child", id: 2, parentID: 1}))
	return id
}

func waitForZeroPins(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	for _, agent := range cluster.Agents {
		testutil.WaitForSuccess(t, func() error {
			_, body := sendRequest(t, http.MethodGet, agent.HTTPURL+"/metrics", nil)
			if !bytes.Contains(body, []byte("\nretrace_agent_pins 0\n")) {
				return fmt.Errorf("%s still has pins", agent.Name)
			}
			return nil
		})
	}
}

func TestNewLeaderFinishesPendingTriggers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1})
	leader, followers := splitByRole(t, cluster)
	var ids []client.TraceID
	for range 50 {
		id := sendTwoHostRequest(t, cluster)
		triggerTrace(t, cluster.Agents[1], id, "slow")
		ids = append(ids, id)
	}
	leader.Kill()
	for index, id := range ids {
		requireTrace(t, waitForTrace(t, followers[index%2], id), client.StatusComplete, "root", "child")
	}
	waitForZeroPins(t, cluster)
}

// No coordinator runs for as long as the trace has to wait for its open visit.
func TestTraceTimesOutDuringRepeatedRestarts(t *testing.T) {
	t.Parallel()
	const uptime, maxRestartCount = 12 * time.Second, 10
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, Shards: 1})
	coordinator := cluster.Coordinators[0]
	_, root := connectLibrary(t, cluster.Agents[0]).Tracer("test").Start(t.Context(), "root")
	defer root.End()
	id := client.TraceID(root.SpanContext().TraceID())
	triggerTrace(t, cluster.Agents[0], id, "slow")
	for range maxRestartCount {
		ctx, cancel := context.WithTimeout(t.Context(), uptime)
		trace, err := coordinator.Client.WaitForTrace(ctx, id)
		cancel()
		if err == nil {
			require.Len(t, trace.Missing, 1)
			require.Equal(t, "still_running", trace.Missing[0].Reason)
			return
		}
		coordinator.Kill()
		require.NoError(t, coordinator.Start())
		splitByRole(t, cluster)
	}
	t.Fatalf("the trace is not finished after %d restarts", maxRestartCount)
}

func TestLeaderWithoutMajorityAcceptsNoTrigger(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1})
	leader, followers := splitByRole(t, cluster)
	id := sendTwoHostRequest(t, cluster)
	for _, follower := range followers {
		follower.Pause()
		defer follower.Resume()
	}
	results := make(chan error)
	for _, node := range []*localcluster.Node{cluster.Agents[0], leader} {
		go func() { results <- node.Client.Trigger(t.Context(), id, "slow") }()
	}
	for range 2 {
		if err := <-results; !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Errorf("trigger returned %v, expected status 503", err)
		}
	}
}

func TestResumedLeaderServesNoStaleRead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1, Partitionable: true})
	leader, followers := splitByRole(t, cluster)
	earlierID, laterID := sendTwoHostRequest(t, cluster), sendTwoHostRequest(t, cluster)
	triggerTrace(t, cluster.Agents[0], earlierID, "slow")
	leader.Pause()
	heal, err := cluster.Partition(leader)
	require.NoError(t, err)
	triggerTrace(t, cluster.Agents[0], laterID, "slow")

	leader.Resume()
	if _, err := leader.Client.GetTrace(t.Context(), laterID); !client.HasStatus(err, http.StatusServiceUnavailable) {
		t.Errorf("read on the deposed leader returned %v, expected status 503", err)
	}
	heal()
	for _, node := range append(followers, leader) {
		requireTrace(t, waitForTrace(t, node, earlierID), client.StatusComplete, "root", "child")
		requireTrace(t, waitForTrace(t, node, laterID), client.StatusComplete, "root", "child")
	}
	waitForZeroPins(t, cluster)
}

func TestRefusedTriggerLeavesNoTraceAndNoPin(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1, CoordinatorFlags: []string{"--max-shard-size=100B"}})
	storedID := sendTwoHostRequest(t, cluster)
	triggerTrace(t, cluster.Agents[0], storedID, "slow")
	waitForTrace(t, cluster.Coordinators[0], storedID)
	var refusedID client.TraceID
	testutil.WaitForSuccess(t, func() error {
		refusedID = sendTwoHostRequest(t, cluster)
		if err := cluster.Agents[0].Client.Trigger(t.Context(), refusedID, "slow"); !client.HasStatus(err, http.StatusTooManyRequests) {
			return errors.Join(errors.New("expected status 429 from a full store"), err)
		}
		return nil
	})
	waitForZeroPins(t, cluster)
	if _, err := cluster.Coordinators[0].Client.GetTrace(t.Context(), refusedID); !client.HasStatus(err, http.StatusNotFound) {
		t.Errorf("read of the refused trace returned %v, expected status 404", err)
	}
	requireTrace(t, waitForTrace(t, cluster.Coordinators[1], storedID), client.StatusComplete, "root", "child")
}
