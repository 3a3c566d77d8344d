package receiver

import (
	"errors"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
)

func TestGRPCServerIdentifiesItselfWithoutAToken(t *testing.T) {
	receiver := New(new(recordingSink), getTestKey, bytesize.GB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	server := receiver.NewGRPCServer(func(string, string) error { return errors.New("no token") })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	var response wrapperspb.StringValue
	require.NoError(t, conn.Invoke(t.Context(), "/retrace.Agent/Identify", &emptypb.Empty{}, &response))
	require.Equal(t, "retrace-agent", response.GetValue())
}
