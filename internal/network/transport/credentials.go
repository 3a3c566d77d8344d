package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dalmora-pay/retrace/internal/system/filesystem/reload"
)

// credentials is one valid content of a credentials directory.
type credentials struct {
	tlsConfig *tls.Config // For both ends of a connection.
	// trustError says why the node's own authorities do not accept its certificate. It is not fatal at start, because
	// agents and coordinators may have different authorities.
	trustError error
	expiresAt  time.Time // The earliest expiry in the certificate's chain.
}

func parseCredentials(authorityPEM, certificatePEM, keyPEM []byte, role Role) (*credentials, error) {
	authorities, err := parseCertificatePool(authorityFile, authorityPEM)
	if err != nil {
		return nil, err
	}
	intermediates, err := parseCertificatePool(certificateFile, certificatePEM)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("%s is missing or is not the key of %s: %w", keyFile, certificateFile, err)
	}
	if !hasRole(certificate.Leaf, role) {
		return nil, fmt.Errorf("%s has DNS names %q, expected %q", certificateFile, certificate.Leaf.DNSNames, role.getDNSName())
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

// parseCertificatePool refuses a truncated file, of which CertPool.AppendCertsFromPEM would take a part.
func parseCertificatePool(fileName string, content []byte) (*x509.CertPool, error) {
	pool, parsedCount := x509.NewCertPool(), 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			pool.AddCert(certificate)
			parsedCount++
		}
	}
	if parsedCount == 0 || parsedCount < bytes.Count(content, []byte("BEGIN CERTIFICATE")) {
		return nil, fmt.Errorf("%s is missing, contains no PEM certificate, or contains a malformed one", fileName)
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

// watchCredentials returns the last valid content of directory.
func watchCredentials(directory string, role Role, connections *connectionSet) (*reload.Value[*credentials], error) {
	var current *credentials
	parse := func(contents [][]byte) (*credentials, error) {
		parsed, err := parseCredentials(contents[0], contents[1], contents[2], role)
		if err == nil && current != nil {
			err = parsed.checkReplaces(current)
		}
		if err == nil {
			current = parsed
			connections.setAuthorities(parsed.tlsConfig.RootCAs)
		}
		return current, err
	}
	watched, err := reload.Load(slog.Default(), parse,
		filepath.Join(directory, authorityFile), filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return nil, fmt.Errorf("load %s credentials from --credentials-dir=%s: %w", role, directory, err)
	}
	return watched, nil
}

// ReloadCredentials reads the credentials directory at once, which otherwise happens within a second.
// If the files are invalid, it logs that and the previous ones stay in force.
func (network *Network) ReloadCredentials() {
	if network.credentials != nil {
		network.credentials.Reload()
	}
}

// RegisterMetrics adds the certificate's expiry, if the node has credentials.
func (network *Network) RegisterMetrics(registry prometheus.Registerer) {
	if network.credentials != nil {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "retrace_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's cluster certificate or its authority expires.",
		}, func() float64 { return float64(network.credentials.Get().expiresAt.Unix()) })
	}
}
