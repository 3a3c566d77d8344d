package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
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

const possibleMatchWarning = "Possible match: this trace has more distinct values than are indexed, so it may lack the operation or a tag of the search."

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

// escapeJaegerService makes the service in a request for operations one path segment. Grafana does not escape it, and
// http.ServeMux would remove its empty and dot segments.
func escapeJaegerService(next http.Handler) http.Handler {
	const prefix, suffix = "/jaeger/api/services/", "/operations"
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		rest, hasPrefix := strings.CutPrefix(request.URL.Path, prefix)
		if service, hasSuffix := strings.CutSuffix(rest, suffix); hasPrefix && hasSuffix {
			request = request.Clone(request.Context())
			request.URL.RawPath = prefix + strings.ReplaceAll(url.PathEscape(service), ".", "%2E") + suffix
		}
		next.ServeHTTP(writer, request)
	})
}

func (e endpoints) listJaegerOperations(request *http.Request, data *jsonList) error {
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
	return e.visitTrace(request, func(trace *client.Trace, spans *assembly.Assembler) error {
		return data.startElement().writeJaegerTrace(trace, spans, describeIncompleteness(trace))
	})
}

func (e endpoints) searchJaegerTraces(request *http.Request, data *jsonList) error {
	parameters, err := convertJaegerParameters(request.URL.RawQuery)
	if err != nil {
		return err
	}
	query, err := e.buildIndexedQuery(parameters)
	if err != nil {
		return err
	}
	filter := buildSpanFilter(query, parameters)
	result, err := e.findMatches(request.Context(), query, filter)
	if result.resumeAfter != nil { // The protocol has no page token.
		err = newSearchTimeoutError(*result.resumeAfter)
	}
	ids := make([]model.TraceID, len(result.matches))
	for index, match := range result.matches {
		ids[index] = match.header.TraceID
	}
	var possibleIDs []model.TraceID
	if err == nil && len(ids) < query.Limit {
		if filter != nil {
			query = buildCandidateQuery(query)
		}
		possibleIDs, err = e.findPossibleMatches(request.Context(), query, result.matches)
		ids = append(ids, possibleIDs[:min(len(possibleIDs), query.Limit-len(ids))]...)
	}
	if auditTraces(request, describeSearch(parameters), ids); err != nil {
		return err
	}
	writeTrace := func(trace *client.Trace, spans *assembly.Assembler, warnings []string) error {
		if slices.Contains(possibleIDs, trace.TraceID) {
			warnings = slices.Insert(warnings, 0, possibleMatchWarning)
		}
		previousLength := data.stream.Len()
		err := data.startElement().writeJaegerTrace(trace, spans, warnings)
		if _, isRefused := errors.AsType[*model.TraceMemoryError](err); isRefused { // No part of the trace was flushed.
			data.stream.Truncate(previousLength)
			data.count--
		}
		return err
	}
	for {
		err := e.forEachTrace(request.Context(), ids, func(trace *client.Trace, spans *assembly.Assembler) error {
			if trace == nil { // It was deleted or expired after the search.
				return nil
			}
			return writeTrace(trace, spans, describeIncompleteness(trace))
		})
		refusal, isRefused := errors.AsType[*model.TraceMemoryError](err)
		if !isRefused {
			return err
		}
		warning := "The spans of this trace are not shown: " + refusal.Cause.Error() + "."
		if err := writeTrace(describeUnreadTrace(refusal.TraceID, result.matches), new(assembly.Assembler), []string{warning}); err != nil {
			return err
		}
		if ids = ids[slices.Index(ids, refusal.TraceID)+1:]; len(ids) == 0 {
			return nil
		}
	}
}

// describeUnreadTrace returns what the index has of a trace, which is only the ID unless it is one of matches.
func describeUnreadTrace(id model.TraceID, matches []match) *client.Trace {
	trace := &client.Trace{TraceID: id}
	if index := slices.IndexFunc(matches, func(listed match) bool { return listed.header.TraceID == id }); index >= 0 {
		summary := assembly.SummarizeTrace(&matches[index].header)
		trace.Status = summary.Status
		for _, name := range summary.TriggerNames {
			trace.Triggers = append(trace.Triggers, client.Trigger{Name: name, AcceptedAt: summary.AcceptedAt})
		}
	}
	return trace
}

// writeJaegerTrace repeats the warnings on the root spans, or else on the last span, because Grafana shows only the
// warnings of spans.
func (s *responseStream) writeJaegerTrace(trace *client.Trace, spans *assembly.Assembler, warnings []string) error {
	s.writeJSON(`{"traceID":`, trace.TraceID)
	s.WriteString(`,"spans":[`)
	converter, list := jaegerjson.NewConverter(), jsonList{stream: s}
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

// convertJaegerParameters maps Jaeger's search parameters to those of GET /api/v1/traces. Jaeger's names and values are literal.
func convertJaegerParameters(rawQuery string) (url.Values, error) {
	jaeger, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, newInvalidError("parse query string: %v", err)
	}
	parameters := url.Values{}
	for name, values := range jaeger {
		for _, value := range values {
			if value == "" {
				continue
			}
			if err := addJaegerParameter(parameters, name, value); err != nil {
				return nil, newInvalidError("parameter %s=%q: %v", name, value, err)
			}
		}
	}
	return parameters, nil
}

func addJaegerParameter(parameters url.Values, name, value string) error {
	switch name {
	case "service", "operation":
		parameters.Add(name, quoteValue(value))
	case "minDuration", "maxDuration":
		parameters.Add(strings.TrimSuffix(name, "Duration")+"_duration", value)
	case "limit":
		if value != "0" {
			parameters.Add(name, value)
		}
	case "start", "end":
		microseconds, err := strconv.ParseInt(value, 10, 64)
		if err != nil {
			return errors.New("expected Unix microseconds")
		}
		parameters.Add(map[string]string{"start": "from", "end": "to"}[name], time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano))
	case "tags":
		var tags map[string]string
		if json.Unmarshal([]byte(value), &tags) != nil {
			return errors.New("expected a JSON object of strings")
		}
		for key, text := range tags {
			addJaegerTag(parameters, key, text)
		}
	case "tag":
		key, text, _ := strings.Cut(value, ":")
		addJaegerTag(parameters, key, text)
	case "lookback", "prettyPrint", "raw": // They select no traces in Jaeger either.
	default:
		return errors.New("unknown parameter")
	}
	return nil
}

func addJaegerTag(parameters url.Values, key, value string) {
	switch key {
	case "error":
		parameters.Add("has_error", value)
	case "retrace.trigger":
		parameters.Add("trigger", quoteValue(value))
	case "retrace.status", "retrace.confirmed_loss":
		parameters.Add(strings.TrimPrefix(key, "retrace."), value)
	default:
		parameters.Add("attribute", quoteValue(key)+"="+quoteValue(value))
	}
}
