package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/resource"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracegrpc"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

const (
	connectTimeout  = 30 * time.Second
	shutdownTimeout = 200 * time.Millisecond
)

// operation is a request handler, or the client of one.
type operation func(context.Context, paymentNumber) error

// deployment owns the providers, servers and connections of the services. Setup errors accumulate in err.
type deployment struct {
	socketPaths []string
	triggers    chan Trigger
	cleanups    []func()
	servers     sync.WaitGroup
	err         error
}

func (d *deployment) stopServices() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
	d.servers.Wait()
}

// startServer runs serve on a free loopback port and returns its address.
func (d *deployment) startServer(serve func(net.Listener) error, stop func()) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		d.err = errors.Join(d.err, err)
		return ""
	}
	d.servers.Go(func() { _ = serve(listener) }) // It returns when stop closes the listener.
	d.cleanups = append(d.cleanups, stop)
	return listener.Addr().String()
}

type service struct {
	*deployment
	provider *sdk.Provider
}

// addService starts one version of a service on the agent at hostIndex, modulo their count.
func (d *deployment) addService(ctx context.Context, name, version string, hostIndex int) *service {
	provider := sdk.NewProvider(sdk.WithServiceName(name), sdk.WithSocketPath(d.socketPaths[hostIndex%len(d.socketPaths)]),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.version", version))))
	d.cleanups = append(d.cleanups, func() {
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = provider.Shutdown(ctx) // The agent may have stopped first.
	})
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	d.err = errors.Join(d.err, provider.WaitUntilConnected(ctx))
	return &service{deployment: d, provider: provider}
}

func (s *service) submitTrigger(ctx context.Context, name string, start time.Time) {
	trigger := Trigger{TraceID: sdk.TraceID(trace.SpanContextFromContext(ctx).TraceID()), Name: name, Duration: time.Since(start)}
	s.provider.TriggerAsync(ctx, name, func(err error) {
		trigger.Err = err
		select {
		case s.triggers <- trigger:
		default:
		}
	})
}

func runHandler(ctx context.Context, handler operation, payment paymentNumber) error {
	span := trace.SpanFromContext(ctx)
	span.SetAttributes(attribute.String("payment.id", payment.formatID()))
	err := handler(ctx, payment)
	span.RecordError(err)
	return err
}

// serveOperation returns the URL for postPayment.
func (s *service) serveOperation(path string, handler operation) string {
	return s.serveHTTP(path, s.newHTTPHandler(path, handler))
}

// serveHTTP returns the URL of path.
func (d *deployment) serveHTTP(path string, handler http.Handler) string {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: requestTimeout}
	return "http://" + d.startServer(server.Serve, func() { _ = server.Close() }) + path
}

func (s *service) newHTTPHandler(path string, handler operation) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+path+"/{payment}", func(writer http.ResponseWriter, request *http.Request) {
		if number, err := strconv.Atoi(request.PathValue("payment")); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if err := runHandler(request.Context(), handler, paymentNumber(number)); err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
		}
	})
	return retracehttp.NewHandler(s.provider, mux, "POST "+path)
}

func (s *service) connectHTTP(url string) operation {
	base := &http.Transport{}
	s.cleanups = append(s.cleanups, base.CloseIdleConnections)
	client := &http.Client{Transport: retracehttp.NewTransport(s.provider, base)}
	return func(ctx context.Context, payment paymentNumber) error { return postPayment(ctx, client, url, payment) }
}

func postPayment(ctx context.Context, client *http.Client, url string, payment paymentNumber) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s/%d", url, payment), nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return fmt.Errorf("POST %s: %s", request.URL.Path, response.Status)
}

// serveGRPC returns the arguments for connectGRPC.
func (s *service) serveGRPC(serviceName, methodName string, handler operation) (address, fullMethod string) {
	server := grpc.NewServer(retracegrpc.NewServerOptions(s.provider)...)
	fullMethod = "/" + serviceName + "/" + methodName
	invoke := func(ctx context.Context, request any) (any, error) {
		return &emptypb.Empty{}, runHandler(ctx, handler, paymentNumber(request.(*wrapperspb.Int64Value).Value))
	}
	// This is what protoc generates for a unary method.
	method := grpc.MethodDesc{MethodName: methodName, Handler: func(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
		request := &wrapperspb.Int64Value{}
		if err := decode(request); err != nil {
			return nil, err
		}
		return intercept(ctx, request, &grpc.UnaryServerInfo{FullMethod: fullMethod}, invoke)
	}}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Methods: []grpc.MethodDesc{method}}, nil)
	return s.startServer(server.Serve, server.Stop), fullMethod
}

func (s *service) connectGRPC(address, fullMethod string) operation {
	conn, err := grpc.NewClient(address, append(retracegrpc.NewDialOptions(s.provider), grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	if err != nil {
		s.err = errors.Join(s.err, err)
		return nil
	}
	s.cleanups = append(s.cleanups, func() { _ = conn.Close() })
	return func(ctx context.Context, payment paymentNumber) error {
		return conn.Invoke(ctx, fullMethod, wrapperspb.Int64(int64(payment)), &emptypb.Empty{})
	}
}
