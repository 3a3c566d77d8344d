// Package retracegrpc instruments gRPC. Stock otelgrpc creates the spans; this package adds what proves that a call
// was direct, so that Retrace collects the trace from its own hosts alone. Each attempt of a retried RPC is its own
// call.
package retracegrpc

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/otel/propagation"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/sdk"
)

type (
	callKey        struct{}
	destinationKey struct{}
	requestKey     struct{}
)

func addProviderOptions(provider *sdk.Provider, options []otelgrpc.Option) []otelgrpc.Option {
	return slices.Concat([]otelgrpc.Option{otelgrpc.WithTracerProvider(provider), otelgrpc.WithPropagators(provider.Propagator())}, options)
}

// NewServerOptions replaces grpc.StatsHandler(otelgrpc.NewServerHandler(options...)).
func NewServerOptions(provider *sdk.Provider, options ...otelgrpc.Option) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.StatsHandler(serverHandler{otelgrpc.NewServerHandler(addProviderOptions(provider, options)...)}),
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			defer receiveCall(ctx, provider)()
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			defer receiveCall(stream.Context(), provider)()
			return handler(server, stream)
		}),
	}
}

// serverHandler saves the inbound headers for receiveCall, and removes their breadcrumb also from a filtered request.
type serverHandler struct{ stats.Handler }

type inboundRequest struct {
	headers  propagation.MapCarrier
	hasBegun atomic.Bool
}

func (h serverHandler) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	request := &inboundRequest{headers: propagation.MapCarrier{}}
	for _, key := range (propagation.TraceContext{}).Fields() {
		request.headers[key] = strings.Join(metadata.ValueFromIncomingContext(ctx, key), ",")
	}
	return breadcrumb.RemoveFromIncomingMetadata(h.Handler.TagRPC(context.WithValue(ctx, requestKey{}, request), info))
}

// HandleRPC also ends the span of an unknown method, for which grpc-go reports a trailer but neither Begin nor End.
func (h serverHandler) HandleRPC(ctx context.Context, event stats.RPCStats) {
	h.Handler.HandleRPC(ctx, event)
	switch event.(type) {
	case *stats.Begin:
		getRequest(ctx).hasBegun.Store(true)
	case *stats.OutTrailer:
		if !getRequest(ctx).hasBegun.Swap(true) {
			now := time.Now()
			h.Handler.HandleRPC(ctx, &stats.End{BeginTime: now, EndTime: now, Error: status.Error(codes.Unimplemented, "unknown method")})
		}
	}
}

func getRequest(ctx context.Context) *inboundRequest {
	if request, found := ctx.Value(requestKey{}).(*inboundRequest); found {
		return request
	}
	return new(inboundRequest)
}

// receiveCall names the callee in a trailer. A header would commit the RPC and so disable the client's retry policy.
func receiveCall(ctx context.Context, provider *sdk.Provider) (finish func()) {
	var clientAddress string
	if client, ok := peer.FromContext(ctx); ok && client.Addr != nil {
		clientAddress = client.Addr.String()
	}
	callee, finish := provider.ReceiveCall(getRequest(ctx).headers, clientAddress)
	if callee != "" {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(sdk.CalleeHeader, callee)) // It fails only if the RPC has ended.
	}
	return finish
}

// NewDialOptions replaces grpc.WithStatsHandler(otelgrpc.NewClientHandler(options...)).
func NewDialOptions(provider *sdk.Provider, options ...otelgrpc.Option) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithStatsHandler(clientHandler{Handler: otelgrpc.NewClientHandler(addProviderOptions(provider, options)...), provider: provider}),
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, callOptions ...grpc.CallOption) error {
			return invoke(addDestination(ctx, conn), method, request, reply, conn, callOptions...)
		}),
		grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, openStream grpc.Streamer, callOptions ...grpc.CallOption) (grpc.ClientStream, error) {
			return openStream(addDestination(ctx, conn), description, conn, method, callOptions...)
		}),
	}
}

// addDestination passes the endpoint of a target such as "dns:///host:port" to the stats handler.
func addDestination(ctx context.Context, conn *grpc.ClientConn) context.Context {
	target := conn.Target()
	return context.WithValue(ctx, destinationKey{}, target[strings.LastIndexByte(target, '/')+1:])
}

type clientHandler struct {
	stats.Handler
	provider *sdk.Provider
}

func (h clientHandler) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	destination, _ := ctx.Value(destinationKey{}).(string)
	ctx, call := h.provider.TrackCall(ctx, destination)
	return h.Handler.TagRPC(context.WithValue(ctx, callKey{}, call), info)
}

func (h clientHandler) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if call, ok := ctx.Value(callKey{}).(*sdk.Call); ok {
		switch event := event.(type) {
		case *stats.OutHeader:
			call.RecordConnection(event.LocalAddr, event.RemoteAddr)
		case *stats.InTrailer:
			call.Finish(event.Trailer.Get(sdk.CalleeHeader))
		case *stats.End:
			call.FinishFailed() // No effect after a trailer.
		}
	}
	h.Handler.HandleRPC(ctx, event)
}
