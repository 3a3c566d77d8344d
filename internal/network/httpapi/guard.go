package httpapi

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/system/filesystem/reload"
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
	// Logger receives audit lines and the results of reloads. Nil selects slog.Default.
	Logger *slog.Logger
}

// Guard is the access control of one listener. It follows changes of the token files. The zero value allows every request.
type Guard struct {
	logger       *slog.Logger
	tokenFiles   map[Scope]*reload.Value[tokenNames] // Nil if the listener requires no token.
	loopbackOnly bool
	// triggerDigests has as keys the digests of all tokens that have granted ScopeTrigger since NewGuard.
	triggerDigests sync.Map
}

// NewGuard loads the listener's tokens. It refuses a non-loopback address that has neither tokens nor the opt-out.
func NewGuard(options GuardOptions) (*Guard, error) {
	guard, hasCredentials := &Guard{logger: options.Logger}, options.CredentialsDirectory != ""
	switch {
	case options.Insecure:
		return guard, nil
	case transport.IsLoopback(options.Address) && (options.TrustLoopback || !hasCredentials):
		guard.loopbackOnly = true
		return guard, nil
	case !hasCredentials:
		return nil, fmt.Errorf("address %q is not loopback: set --credentials-dir, or %s", options.Address, options.InsecureFlag)
	}
	return guard, guard.loadTokens(options.CredentialsDirectory)
}

func (guard *Guard) getLogger() *slog.Logger { return cmp.Or(guard.logger, slog.Default()) }

// loadTokens loads each file by itself, so that a mistake in one does not delay a revocation in another.
func (guard *Guard) loadTokens(directory string) error {
	guard.tokenFiles = map[Scope]*reload.Value[tokenNames]{}
	tokenCount := 0
	for _, scope := range allScopes {
		path := GetTokenPath(directory, scope)
		file, err := reload.Load(guard.getLogger(), func(contents [][]byte) (tokenNames, error) {
			names, err := indexTokenFile(path, contents[0])
			if err == nil && (scope == ScopeTrigger || scope == ScopeAdmin) {
				for digest := range names {
					guard.triggerDigests.Store(digest, nil)
				}
			}
			return names, err
		}, path)
		if err != nil {
			return fmt.Errorf("load tokens: %w", err)
		}
		guard.tokenFiles[scope] = file
		tokenCount += len(file.Get())
	}
	if tokenCount == 0 {
		return fmt.Errorf("--credentials-dir=%s has no token in read.token, trigger.token, admin.token or metrics.token", directory)
	}
	return nil
}

// Reload reads the token files now. Without it, a change takes effect within a second.
func (guard *Guard) Reload() {
	for _, file := range guard.tokenFiles {
		file.Reload()
	}
}

// Authorize returns nil if the value of an Authorization header grants scope. It writes a rejection to the audit log,
// with endpoint and clientAddress.
func (guard *Guard) Authorize(scope Scope, authorization, endpoint, clientAddress string) error {
	return guard.authorizeRecord(scope, authorization, &auditRecord{endpoint: endpoint, client: clientAddress})
}

func (guard *Guard) authorizeRecord(scope Scope, authorization string, record *auditRecord) (err error) {
	if record.tokenName, err = guard.findToken(scope, authorization); err != nil {
		if record.status = http.StatusForbidden; errors.Is(err, ErrUnauthenticated) {
			record.status = http.StatusUnauthorized
		}
		_ = record.writeLine(guard.getLogger()) // The request is rejected in either case.
	}
	return err
}

// HasLostTriggerScope reports whether the value of an Authorization header granted ScopeTrigger earlier, and no longer does.
func (guard *Guard) HasLostTriggerScope(authorization string) bool {
	if _, err := guard.findToken(ScopeTrigger, authorization); err == nil {
		return false
	}
	_, token, _ := strings.Cut(authorization, " ")
	_, wasGranted := guard.triggerDigests.Load(sha256.Sum256([]byte(strings.TrimSpace(token))))
	return wasGranted
}

// findToken returns the name of a known token, and an error unless it grants scope.
func (guard *Guard) findToken(scope Scope, authorization string) (name string, err error) {
	if guard.tokenFiles == nil {
		return "", nil
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return "", ErrUnauthenticated
	}
	digest, err := sha256.Sum256([]byte(strings.TrimSpace(token))), ErrUnauthenticated
	for _, granted := range allScopes {
		listedName, found := guard.tokenFiles[granted].Get()[digest]
		if found && (granted == scope || granted == ScopeAdmin || scope == ScopeMetrics) {
			return listedName, nil
		}
		if found {
			name, err = listedName, fmt.Errorf("bearer token has the scope %s, expected %s", granted, scope)
		}
	}
	return name, err
}

// Require answers 401 or 403 to a request that lacks scope, and writes that to the audit log.
func (guard *Guard) Require(scope Scope, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if guard.tokenFiles == nil || guard.admitRequest(scope, writer, request) != nil {
			handler.ServeHTTP(writer, request)
		}
	})
}

// RequireAndAudit is Require, but writes every request to the audit log. See SetAuditObject.
func (guard *Guard) RequireAndAudit(scope Scope, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if record := guard.admitRequest(scope, writer, request); record != nil {
			guard.serveAudited(scope, handler, writer, request, record)
		}
	})
}

// admitRequest returns nil after it has rejected the request.
func (guard *Guard) admitRequest(scope Scope, writer http.ResponseWriter, request *http.Request) *auditRecord {
	record := newAuditRecord(request)
	if id, err := model.ParseTraceID(request.PathValue("trace_id")); err == nil {
		record.object = id.String()
	}
	switch err := guard.authorizeRecord(scope, request.Header.Get("Authorization"), record); {
	case err == nil:
		return record
	case errors.Is(err, ErrUnauthenticated):
		writer.Header().Set("WWW-Authenticate", "Bearer")
		WriteError(writer, record.status, CodeUnauthorized, err.Error())
	default:
		WriteError(writer, record.status, CodeForbidden, err.Error())
	}
	return nil
}

// NewServer returns the HTTP server for the guard's listener.
func (guard *Guard) NewServer(handler http.Handler) *http.Server {
	return transport.NewHTTPServer(handler, guard.loopbackOnly)
}
