package api

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/assembly"
	"github.com/dalmora-pay/retrace/internal/httpapi"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpjson"
)

// maxReadCount is the count of stored traces that a request holds in memory.
const maxReadCount = 250

// forEachTrace calls visit in the order of ids, with nil for an unknown trace. Protobuf is valid until the next call.
func (e endpoints) forEachTrace(ctx context.Context, ids []model.TraceID, visit func(*client.Trace) error) error {
	var assembler assembly.Assembler
	for chunk := range slices.Chunk(ids, maxReadCount) {
		stored, err := e.Backend.GetTraces(ctx, chunk)
		if err != nil {
			return err
		}
		for index, id := range chunk {
			trace, err := assembler.Assemble(id, stored[index])
			if err != nil {
				return newInternalError(err)
			}
			if err := visit(trace); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadTrace reads the trace that the path parameter trace_id names.
func (e endpoints) loadTrace(request *http.Request) (trace *client.Trace, err error) {
	id, err := model.ParseTraceID(request.PathValue("trace_id"))
	if err != nil {
		return nil, newInvalidError("%v", err)
	}
	err = e.forEachTrace(request.Context(), []model.TraceID{id}, func(loaded *client.Trace) error {
		trace = loaded
		return nil
	})
	if err == nil && trace == nil {
		err = newNotFoundError("trace %s has no accepted trigger, or retention expired it", id)
	}
	return trace, err
}

func (e endpoints) getTrace(writer http.ResponseWriter, request *http.Request) error {
	trace, err := e.loadTrace(request)
	if err != nil {
		return err
	}
	if trace.ResourceSpans, err = convertResourceSpans(trace.Protobuf); err != nil {
		return newInternalError(err)
	}
	httpapi.WriteJSON(writer, http.StatusOK, trace)
	return nil
}

// convertResourceSpans returns the resourceSpans array of a TracesData message as OTLP/JSON.
func convertResourceSpans(protobuf []byte) (json.RawMessage, error) {
	content, err := otlpjson.ConvertToJSON(protobuf)
	if err != nil {
		return nil, err
	}
	document := struct{ ResourceSpans json.RawMessage }{json.RawMessage("[]")}
	err = json.Unmarshal(content, &document)
	return document.ResourceSpans, err
}
