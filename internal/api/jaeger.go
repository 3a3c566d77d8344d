package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/api/jaegerjson"
	"github.com/dalmora-pay/retrace/internal/httpapi"
	"github.com/dalmora-pay/retrace/internal/model"
)

// maxSearchSpanBytes bounds the spans of a search response, which is built in memory. The largest trace fits.
const maxSearchSpanBytes = 2 * model.MaxTraceBytes

// newJaegerHandler wraps the result or the error of list in the response envelope of Jaeger's query API.
func newJaegerHandler[Item any](list func(*http.Request) ([]Item, error)) http.Handler {
	handle := endpoint(func(writer http.ResponseWriter, request *http.Request) error {
		items, err := list(request)
		if err == nil {
			httpapi.WriteJSON(writer, http.StatusOK, map[string]any{"data": items, "total": len(items), "limit": 0, "offset": 0, "errors": nil})
		}
		return err
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if failure := handle.run(writer, request); failure != nil {
			entry := map[string]any{"code": failure.StatusCode, "msg": failure.Message}
			httpapi.WriteJSON(writer, failure.StatusCode, map[string]any{"data": nil, "errors": []any{entry}})
		}
	})
}

func (e endpoints) listJaegerServices(request *http.Request) ([]string, error) {
	return e.listTermSuffixes(request, model.TermService, "")
}

func (e endpoints) listJaegerOperations(request *http.Request) ([]string, error) {
	// Grafana does not escape a slash in a service name, so the name may span several path segments.
	service, found := strings.CutSuffix(request.PathValue("path"), "/operations")
	if !found {
		return nil, newNotFoundError("expected the path /jaeger/api/services/SERVICE/operations")
	}
	return e.listTermSuffixes(request, model.TermOperation, service+model.TermSeparator)
}

func (e endpoints) getJaegerTrace(request *http.Request) ([]jaegerjson.Trace, error) {
	trace, err := e.loadTrace(request)
	if err != nil {
		return nil, err
	}
	converted, err := convertToJaeger(trace)
	if err != nil {
		return nil, newInternalError(err)
	}
	return []jaegerjson.Trace{converted}, nil
}

func (e endpoints) searchJaegerTraces(request *http.Request) ([]jaegerjson.Trace, error) {
	query, err := parseJaegerQuery(request.URL.Query())
	if err != nil {
		return nil, err
	}
	headers, err := e.searchTraces(request.Context(), query)
	if err != nil {
		return nil, err
	}
	ids, traces := make([]model.TraceID, len(headers)), []jaegerjson.Trace{}
	for index, header := range headers {
		ids[index] = header.TraceID
	}
	spanBytes := 0
	err = e.forEachTrace(request.Context(), ids, func(trace *client.Trace) error {
		if trace == nil { // Retention expired it after the search.
			return nil
		}
		if spanBytes += len(trace.Protobuf); spanBytes > maxSearchSpanBytes && len(ids) > 1 {
			return newInvalidError("the spans of these %d traces exceed %d bytes: request fewer", len(ids), maxSearchSpanBytes)
		}
		converted, err := convertToJaeger(trace)
		if err != nil {
			return newInternalError(err)
		}
		traces = append(traces, converted)
		return nil
	})
	return traces, err
}

func convertToJaeger(trace *client.Trace) (jaegerjson.Trace, error) {
	return jaegerjson.Convert(trace.TraceID.String(), trace.Protobuf, describeIncompleteness(trace))
}

// describeIncompleteness returns one sentence per reason why spans may be missing, and none for a complete trace.
func describeIncompleteness(trace *client.Trace) (sentences []string) {
	if trace.Status == client.StatusCollecting {
		return []string{"Retrace is still collecting this trace."}
	}
	for _, missing := range trace.Missing {
		sentences = append(sentences, fmt.Sprintf("Incomplete trace: host %s, %s (%s).", missing.Host, missing.Reason, missing.Detail))
	}
	return sentences
}

// parseJaegerQuery maps Jaeger's search parameters to those of GET /api/v1/traces.
func parseJaegerQuery(jaeger url.Values) (model.Query, error) {
	parameters := url.Values{
		"service": jaeger["service"], "operation": jaeger["operation"], "min_duration": jaeger["minDuration"], "max_duration": jaeger["maxDuration"],
	}
	if limit := jaeger.Get("limit"); limit != "0" {
		parameters.Set("limit", limit)
	}
	for jaegerName, name := range map[string]string{"start": "from", "end": "to"} {
		if text := jaeger.Get(jaegerName); text != "" {
			microseconds, err := strconv.ParseInt(text, 10, 64)
			if err != nil {
				return model.Query{}, newInvalidError("parameter %s=%q: expected Unix microseconds", jaegerName, text)
			}
			parameters.Set(name, time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano))
		}
	}
	var tags map[string]string
	if text := jaeger.Get("tags"); text != "" && json.Unmarshal([]byte(text), &tags) != nil {
		return model.Query{}, newInvalidError("parameter tags=%q: expected a JSON object of strings", text)
	}
	for key, value := range tags {
		addJaegerTag(parameters, key, value)
	}
	for _, tag := range jaeger["tag"] {
		key, value, _ := strings.Cut(tag, ":")
		addJaegerTag(parameters, key, value)
	}
	return buildQuery(parameters)
}

func addJaegerTag(parameters url.Values, key, value string) {
	switch key {
	case "error":
		parameters.Add("has_error", value)
	case "retrace.trigger", "retrace.status", "retrace.confirmed_loss":
		parameters.Add(strings.TrimPrefix(key, "retrace."), value)
	default:
		parameters.Add("attribute", key+"="+value)
	}
}
