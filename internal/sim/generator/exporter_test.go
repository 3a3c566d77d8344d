package generator

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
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

func TestPluginExporterRetriesAndReportsALostBatch(t *testing.T) {
	agent := &scriptedAgent{codes: make(chan codes.Code, 4), requests: make(chan string, 4)}
	for _, code := range []codes.Code{codes.Unavailable, codes.OK, codes.InvalidArgument, codes.OK} {
		agent.codes <- code
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(server, agent)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	parsed, err := scenario.Parse([]byte("{duration_s: 1, fleet: {hosts: 1}}"), nil)
	require.NoError(t, err)
	g := &Generator{workload: workload.New(parsed), hosts: make([]*host, 1), log: hostlog.New(time.Second, time.Second), clock: clock.New(time.Now().Add(-time.Minute), 0)}
	e, err := g.newExporter(Agent{GRPCAddress: listener.Addr().String()}, time.Second, counted.NewEncoder(nil), slog.Default())
	require.NoError(t, err)
	defer e.shutDown(t.Context())

	for second := range time.Duration(3) {
		e.writeSpan(&activeVisit{}, nil)
		e.finishTick((second + 1) * time.Second)
		g.log.AddTick(g.getTime())
		testutil.WaitUntil(t, "the export ends", func() bool { return e.pendingCount.Load() == 0 })
	}
	first := <-agent.requests
	require.Equal(t, first, <-agent.requests)
	require.NotContains(t, <-agent.requests, `\nL `)
	require.Contains(t, <-agent.requests, `\nL `)
	for second, isDelivered := range []bool{true, false, true, false} {
		require.Equal(t, isDelivered, g.log.GetDeliveryTime(0, time.Duration(second+1)*time.Second) != workload.Never, "second %d", second+1)
	}
}
