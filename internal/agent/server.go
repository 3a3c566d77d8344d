package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// Estimates of the goroutines and buffers of a connection with one small request in progress.
	httpConnectionBytes = 32 << 10
	grpcConnectionBytes = 96 << 10

	httpRefusal = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n"
)

// serverSet holds the HTTP and the gRPC server.
type serverSet struct {
	httpGuard, grpcGuard       *httpapi.Guard
	http                       *http.Server
	grpc                       *grpc.Server
	httpListener, grpcListener *connlimit.Listener
	acceptors                  sync.WaitGroup
	sequenceLog                io.Closer
}

func (a *Agent) loadTokens() error {
	var httpErr, grpcErr error
	a.servers.httpGuard, httpErr = a.newGuard(a.config.HTTPAddress, a.config.InsecureHTTP, "--insecure-http")
	a.servers.grpcGuard, grpcErr = a.newGuard(a.config.GRPCAddress, a.config.InsecureGRPC, "--insecure-grpc")
	return errors.Join(httpErr, grpcErr)
}

func (a *Agent) newGuard(address string, insecure bool, insecureFlag string) (*httpapi.Guard, error) {
	return httpapi.NewGuard(httpapi.GuardOptions{
		Address: address, CredentialsDirectory: a.config.Transport.CredentialsDirectory,
		Insecure: insecure, InsecureFlag: insecureFlag, TrustLoopback: true, Logger: a.logger,
	})
}

func (a *Agent) startServers() error {
	s := &a.servers
	otlpReceiver := receiver.New(otlpSink{a}, a.propagation.getKey, a.config.BufferBytes, a.budget, &a.pipeline.requestBacklog, a.registry)
	var err error
	if s.sequenceLog, err = otlpReceiver.OpenSequenceLog(a.config.BufferDirectory); err != nil { // A full disk must not prevent the start.
		a.logger.Warn("opening the log of plug-in sequence numbers failed", "error", err)
	}
	s.grpc = otlpReceiver.NewGRPCServer(func(authorization, clientAddress string) error {
		a.recordRevokedExporter(s.grpcGuard, authorization)
		return s.grpcGuard.Authorize(httpapi.ScopeTrigger, authorization, "OTLP/gRPC", clientAddress)
	})
	s.grpcListener = a.startServer(s.grpc.Serve, a.listeners.grpc.Listener, "grpc", connlimit.ListenerOptions{
		Backlog: &a.pipeline.grpcBacklog, ConnectionBytes: grpcConnectionBytes, IsHTTP2: true,
	})
	handler := httpapi.WithAdvice(a.newMux(s.httpGuard, otlpReceiver), a.uplink.GetRecoveryAdvice)
	s.http = s.httpGuard.NewServer(a.pipeline.httpBacklog.LimitKeepAlive(connlimit.LimitHeaderCount(exemptOtherRequests(handler))))
	s.http.MaxHeaderBytes, s.http.ConnContext, s.http.ConnState = receiver.MaxHeaderBytes, connlimit.AddConnectionToContext, connlimit.TrackState
	s.httpListener = a.startServer(s.http.Serve, a.listeners.http.Listener, "http", connlimit.ListenerOptions{
		Backlog: &a.pipeline.httpBacklog, ConnectionBytes: httpConnectionBytes, Refusal: httpRefusal, Gate: a.pipeline.gate,
	})
	return nil
}

// exemptOtherRequests lets eviction ignore the connection of a request that is no trigger.
func exemptOtherRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/api/v1/triggers" {
			connlimit.ExemptConnection(request.Context())
		}
		next.ServeHTTP(writer, request)
	})
}

// startServer runs serve with a connlimit.Listener in front of socket. It sets the options that all protocols share.
func (a *Agent) startServer(serve func(net.Listener) error, socket net.Listener, protocol string, options connlimit.ListenerOptions) *connlimit.Listener {
	closed := promauto.With(a.registry).NewCounterVec(prometheus.CounterOpts{
		Name: "retrace_agent_limited_connections_total", Help: "Connections that the connection limit closed, by reason: idle or refused.",
		ConstLabels: prometheus.Labels{"protocol": protocol},
	}, []string{"reason"})
	options.Budget, options.MaxBytes = a.budget, memlimit.GetWorkingBytes(a.config.BufferBytes)/2
	options.OnIdleClose = closed.WithLabelValues("idle").Inc
	options.OnRefusal = func() {
		closed.WithLabelValues("refused").Inc()
		otlpSink{a}.RecordLoss() // The connection may have carried spans.
	}
	limited := connlimit.NewListener(socket, options)
	a.servers.acceptors.Go(func() {
		err := serve(limited)
		if err != nil && !errors.Is(err, net.ErrClosed) && !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, grpc.ErrServerStopped) {
			a.logger.Error("listener failed", "address", socket.Addr().String(), "error", err)
		}
	})
	return limited
}

// finishConnections follows a takeover. HTTP connections move to the successor after their current request. gRPC clients
// get a GOAWAY frame, upon which they finish their calls and reconnect.
func (a *Agent) finishConnections() {
	s := &a.servers
	ctx, cancel := context.WithTimeout(a.closing, takeoverTimeout)
	defer cancel()
	s.httpListener.TransferConnections(func(socket *net.TCPConn) {
		_, _ = a.relayCall(a.closing, &takeover.Call{HasConnection: true}, socket) // After an error the connection closes.
	})
	s.acceptors.Wait()
	a.goroutines.Go(s.grpc.GracefulStop)
	for s.httpListener.GetConnectionCount()+s.grpcListener.GetConnectionCount() > 0 {
		if !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}

func (a *Agent) adoptConnection(socket *os.File) error {
	conn, err := net.FileConn(socket)
	if err != nil {
		return err
	}
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return errors.Join(fmt.Errorf("connection has type %T, expected TCP", conn), conn.Close())
	}
	// The guard is that of this process's listener, and may need no token because of that listener's address.
	localIP, listenerIP := conn.LocalAddr().(*net.TCPAddr).IP, a.listeners.http.Addr().(*net.TCPAddr).IP
	if !listenerIP.IsUnspecified() && !localIP.Equal(listenerIP) {
		return errors.Join(fmt.Errorf("connection has the local address %s, which --http-address=%s excludes", localIP, a.config.HTTPAddress), conn.Close())
	}
	_ = a.servers.http.Serve(a.servers.httpListener.AdoptConnection(tcpConn)) // It returns once the connection has a goroutine.
	return nil
}

func (s *serverSet) closeAll() {
	if s.http != nil {
		_ = s.http.Close()
		s.grpcListener.CloseConnections() // Stop would wait for a client that has not completed its handshake.
		s.grpc.Stop()
		s.acceptors.Wait()
	}
	if s.sequenceLog != nil {
		_ = s.sequenceLog.Close()
	}
}
