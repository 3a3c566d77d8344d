package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// reloadInterval is the least time between the reloads that handshakes and metric scrapes cause.
const reloadInterval = time.Second

// credentials is one valid content of a credentials directory.
type credentials struct {
	tlsConfig *tls.Config // For both ends of a connection.
	// trustError says why the node's own authorities do not accept its certificate. It is not fatal at start, because
	// agents and coordinators may have different authorities.
	trustError error
	expiresAt  time.Time // The earliest expiry in the certificate's chain.
}

func loadCredentials(directory string, role Role) (*credentials, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return nil, err
	}
	if !hasRole(certificate.Leaf, role) {
		return nil, fmt.Errorf("%s has DNS names %q, expected %q", certificateFile, certificate.Leaf.DNSNames, role.getDNSName())
	}
	authorities, err := loadCertificatePool(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, err
	}
	intermediates, err := loadCertificatePool(filepath.Join(directory, certificateFile))
	if err != nil {
		return nil, err
	}
	loaded := &credentials{expiresAt: certificate.Leaf.NotAfter, tlsConfig: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      authorities,
		ServerName:   RoleCoordinator.getDNSName(),
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Connections are long-lived and read whole frames, so small records and session tickets only add writes.
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
	}}
	options := x509.VerifyOptions{Roots: authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	chains, err := certificate.Leaf.Verify(options)
	if loaded.trustError = err; err == nil {
		loaded.expiresAt = slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	}
	return loaded, nil
}

// loadCertificatePool refuses a truncated file, of which CertPool.AppendCertsFromPEM would take a part.
func loadCertificatePool(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool, parsedCount := x509.NewCertPool(), 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			pool.AddCert(certificate)
			parsedCount++
		}
	}
	if parsedCount == 0 || parsedCount < bytes.Count(content, []byte("BEGIN CERTIFICATE")) {
		return nil, fmt.Errorf("%s contains no PEM certificate, or a malformed one", filepath.Base(path))
	}
	return pool, nil
}

func (c *credentials) getLeaf() *x509.Certificate { return c.tlsConfig.Certificates[0].Leaf }

// checkReplaces returns an error if peers would refuse c although they accept previous.
func (c *credentials) checkReplaces(previous *credentials) error {
	if leaf, now := c.getLeaf(), time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("%s is valid only from %s to %s", certificateFile, leaf.NotBefore, leaf.NotAfter)
	}
	if c.trustError != nil && previous.trustError == nil {
		return fmt.Errorf("%s is not signed by an authority in %s: %w", certificateFile, authorityFile, c.trustError)
	}
	return nil
}

// credentialStore keeps the last valid content of a credentials directory. It is thread-safe.
type credentialStore struct {
	directory string
	role      Role
	current   atomic.Pointer[credentials]
	reloads   rate.Sometimes

	mutex   sync.Mutex // Held during a reload.
	failure string     // Of the last reload.
}

func openCredentialStore(directory string, role Role) (*credentialStore, error) {
	loaded, err := loadCredentials(directory, role)
	if err != nil {
		return nil, fmt.Errorf("load %s credentials from --credentials-dir=%s: %w", role, directory, err)
	}
	store := &credentialStore{directory: directory, role: role, reloads: rate.Sometimes{Interval: reloadInterval}}
	store.current.Store(loaded)
	return store, nil
}

func (s *credentialStore) getCurrent() *credentials {
	s.reloads.Do(func() { _ = s.reloadFiles() }) // It logs a failure.
	return s.current.Load()
}

func (s *credentialStore) reloadFiles() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.current.Load()
	loaded, err := loadCredentials(s.directory, s.role)
	if err == nil {
		err = loaded.checkReplaces(previous)
	}
	if err != nil {
		if err.Error() != s.failure {
			slog.Error("certificates are invalid, and the previous ones stay in force", "directory", s.directory, "error", err)
		}
		s.failure = err.Error()
		return err
	}
	if !loaded.getLeaf().Equal(previous.getLeaf()) || !loaded.tlsConfig.RootCAs.Equal(previous.tlsConfig.RootCAs) {
		slog.Info("certificates reloaded", "directory", s.directory, "expires_at", loaded.expiresAt)
	}
	s.failure = ""
	s.current.Store(loaded)
	return nil
}

// ReloadCredentials reads the credentials directory at once, as every new connection otherwise does within a second.
// Open connections are not affected. After an error, which it logs, the previous credentials stay in force.
func (network *Network) ReloadCredentials() error {
	if network.credentials == nil {
		return nil
	}
	return network.credentials.reloadFiles()
}

// RegisterMetrics adds the certificate metrics, if the node has credentials.
func (network *Network) RegisterMetrics(registry prometheus.Registerer) {
	if network.credentials == nil {
		return
	}
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "retrace_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's cluster certificate or its authority expires.",
	}, func() float64 { return float64(network.credentials.getCurrent().expiresAt.Unix()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "retrace_certificate_files_valid", Help: "0 if the certificate files are invalid, so that earlier ones are in force, and otherwise 1.",
	}, func() float64 {
		if network.ReloadCredentials() != nil {
			return 0
		}
		return 1
	})
}
