package sdk_test

import (
	"context"
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/stats"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/sdk/retracegrpc"
)

func (h host) getStockServerOption() grpc.ServerOption {
	return grpc.StatsHandler(otelgrpc.NewServerHandler(otelgrpc.WithTracerProvider(h.Provider)))
}

// invokeMethod calls method on a server whose only registered method is /shop.Orders/Watch. It returns after the handler.
func invokeMethod(ctx context.Context, t *testing.T, method string, handler grpc.StreamHandler, options ...grpc.ServerOption) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(append(options, grpc.WaitForHandlers(true))...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "shop.Orders", Streams: []grpc.StreamDesc{{StreamName: "Watch", Handler: handler}}}, nil)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	return conn.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{})
}

// uncancelledRPCHandler hides the end of a stream from the later handlers, so that it cannot end their spans.
type uncancelledRPCHandler struct{}

func (uncancelledRPCHandler) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	return context.WithoutCancel(ctx)
}

func (uncancelledRPCHandler) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return ctx
}

func (uncancelledRPCHandler) HandleRPC(context.Context, stats.RPCStats) {}

func (uncancelledRPCHandler) HandleConn(context.Context, stats.ConnStats) {}

// Only retracegrpc can end the span here, and it must do so before the server has stopped.
func TestUnknownGRPCMethodEndsItsVisit(t *testing.T) {
	for _, method := range []string{"/shop.Orders/List", "/shop.Stock/List"} {
		h := startHost(t, "host")
		options := append([]grpc.ServerOption{grpc.StatsHandler(uncancelledRPCHandler{})}, retracegrpc.NewServerOptions(h.Provider)...)
		require.ErrorContains(t, invokeMethod(t.Context(), t, method, nil, options...), "Unimplemented")
		require.Len(t, h.agent.Drain().FilterEvents(model.EventVisitEnd), 1)
	}
}

func TestUnknownGRPCMethodEndsOneVisitWithEitherInstrumentation(t *testing.T) {
	h := startHost(t, "host")
	for _, options := range [][]grpc.ServerOption{{h.getStockServerOption()}, retracegrpc.NewServerOptions(h.Provider)} {
		for _, method := range []string{"/shop.Orders/List", "/shop.Stock/List"} {
			visitCount := len(h.agent.Drain().FilterEvents(model.EventVisitEnd))
			require.ErrorContains(t, invokeMethod(t.Context(), t, method, nil, options...), "Unimplemented")
			require.Len(t, h.agent.WaitForVisits().FilterEvents(model.EventVisitEnd), visitCount+1)
		}
	}
}

func TestCancellationDoesNotEndTheSpanOfARunningGRPCHandler(t *testing.T) {
	for _, method := range []string{"/shop.Orders/Watch", "/shop.Stock/List"} {
		h, isRecording := startHost(t, "host"), false
		ctx, cancel := context.WithCancel(t.Context())
		handler := func(_ any, stream grpc.ServerStream) error {
			cancel()
			<-stream.Context().Done()
			for range 100 { // A callback of the context would run meanwhile.
				runtime.Gosched()
			}
			isRecording = trace.SpanFromContext(stream.Context()).IsRecording()
			return nil
		}
		options := []grpc.ServerOption{h.getStockServerOption()}
		if method != "/shop.Orders/Watch" {
			options = append(options, grpc.UnknownServiceHandler(handler))
		}
		require.Error(t, invokeMethod(ctx, t, method, handler, options...))
		require.True(t, isRecording, method)
	}
}
