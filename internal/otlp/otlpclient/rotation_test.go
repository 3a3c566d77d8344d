package otlpclient

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// startConnectionReporter returns an HTTP and a gRPC endpoint that call onRequest, and answer with the client's address as a warning.
func startConnectionReporter(t *testing.T, openCount *atomic.Int32, onRequest func()) []string {
	grpcServer := grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(grpcServer, addressReporter{onRequest: onRequest})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == exportMethod {
			grpcServer.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), addressKey{}, request.RemoteAddr)))
			return
		}
		onRequest()
		_, _ = writer.Write([]byte(`{"partialSuccess": {"errorMessage": "` + request.RemoteAddr + `"}}`))
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		openCount.Add(map[http.ConnState]int32{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	server.Start()
	t.Cleanup(server.Close)
	return []string{server.URL, "grpc://" + server.Listener.Addr().String()}
}

type addressKey struct{}

type addressReporter struct {
	collectorpb.UnimplementedTraceServiceServer
	onRequest func()
}

func (r addressReporter) Export(ctx context.Context, _ *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	r.onRequest()
	return &collectorpb.ExportTraceServiceResponse{PartialSuccess: &collectorpb.ExportTracePartialSuccess{ErrorMessage: ctx.Value(addressKey{}).(string)}}, nil
}

func TestOldConnectionIsReplacedWithoutInterruptingItsCall(t *testing.T) {
	var (
		openCount   atomic.Int32
		shouldBlock atomic.Bool
	)
	blocked, resume := make(chan struct{}), make(chan struct{})
	endpoints := startConnectionReporter(t, &openCount, func() {
		if shouldBlock.Swap(false) {
			blocked <- struct{}{}
			<-resume
		}
	})
	for _, endpoint := range endpoints {
		client, err := New(endpoint, nil)
		require.NoError(t, err)
		getLocalAddress := func() string {
			answer, err := client.Send(t.Context(), nil)
			if err != nil {
				t.Error(endpoint, err)
			}
			return answer.Message
		}
		require.WithinDuration(t, time.Now(), client.transports.current.expiresAt, maxConnectionAge)
		client.transports.current.expiresAt = time.Now().Add(time.Hour)
		first := getLocalAddress()
		shouldBlock.Store(true)
		slowResult := make(chan string)
		go func() { slowResult <- getLocalAddress() }()
		<-blocked

		client.transports.current.expiresAt = time.Now()
		second := getLocalAddress()
		require.NotEqual(t, first, second, endpoint)
		resume <- struct{}{}
		require.Equal(t, first, <-slowResult, endpoint)
		testutil.WaitUntil(t, "the old connection is closed", func() bool { return openCount.Load() == 1 })
		require.Equal(t, second, getLocalAddress(), "the old transport must get no further request")
		require.NoError(t, client.Close())
		testutil.WaitUntil(t, "all connections are closed", func() bool { return openCount.Load() == 0 })
	}
}

func TestEveryListeningAddressOfANameGetsConnections(t *testing.T) {
	first, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer first.Close()
	_, port, _ := net.SplitHostPort(first.Addr().String())
	second, err := net.Listen("tcp", "127.0.0.2:"+port)
	require.NoError(t, err)
	defer second.Close()
	reached := map[string]bool{}
	for range 64 {
		connection, err := dialRandomAddress(t.Context(), "tcp", []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, port)
		require.NoError(t, err)
		reached[connection.RemoteAddr().String()] = true
		require.NoError(t, connection.Close())
	}
	require.Equal(t, map[string]bool{first.Addr().String(): true, second.Addr().String(): true}, reached)
}
