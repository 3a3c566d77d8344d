package agent

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/httpapi"
)

const (
	// Estimates of the goroutines and buffers of a connection with one small request in progress.
	httpConnectionBytes = 32 << 10
	grpcConnectionBytes = 96 << 10

	httpRefusal = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n"
)

func (a *Agent) startServers() error {
	httpGuard, httpErr := a.newGuard(a.config.HTTPAddress, a.config.InsecureHTTP, "--insecure-http")
	grpcGuard, grpcErr := a.newGuard(a.config.GRPCAddress, a.config.InsecureGRPC, "--insecure-grpc")
	err := errors.Join(httpErr, grpcErr)
	if err != nil {
		return err
	}
	otlpReceiver := receiver.New(otlpSink{pipeline: &a.pipeline, uplink: a.uplink}, a.propagation.getKey, a.config.BufferBytes, a.budget, a.registry)
	grpcServer := otlpReceiver.NewGRPCServer(func(authorization, clientAddress string) error {
		return grpcGuard.Authorize(httpapi.ScopeTrigger, authorization, "OTLP/gRPC", clientAddress)
	})
	serveGRPC := a.limitConnections(grpcServer.Serve, "grpc", connlimit.ListenerOptions{
		Backlog: &a.pipeline.grpcBacklog, ConnectionBytes: grpcConnectionBytes,
	})
	if a.grpcAddress, err = a.startServer(a.config.GRPCAddress, serveGRPC, grpcServer.Stop); err != nil {
		return fmt.Errorf("open --grpc-address: %w", err)
	}
	handler := &closableHandler{handler: a.newMux(httpGuard, otlpReceiver)}
	httpServer := httpGuard.NewServer(a.pipeline.httpBacklog.LimitKeepAlive(handler))
	httpServer.MaxHeaderBytes, httpServer.ConnContext = receiver.MaxHeaderBytes, connlimit.AddConnectionToContext
	serveHTTP := a.limitConnections(httpServer.Serve, "http", connlimit.ListenerOptions{
		Backlog: &a.pipeline.httpBacklog, ConnectionBytes: httpConnectionBytes, Refusal: httpRefusal,
	})
	stopHTTP := func() {
		httpServer.Close()
		handler.close()
	}
	if a.httpAddress, err = a.startServer(a.config.HTTPAddress, serveHTTP, stopHTTP); err != nil {
		return fmt.Errorf("open --http-address: %w", err)
	}
	return nil
}

// limitConnections returns serve with an connlimit.Listener in front of it. It sets the options that all protocols share.
func (a *Agent) limitConnections(serve func(net.Listener) error, protocol string, options connlimit.ListenerOptions) func(net.Listener) error {
	closed := promauto.With(a.registry).NewCounterVec(prometheus.CounterOpts{
		Name: "retrace_agent_limited_connections_total", Help: "Connections that the connection limit closed, by reason: idle or refused.",
		ConstLabels: prometheus.Labels{"protocol": protocol},
	}, []string{"reason"})
	options.Budget, options.MaxBytes = a.budget, memlimit.GetWorkingBytes(a.config.BufferBytes)/2
	options.OnIdleClose = closed.WithLabelValues("idle").Inc
	options.OnRefusal = func() {
		closed.WithLabelValues("refused").Inc()
		otlpSink{pipeline: &a.pipeline}.RecordLoss() // The connection may have carried spans.
	}
	return func(listener net.Listener) error { return serve(connlimit.NewListener(listener, options)) }
}

func (a *Agent) newGuard(address string, insecure bool, insecureFlag string) (*httpapi.Guard, error) {
	return httpapi.NewGuard(httpapi.GuardOptions{
		Address: address, CredentialsDirectory: a.config.Transport.CredentialsDirectory,
		Insecure: insecure, InsecureFlag: insecureFlag, TrustLoopback: true,
	})
}

func (a *Agent) startServer(address string, serve func(net.Listener) error, stop func()) (net.Addr, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		stop()
		return nil, err
	}
	var (
		server    sync.WaitGroup
		isStopped atomic.Bool
	)
	server.Go(func() {
		if err := serve(listener); !isStopped.Load() {
			a.logger.Error("listener failed", "address", address, "error", err)
		}
	})
	a.closers = append(a.closers, func() error {
		isStopped.Store(true)
		stop()
		server.Wait()
		return nil
	})
	return listener.Addr(), nil
}

// closableHandler lets the agent wait for running handlers before it unmaps the buffer. http.Server.Close does not.
type closableHandler struct {
	handler http.Handler
	running sync.RWMutex // Each request holds a read lock. close takes the write lock for good.
}

func (h *closableHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !h.running.TryRLock() {
		httpapi.WriteError(writer, http.StatusServiceUnavailable, httpapi.CodeUnavailable, "the agent is stopping")
		return
	}
	defer h.running.RUnlock()
	h.handler.ServeHTTP(writer, request)
}

func (h *closableHandler) close() { h.running.Lock() }
