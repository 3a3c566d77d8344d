package service

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// scriptedAgent records each request as text, and answers it with the next code.
type scriptedAgent struct {
	collectorpb.UnimplementedTraceServiceServer
	codes    chan codes.Code
	requests chan string
}

func (a *scriptedAgent) Export(_ context.Context, request *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	a.requests <- request.String()
	return &collectorpb.ExportTraceServiceResponse{}, status.Error(<-a.codes, "scripted")
}

// fakeObserver records whether each batch is delivered.
type fakeObserver struct {
	mutex       sync.Mutex
	batches     [][2]time.Duration
	isDelivered []bool
}

func (o *fakeObserver) AddBatch(startTime, endTime time.Duration) func(time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index := len(o.batches)
	o.batches, o.isDelivered = append(o.batches, [2]time.Duration{startTime, endTime}), append(o.isDelivered, false)
	return func(time.Duration) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.isDelivered[index] = true
	}
}

func (*fakeObserver) AddDrops(int64)                                        {}
func (*fakeObserver) RecordAnswer(ledger.Key, ledger.Answer, time.Duration) {}

// startExporter returns an exporter with a tick of 1 s, whose requests get the answers in order.
func startExporter(t *testing.T, interval time.Duration, answers ...codes.Code) (*exporter, *scriptedAgent, *fakeObserver) {
	agent := &scriptedAgent{codes: make(chan codes.Code, len(answers)), requests: make(chan string, len(answers))}
	for _, code := range answers {
		agent.codes <- code
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(server, agent)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	observer := new(fakeObserver)
	options := Options{GRPCAddress: listener.Addr().String(), Tick: time.Second, FirstTick: time.Second, FirstExport: interval, ExportInterval: interval}
	e, err := newExporter(options, observer, slog.Default())
	require.NoError(t, err)
	t.Cleanup(func() { e.shutDown(t.Context()) })
	return e, agent, observer
}

func waitUntilIdle(t *testing.T, e *exporter) {
	testutil.WaitUntil(t, "the export ends", func() bool { return e.pendingCount.Load() == 0 })
}

func TestPluginExporterRetriesAndReportsALostBatch(t *testing.T) {
	e, agent, observer := startExporter(t, time.Second, codes.Unavailable, codes.OK, codes.InvalidArgument, codes.OK)
	plugin := newPluginRecorder(e, "")
	for second := range time.Duration(3) {
		plugin.WriteSpan(&Visit{}, nil)
		plugin.FinishTick((second + 1) * time.Second)
		waitUntilIdle(t, e)
	}
	first := <-agent.requests
	require.Equal(t, first, <-agent.requests)
	require.NotContains(t, <-agent.requests, `\nL `)
	require.Contains(t, <-agent.requests, `\nL `)
	require.Equal(t, [][2]time.Duration{{0, time.Second}, {time.Second, 2 * time.Second}, {2 * time.Second, 3 * time.Second}}, observer.batches)
	require.Equal(t, []bool{true, false, true}, observer.isDelivered)
}

func TestStockExporterHoldsRequestSpansForTheWholeInterval(t *testing.T) {
	e, agent, observer := startExporter(t, 2*time.Second, codes.OK, codes.OK, codes.OK, codes.OK)
	stock := &stockRecorder{exporter: e}
	fullBatch, err := proto.Marshal(&tracepb.Span{Name: strings.Repeat("x", maxBatchBytes)})
	require.NoError(t, err)
	for range 2 {
		stock.WriteSpan(&Visit{}, fullBatch)
		stock.WriteSpan(&Visit{IsBackground: true}, fullBatch)
	}
	stock.FinishTick(time.Second)
	waitUntilIdle(t, e)
	require.Len(t, agent.requests, 1, "the full batch of background spans")
	require.Equal(t, []bool{false}, observer.isDelivered)
	stock.FinishTick(2 * time.Second)
	waitUntilIdle(t, e)
	require.Len(t, agent.requests, 4)
	require.Equal(t, []bool{true, true}, observer.isDelivered)
}
