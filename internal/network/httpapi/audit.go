package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"time"
)

const (
	// AuditMessage is the message of the line that has the status of an audited request. It precedes the response.
	AuditMessage = "audit"
	// AuditStartMessage is the message of a line that precedes the effects of a request.
	AuditStartMessage = "audit start"
)

const maxForwardedForBytes = 256

// auditRecord is one line of the audit log (docs/security.md).
type auditRecord struct {
	endpoint, tokenName, client, forwardedFor, object string
	status                                            int          // Zero until the response starts.
	startLogger                                       *slog.Logger // Nil unless the request may change something.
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
// Call it before the change, and before the response starts.
func SetAuditObject(request *http.Request, object string) {
	if record, found := request.Context().Value(auditRecordKey{}).(*auditRecord); found {
		if record.object = object; record.startLogger != nil {
			record.writeLine(record.startLogger)
		}
	}
}

// writeLine calls the handler directly, so that --log-level cannot suppress the line.
func (r *auditRecord) writeLine(logger *slog.Logger) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, AuditMessage, 0)
	line.Add("endpoint", r.endpoint, "name", r.tokenName, "client", r.client)
	if r.status == 0 {
		line.Message = AuditStartMessage
	} else {
		line.Add("status", r.status)
	}
	if r.forwardedFor != "" {
		line.Add("forwarded_for", r.forwardedFor)
	}
	line.Add("object", r.object)
	_ = logger.Handler().Handle(context.Background(), line) // There is no other log in which to report a failure.
}

// statusRecorder writes the audit line before the first byte of a response.
type statusRecorder struct {
	http.ResponseWriter
	record *auditRecord
	logger *slog.Logger
}

func (r *statusRecorder) recordStatus(status int) {
	if r.record.status == 0 {
		r.record.status = status
		r.record.writeLine(r.logger)
	}
}

func (r *statusRecorder) WriteHeader(status int) {
	r.recordStatus(status)
	r.ResponseWriter.WriteHeader(status)
}

func (r *statusRecorder) Write(data []byte) (int, error) {
	r.recordStatus(http.StatusOK)
	return r.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (guard *Guard) serveAudited(scope Scope, handler http.Handler, writer http.ResponseWriter, request *http.Request, record *auditRecord) {
	if scope == ScopeAdmin && request.Method != http.MethodGet && request.Method != http.MethodHead {
		record.startLogger = guard.getLogger()
		record.writeLine(record.startLogger)
	}
	recorder := &statusRecorder{writer, record, guard.getLogger()}
	defer recorder.recordStatus(http.StatusOK) // For an empty response, and for an aborted one, which panics.
	handler.ServeHTTP(recorder, request.WithContext(context.WithValue(request.Context(), auditRecordKey{}, record)))
}
