package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestDeletedTracesLeaveReadsExportAndDisksUnderLoad(t *testing.T) {
	t.Parallel()
	var isDestinationUp atomic.Bool
	destination, isExported := startRecordingDestination(t, &isDestinationUp)
	cluster := startCluster(t, localcluster.Options{Shards: 3, HostNames: localcluster.GetHostNames(1), CoordinatorFlags: []string{"--export-endpoint=" + destination, "--store-parity=1"}})
	nodes, provider := cluster.Coordinators, connectLibrary(t, cluster.Agents[0])
	runDelete := func(arguments ...string) (string, error) {
		return runRetrace(t, append([]string{"delete", "--url", nodes[0].APIURL}, arguments...)...)
	}
	load := startStorageLoad(t, provider)
	deleted := make([]codedTrace, 6)
	for index := range deleted {
		deleted[index] = recordCodedTrace(t.Context(), provider)
		require.NoError(t, provider.Trigger(deleted[index].ctx, []string{"by_id", "by_search"}[min(index, 1)]))
		load.waitForMore(2)
	}
	requireCodedTraces(t, nodes[0], deleted)
	listCopies := func(nodes ...*localcluster.Node) (paths []string) {
		for _, trace := range deleted {
			for _, text := range []string{trace.name, trace.body[:20], trace.body[len(trace.body)-20:]} {
				paths = append(paths, listFilesContaining(text, nodes...)...)
			}
		}
		return paths
	}
	require.Contains(t, fmt.Sprint(listCopies(nodes...)), ".fragment")
	require.Contains(t, fmt.Sprint(listCopies(nodes[2])), ".pack")

	for expected, arguments := range map[string][]string{
		"at least one filter": nil, "either trace IDs": {deleted[0].id.String(), "--trigger=load"},
		"--service is empty": {"--trigger=load", "--service="}, "32 hexadecimal digits": {"4bf92f3577b34da6"},
	} {
		_, err := runDelete(arguments...)
		require.ErrorContains(t, err, expected)
	}
	output, err := runDelete("--trigger=by_search", "--dry-run")
	require.NoError(t, err)
	require.Contains(t, output, "would be deleted: 5.")
	requireCodedTraces(t, nodes[0], deleted)

	runningCtx, running := provider.Tracer("test").Start(t.Context(), "running")
	inFlight := recordCodedTrace(runningCtx, provider)
	require.NoError(t, provider.Trigger(runningCtx, "by_id"))
	nodes[2].Kill()
	status, body := sendRequest(t, http.MethodDelete, nodes[1].APIURL+"/api/v1/traces/"+inFlight.id.String(), nil)
	require.Equal(t, http.StatusNoContent, status, "%s", body)
	for _, argument := range []string{deleted[0].id.String(), "--trigger=by_search"} {
		_, err = runDelete(argument)
		require.NoError(t, err)
	}
	deleted = append(deleted, inFlight, recordCodedTrace(deleted[0].ctx, provider))
	requireAbsent := func(node *localcluster.Node) {
		for _, trace := range deleted {
			require.NoError(t, checkTraceIsAbsent(t, node, trace.id))
		}
		for _, name := range []string{"by_id", "by_search"} {
			page, err := node.Client.ListTraces(t.Context(), client.Query{Trigger: name})
			require.NoError(t, err)
			require.Empty(t, page.Traces)
		}
	}
	requireAbsent(nodes[1])

	running.End()
	for _, node := range []*localcluster.Node{cluster.Agents[0], nodes[1]} {
		testutil.WaitUntil(t, "the trigger of a deleted trace is refused", func() bool {
			err := node.Client.Trigger(t.Context(), deleted[0].id, "by_id")
			require.Error(t, err)
			return client.HasStatus(err, http.StatusBadRequest)
		})
	}
	kept := load.waitForMore(20)
	isDestinationUp.Store(true)
	for _, trace := range kept {
		testutil.WaitUntil(t, "the other traces are exported", func() bool { return isExported(trace.id) })
	}
	require.Contains(t, requireAdminSuccess(t, nodes[0], "purge"), "until they are back: "+nodes[2].Name+".")
	require.Empty(t, listCopies(nodes[:2]...))
	load.stop()
	require.NoError(t, nodes[2].Start())
	testutil.WaitUntil(t, "the node that was down is purged", func() bool { return len(listCopies(nodes...)) == 0 })
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
	requireAbsent(nodes[2])
	nodes[0].Kill()
	requireCodedTraces(t, nodes[2], load.listAccepted())
	for _, trace := range deleted {
		require.False(t, isExported(trace.id))
	}
}

func TestTracesOfReleasedVersionAreDeletedAndBackedUp(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Binary: testutil.GetRelease(t).Binary, Shards: 1, HostNames: localcluster.GetHostNames(1)})
	nodes, ids, directory := cluster.Coordinators, storeOneSpanTraces(t, cluster, 10), t.TempDir()
	for _, node := range append(cluster.Agents, nodes...) {
		node.Kill()
	}
	for _, node := range nodes {
		node.Command[0] = retraceBinary
		require.NoError(t, node.Start())
	}
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), nodes...))
	require.Contains(t, fmt.Sprint(listFilesContaining(string(ids[0][:]), nodes...)), ".pack")
	output, err := runRetrace(t, "delete", ids[0].String(), "--purge", "--url", nodes[0].APIURL)
	require.NoError(t, err)
	require.Contains(t, output, "No copy of a deleted trace remains in the cluster's storage.")
	require.NotRegexp(t, `\.(pack|table)`, fmt.Sprint(listFilesContaining(string(ids[0][:]), nodes...)))
	for _, id := range ids[1:] {
		requireTrace(t, waitForTrace(t, nodes[1], id), client.StatusComplete, "charge")
	}
	requireAdminSuccess(t, nodes[0], "backup", directory)
	require.Contains(t, requireAdminSuccess(t, nodes[0], "restore", directory, "--dry-run"), "holds 9 traces")
}

func TestDeleteByAttributeFindsWhatTheIndexLacks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, HostNames: localcluster.GetHostNames(1)})
	coordinator, agent := cluster.Coordinators[0], cluster.Agents[0]
	provider := connectLibrary(t, agent)
	storeTrace := func(customer string) client.TraceID {
		_, span := provider.Tracer("test").Start(t.Context(), "charge", oteltrace.WithAttributes(attribute.String("customer.id", customer)))
		span.End()
		id := client.TraceID(span.SpanContext().TraceID())
		triggerTrace(t, agent, id, "slow")
		waitForTrace(t, coordinator, id)
		return id
	}
	runDelete := func(arguments ...string) (string, error) {
		return runRetrace(t, append([]string{"delete", "--url", coordinator.APIURL}, arguments...)...)
	}
	deleted, kept := []client.TraceID{storeTrace("c_42"), storeTrace("c_42")}, storeTrace("c_421")
	_, err := coordinator.Client.UpdateSettings(t.Context(), []byte(`{"indexed_attributes": ["customer.id"]}`))
	require.NoError(t, err)
	deleted = append(deleted, storeTrace("c_42"))
	output, err := runDelete("--attribute", "customer.id=c_42", "--purge")
	require.NoError(t, err)
	require.Contains(t, output, "Deleted traces: 3.")
	require.Contains(t, output, "retrace admin backup")
	for _, id := range deleted {
		require.NoError(t, checkTraceIsAbsent(t, coordinator, id))
	}

	redacted, matching := storeTrace(redaction.Placeholder), storeTrace("c_42")
	output, err = runDelete("--attribute", "customer.id=c_42", "--purge")
	require.ErrorContains(t, err, "redacted")
	require.Contains(t, output, redacted.String())
	require.NotContains(t, output, "No copy")
	require.NoError(t, checkTraceIsAbsent(t, coordinator, matching))
	_, err = runDelete("--attribute", "customer.id="+redaction.Placeholder)
	require.NoError(t, err)
	require.NoError(t, checkTraceIsAbsent(t, coordinator, redacted))

	_, err = runDelete("--from", "1h")
	require.ErrorContains(t, err, "--yes")
	status, body := sendRequest(t, http.MethodPost, coordinator.APIURL+"/api/v1/admin/delete",
		fmt.Appendf(nil, `{"trace_ids": ["%s", "abc"]}`, kept), "Content-Type", "application/json")
	require.Equal(t, http.StatusBadRequest, status, "%s", body)
	requireTrace(t, waitForTrace(t, coordinator, kept), client.StatusComplete, "charge")
	_, err = runDelete("--from", "1h", "--yes")
	require.NoError(t, err)
	require.NoError(t, checkTraceIsAbsent(t, coordinator, kept))
}
