package otlpclient

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
)

const (
	maxMessageLength = 1000
	// A PartialSuccessLog writes each message once in a logPeriod, and at most maxLoggedMessageCount different ones.
	logPeriod             = 10 * time.Second
	maxLoggedMessageCount = 16
)

// PartialSuccess is what the destination says about a request that it has accepted. The zero value is a full success, and
// a Message with no rejected span is a warning.
type PartialSuccess struct {
	RejectedSpanCount int64
	Message           string
}

// LimitTo returns p with a count between 0 and spanCount, the spans of the request.
func (p PartialSuccess) LimitTo(spanCount int64) PartialSuccess {
	p.RejectedSpanCount = min(max(p.RejectedSpanCount, 0), spanCount)
	return p
}

func (p PartialSuccess) shortenMessage() PartialSuccess {
	p.Message = strings.ToValidUTF8(fmt.Sprintf("%.*s", maxMessageLength, p.Message), "\uFFFD")
	return p
}

func getPartialSuccess(response ptraceotlp.ExportResponse) PartialSuccess {
	return PartialSuccess{response.PartialSuccess().RejectedSpans(), response.PartialSuccess().ErrorMessage()}
}

func decodeProtobufResponse(body []byte) (partialSuccess PartialSuccess, isValid bool) {
	response := ptraceotlp.NewExportResponse()
	if response.UnmarshalProto(body) != nil {
		return PartialSuccess{}, false
	}
	return getPartialSuccess(response), true
}

// decodeHTTPResponse rules out what a web UI, a login page or a health check answers to any request. An empty body is valid
// protobuf. Some destinations answer in JSON whatever the request's encoding, and some of those with their own schema.
func decodeHTTPResponse(body []byte) (partialSuccess PartialSuccess, isExportResponse bool) {
	if json.Valid(body) {
		response := ptraceotlp.NewExportResponse()
		_ = response.UnmarshalJSON(body) // Another schema is a full success.
		return getPartialSuccess(response), true
	}
	partialSuccess, isValid := decodeProtobufResponse(body)
	return partialSuccess, isValid && !strings.HasPrefix(http.DetectContentType(body), "text/html")
}

// PartialSuccessLog limits the log lines by message, so that a frequent one hides no other. It is safe for concurrent use.
type PartialSuccessLog struct {
	mutex       sync.Mutex
	periodStart time.Time
	logged      []loggedMessage
}

type loggedMessage struct {
	text      string
	isWarning bool
}

// WriteEntry logs p unless it is a full success or a recent repetition. attributes describe the request.
func (l *PartialSuccessLog) WriteEntry(logger *slog.Logger, p PartialSuccess, attributes ...any) {
	isWarning := p.RejectedSpanCount == 0
	if p == (PartialSuccess{}) || !l.admitMessage(loggedMessage{p.Message, isWarning}) {
		return
	}
	logger = logger.With(attributes...)
	if isWarning {
		logger.Warn("OTLP destination accepted a request with a warning", "message", p.Message)
	} else {
		logger.Warn("OTLP destination discarded spans", "discarded_count", p.RejectedSpanCount, "message", p.Message)
	}
}

func (l *PartialSuccessLog) admitMessage(message loggedMessage) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.periodStart) >= logPeriod {
		l.periodStart = time.Now()
		l.logged = nil
	}
	if len(l.logged) == maxLoggedMessageCount || slices.Contains(l.logged, message) {
		return false
	}
	l.logged = append(l.logged, message)
	return true
}
