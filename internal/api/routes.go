package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/api/webui"
	"github.com/dalmora-pay/retrace/internal/httpapi"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/tuning/budget"
)

const requestTimeout = time.Minute

// Backend is the coordinator. An error from a read means that a shard cannot answer.
type Backend interface {
	SubmitTrigger(ctx context.Context, id model.TraceID, name string) model.Outcome
	GetTraces(ctx context.Context, ids []model.TraceID) ([]model.StoredTrace, error)
	Search(ctx context.Context, query model.Query) ([]model.TraceHeader, error)
	// ListTerms returns the distinct values of a kind of term that start with prefix.
	ListTerms(ctx context.Context, kind model.TermKind, prefix string) ([]string, error)
	GetClusterStatus(ctx context.Context) model.ClusterStatus
	CheckReady() error
}

// Dependencies is what the API serves.
type Dependencies struct {
	Backend    Backend
	Membership Membership
	Metrics    *prometheus.Registry
	// Budget limits the processors that convert traces.
	Budget *budget.Budget
	// IndexedAttributes lists the attribute keys that a search may name.
	IndexedAttributes []string
}

type endpoints Dependencies

func newHandler(dependencies Dependencies, guard *httpapi.Guard) http.Handler {
	e := endpoints(dependencies)
	mux := http.NewServeMux()
	for pattern, handler := range map[string]http.Handler{
		"GET /api/v1/traces":            endpoint(e.listTraces),
		"GET /api/v1/traces/{trace_id}": endpoint(e.getTrace),
		"POST /api/v1/traces/batch":     endpoint(e.getTraceBatch),
		"GET /api/v1/services":          endpoint(e.listServices),
		"GET /api/v1/status":            endpoint(e.getStatus),

		"GET /jaeger/api/services":           newJaegerHandler(e.listJaegerServices),
		"GET /jaeger/api/services/{path...}": newJaegerHandler(e.listJaegerOperations),
		"GET /jaeger/api/traces/{trace_id}":  newJaegerHandler(e.getJaegerTrace),
		"GET /jaeger/api/traces":             newJaegerHandler(e.searchJaegerTraces),
		// Some Grafana versions drop the path of the data source URL in a search.
		"GET /api/traces": newJaegerHandler(e.searchJaegerTraces),

		"GET /tempo/api/echo":                 endpoint(echoTempo),
		"GET /tempo/api/traces/{trace_id}":    endpoint(e.getTempoTraceV1),
		"GET /tempo/api/v2/traces/{trace_id}": endpoint(e.getTempoTraceV2),
	} {
		mux.Handle(pattern, guard.Require(httpapi.ScopeRead, handler))
	}
	mux.Handle("POST /api/v1/admin/{operation}", guard.Require(httpapi.ScopeAdmin, endpoint(e.runAdminOperation)))
	mux.Handle("GET /api/v1/settings", guard.RequireAndAudit(httpapi.ScopeRead, endpoint(e.getSettings)))
	mux.Handle("PUT /api/v1/settings", guard.RequireAndAudit(httpapi.ScopeAdmin, endpoint(e.putSettings)))
	httpapi.RegisterTriggers(mux, guard, e.Backend.SubmitTrigger, nil)
	httpapi.RegisterMonitoring(mux, guard, e.Metrics, e.Backend.CheckReady)
	httpapi.RegisterFallback(mux)
	webui.Register(mux)
	return mux
}

// endpoint is a handler that returns an error instead of writing it. It returns nil once it has started a response.
type endpoint func(http.ResponseWriter, *http.Request) error

func (handle endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if failure := handle.run(writer, request); failure != nil {
		httpapi.WriteError(writer, failure.StatusCode, failure.Code, failure.Message)
	}
}

// run applies the timeout.
func (handle endpoint) run(writer http.ResponseWriter, request *http.Request) *client.Error {
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	writer.Header().Set("Cache-Control", "no-store")
	return convertError(handle(writer, request.WithContext(ctx)))
}

// convertError gives status 503 to an error that names no status, because that comes from the backend.
func convertError(err error) *client.Error {
	if failure, hasStatus := errors.AsType[*client.Error](err); hasStatus || err == nil {
		return failure
	}
	return &client.Error{StatusCode: http.StatusServiceUnavailable, Code: httpapi.CodeUnavailable, Message: err.Error()}
}

func newInvalidError(format string, arguments ...any) error {
	return &client.Error{StatusCode: http.StatusBadRequest, Code: httpapi.CodeInvalid, Message: fmt.Sprintf(format, arguments...)}
}

func newNotFoundError(format string, arguments ...any) error {
	return &client.Error{StatusCode: http.StatusNotFound, Code: httpapi.CodeNotFound, Message: fmt.Sprintf(format, arguments...)}
}

func newInternalError(cause error) error {
	return &client.Error{StatusCode: http.StatusInternalServerError, Code: httpapi.CodeInternal, Message: cause.Error()}
}

// writeBody sends a 200 response. A write error means that the client is gone, so it is not reported.
func writeBody(writer http.ResponseWriter, contentType string, body []byte) {
	writer.Header().Set("Content-Type", contentType)
	_, _ = writer.Write(body)
}

func (e endpoints) getStatus(writer http.ResponseWriter, request *http.Request) error {
	httpapi.WriteJSON(writer, http.StatusOK, e.Backend.GetClusterStatus(request.Context()))
	return nil
}
