package transport

import (
	"crypto/x509"
	"fmt"
	"net/http"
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
