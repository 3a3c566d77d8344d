package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"
)

// AuditMessage is the message of each audit line.
const AuditMessage = "audit"

const maxForwardedForBytes = 256

// auditRecord is one line of the audit log (docs/security.md).
type auditRecord struct {
	endpoint, tokenName, client, forwardedFor, object string
	status                                            int
}

type auditRecordKey struct{}

// newAuditRecord uses the route's pattern, because a URL may hold a token or an attribute value.
func newAuditRecord(request *http.Request) *auditRecord {
	forwardedFor := request.Header.Get("X-Forwarded-For")
	return &auditRecord{
		endpoint: request.Pattern, client: request.RemoteAddr,
		forwardedFor: forwardedFor[max(0, len(forwardedFor)-maxForwardedForBytes):], // The nearest proxy appends last.
	}
}

// SetAuditObject names what a request reads or changes, such as a trace ID. object must hold no span content.
func SetAuditObject(request *http.Request, object string) {
	if record, found := request.Context().Value(auditRecordKey{}).(*auditRecord); found {
		record.object = object
	}
}

// writeLine calls the handler directly, so that --log-level cannot suppress the line.
func (r *auditRecord) writeLine(logger *slog.Logger) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, AuditMessage, 0)
	line.Add("endpoint", r.endpoint, "name", r.tokenName, "client", r.client, "status", r.status)
	if r.forwardedFor != "" {
		line.Add("forwarded_for", r.forwardedFor)
	}
	line.Add("object", r.object)
	_ = logger.Handler().Handle(context.Background(), line) // There is no other log in which to report a failure.
}

// statusRecorder keeps the status of a response.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (guard *Guard) serveAudited(handler http.Handler, writer http.ResponseWriter, request *http.Request, record *auditRecord) {
	recorder := &statusRecorder{ResponseWriter: writer}
	defer func() { // An aborted response panics.
		record.status = cmp.Or(recorder.status, http.StatusOK)
		record.writeLine(guard.getLogger())
	}()
	handler.ServeHTTP(recorder, request.WithContext(context.WithValue(request.Context(), auditRecordKey{}, record)))
}
