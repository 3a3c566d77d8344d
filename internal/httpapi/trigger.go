package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	maxTriggerBodyBytes = 4 << 10
	// triggerTimeout leaves a margin below the 10 s in which the endpoint answers.
	triggerTimeout = 8 * time.Second
)

// SubmitFunc submits a valid trigger. It returns model.OutcomeUnknown if ctx ends first.
type SubmitFunc func(ctx context.Context, id model.TraceID, name string) model.Outcome

// RegisterTriggers adds POST /api/v1/triggers to mux.
func RegisterTriggers(mux *http.ServeMux, guard *Guard, submit SubmitFunc) {
	mux.Handle("POST /api/v1/triggers", guard.Require(ScopeTrigger, http.HandlerFunc(submit.handleTrigger)))
}

func (submit SubmitFunc) handleTrigger(writer http.ResponseWriter, request *http.Request) {
	var body struct {
		TraceID string `json:"trace_id"`
		Name    string `json:"name"`
	}
	if !ReadJSON(writer, request, maxTriggerBodyBytes, &body) {
		return
	}
	id, err := model.ParseTraceID(body.TraceID)
	if err == nil {
		err = model.ValidateTriggerName(body.Name)
	}
	if err != nil {
		WriteError(writer, http.StatusBadRequest, CodeInvalid, err.Error())
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), triggerTimeout)
	defer cancel()
	writeOutcome(writer, id, submit(ctx, id, body.Name))
}

func writeOutcome(writer http.ResponseWriter, id model.TraceID, outcome model.Outcome) {
	switch outcome {
	case model.OutcomeAccepted:
		WriteJSON(writer, http.StatusAccepted, map[string]string{"trace_id": id.String(), "status": outcome.String()})
	case model.OutcomeOverloaded:
		writer.Header().Set("Retry-After", "1")
		WriteError(writer, http.StatusTooManyRequests, outcome.String(), "trigger refused and not recorded: the cluster is overloaded")
	case model.OutcomeStorageFull:
		writer.Header().Set("Retry-After", "10")
		WriteError(writer, http.StatusTooManyRequests, outcome.String(), "trigger refused and not recorded: the trace store is full")
	case model.OutcomeInvalid:
		WriteError(writer, http.StatusBadRequest, CodeInvalid, "trace_id or name is invalid")
	default:
		WriteError(writer, http.StatusServiceUnavailable, CodeUnavailable, "no shard leader confirmed the trigger: the outcome is unknown and a retry is safe")
	}
}
