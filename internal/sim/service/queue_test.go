package service

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/service/namedqueue"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

func startQueuePlugin(t *testing.T, agent *queuetest.Agent) (*Local, *fakeObserver) {
	observer := new(fakeObserver)
	options := Options{Name: "payments", Ingest: scenario.IngestQueuePlugin, SocketPath: agent.Options.SocketPath, ClusterID: queuetest.ClusterID, Tick: time.Second}
	local, err := NewLocal(options, observer, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, local.Stop(0)) })
	return local, observer
}

// writeVisits writes visits with one call and one span, whose sizes go up to three fragments, and returns the spans.
func writeVisits(local *Local, count int) (spans [][]byte) {
	for index := range count {
		visit := &Visit{ID: uint64(index + 1), IsRoot: true, Inbound: sdk.CallContext{TraceID: model.TraceID{1, byte(index), byte(index >> 8)}}}
		spans = append(spans, bytes.Repeat([]byte{byte(index)}, 1+index*index%40000))
		local.StartVisit(visit)
		local.RecordCall(visit, sdk.OutboundCall{ID: sdk.CallID(index + 1), SpanID: [8]byte{1}})
		local.WriteSpan(visit, spans[index])
		local.EndVisit(visit)
	}
	return spans
}

func requireAllRecords(t *testing.T, agent *queuetest.Agent, local *Local, expected [][]byte) {
	var records *queuetest.Records
	testutil.WaitUntil(t, "the backlog is delivered", func() bool {
		local.FinishTick(time.Second)
		records = agent.Drain()
		return len(records.FilterEvents(model.EventVisitEnd)) == len(expected)
	})
	require.Len(t, agent.WaitForVisits().Spans, len(expected))
	for index, span := range records.Spans {
		require.True(t, bytes.Equal(expected[index], span.Encoded), "span %d", index)
		require.Contains(t, string(span.Source.Resource), "payments")
	}
}

func TestQueuePluginDeliversMoreThanItsQueueHolds(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	isSupported, err := namedqueue.IsSupported(agent.Options.SocketPath)
	require.NoError(t, err)
	require.True(t, isSupported)
	local, observer := startQueuePlugin(t, agent)
	require.NoError(t, local.WaitUntilConnected(t.Context()))
	const visitCount = 300
	expected := writeVisits(local, visitCount)
	local.FinishTick(0)
	require.Equal(t, []bool{false}, observer.isDelivered)
	first := agent.Drain()
	require.Less(t, len(first.Spans), visitCount)
	require.Len(t, first.FilterEvents(model.EventVisitStart), visitCount, "the lane has the starts")
	requireAllRecords(t, agent, local, expected)
	require.NotContains(t, observer.isDelivered, false)
	require.Empty(t, agent.Drain().Drops)
}

func TestQueuePluginKeepsItsRecordsUntilAnAgentRuns(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	local, _ := startQueuePlugin(t, agent)
	expected := writeVisits(local, 20)
	agent.Start()
	requireAllRecords(t, agent, local, expected)
}
