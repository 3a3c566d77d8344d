package httpapi

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/transport"
)

// ErrUnauthenticated says that a request has no known token. Other errors of Guard.Authorize mean a missing scope.
var ErrUnauthenticated = errors.New("header Authorization has no valid bearer token")

// GuardOptions describes one listener.
type GuardOptions struct {
	Address              string
	CredentialsDirectory string
	// Insecure disables tokens on this listener. InsecureFlag, such as "--insecure-api", names it in errors.
	Insecure     bool
	InsecureFlag string
	// TrustLoopback disables tokens if Address is loopback. Agents set it, so that local services need no token.
	TrustLoopback bool
}

// Guard is the access control of one listener. The zero value allows every request.
type Guard struct {
	tokens       tokenTable // Nil if the listener requires no token.
	loopbackOnly bool
}

// NewGuard loads the listener's tokens. It refuses a non-loopback address that has neither tokens nor the opt-out.
func NewGuard(options GuardOptions) (*Guard, error) {
	hasCredentials := options.CredentialsDirectory != ""
	switch {
	case options.Insecure:
		return &Guard{}, nil
	case transport.IsLoopback(options.Address) && (options.TrustLoopback || !hasCredentials):
		return &Guard{loopbackOnly: true}, nil
	case !hasCredentials:
		return nil, fmt.Errorf("address %q is not loopback: set --credentials-dir, or %s", options.Address, options.InsecureFlag)
	}
	tokens, err := loadTokens(options.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	return &Guard{tokens: tokens}, nil
}

// Authorize returns nil if the value of an Authorization header grants scope.
func (guard *Guard) Authorize(scope Scope, authorization string) error {
	if guard.tokens == nil {
		return nil
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	granted := guard.tokens[sha256.Sum256([]byte(strings.TrimSpace(token)))]
	if !strings.EqualFold(scheme, "Bearer") || len(granted) == 0 {
		return ErrUnauthenticated
	}
	if scope != ScopeMonitor && !slices.Contains(granted, scope) && !slices.Contains(granted, ScopeAdmin) {
		return fmt.Errorf("bearer token has scopes %v, expected %s", granted, scope)
	}
	return nil
}

// Require answers 401 or 403 to a request that lacks scope.
func (guard *Guard) Require(scope Scope, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch err := guard.Authorize(scope, request.Header.Get("Authorization")); {
		case err == nil:
			handler.ServeHTTP(writer, request)
		case errors.Is(err, ErrUnauthenticated):
			writer.Header().Set("WWW-Authenticate", "Bearer")
			WriteError(writer, http.StatusUnauthorized, CodeUnauthorized, err.Error())
		default:
			WriteError(writer, http.StatusForbidden, CodeForbidden, err.Error())
		}
	})
}

// NewServer returns the HTTP server for the guard's listener.
func (guard *Guard) NewServer(handler http.Handler) *http.Server {
	return transport.NewHTTPServer(handler, guard.loopbackOnly)
}
