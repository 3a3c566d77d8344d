package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
)

func TestDeleteFindsAnOperationBeyondTheTermsOfAHeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{
		Coordinators: 1, Shards: 1, HostNames: localcluster.GetHostNames(1), BufferBytes: 128 * bytesize.MB,
		CoordinatorFlags: []string{"--indexed-attributes=payment.id"},
	})
	coordinator, agent := cluster.Coordinators[0], cluster.Agents[0]
	_, err := coordinator.Client.UpdateSettings(t.Context(), []byte(`{"export_wait": "0s"}`))
	require.NoError(t, err)
	waitForSettingsRevision(t, coordinator, 1)
	var ids []client.TraceID
	for traceIndex := range 11 {
		spans := []testSpan{{name: "batch", id: 1}}
		for index := range uint64(2000) { // Their values fill the header of the trace.
			spans = append(spans, testSpan{name: "item", id: 3 + index, parentID: 1, customize: func(span ptrace.Span) {
				span.Attributes().PutStr("payment.id", fmt.Sprintf("%0450d", index))
			}})
		}
		spans = append(spans, testSpan{name: fmt.Sprint("settle-", traceIndex), id: 2, parentID: 1, customize: func(span ptrace.Span) {
			span.SetKind(ptrace.SpanKindServer)
			span.Attributes().PutStr("customer.id", "c_42")
		}})
		ids = append(ids, newTraceID())
		sendTraces(t, agent, buildTraces(ids[traceIndex], "shop", spans...))
		triggerTrace(t, agent, ids[traceIndex], "manual")
		waitForTrace(t, coordinator, ids[traceIndex])
	}
	for _, filter := range []string{"--trigger=manual", "--attribute=customer.id=c_42"} {
		output, err := runRetrace(t, "delete", "--dry-run", "--url", coordinator.APIURL, "--service=shop", "--operation=settle-0", filter)
		require.NoError(t, err, filter)
		require.Equal(t, ids[0].String()+"\nTraces that would be deleted: 1.\n", output, filter)
	}
}
