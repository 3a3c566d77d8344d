package agent

import (
	"context"
	"net/http"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
	"github.com/dalmora-pay/retrace/internal/httpapi"
	"github.com/dalmora-pay/retrace/internal/model"
)

func (a *Agent) newMux(guard *httpapi.Guard, otlpReceiver http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("POST /v1/traces", guard.Require(httpapi.ScopeTrigger, otlpReceiver))
	mux.Handle("GET /api/v1/propagation", guard.Require(httpapi.ScopeTrigger, a.propagation))
	mux.Handle("GET /api/v1/status", guard.Require(httpapi.ScopeMetrics, http.HandlerFunc(a.handleStatus)))
	mux.Handle("POST /api/v1/rules/reload", guard.Require(httpapi.ScopeTrigger, http.HandlerFunc(a.handleReload)))
	httpapi.RegisterTriggers(mux, guard, a.submitTrigger, a.submitRelated)
	httpapi.RegisterMonitoring(mux, guard, a.registry, a.uplink.CheckReady)
	httpapi.RegisterFallback(mux)
	return mux
}

func (a *Agent) handleStatus(writer http.ResponseWriter, _ *http.Request) {
	httpapi.WriteJSON(writer, http.StatusOK, a.getStatus())
}

func (a *Agent) handleReload(writer http.ResponseWriter, _ *http.Request) {
	if err := a.ReloadRules(); err != nil {
		httpapi.WriteError(writer, http.StatusBadRequest, httpapi.CodeInvalid, "rules are unchanged: "+err.Error())
		return
	}
	httpapi.WriteJSON(writer, http.StatusOK, map[string]int{"rule_count": a.getStatus().RuleCount})
}

// submitTrigger refuses a trigger if too many HTTP requests already wait for their outcome.
func (a *Agent) submitTrigger(ctx context.Context, id model.TraceID, name string) model.Outcome {
	outcome := model.OutcomeOverloaded
	if !connlimit.SuspendConnection(ctx, name, func() { outcome = a.uplink.SubmitTrigger(ctx, id, name) }) {
		a.uplink.CountOutcome(outcome)
	}
	return outcome
}

func (a *Agent) submitRelated(id model.TraceID, name string, related model.Related) (ids []model.TraceID) {
	a.pipeline.runLocked(func() {
		ids = a.pipeline.evaluator.TriggerRelated(id, name, related, a.pipeline.ForEachSpan)
	})
	return ids
}
