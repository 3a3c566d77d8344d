package receiver

import (
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
)

func connectToServer(t *testing.T, server *grpc.Server, options ...grpc.DialOption) *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient(listener.Addr().String(), append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(t, err)
	t.Cleanup(func() {
		connection.Close()
		server.Stop()
	})
	return connection
}

// callHandler sends one span to handle, as a further method of the receiver's server.
func callHandler(t *testing.T, sink Sink, handle func(*Receiver, grpc.ServerStream), options ...grpc.CallOption) {
	receiver := New(sink, getTestKey, bytesize.GB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	server := receiver.NewGRPCServer(nil)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Streams: []grpc.StreamDesc{{StreamName: "Call", Handler: func(_ any, stream grpc.ServerStream) error {
		handle(receiver, stream)
		return stream.SendMsg(new(emptypb.Empty))
	}}}}, nil)
	var request emptypb.Empty
	request.ProtoReflect().SetUnknown(newRequest("span"))
	require.NoError(t, connectToServer(t, server).Invoke(t.Context(), "/test/Call", &request, new(emptypb.Empty), options...))
}

func TestTransportStreamReadsInChunks(t *testing.T) {
	callHandler(t, nil, func(_ *Receiver, stream grpc.ServerStream) {
		assert.Implements(t, (*messageStream)(nil), grpc.ServerTransportStreamFromContext(stream.Context()),
			"with this version of grpc-go, requests are no longer within the memory bound")
	})
}

func TestRequestIsStoredWithoutMessageStream(t *testing.T) {
	sink := new(recordingSink)
	for _, compressor := range []string{"identity", "gzip"} {
		callHandler(t, sink, func(receiver *Receiver, stream grpc.ServerStream) {
			_, err := receiver.receiveMessage(stream, nil)
			assert.NoError(t, err)
		}, grpc.UseCompressor(compressor))
	}
	require.Equal(t, effects{SpanCount: 2}, sink.update(func() {}))
}
