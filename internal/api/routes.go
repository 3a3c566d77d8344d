package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/api/webui"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const (
	requestTimeout = time.Minute
	// streamTimeout replaces requestTimeout for a response with spans, which may have gigabytes.
	streamTimeout = 10 * time.Minute
)

// Backend is the coordinator. An error from a read means that a shard cannot answer.
type Backend interface {
	query.Cluster
	SubmitTrigger(ctx context.Context, request model.TriggerRequest) model.Outcome
	// ForEachTrace calls visit in the order of ids, and returns its first error.
	ForEachTrace(ctx context.Context, ids []model.TraceID, visit func(model.TraceID, model.StoredTrace) error) error
	// PromoteTraces hastens the deferred traces among ids, and waits a few seconds for them.
	PromoteTraces(ctx context.Context, ids []model.TraceID)
	Search(ctx context.Context, query model.Query) ([]model.TraceHeader, error)
	// ListEndPositions returns the current value for model.Query.EndPositions.
	ListEndPositions(ctx context.Context) ([]int64, error)
	// ListTerms returns the values of a kind of term that start with prefix.
	ListTerms(ctx context.Context, kind model.TermKind, prefix string) (model.TermList, error)
	GetClusterStatus(ctx context.Context) model.ClusterStatus
	ListUnresolved(ctx context.Context) client.UnresolvedList
	CheckReady() error
	GetRecoveryAdvice() string
}

// Dependencies is what the API serves.
type Dependencies struct {
	Backend    Backend
	Membership Membership
	Storage    Storage
	Export     Export
	Metrics    *prometheus.Registry
	// Budget limits the processors that convert traces.
	Budget *budget.Budget
	// PrepareContext, unless it is nil, returns the context of each request.
	PrepareContext func(context.Context) context.Context
}

type endpoints Dependencies

// compressResponse applies gzip if the client accepts it. The options are constant, so the call cannot fail.
var compressResponse, _ = gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false))

func newHandler(dependencies Dependencies, guard *httpapi.Guard) http.Handler {
	e := endpoints(dependencies)
	mux := http.NewServeMux()
	for pattern, handler := range map[string]http.Handler{
		"GET /api/v1/traces":            endpoint(e.listTraces),
		"GET /api/v1/traces/{trace_id}": streamEndpoint(e.getTrace),
		"GET /api/v1/metrics":           endpoint(e.getMetrics),
		"GET /api/v1/compare":           endpoint(e.compareSpans),
		"GET /api/v1/overview":          endpoint(e.getOverview),
		"GET /api/v1/services":          endpoint(e.listServices),
		"GET /api/v1/operations":        endpoint(e.listOperations),

		"GET /jaeger/api/services":           e.newJaegerHandler(e.listJaegerServices),
		"GET /jaeger/api/services/{path...}": e.newJaegerHandler(e.listJaegerOperations),
		"GET /jaeger/api/traces/{trace_id}":  e.newJaegerHandler(e.getJaegerTrace),
		"GET /jaeger/api/traces":             e.newJaegerHandler(e.searchJaegerTraces),
		"GET /jaeger/api/dependencies":       e.newJaegerHandler(e.listJaegerDependencies),
		// Some Grafana versions drop the path of the data source URL in a search.
		"GET /api/traces": e.newJaegerHandler(e.searchJaegerTraces),

		"GET /jaeger/api/v3/capabilities":      jaegerV3Endpoint(getJaegerV3Capabilities),
		"GET /jaeger/api/v3/services":          jaegerV3Endpoint(e.listJaegerV3Services),
		"GET /jaeger/api/v3/operations":        jaegerV3Endpoint(e.listJaegerV3Operations),
		"GET /jaeger/api/v3/traces":            jaegerV3Endpoint(e.searchJaegerV3Traces),
		"GET /jaeger/api/v3/traces/{trace_id}": jaegerV3Endpoint(e.getJaegerV3Trace),
		"GET /jaeger/api/v3/trace-summaries":   jaegerV3Endpoint(e.searchJaegerSummaries),

		"GET /tempo/api/search":                  tempoEndpoint(e.searchTempoTraces),
		"GET /tempo/api/v2/search/tags":          tempoEndpoint(e.listTempoTags),
		"GET /tempo/api/v2/search/tag/{path...}": tempoEndpoint(e.listTempoTagValues),
		"GET /tempo/api/metrics/query_range":     tempoEndpoint(e.getTempoMetricsRange),
		"GET /tempo/api/metrics/query":           tempoEndpoint(e.getTempoMetricsInstant),
		"GET /tempo/api/echo":                    endpoint(echoTempo),
		"GET /tempo/api/traces/{trace_id}":       streamEndpoint(e.getTempoTraceV1),
		"GET /tempo/api/v2/traces/{trace_id}":    streamEndpoint(e.getTempoTraceV2),
	} {
		mux.Handle(pattern, guard.RequireAndAudit(httpapi.ScopeRead, compressResponse(handler)))
	}
	// A batch is for programs near the cluster, whose reads compression would slow several times.
	mux.Handle("POST /api/v1/traces/batch", guard.RequireAndAudit(httpapi.ScopeRead, streamEndpoint(e.getTraceBatch)))
	// The status is polled and names no trace, so it is not audited.
	mux.Handle("GET /api/v1/status", guard.Require(httpapi.ScopeRead, endpoint(e.getStatus)))
	mux.Handle("GET /api/v1/unresolved", guard.RequireAndAudit(httpapi.ScopeRead, endpoint(e.listUnresolved)))
	mux.Handle("POST /api/v1/admin/{operation}", guard.RequireAndAudit(httpapi.ScopeAdmin, endpoint(e.runAdminOperation)))
	mux.Handle("GET /api/v1/settings", guard.RequireAndAudit(httpapi.ScopeRead, endpoint(e.getSettings)))
	mux.Handle("PUT /api/v1/settings", guard.RequireAndAudit(httpapi.ScopeAdmin, endpoint(e.putSettings)))
	e.registerExport(mux, guard)
	e.registerStorage(mux, guard)
	httpapi.RegisterTriggers(mux, guard, e.Backend.SubmitTrigger, nil)
	httpapi.RegisterMonitoring(mux, guard, e.Metrics, e.Backend.CheckReady)
	httpapi.RegisterFallback(mux)
	webui.Register(mux)
	handler := httpapi.WithAdvice(escapeJaegerService(mux), e.Backend.GetRecoveryAdvice)
	if e.PrepareContext == nil {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(e.PrepareContext(request.Context())))
	})
}

// endpoint is a handler that returns an error instead of writing it. It returns nil once it has started a response.
type endpoint func(http.ResponseWriter, *http.Request) error

func (handle endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writeFailure(writer, handle.runWithTimeout(writer, request, requestTimeout))
}

// streamEndpoint is an endpoint that sends spans.
type streamEndpoint endpoint

func (handle streamEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writeFailure(writer, endpoint(handle).runWithTimeout(writer, request, streamTimeout))
}

func writeFailure(writer http.ResponseWriter, failure *client.Error) {
	if failure != nil {
		httpapi.WriteError(writer, failure.StatusCode, failure.Code, failure.Message)
	}
}

func (handle endpoint) runWithTimeout(writer http.ResponseWriter, request *http.Request, timeout time.Duration) *client.Error {
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	writer.Header().Set("Cache-Control", "no-store")
	failure := convertError(handle(writer, request.WithContext(ctx)))
	if failure != nil && failure.StatusCode == http.StatusTooManyRequests {
		writer.Header().Set("Retry-After", "5")
	}
	if failure != nil && failure.StatusCode == http.StatusServiceUnavailable {
		failure.Message = httpapi.AppendAdvice(request, failure.Message)
	}
	return failure
}

// convertError gives status 503 to an error of no known kind, because that comes from a shard.
func convertError(err error) *client.Error {
	switch failure, hasStatus := errors.AsType[*client.Error](err); {
	case hasStatus || err == nil:
		return failure
	case errors.Is(err, budget.ErrExhausted):
		return &client.Error{StatusCode: http.StatusTooManyRequests, Code: httpapi.CodeOverloaded, Message: err.Error()}
	case errors.As(err, new(*query.LimitError)):
		return convertError(newInvalidError("%v", err))
	case errors.Is(err, assembly.ErrDamaged):
		return convertError(newInternalError(err))
	}
	return &client.Error{StatusCode: http.StatusServiceUnavailable, Code: httpapi.CodeUnavailable, Message: err.Error()}
}

func newInvalidError(format string, arguments ...any) error {
	return &client.Error{StatusCode: http.StatusBadRequest, Code: httpapi.CodeInvalid, Message: fmt.Sprintf(format, arguments...)}
}

func newNotFoundError(format string, arguments ...any) error {
	return &client.Error{StatusCode: http.StatusNotFound, Code: httpapi.CodeNotFound, Message: fmt.Sprintf(format, arguments...)}
}

// newInternalError returns nil if cause is nil.
func newInternalError(cause error) error {
	if cause == nil {
		return nil
	}
	return &client.Error{StatusCode: http.StatusInternalServerError, Code: httpapi.CodeInternal, Message: cause.Error()}
}

func (e endpoints) getStatus(writer http.ResponseWriter, request *http.Request) error {
	httpapi.WriteJSON(writer, http.StatusOK, e.Backend.GetClusterStatus(request.Context()))
	return nil
}

func (e endpoints) listUnresolved(writer http.ResponseWriter, request *http.Request) error {
	httpapi.WriteJSON(writer, http.StatusOK, e.Backend.ListUnresolved(request.Context()))
	return nil
}
