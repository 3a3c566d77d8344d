package sdk_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"syscall"
	"testing"

	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracegrpc"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func startHTTPServer(t *testing.T, handler http.Handler) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

func (h host) serveHTTP(t *testing.T, handler http.HandlerFunc, options ...otelhttp.Option) *httptest.Server {
	return startHTTPServer(t, retracehttp.NewHandler(h.Provider, handler, "serve", options...))
}

func sendRequest(ctx context.Context, transport http.RoundTripper, server *httptest.Server) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (h host) callHTTP(ctx context.Context, server *httptest.Server) error {
	return sendRequest(ctx, retracehttp.NewTransport(h.Provider, server.Client().Transport), server)
}

func (h host) getStockOptions() []otelhttp.Option {
	return []otelhttp.Option{otelhttp.WithTracerProvider(h.Provider), otelhttp.WithPropagators(h.Propagator())}
}

func respondEmpty(http.ResponseWriter, *http.Request) {}

func newReverseProxy(backend *httptest.Server) *httputil.ReverseProxy {
	return httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: backend.Listener.Addr().String()})
}

// checkMatchedCall checks the caller's only call, and that the callee's visits name it.
func checkMatchedCall(t *testing.T, caller, callee host, expected model.Call) {
	t.Helper()
	callee.checkVisits(t, model.Visit{CallID: caller.checkCalls(t, expected)[0].ID, Caller: caller.GetHost()})
}

func newDirectCall(callee host) model.Call {
	return model.Call{Callee: callee.GetHost(), Flags: model.CallDirect}
}

func TestHTTPDirectCall(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	require.NoError(t, caller.callHTTP(t.Context(), callee.serveHTTP(t, respondEmpty)))
	checkMatchedCall(t, caller, callee, newDirectCall(callee))
}

func TestHTTPFilteredRequestIsMatched(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	require.NoError(t, caller.callHTTP(t.Context(), callee.serveHTTP(t, respondEmpty, otelhttp.WithFilter(func(*http.Request) bool { return false }))))
	checkMatchedCall(t, caller, callee, newDirectCall(callee))
}

func TestHTTPProxiedCallIsIndirect(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	require.NoError(t, caller.callHTTP(t.Context(), startHTTPServer(t, newReverseProxy(callee.serveHTTP(t, respondEmpty)))))
	checkMatchedCall(t, caller, callee, model.Call{Callee: callee.GetHost()})
}

func TestHTTPForwardedHeadersGiveUnlinkedVisit(t *testing.T) {
	caller, gateway, callee := startHost(t, "caller"), startHost(t, "gateway"), startHost(t, "callee")
	require.NoError(t, caller.callHTTP(t.Context(), gateway.serveHTTP(t, newReverseProxy(callee.serveHTTP(t, respondEmpty)).ServeHTTP)))
	call := caller.checkCalls(t, newDirectCall(gateway))[0]
	callee.checkVisits(t, model.Visit{ParentSpanID: call.SpanID, Flags: model.VisitRemoteParent})
}

func TestHTTPInstrumentedProxyMakesTwoDirectCalls(t *testing.T) {
	caller, gateway, callee := startHost(t, "caller"), startHost(t, "gateway"), startHost(t, "callee")
	proxy := newReverseProxy(callee.serveHTTP(t, respondEmpty))
	proxy.Transport = retracehttp.NewTransport(gateway.Provider, nil)
	require.NoError(t, caller.callHTTP(t.Context(), gateway.serveHTTP(t, proxy.ServeHTTP)))
	checkMatchedCall(t, caller, gateway, newDirectCall(gateway))
	checkMatchedCall(t, gateway, callee, newDirectCall(callee))
}

func TestHTTPCallWithoutResponseNamesNoCallee(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	cancellations := make(chan context.CancelFunc, 1)
	server := callee.serveHTTP(t, func(_ http.ResponseWriter, request *http.Request) {
		if len(cancellations) > 0 {
			(<-cancellations)()
			<-request.Context().Done()
		}
	})
	for _, cancelled := range []bool{true, false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		if cancelled {
			cancellations <- cancel
		}
		if err := caller.callHTTP(ctx, server); (err != nil) != cancelled {
			t.Errorf("cancelled=%v, actual error %v", cancelled, err)
		}
		cancel()
	}
	caller.checkCalls(t, model.Call{}, newDirectCall(callee), model.Call{})
}

func TestHTTPTransportRetryIsIndirect(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	var requestCount atomic.Int32
	server := callee.serveHTTP(t, func(http.ResponseWriter, *http.Request) {
		if requestCount.Add(1) == 2 {
			panic(http.ErrAbortHandler) // net/http repeats a GET that fails on a reused connection.
		}
	})
	require.NoError(t, caller.callHTTP(t.Context(), server))
	require.NoError(t, caller.callHTTP(t.Context(), server))
	calls := caller.checkCalls(t, newDirectCall(callee), model.Call{Callee: callee.GetHost()}, model.Call{}, model.Call{})
	require.True(t, calls[2].IsRequestMarker() && calls[3].IsRequestMarker())
}

func TestFailedDialExpectsNoCallee(t *testing.T) {
	for _, dialErr := range []error{syscall.ECONNREFUSED, &net.DNSError{Err: "no such host", Name: "ledger", IsNotFound: true}} {
		caller, server := startHost(t, "caller"), startHTTPServer(t, nil)
		base := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, dialErr }}
		require.Error(t, sendRequest(t.Context(), retracehttp.NewTransport(caller.Provider, base), server))
		conn, err := grpc.NewClient(server.Listener.Addr().String(), append(retracegrpc.NewDialOptions(caller.Provider),
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, dialErr }))...)
		require.NoError(t, err)
		_, err = healthpb.NewHealthClient(conn).Check(t.Context(), &healthpb.HealthCheckRequest{})
		require.Error(t, err)
		require.NoError(t, conn.Close())
		caller.checkCalls(t, model.Call{Flags: model.CallNoCallee}, model.Call{Flags: model.CallNoCallee})
	}
}

func TestHTTPExternalDestinationGetsNoBreadcrumb(t *testing.T) {
	caller := startHost(t, "caller", sdk.WithExternalDestinations("127.0.0.*"))
	require.NoError(t, caller.callHTTP(t.Context(), startHTTPServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Tracestate") != "" || request.Header.Get("Traceparent") == "" {
			t.Errorf("expected traceparent without tracestate, actual %v", request.Header)
		}
	}))))
	caller.checkCalls(t, model.Call{Flags: model.CallNoCallee})
	caller.checkVisits(t, model.Visit{Flags: model.VisitRoot})
}

func TestStockOtelHTTPInTwoLayersLeavesNoUnmatchedCall(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	server := startHTTPServer(t, otelhttp.NewHandler(http.HandlerFunc(respondEmpty), "serve", callee.getStockOptions()...))
	transport := otelhttp.NewTransport(otelhttp.NewTransport(server.Client().Transport, caller.getStockOptions()...), caller.getStockOptions()...)
	require.NoError(t, sendRequest(t.Context(), transport, server))
	calls := caller.checkCalls(t, model.Call{}, model.Call{})
	caller.checkVisits(t, model.Visit{Flags: model.VisitRoot}, model.Visit{CallID: calls[0].ID, Caller: caller.GetHost()})
	callee.checkVisits(t, model.Visit{CallID: calls[1].ID, Caller: caller.GetHost()})
}

func TestCallWithoutResponseNamesSocketPeer(t *testing.T) {
	caller := startHost(t, "caller")
	peer := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2), Port: 80}
	ctx, call := caller.TrackCall(caller.recordSpan(t.Context()), "ledger:80")
	caller.injectContext(ctx)
	call.RecordConnection(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 40000}, peer)
	call.FinishFailed()
	caller.checkCalls(t, model.Call{Callee: sdk.HashHostAddress(peer.AddrPort().Addr())})
}

// failingHealthServer fails its first failureCount requests.
type failingHealthServer struct {
	healthpb.UnimplementedHealthServer
	failureCount atomic.Int32
}

func (s *failingHealthServer) Check(context.Context, *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if s.failureCount.Add(-1) >= 0 {
		return nil, status.Error(codes.Unavailable, "injected failure")
	}
	return &healthpb.HealthCheckResponse{}, nil
}

func connectGRPC(t *testing.T, serverOptions []grpc.ServerOption, dialOptions []grpc.DialOption, failureCount int32) healthpb.HealthClient {
	const retryPolicy = `{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 3, "initialBackoff": "0.001s",
		"maxBackoff": "0.001s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, service := grpc.NewServer(serverOptions...), &failingHealthServer{}
	service.failureCount.Store(failureCount)
	healthpb.RegisterHealthServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.GracefulStop)
	conn, err := grpc.NewClient(listener.Addr().String(),
		append(dialOptions, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(retryPolicy))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return healthpb.NewHealthClient(conn)
}

func callGRPC(t *testing.T, serverOptions []grpc.ServerOption, dialOptions []grpc.DialOption, failureCount int32) {
	_, err := connectGRPC(t, serverOptions, dialOptions, failureCount).Check(t.Context(), &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
}

func TestGRPCStreamIsDirect(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	client := connectGRPC(t, retracegrpc.NewServerOptions(callee.Provider), retracegrpc.NewDialOptions(caller.Provider), 0)
	stream, err := client.Watch(t.Context(), &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	if _, err := stream.Recv(); status.Code(err) != codes.Unimplemented {
		t.Fatalf("expected Unimplemented, actual %v", err)
	}
	checkMatchedCall(t, caller, callee, newDirectCall(callee))
}

func TestGRPCRetryMakesOneDirectCallPerAttempt(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	callGRPC(t, retracegrpc.NewServerOptions(callee.Provider), retracegrpc.NewDialOptions(caller.Provider), 1)
	calls := caller.checkCalls(t, newDirectCall(callee), newDirectCall(callee))
	callee.checkVisits(t, model.Visit{CallID: calls[0].ID, Caller: caller.GetHost()}, model.Visit{CallID: calls[1].ID, Caller: caller.GetHost()})
}

func TestGRPCExternalDestination(t *testing.T) {
	caller := startHost(t, "caller", sdk.WithExternalDestinations("127.0.0.1"))
	callGRPC(t, nil, retracegrpc.NewDialOptions(caller.Provider), 0)
	caller.checkCalls(t, model.Call{Flags: model.CallNoCallee})
}

func TestStockOtelGRPC(t *testing.T) {
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	serverHandler := otelgrpc.NewServerHandler(otelgrpc.WithTracerProvider(callee.Provider), otelgrpc.WithPropagators(callee.Propagator()))
	clientHandler := otelgrpc.NewClientHandler(otelgrpc.WithTracerProvider(caller.Provider), otelgrpc.WithPropagators(caller.Propagator()))
	callGRPC(t, []grpc.ServerOption{grpc.StatsHandler(serverHandler)}, []grpc.DialOption{grpc.WithStatsHandler(clientHandler)}, 0)
	checkMatchedCall(t, caller, callee, model.Call{})
}

func FuzzCalleeHeader(f *testing.F) {
	caller := startHost(f, "caller")
	token := string(breadcrumb.NewKey(queuetest.ClusterID).AppendToken(nil, 0xab))
	f.Add("2:" + token + ":0")
	f.Add("2:" + token + ":123456789abcdef")
	f.Add("02")
	f.Fuzz(func(t *testing.T, header string) {
		ctx, call := caller.TrackCall(caller.recordSpan(t.Context()), "ledger")
		caller.injectContext(ctx)
		call.RecordConnection(&net.UnixAddr{}, &net.UnixAddr{})
		call.Finish([]string{header})
		var records queuetest.Records
		caller.agent.DrainTo(&records)
		if calls := records.GetCalls(); len(calls) != 1 || calls[0].Flags != 0 {
			t.Fatalf("expected one indirect call, actual %+v", calls)
		}
	})
}
