package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const fixtureAnswersFile = "expected.json"

// fixtureAnswers holds what the release that wrote a data directory answered from it.
type fixtureAnswers struct {
	Finished, Pending []*client.Trace
	Page              client.Page // Of searchPayment.
}

func searchPayment(t *testing.T, api *client.Client) client.Page {
	page, err := api.ListTraces(newWaitContext(t), client.Query{Attributes: []string{"payment.id=p1"}})
	require.NoError(t, err)
	require.Len(t, page.Traces, 1)
	return page
}

// writeCoordinatorDirectory leaves a sealed and an open pack, and a Raft log with a pending trace in its snapshot and
// another in its entries.
func writeCoordinatorDirectory(t *testing.T, directory string) {
	cluster := connectServices(t, startCluster(t, localcluster.Options{
		Coordinators: 1, Shards: 1, HostNames: localcluster.GetHostNames(3), CoordinatorFlags: []string{"--indexed-attributes=payment.id"},
		AgentFlags: []string{"--host-addresses=198.51.100.1"},
	}))
	coordinator := cluster.Coordinators[0]
	var answers fixtureAnswers
	evictedID, inferredID, exactID, snapshotID, entryID := newTraceID(), newTraceID(), newTraceID(), newTraceID(), newTraceID()

	cluster.writeChain(t, evictedID, "front", "middle", "back")
	cluster.overwriteSpans(t, 1)
	cluster.collectTrace(t, evictedID)
	addPayment := func(span ptrace.Span) { span.Attributes().PutStr("payment.id", "p1") }
	sendTraces(t, cluster.Agents[0], buildTraces(inferredID, "front", testSpan{name: "root", id: 1, parentID: 9, customize: addPayment}))
	revision := cluster.collectTrace(t, inferredID).Revision
	sendTraces(t, cluster.Agents[0], buildTraces(inferredID, "front", testSpan{name: strings.Repeat("compressible", 200), id: 2, parentID: 1}))
	cluster.waitForRevision(t, inferredID, revision+1)
	waitForTrace(t, coordinator, inferredID)

	coordinator.Stop() // The next term seals the pack.
	require.NoError(t, coordinator.Start())
	cluster.writeChain(t, exactID, "front", "middle", "back")
	cluster.collectTrace(t, exactID)
	for _, id := range []client.TraceID{snapshotID, entryID} {
		running := cluster.providers[0].StartRootVisit(id)
		writeNamedSpan(t, &running, id, "running")
		triggerTrace(t, cluster.Agents[0], id, "slow")
		if id == snapshotID {
			triggerUntilCheckpoint(t, cluster.Cluster, id)
		}
		answers.Pending = append(answers.Pending, cluster.waitForRevision(t, id, 1))
	}
	for _, id := range []client.TraceID{evictedID, inferredID, exactID} {
		answers.Finished = append(answers.Finished, waitForTrace(t, coordinator, id))
	}
	answers.Page = searchPayment(t, coordinator.Client)

	coordinator.Kill()
	encoded, err := json.MarshalIndent(answers, "", " ")
	require.NoError(t, errors.Join(err,
		os.WriteFile(filepath.Join(directory, fixtureAnswersFile), encoded, 0o600),
		os.Remove(filepath.Join(coordinator.DataDirectory, "raft", "reserve")),
		os.CopyFS(filepath.Join(directory, coordinator.Name), os.DirFS(coordinator.DataDirectory))))
}

func triggerUntilCheckpoint(t *testing.T, cluster *localcluster.Cluster, id client.TraceID) {
	var previousBytes int64
	for {
		triggerTrace(t, cluster.Agents[0], id, strings.Repeat("n", 128))
		info, err := os.Stat(filepath.Join(cluster.Coordinators[0].DataDirectory, "raft", "shard-0.log"))
		require.NoError(t, err)
		if info.Size() < previousBytes {
			return
		}
		previousBytes = info.Size()
	}
}

// resumeCoordinator starts the only node of a cluster and moves it to a free port.
func resumeCoordinator(t *testing.T, directory, name string) *client.Client {
	ports, release, err := localcluster.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(release)
	apiAddress, clusterAddress := fmt.Sprint("127.0.0.1:", ports[0]), fmt.Sprint("127.0.0.1:", ports[1])
	command := exec.Command(retraceBinary, "coordinator", "--name", name, "--data-dir", filepath.Join(directory, name),
		"--mark-dir", t.TempDir(), "--api-address", apiAddress, "--cluster-address", clusterAddress,
		"--indexed-attributes=payment.id", "--retention=876000h")
	command.Stderr = t.Output()
	startCommand(t, command)
	api := client.New("http://"+apiAddress, "")
	testutil.WaitForSuccess(t, func() error { return api.ReplaceCoordinator(t.Context(), name, clusterAddress) })
	testutil.WaitForSuccess(t, func() error { return api.CheckReady(t.Context()) })
	return api
}

func TestCoordinatorDirectoryOfVersion1Opens(t *testing.T) {
	checkCoordinatorFixture(t, "coordinator-v1.zip")
}

func TestCoordinatorDirectoryOfVersion2Opens(t *testing.T) {
	checkCoordinatorFixture(t, "coordinator-v2.zip")
}

func TestCoordinatorDirectoryOfVersion3Opens(t *testing.T) {
	checkCoordinatorFixture(t, "coordinator-v3.zip")
}

// isUnverified applies to the entries of the fixtures, in which every other reason comes from a record.
func isUnverified(missing client.Missing) bool { return missing.Reason == "unreachable" }

func deriveGap(trace *client.Trace) string {
	switch {
	case trace.HasConfirmedLoss():
		return "confirmed"
	case slices.ContainsFunc(trace.Missing, func(missing client.Missing) bool { return !isUnverified(missing) }):
		return "suspected"
	}
	return "none"
}

func checkCoordinatorFixture(t *testing.T, archiveName string) {
	t.Parallel()
	directory := testutil.ExtractFixture(t, "../../testdata/formats/"+archiveName, writeCoordinatorDirectory)
	var expected fixtureAnswers
	content, err := os.ReadFile(filepath.Join(directory, fixtureAnswersFile))
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &expected)))
	api, ctx := resumeCoordinator(t, directory, "coordinator-0"), newWaitContext(t)

	status, err := api.GetStatus(ctx)
	require.NoError(t, err)
	require.Len(t, status.Hosts, 3)
	page := searchPayment(t, api)
	gaps := map[client.TraceID]string{} // The fixtures are older than this field.
	for _, stored := range slices.Concat(expected.Finished, expected.Pending) {
		gaps[stored.TraceID] = deriveGap(stored)
	}
	for index, summary := range expected.Page.Traces {
		expected.Page.Traces[index].Gap = gaps[summary.TraceID]
	}
	require.Equal(t, expected.Page.Traces, page.Traces)
	require.Empty(t, page.NextPageToken)
	for _, finished := range expected.Finished {
		actual, err := api.WaitForTrace(ctx, finished.TraceID)
		require.NoError(t, err)
		require.JSONEq(t, string(finished.ResourceSpans), string(actual.ResourceSpans))
		if actual.ResourceSpans = finished.ResourceSpans; finished.FirstFinishedAt.IsZero() { // Version 1 lacked these fields.
			actual.RootService, actual.RootName, actual.DurationMS, actual.SpanHosts, actual.FirstFinishedAt = "", "", 0, nil, time.Time{}
		}
		finished.Gap = gaps[finished.TraceID]
		for index, missing := range finished.Missing {
			finished.Missing[index].Unverified = isUnverified(missing)
		}
		require.Equal(t, finished, actual)
	}
	for _, pending := range expected.Pending {
		actual, err := api.WaitForTrace(ctx, pending.TraceID)
		require.NoError(t, err)
		requireTrace(t, actual, client.StatusIncomplete, "running") // No agent is running.
		require.Equal(t, pending.Triggers, actual.Triggers)
	}
}
