package e2e

import (
	"crypto/rand"
	"encoding/base64"
	"path/filepath"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestRestoreRefusesOnlyTheMergeIntoAStoredTraceAboveTheMemoryBound(t *testing.T) {
	t.Parallel()
	const childCount, payloadBytes = 64, 450_000 // About 38 MB, of which a fifth of the limit permits 25.6 MB.
	largeID, smallID, directory := newTraceID(), newTraceID(), filepath.Join(t.TempDir(), "backup")
	waitForSpanCount := func(cluster *localcluster.Cluster, id client.TraceID, expectedCount int) {
		testutil.WaitUntil(t, "the trace is finished with all spans", func() bool {
			page, _ := cluster.Coordinators[0].Client.ListTraces(t.Context(), client.Query{})
			for _, trace := range page.Traces {
				if trace.TraceID == id {
					return trace.Status != client.StatusCollecting && trace.SpanCount == expectedCount
				}
			}
			return false
		})
	}
	storeTrace := func(cluster *localcluster.Cluster, id client.TraceID, rootID uint64, expectedCount int) {
		sendTraces(t, cluster.Agents[0], buildTraces(id, "batch", testSpan{name: "root", id: rootID}))
		testutil.WaitForSuccess(t, func() error { return cluster.Agents[0].Client.Trigger(t.Context(), id, "manual") })
		waitForSpanCount(cluster, id, expectedCount)
	}
	source := startCluster(t, localcluster.Options{Shards: 1})
	storeTrace(source, largeID, 1000, 1)
	storeTrace(source, smallID, 1000, 1)
	requireAdminSuccess(t, source.Coordinators[0], "backup", directory)

	target := startCluster(t, localcluster.Options{Shards: 1, BufferBytes: 256 * bytesize.MB, CoordinatorFlags: []string{"--memory-limit=128MB"}})
	payload := make([]byte, payloadBytes)
	addPayload := func(span ptrace.Span) {
		_, _ = rand.Read(payload) // It never fails.
		span.Attributes().PutStr("payload", base64.StdEncoding.EncodeToString(payload))
	}
	for index := range uint64(childCount) {
		sendTraces(t, target.Agents[0], buildTraces(largeID, "batch", testSpan{name: "item", id: index + 2, parentID: 1, customize: addPayload}))
	}
	storeTrace(target, largeID, 1, childCount+1)
	storeTrace(target, smallID, 1, 1)
	for _, coordinator := range target.Coordinators { // A follower forwards the request.
		requireAdminError(t, coordinator, "["+largeID.String()+"] were not merged", "restore", directory)
	}
	waitForSpanCount(target, smallID, 2)
	waitForSpanCount(target, largeID, childCount+1)
}
