package e2e

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
)

// exportBulkSpans sends untriggered incompressible spans of one service.
func exportBulkSpans(t *testing.T, agent *localcluster.Node, service string, byteCount int) {
	const spanBytes, batchSize = 2000, 100
	for name := make([]byte, spanBytes/2); byteCount > 0; byteCount -= spanBytes * batchSize {
		spans := make([]testSpan, batchSize)
		for index := range spans {
			_, _ = rand.Read(name) // It never fails.
			spans[index] = testSpan{name: hex.EncodeToString(name), id: uint64(1 + index)}
		}
		sendTraces(t, agent, buildTraces(newTraceID(), service, spans...))
	}
}

func TestHeavyServiceLeavesTheHistoryOfOtherServicesOnItsHost(t *testing.T) {
	t.Parallel()
	const bufferBytes = 16_000_000
	cluster := startCluster(t, localcluster.Options{HostNames: []string{"node"}, BufferBytes: bufferBytes})
	agent, coordinator := cluster.Agents[0], cluster.Coordinators[0]
	quietIDs, heavyID, sharedID := make([]client.TraceID, 29), newTraceID(), newTraceID()
	for index := range quietIDs {
		quietIDs[index] = newTraceID()
		sendTraces(t, agent, buildTraces(quietIDs[index], fmt.Sprint("pod-", index), testSpan{name: "root", id: 1}))
	}
	sendTraces(t, agent, buildTraces(sharedID, "pod-0", testSpan{name: "root", id: 1}))
	exportBulkSpans(t, agent, "importer", bufferBytes/4)
	sendTraces(t, agent, buildTraces(heavyID, "importer", testSpan{name: "root", id: 1}))
	sendTraces(t, agent, buildTraces(sharedID, "importer", testSpan{name: "child", id: 2, parentID: 1}))
	exportBulkSpans(t, agent, "importer", 2*bufferBytes)

	var status struct {
		Usages []model.ServiceUsage `json:"service_usage"`
	}
	_, body := sendRequest(t, http.MethodGet, agent.HTTPURL+"/api/v1/status", nil)
	require.NoError(t, json.Unmarshal(body, &status))
	require.Len(t, status.Usages, 30)
	require.Equal(t, "importer", status.Usages[0].Name)
	require.Greater(t, status.Usages[1].HistorySeconds, status.Usages[0].HistorySeconds)
	_, body = sendRequest(t, http.MethodGet, agent.HTTPURL+"/metrics", nil)
	require.Contains(t, string(body), `retrace_agent_service_span_bytes_total{service="importer"}`)
	require.Contains(t, string(body), `retrace_agent_service_history_seconds{service="pod-28"}`)
	waitForClusterStatus(t, coordinator, "the heaviest service is named", func(status model.ClusterStatus) bool {
		return len(status.Hosts) == 1 && len(status.Hosts[0].HeaviestServices) > 0 && status.Hosts[0].HeaviestServices[0].Name == "importer"
	})

	for _, id := range slices.Concat(quietIDs, []client.TraceID{heavyID, sharedID}) {
		triggerTrace(t, agent, id, "check")
	}
	for _, id := range quietIDs {
		requireTrace(t, waitForTrace(t, coordinator, id), client.StatusComplete, "root")
	}
	for _, id := range []client.TraceID{heavyID, sharedID} {
		trace := waitForTrace(t, coordinator, id)
		require.Equal(t, client.StatusIncomplete, trace.Status)
		require.Equal(t, []string{"node"}, slices.Compact(listMissingHosts(trace)))
		require.Contains(t, []string{"evicted", "history_expired"}, trace.Missing[0].Reason)
	}
}
