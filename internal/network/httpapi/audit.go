package httpapi

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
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
			_ = record.writeLine(record.startLogger) // The first start line has recorded the request.
		}
	}
}

// writeLine calls the handler directly, so that --log-level cannot suppress the line.
func (r *auditRecord) writeLine(logger *slog.Logger) error {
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
	if err := logger.Handler().Handle(context.Background(), line); err != nil {
		return fmt.Errorf("this node cannot write its audit log to standard error: %w", err)
	}
	return nil
}

// statusRecorder writes the audit line before the first byte of a response. If the log then has no line for the request, it
// replaces the response with 503.
type statusRecorder struct {
	http.ResponseWriter
	record        *auditRecord
	logger        *slog.Logger
	initialHeader http.Header
	refusal       error // Not nil once the response has been replaced.
}

func (r *statusRecorder) recordStatus(status int) {
	if r.record.status != 0 {
		return
	}
	r.record.status = status
	if err := r.record.writeLine(r.logger); err != nil && r.record.startLogger == nil {
		r.refusal = err
		clear(r.Header())
		maps.Copy(r.Header(), r.initialHeader)
		WriteError(r.ResponseWriter, http.StatusServiceUnavailable, CodeUnavailable, err.Error())
	}
}

func (r *statusRecorder) WriteHeader(status int) {
	if r.recordStatus(status); r.refusal == nil {
		r.ResponseWriter.WriteHeader(status)
	}
}

func (r *statusRecorder) Write(data []byte) (int, error) {
	if r.recordStatus(http.StatusOK); r.refusal != nil {
		return 0, r.refusal
	}
	return r.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (guard *Guard) serveAudited(scope Scope, handler http.Handler, writer http.ResponseWriter, request *http.Request, record *auditRecord) {
	if scope == ScopeAdmin && request.Method != http.MethodGet && request.Method != http.MethodHead {
		record.startLogger = guard.getLogger()
		if err := record.writeLine(record.startLogger); err != nil {
			WriteError(writer, http.StatusServiceUnavailable, CodeUnavailable, err.Error())
			return
		}
	}
	recorder := &statusRecorder{ResponseWriter: writer, record: record, logger: guard.getLogger(), initialHeader: writer.Header().Clone()}
	defer func() {
		if recorder.refusal == nil {
			return
		}
		// A streaming handler aborts after a failed write, which would discard the buffered 503.
		if value := recover(); value != nil && value != any(http.ErrAbortHandler) {
			panic(value)
		}
	}()
	defer recorder.recordStatus(http.StatusOK) // For an empty response, and for an aborted one, which panics.
	handler.ServeHTTP(recorder, request.WithContext(context.WithValue(request.Context(), auditRecordKey{}, record)))
}
