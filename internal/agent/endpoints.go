package agent

import (
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/httpapi"
)

func (a *Agent) newMux(guard *httpapi.Guard, otlpReceiver http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("POST /v1/traces", a.guardExport(guard, otlpReceiver))
	// An exporter posts to these paths if its endpoint lacks /v1/traces, or has it twice.
	mux.Handle("POST /{$}", a.guardExport(guard, otlpReceiver))
	mux.Handle("POST /v1/traces/", a.guardExport(guard, otlpReceiver))
	mux.Handle("GET /api/v1/propagation", a.guardExport(guard, a.propagation))
	mux.Handle("POST /api/v1/visits", a.guardExport(guard, http.HandlerFunc(a.handleVisitStream)))
	mux.Handle("GET /api/v1/status", guard.Require(httpapi.ScopeMetrics, http.HandlerFunc(a.handleStatus)))
	mux.Handle("POST /api/v1/rules/reload", guard.Require(httpapi.ScopeTrigger, http.HandlerFunc(a.handleReload)))
	httpapi.RegisterTriggers(mux, guard, a.submitHTTPTrigger, a.prepareRelated)
	httpapi.RegisterMonitoring(mux, guard, a.registry, a.uplink.CheckReady)
	httpapi.RegisterFallback(mux)
	return mux
}

// guardExport protects an endpoint that only exporters call.
func (a *Agent) guardExport(guard *httpapi.Guard, handler http.Handler) http.Handler {
	guarded := guard.Require(httpapi.ScopeTrigger, handler)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		a.recordRevokedExporter(guard, request.Header.Get("Authorization"))
		guarded.ServeHTTP(writer, request)
	})
}

// recordRevokedExporter records a loss for a running service whose token was revoked. A token that was never valid has no
// effect, so that a client without credentials cannot make traces incomplete.
func (a *Agent) recordRevokedExporter(guard *httpapi.Guard, authorization string) {
	if guard.HasLostTriggerScope(authorization) {
		a.pipeline.untrackedExportAt.Store(new(time.Now()))
		otlpSink{a}.RecordLoss()
	}
}

func (a *Agent) handleStatus(writer http.ResponseWriter, _ *http.Request) {
	if current, isOwner := a.getStatus(); isOwner {
		writeStatus(writer, &current)
	} else {
		httpapi.WriteError(writer, http.StatusServiceUnavailable, httpapi.CodeUnavailable, "a new agent is taking over: repeat the request")
	}
}

// writeStatus encodes one service at a time. Together they can exceed 1 MB, which a slow client must not hold in the heap.
// The values always encode, and a write error cannot be reported.
func writeStatus(writer http.ResponseWriter, current *status) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	fields, _ := json.Marshal(current)
	_, _ = writer.Write(fields[:len(fields)-1])
	writeListField(writer, "services", current.Services)
	writeListField(writer, "service_usage", current.ServiceUsages)
	_, _ = io.WriteString(writer, "}\n")
}

func writeListField[Element any](writer io.Writer, key string, elements []Element) {
	_, _ = io.WriteString(writer, `,"`+key+`":[`)
	for index := range elements {
		if index > 0 {
			_, _ = io.WriteString(writer, ",")
		}
		encoded, _ := json.Marshal(&elements[index])
		_, _ = writer.Write(encoded)
	}
	_, _ = io.WriteString(writer, "]")
}

func (a *Agent) handleReload(writer http.ResponseWriter, _ *http.Request) {
	if err := a.reloadRuleFile(); err != nil {
		httpapi.WriteError(writer, http.StatusBadRequest, httpapi.CodeInvalid, "rules are unchanged: "+err.Error())
		return
	}
	current, _ := a.getStatus()
	httpapi.WriteJSON(writer, http.StatusOK, map[string]int{"rule_count": current.RuleCount})
}
