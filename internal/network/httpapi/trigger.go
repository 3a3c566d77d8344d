package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	maxTriggerBodyBytes = 4 << 10
	// triggerTimeout leaves a margin below the 10 s in which the endpoint answers.
	triggerTimeout = 8 * time.Second
)

// SubmitFunc submits a valid trigger that has an ID. It returns model.OutcomeUnknown if ctx ends first.
type SubmitFunc func(ctx context.Context, request model.TriggerRequest) model.Outcome

// PrepareRelatedFunc precedes the submission of a trigger. Its result is called once the trigger is accepted. That submits the
// related traces, without waiting for their outcomes, and returns their IDs.
type PrepareRelatedFunc func(id model.TraceID, name string, related model.Related) (submit func() []model.TraceID)

type triggerBody struct {
	TraceID string          `json:"trace_id"`
	ID      model.TriggerID `json:"trigger_id"`
	Name    string          `json:"name"`
	Related model.Related   `json:"related"`
}

type triggerHandler struct {
	submit         SubmitFunc
	prepareRelated PrepareRelatedFunc
}

// RegisterTriggers adds POST /api/v1/triggers to mux. prepareRelated is nil on a node that holds no spans.
func RegisterTriggers(mux *http.ServeMux, guard *Guard, submit SubmitFunc, prepareRelated PrepareRelatedFunc) {
	mux.Handle("POST /api/v1/triggers", guard.Require(ScopeTrigger, triggerHandler{submit, prepareRelated}))
}

func (handler triggerHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var body triggerBody
	if !ReadJSON(writer, request, maxTriggerBodyBytes, &body) {
		return
	}
	id, err := model.ParseTraceID(body.TraceID)
	if err = cmp.Or(err, model.ValidateTriggerName(body.Name), handler.validateRelated(body.Related)); err != nil {
		WriteError(writer, http.StatusBadRequest, CodeInvalid, err.Error())
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), triggerTimeout)
	defer cancel()
	var submitRelated func() []model.TraceID
	if body.Related != (model.Related{}) {
		submitRelated = handler.prepareRelated(id, body.Name, body.Related)
	}
	outcome := handler.submit(ctx, model.TriggerRequest{ID: cmp.Or(body.ID, model.NewTriggerID()), TraceID: id, Name: body.Name})
	if !outcome.IsAccepted() {
		writeFailure(writer, request, outcome)
		return
	}
	response := map[string]any{"trace_id": id, "status": outcome.String(), "stored": outcome == model.OutcomeAccepted}
	if submitRelated != nil {
		response["related_trace_ids"] = append([]model.TraceID{}, submitRelated()...)
	}
	WriteJSON(writer, http.StatusAccepted, response)
}

func (handler triggerHandler) validateRelated(related model.Related) error {
	if related != (model.Related{}) && handler.prepareRelated == nil {
		return errors.New(`"related" needs the spans of the trace: send the trigger to the agent that holds them`)
	}
	if min(related.Links, related.LastRequests) < 0 || max(related.Links, related.LastRequests) > model.MaxRelatedTraces {
		return fmt.Errorf("related.links=%d and related.last_requests=%d must be from 0 to %d", related.Links, related.LastRequests, model.MaxRelatedTraces)
	}
	return nil
}

func writeFailure(writer http.ResponseWriter, request *http.Request, outcome model.Outcome) {
	switch outcome {
	case model.OutcomeOverloaded:
		writer.Header().Set("Retry-After", "1")
		WriteError(writer, http.StatusTooManyRequests, outcome.String(), "trigger refused and not recorded: the cluster is overloaded")
	case model.OutcomeStorageFull:
		writer.Header().Set("Retry-After", "10")
		WriteError(writer, http.StatusTooManyRequests, outcome.String(), "trigger refused and not recorded: the trace store is full")
	case model.OutcomeLimited:
		writer.Header().Set("Retry-After", "1")
		WriteError(writer, http.StatusTooManyRequests, outcome.String(), "trigger refused and not recorded: its name is above its rate in the setting trigger_limits")
	case model.OutcomeMuted:
		WriteError(writer, http.StatusTooManyRequests, outcome.String(), "trigger refused and not recorded: the setting trigger_limits mutes its name")
	case model.OutcomeInvalid:
		WriteError(writer, http.StatusBadRequest, CodeInvalid, "trigger refused and not recorded: the trace was deleted in the last 24 hours, or trace_id or name is invalid")
	default:
		WriteError(writer, http.StatusServiceUnavailable, CodeUnavailable,
			AppendAdvice(request, "no shard leader confirmed the trigger: the outcome is unknown and a retry is safe"))
	}
}
