package e2e

import (
	"crypto/rand"
	"encoding/base64"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestCollectionOfALargeTraceStaysInsideTheMemoryLimit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test reads /proc")
	}
	t.Parallel()
	const limitBytes, hostCount, spanCount, payloadBytes = 128 * bytesize.MB, 8, 320, 450_000
	binary := filepath.Join(t.TempDir(), "retrace")
	require.NoError(t, buildRetrace(binary, "-race=false"))
	cluster := startCluster(t, localcluster.Options{
		Binary: binary, Shards: 1, HostNames: localcluster.GetHostNames(hostCount), BufferBytes: 128 * bytesize.MB,
		CoordinatorFlags: []string{"--memory-limit=" + bytesize.Size(limitBytes).String()},
	})
	id, payload := newTraceID(), make([]byte, payloadBytes)
	addPayload := func(span ptrace.Span) {
		_, _ = rand.Read(payload) // It never fails.
		span.Attributes().PutStr("payload", base64.StdEncoding.EncodeToString(payload))
	}
	for index := range uint64(spanCount) {
		sendTraces(t, cluster.Agents[index%hostCount], buildTraces(id, "batch", testSpan{name: "item", id: index + 2, parentID: 1, customize: addPayload}))
	}
	sendTraces(t, cluster.Agents[0], buildTraces(id, "batch", testSpan{name: "root", id: 1}))
	testutil.WaitForSuccess(t, func() error { return cluster.Agents[0].Client.Trigger(t.Context(), id, "manual") })
	requireStoredWithinLimit := func(expectedSpanCount int) {
		testutil.WaitUntil(t, "the trace is complete with all spans", func() bool {
			page, _ := cluster.Coordinators[0].Client.ListTraces(t.Context(), client.Query{})
			return len(page.Traces) == 1 && page.Traces[0].Status == client.StatusComplete && page.Traces[0].SpanCount == expectedSpanCount
		})
		for _, node := range cluster.Coordinators {
			require.Less(t, readPeakMemory(t, node), int64(limitBytes), "peak of %s with %d spans", node.Name, expectedSpanCount)
		}
	}
	requireStoredWithinLimit(spanCount + 1)
	// The leader reads the stored spans again to find the parent of a late span.
	sendTraces(t, cluster.Agents[1], buildTraces(id, "batch", testSpan{name: "late", id: spanCount + 2, parentID: 3}))
	requireStoredWithinLimit(spanCount + 2)
}
