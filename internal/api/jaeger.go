package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/api/jaegerjson"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

var errTruncatedList = errors.New("the list has only the names of recent traces; a search finds the others too")

// newJaegerHandler wraps the elements that writeData appends, or its error, in the response envelope of Jaeger's query API.
func (e endpoints) newJaegerHandler(writeData func(*http.Request, *jsonList) error) http.Handler {
	handle := endpoint(func(writer http.ResponseWriter, request *http.Request) error {
		stream := e.newStream(writer, request, jsonContentType)
		stream.WriteString(`{"data":[`)
		data := jsonList{stream: stream}
		err := writeData(request, &data)
		var warnings []any
		if errors.Is(err, errTruncatedList) { // The envelope can have both data and errors.
			warnings = append(warnings, map[string]any{"code": http.StatusPartialContent, "msg": err.Error()})
			err = nil
		}
		stream.writeJSON(`],"errors":`, warnings)
		fmt.Fprintf(stream, `,"limit":0,"offset":0,"total":%d}`+"\n", data.count)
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
	if list.Truncated && err == nil {
		return errTruncatedList
	}
	return err
}

func (e endpoints) getJaegerTrace(request *http.Request, data *jsonList) error {
	return e.visitTrace(request, func(trace *client.Trace, spans *assembly.Assembler) error {
		return data.startElement().writeJaegerTrace(trace, spans, describeIncompleteness(trace))
	})
}

// findJaegerMatches fails if the search times out, because the protocol has no page token.
func (e endpoints) findJaegerMatches(request *http.Request, search *jaegerSearch) (matches []query.Match, ids []model.TraceID, err error) {
	result, err := e.findMatches(request.Context(), search.request)
	if result.TimedOutAt != nil {
		err = newSearchTimeoutError(search.request.Timeout, *result.TimedOutAt)
	}
	for _, match := range result.Matches {
		ids = append(ids, match.Summary.TraceID)
	}
	auditTraces(request, search.audited.Encode(), ids)
	return result.Matches, ids, err
}

func (e endpoints) searchJaegerTraces(request *http.Request, data *jsonList) error {
	parameters, err := parseParameters(request)
	if err != nil {
		return err
	}
	search, err := buildJaegerSearch(parameters, []string{"tag", "tags"}, (*jaegerSearch).applyParameter)
	if err != nil {
		return err
	}
	matches, ids, err := e.findJaegerMatches(request, search)
	if err != nil {
		return err
	}
	writeTrace := func(trace *client.Trace, spans *assembly.Assembler, warnings []string) error {
		previousLength := data.stream.Len()
		err := data.startElement().writeJaegerTrace(trace, spans, warnings)
		if _, isRefused := errors.AsType[*model.TraceMemoryError](err); isRefused { // No part of the trace was flushed.
			data.stream.Truncate(previousLength)
			data.count--
		}
		return err
	}
	for {
		err := e.forEachTrace(request, ids, func(trace *client.Trace, spans *assembly.Assembler) error {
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
		if err := writeTrace(describeUnreadTrace(refusal.TraceID, matches), new(assembly.Assembler), []string{warning}); err != nil {
			return err
		}
		if ids = ids[slices.Index(ids, refusal.TraceID)+1:]; len(ids) == 0 {
			return nil
		}
	}
}

// describeUnreadTrace returns what the index has of a trace, which is only the ID unless it is one of matches.
func describeUnreadTrace(id model.TraceID, matches []query.Match) *client.Trace {
	trace := &client.Trace{TraceID: id}
	if index := slices.IndexFunc(matches, func(listed query.Match) bool { return listed.Summary.TraceID == id }); index >= 0 {
		summary := matches[index].Summary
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
