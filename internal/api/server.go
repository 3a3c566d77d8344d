// Package api serves a coordinator's public HTTP listener: /api/v1 (docs/api.md), the Jaeger and Tempo query
// endpoints (docs/grafana.md) and the web UI.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/httpapi"
)

const shutdownTimeout = 2 * time.Second

// Config describes the listener.
type Config struct {
	Address         string
	Insecure        bool
	CertificateFile string
	KeyFile         string
}

// RegisterFlags binds the fields to flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Address, "api-address", "127.0.0.1:7480", "listen address of the HTTP API and the web UI")
	flags.BoolVar(&c.Insecure, "insecure-api", false, "serve the API without tokens, on any address")
	flags.StringVar(&c.CertificateFile, "api-tls-cert", "", "PEM certificate file; with --api-tls-key, serve the API over HTTPS")
	flags.StringVar(&c.KeyFile, "api-tls-key", "", "PEM key file of --api-tls-cert")
}

// Server is an open API listener.
type Server struct {
	guard      *httpapi.Guard
	listener   net.Listener
	httpServer *http.Server // Nil until Serve.
	goroutines sync.WaitGroup
}

// Listen validates config and binds the address, so that a mistake is reported before the coordinator starts.
func Listen(config Config, credentialsDirectory string) (*Server, error) {
	guard, err := httpapi.NewGuard(httpapi.GuardOptions{
		Address: config.Address, CredentialsDirectory: credentialsDirectory, Insecure: config.Insecure, InsecureFlag: "--insecure-api",
	})
	if err != nil {
		return nil, fmt.Errorf("open --api-address: %w", err)
	}
	listener, err := openListener(config)
	if err != nil {
		return nil, fmt.Errorf("open --api-address: %w", err)
	}
	return &Server{guard: guard, listener: listener}, nil
}

func openListener(config Config) (net.Listener, error) {
	if config.CertificateFile == "" && config.KeyFile == "" {
		return net.Listen("tcp", config.Address)
	}
	certificate, err := tls.LoadX509KeyPair(config.CertificateFile, config.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("load --api-tls-cert=%q and --api-tls-key=%q: %w", config.CertificateFile, config.KeyFile, err)
	}
	return tls.Listen("tcp", config.Address, &tls.Config{Certificates: []tls.Certificate{certificate}})
}

// Serve answers requests in the background until Close.
func (s *Server) Serve(dependencies Dependencies, logger *slog.Logger) {
	s.httpServer = s.guard.NewServer(newHandler(dependencies, s.guard))
	s.goroutines.Go(func() {
		if err := s.httpServer.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("API listener failed", "error", err)
		}
	})
}

// Close lets running requests finish for a short time, then closes their connections.
func (s *Server) Close() {
	defer s.listener.Close()
	if s.httpServer == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if s.httpServer.Shutdown(ctx) != nil {
		s.httpServer.Close()
	}
	s.goroutines.Wait()
}
