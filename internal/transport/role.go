package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
)

// Role is the kind of node that a certificate was issued for.
type Role string

// The roles. Each is also the name of a subdirectory that CreateCertificates writes.
const (
	RoleAgent       Role = "agent"
	RoleCoordinator Role = "coordinator"
)

// The files of a credentials directory. The names are those of a Kubernetes TLS secret.
const (
	authorityFile   = "ca.crt"
	certificateFile = "tls.crt"
	keyFile         = "tls.key"
)

// getDNSName returns the subject alternative name that proves the role.
func (role Role) getDNSName() string { return string(role) + ".retrace.internal" }

func hasRole(certificate *x509.Certificate, role Role) bool {
	return slices.Contains(certificate.DNSNames, role.getDNSName())
}

// RequireRole answers 403 to a TLS peer whose certificate has another role. A plaintext peer has every role.
func RequireRole(role Role, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if state := request.TLS; state != nil && (len(state.PeerCertificates) == 0 || !hasRole(state.PeerCertificates[0], role)) {
			http.Error(writer, fmt.Sprintf("client certificate lacks the %s role", role), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// loadTLSConfig returns a configuration for both ends of a connection.
func loadTLSConfig(directory string, role Role) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return nil, err
	}
	if !hasRole(certificate.Leaf, role) {
		return nil, fmt.Errorf("%s has DNS names %q, expected %q", certificateFile, certificate.Leaf.DNSNames, role.getDNSName())
	}
	authorityPEM, err := os.ReadFile(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s contains no PEM certificate", authorityFile)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      authorities,
		ServerName:   RoleCoordinator.getDNSName(),
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Connections are long-lived and read whole frames, so small records and session tickets only add writes.
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
	}, nil
}
