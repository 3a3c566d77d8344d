package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
)

func TestGapInStockSpansIsReported(t *testing.T) {
	runCasesConcurrently(t, map[string]func(*testing.T){
		"overwritten producer":         testOverwrittenProducer,
		"service killed before export": testServiceKilledBeforeExport,
		"late consumer":                testLateConsumer,
		"running root":                 testRunningRoot,
	})
}

func (f statusFleet) exportProducer(t *testing.T) client.TraceID {
	id := newTraceID()
	f.exportSpans(t, 0, id, newSpanOfKind(ptrace.SpanKindServer, 1, 0), newSpanOfKind(ptrace.SpanKindProducer, 2, 1))
	return id
}

func testOverwrittenProducer(t *testing.T) {
	fleet := startStockFleet(t)
	id := fleet.exportProducer(t)
	fleet.overwriteSummaries(t, 0)
	fleet.exportSpans(t, 1, id, newSpanOfKind(ptrace.SpanKindConsumer, 3, 2))
	trace := fleet.readFirstStatus(t, 1, id)
	requireTrace(t, trace, client.StatusIncomplete, "Consumer")
	require.Contains(t, listMissingHosts(trace), "agent-0")
	require.NotContains(t, listMissingHosts(trace), "agent-2")
}

func testServiceKilledBeforeExport(t *testing.T) {
	fleet := startStockFleet(t)
	requireOnlyEntry(t, fleet.readFirstStatus(t, 0, fleet.exportCaller(t)),
		client.Missing{Host: "agent-0", Reason: client.ReasonCallUnresolved, SpanID: newSpanID(2).String(), Destination: "ledger.internal"})
}

func testLateConsumer(t *testing.T) {
	fleet := startStockFleet(t)
	id, consumptionTime := fleet.exportProducer(t), time.Now().Add(45*time.Second)
	requireOnlyEntry(t, fleet.readFirstStatus(t, 0, id),
		client.Missing{Host: "agent-0", Reason: client.ReasonCallUnresolved, SpanID: newSpanID(2).String(), Destination: "topic=settlements"})
	time.Sleep(time.Until(consumptionTime))
	fleet.exportSpans(t, 1, id, newSpanOfKind(ptrace.SpanKindConsumer, 3, 2))
	fleet.waitUntilComplete(t, id, 2, 1)
	page, err := fleet.Coordinators[0].Client.ListTraces(t.Context(), client.Query{})
	require.NoError(t, err)
	require.Len(t, page.Traces, 1)
	require.Equal(t, client.StatusComplete, page.Traces[0].Status)
}

func testRunningRoot(t *testing.T) {
	fleet, id := startStockFleet(t), newTraceID()
	fleet.exportSpans(t, 0, id, newSpanOfKind(ptrace.SpanKindClient, 2, 1))
	fleet.exportSpans(t, 1, id, newSpanOfKind(ptrace.SpanKindServer, 3, 2))
	first := fleet.readFirstStatus(t, 1, id)
	requireOnlyEntry(t, first, client.Missing{Host: "agent-0", Reason: client.ReasonParentNotFound, SpanID: newSpanID(2).String()})
	fleet.exportSpans(t, 0, id, newSpanOfKind(ptrace.SpanKindServer, 1, 0))
	fleet.waitUntilComplete(t, id, 2, 1)
}
