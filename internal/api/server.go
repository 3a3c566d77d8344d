// Package api serves a coordinator's public HTTP listener: /api/v1 (docs/api.md), the Jaeger and Tempo query
// endpoints (docs/grafana.md) and the web UI.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/system/filesystem/reload"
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
	guard       *httpapi.Guard
	certificate *reload.Value[tls.Certificate] // Nil without HTTPS.
	listener    net.Listener
	httpServer  *http.Server // Nil until Serve.
	goroutines  sync.WaitGroup
}

// Listen validates config and binds the address, so that a mistake is reported before the coordinator starts.
func Listen(config Config, credentialsDirectory string) (*Server, error) {
	guard, err := httpapi.NewGuard(httpapi.GuardOptions{
		Address: config.Address, CredentialsDirectory: credentialsDirectory, Insecure: config.Insecure, InsecureFlag: "--insecure-api",
	})
	if err != nil {
		return nil, fmt.Errorf("open --api-address: %w", err)
	}
	server := &Server{guard: guard}
	if err := server.openListener(config); err != nil {
		return nil, fmt.Errorf("open --api-address: %w", err)
	}
	return server, nil
}

func (s *Server) openListener(config Config) (err error) {
	if config.CertificateFile == "" && config.KeyFile == "" {
		s.listener, err = net.Listen("tcp", config.Address)
		return err
	}
	parseKeyPair := func(contents [][]byte) (tls.Certificate, error) {
		if contents[0] == nil || contents[1] == nil {
			return tls.Certificate{}, fs.ErrNotExist
		}
		return tls.X509KeyPair(contents[0], contents[1])
	}
	if s.certificate, err = reload.Load(slog.Default(), parseKeyPair, config.CertificateFile, config.KeyFile); err != nil {
		return fmt.Errorf("load --api-tls-cert=%q and --api-tls-key=%q: %w", config.CertificateFile, config.KeyFile, err)
	}
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(s.certificate.Get()), nil }
	s.listener, err = tls.Listen("tcp", config.Address, &tls.Config{GetCertificate: getCertificate})
	return err
}

// Reload reads the token files and the HTTPS certificate now. Without it, a change takes effect within a second.
func (s *Server) Reload() {
	s.guard.Reload()
	if s.certificate != nil {
		s.certificate.Reload()
	}
}

// Serve answers requests in the background until Close.
func (s *Server) Serve(dependencies Dependencies, logger *slog.Logger) {
	if s.certificate != nil {
		promauto.With(dependencies.Metrics).NewGaugeFunc(
			prometheus.GaugeOpts{Name: "retrace_api_certificate_expiry_timestamp_seconds", Help: "Unix time at which --api-tls-cert expires."},
			func() float64 { return float64(s.certificate.Get().Leaf.NotAfter.Unix()) })
	}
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
