package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/api/jaegerjson"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

// newJaegerHandler wraps the elements that writeData appends, or its error, in the response envelope of Jaeger's query API.
func (e endpoints) newJaegerHandler(writeData func(*http.Request, *jsonList) error) http.Handler {
	handle := endpoint(func(writer http.ResponseWriter, request *http.Request) error {
		stream := e.newStream(writer, request, jsonContentType)
		stream.WriteString(`{"data":[`)
		data := jsonList{stream: stream}
		err := writeData(request, &data)
		fmt.Fprintf(stream, `],"errors":null,"limit":0,"offset":0,"total":%d}`+"\n", data.count)
		return stream.finishResponse(err)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if failure := handle.runWithTimeout(writer, request, streamTimeout); failure != nil {
			entry := map[string]any{"code": failure.StatusCode, "msg": failure.Message}
			httpapi.WriteJSON(writer, failure.StatusCode, map[string]any{"data": nil, "errors": []any{entry}})
		}
	})
}

func (e endpoints) listJaegerServices(request *http.Request, data *jsonList) error {
	return e.writeJaegerNames(request, data, model.TermService, "")
}

func (e endpoints) listJaegerOperations(request *http.Request, data *jsonList) error {
	// Grafana does not escape a slash in a service name, so the name may span several path segments.
	service, found := strings.CutSuffix(request.PathValue("path"), "/operations")
	if !found {
		return newNotFoundError("expected the path /jaeger/api/services/SERVICE/operations")
	}
	return e.writeJaegerNames(request, data, model.TermOperation, service+model.TermSeparator)
}

func (e endpoints) writeJaegerNames(request *http.Request, data *jsonList, kind model.TermKind, prefix string) error {
	list, err := e.listTermSuffixes(request, kind, prefix)
	for _, name := range list.Values {
		data.startElement().writeJSON("", name)
	}
	return err
}

func (e endpoints) getJaegerTrace(request *http.Request, data *jsonList) error {
	return e.visitTrace(request, data.startElement().writeJaegerTrace)
}

func (e endpoints) searchJaegerTraces(request *http.Request, data *jsonList) error {
	parameters, err := convertJaegerParameters(request.URL.Query())
	if err != nil {
		return err
	}
	query, err := e.buildIndexedQuery(parameters)
	if err != nil {
		return err
	}
	result, err := e.findMatches(request.Context(), query, buildSpanFilter(query, parameters))
	if result.resumeAfter != nil { // The protocol has no page token.
		err = newSearchTimeoutError(*result.resumeAfter)
	}
	ids := make([]model.TraceID, len(result.matches))
	for index, match := range result.matches {
		ids[index] = match.header.TraceID
	}
	if auditTraces(request, describeSearch(parameters), ids); err != nil {
		return err
	}
	return e.forEachTrace(request.Context(), ids, func(trace *client.Trace, spans *assembly.Assembler) error {
		if trace == nil { // It was deleted or expired after the search.
			return nil
		}
		return data.startElement().writeJaegerTrace(trace, spans)
	})
}

// writeJaegerTrace repeats the warnings on the root spans, or else on the last span, because Grafana shows only the
// warnings of spans.
func (s *responseStream) writeJaegerTrace(trace *client.Trace, spans *assembly.Assembler) error {
	s.writeJSON(`{"traceID":`, trace.TraceID)
	s.WriteString(`,"spans":[`)
	converter, list, warnings := jaegerjson.NewConverter(), jsonList{stream: s}, describeIncompleteness(trace)
	remainingCount, hasRoot := 0, false
	for _, host := range trace.Hosts {
		remainingCount += host.SpanCount
	}
	err := s.convertForViewer(trace, spans, func(traces ptrace.Traces) error {
		return converter.ForEachSpan(traces, func(span *jaegerjson.Span, isRoot bool) {
			remainingCount--
			if hasRoot = hasRoot || isRoot; isRoot || remainingCount == 0 && !hasRoot {
				span.Warnings = warnings
			}
			list.startElement().writeJSON("", span)
		})
	})
	s.writeJSON(`],"processes":`, converter.Processes)
	s.writeJSON(`,"warnings":`, warnings)
	s.WriteString("}")
	return err
}

// convertJaegerParameters maps Jaeger's search parameters to those of GET /api/v1/traces.
func convertJaegerParameters(jaeger url.Values) (url.Values, error) {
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
				return nil, newInvalidError("parameter %s=%q: expected Unix microseconds", jaegerName, text)
			}
			parameters.Set(name, time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano))
		}
	}
	var tags map[string]string
	if text := jaeger.Get("tags"); text != "" && json.Unmarshal([]byte(text), &tags) != nil {
		return nil, newInvalidError("parameter tags=%q: expected a JSON object of strings", text)
	}
	for key, value := range tags {
		addJaegerTag(parameters, key, value)
	}
	for _, tag := range jaeger["tag"] {
		key, value, _ := strings.Cut(tag, ":")
		addJaegerTag(parameters, key, value)
	}
	return parameters, nil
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
