package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model/version"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// restartNodes stops all of nodes, starts them from binary, and waits until they are ready.
func restartNodes(t *testing.T, binary string, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		node.Stop()
	}
	for _, node := range nodes {
		node.Command[0] = binary
		require.NoError(t, node.Start())
	}
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
}

// buildNextRelease builds this source with a higher version, and with a field and a message that this build does not know.
func buildNextRelease(t *testing.T) (binary string) {
	directory, replacements := t.TempDir(), map[string]string{}
	for file, edit := range map[string][2]string{
		"model/version/version.go": {fmt.Sprint("Newest = ", version.Newest), fmt.Sprint("Newest = ", version.Newest+1)},
		"model/host.go":            {"type HostInfo struct {", "type HostInfo struct {\nRack string"},
		"network/wire/protobuf.go": {"return endMessage(dst, bodyOffset)", "return endMessage(append(dst, 0xf8, 0x07, 1), bodyOffset)"}, // Field 127.
		"network/wire/routing.go":  {"appendProtobuf(dst, TypeRouting", "appendProtobuf(AppendMessage(dst, Message{Type: 200}), TypeRouting"},
		"network/wire/session.go":  {"appendProtobuf(dst, TypeHello, &message)", "AppendMessage(appendProtobuf(dst, TypeHello, &message), Message{Type: 201})"},
	} {
		path, err := filepath.Abs(filepath.Join("../../internal", file))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(source), edit[0])
		replacements[path] = filepath.Join(directory, filepath.Base(file))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), edit[0], edit[1], 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	binary, overlayPath := filepath.Join(directory, "retrace"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	require.NoError(t, buildRetrace(binary, "-overlay", overlayPath, "-ldflags", "-X main.version=next"))
	return binary
}

// startStrictWorkload triggers two-host traces in the background, with no retry. verify stops it, and checks that every
// trigger was accepted and every trace is complete.
func startStrictWorkload(t *testing.T, cluster *localcluster.Cluster) (verify func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	idsByWorker := make([][]client.TraceID, 4)
	for worker := range idsByWorker {
		workers.Go(func() {
			for caller, callee := cluster.Agents[worker%2], cluster.Agents[1-worker%2]; wait.Sleep(ctx, 20*time.Millisecond); {
				id := newTraceID()
				sendTraces(t, callee, buildTraces(id, "ledger", testSpan{name: "callee", id: 2, parentID: 1}))
				sendTraces(t, caller, buildTraces(id, "checkout", testSpan{name: "caller", id: 1}))
				if assert.NoError(t, caller.Client.Trigger(t.Context(), id, "strict")) {
					idsByWorker[worker] = append(idsByWorker[worker], id)
				}
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
		ids := slices.Concat(idsByWorker...)
		require.NotEmpty(t, ids)
		for _, id := range ids {
			requireTrace(t, waitForTrace(t, cluster.Coordinators[0], id), client.StatusComplete, "callee", "caller")
		}
		t.Logf("%d traces are complete", len(ids))
	}
}

func checkMetricLine(t *testing.T, node *localcluster.Node, token, expected string) error {
	_, body := sendRequest(t, http.MethodGet, node.APIURL+node.HTTPURL+"/metrics", nil, "Authorization", "Bearer "+token)
	if !strings.Contains(string(body), "\n"+expected+"\n") {
		return fmt.Errorf("the metrics of %s lack %q", node.Name, expected)
	}
	return nil
}

func TestRollingUpgradeUnderLoadRaisesTheClusterVersion(t *testing.T) {
	t.Parallel()
	nextBinary := buildNextRelease(t)
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 4, BufferBytes: 64e6})
	nodes, verify := cluster.Coordinators, startStrictWorkload(t, cluster)
	upgradeAgent := func(agent *localcluster.Node) {
		agent.Command[0] = nextBinary
		require.NoError(t, agent.Upgrade(newWaitContext(t)))
		require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), agent))
	}
	upgradeAgent(cluster.Agents[0])
	restartNodes(t, nextBinary, nodes[0])
	restartNodes(t, retraceBinary, nodes[0]) // A rollback is possible until the last coordinator is upgraded.
	for _, node := range nodes[:3] {
		restartNodes(t, nextBinary, node)
	}
	time.Sleep(2 * time.Second) // The metadata leader compares the versions every second.
	require.NoError(t, checkMetricLine(t, nodes[0], "", fmt.Sprint("retrace_cluster_version ", version.Newest)))
	restartNodes(t, nextBinary, nodes[3])
	for _, node := range nodes {
		testutil.WaitForSuccess(t, func() error {
			return checkMetricLine(t, node, "", fmt.Sprint("retrace_cluster_version ", version.Newest+1))
		})
	}
	upgradeAgent(cluster.Agents[1])
	verify()

	nodes[1].Stop()
	nodes[1].Command[0] = retraceBinary
	require.NoError(t, nodes[1].Start())
	require.Error(t, localcluster.WaitUntilReady(newWaitContext(t), nodes[1]))
	require.Contains(t, nodes[1].ReadLogTail(), "upgrade this binary")
}

func TestMetadataOfTheReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Binary: testutil.GetRelease(t).Binary, Shards: 2, HostNames: localcluster.GetHostNames(3)})
	admin := cluster.Coordinators[0]
	describeCluster := func(node *localcluster.Node) (description string) {
		status, err := node.Client.GetStatus(t.Context())
		require.NoError(t, err)
		for _, host := range status.Hosts {
			description += fmt.Sprint(host.Host, host.Services)
		}
		return fmt.Sprint(description, status.ClusterID, len(status.Coordinators), len(status.Shards))
	}
	sendTraces(t, cluster.Agents[0], buildTraces(newTraceID(), "checkout", testSpan{name: "pay", id: 1}))
	testutil.WaitForSuccess(t, func() error {
		if state, _ := os.ReadFile(filepath.Join(admin.DataDirectory, "cluster-state")); !strings.Contains(string(state), "checkout") {
			return errors.New("the service is not registered")
		}
		return nil
	})
	for _, agent := range cluster.Agents {
		agent.Kill()
	}
	testutil.WaitForSuccess(t, func() error { return admin.Client.DecommissionHost(t.Context(), "agent-2") })
	before, err := admin.Client.GetStatus(t.Context())
	require.NoError(t, err)
	expected := fmt.Sprint("agent-0[checkout]agent-1[]", before.ClusterID, 3, 2)

	restartNodes(t, retraceBinary, cluster.Coordinators...)
	_, err = admin.Client.UpdateSettings(t.Context(), []byte(`{"edge_services": ["web"]}`)) // The replayed log now replaces the cache.
	require.NoError(t, err)
	for _, node := range cluster.Coordinators {
		require.Equal(t, expected, describeCluster(node))
		require.Contains(t, requireAdminSuccess(t, node, "settings", "get"), "- web")
	}
}

func TestProtocolVersion3IsReplacedByOneRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	oldBinary := testutil.GetReleaseAt(t, testutil.FourthReleaseCommit).Binary
	cluster := startCluster(t, localcluster.Options{Binary: oldBinary, Shards: 2, HostNames: localcluster.GetHostNames(2)})
	agent, nodes := cluster.Agents[0], cluster.Coordinators
	storeTrace := func(spanName string) client.TraceID {
		id := newTraceID()
		sendTraces(t, agent, buildTraces(id, "checkout", testSpan{name: spanName, id: 1}))
		require.NoError(t, agent.Client.Trigger(t.Context(), id, "upgrade"))
		return id
	}
	storedID := storeTrace("before")
	requireTrace(t, waitForTrace(t, nodes[0], storedID), client.StatusComplete, "before")

	restartNodes(t, retraceBinary, slices.Concat(nodes, cluster.Agents)...)
	requireTrace(t, waitForTrace(t, nodes[0], storedID), client.StatusComplete, "before")
	require.Len(t, getSpanCounts(waitForTrace(t, nodes[0], storeTrace("after"))), 1)

	oldAgent := cluster.Agents[1]
	oldAgent.Stop()
	oldAgent.Command[0] = oldBinary
	require.NoError(t, os.RemoveAll(oldAgent.DataDirectory))
	require.NoError(t, oldAgent.Start())
	waitForLogLine(t, oldAgent, "upgrade the node with the older release")

	testutil.WaitUntil(t, "the cluster version is stored", func() bool {
		state, _ := os.ReadFile(filepath.Join(nodes[1].DataDirectory, "cluster-state"))
		return strings.Contains(string(state), fmt.Sprint(`"cluster_version":`, version.Newest))
	})
	nodes[1].Stop()
	nodes[1].Command[0] = oldBinary
	require.NoError(t, nodes[1].Start())
	require.Error(t, localcluster.WaitUntilReady(newWaitContext(t), nodes[1]))
	require.Contains(t, nodes[1].ReadLogTail(), "upgrade this binary")
}
