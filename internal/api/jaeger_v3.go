package api

import (
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

// This file serves the HTTP form of Jaeger's api_v3, and the dependency graph.

// jaegerV3Endpoint writes an error in the envelope of api_v3.
type jaegerV3Endpoint endpoint

func (handle jaegerV3Endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if failure := endpoint(handle).runWithTimeout(writer, request, streamTimeout); failure != nil {
		httpapi.WriteJSON(writer, failure.StatusCode, map[string]any{"error": map[string]any{"httpCode": failure.StatusCode, "message": failure.Message}})
	}
}

func (e endpoints) listJaegerV3Services(writer http.ResponseWriter, request *http.Request) error {
	return e.writeTermList(writer, request, "services", model.TermService, "")
}

// listJaegerV3Operations lists entry spans, whose kind the headers do not record.
func (e endpoints) listJaegerV3Operations(writer http.ResponseWriter, request *http.Request) error {
	list, err := e.listTermSuffixes(request, model.TermOperation, request.URL.Query().Get("service")+model.TermSeparator)
	if err != nil {
		return err
	}
	operations := make([]map[string]string, len(list.Values))
	for index, name := range list.Values {
		operations[index] = map[string]string{"name": name, "spanKind": "unspecified"}
	}
	httpapi.WriteJSON(writer, http.StatusOK, map[string]any{"operations": operations, "truncated": list.Truncated})
	return nil
}

func getJaegerV3Capabilities(writer http.ResponseWriter, _ *http.Request) error {
	httpapi.WriteJSON(writer, http.StatusOK, map[string]any{"search": map[string]bool{"sameSpanConjunction": true, "withoutServiceName": true}})
	return nil
}

// applyV3Parameter takes a parameter of /api/v3/traces, in either of its spellings.
func (s *jaegerSearch) applyV3Parameter(name, value string) error {
	switch name {
	case "query.serviceName", "query.service_name":
		s.setService(value)
	case "query.operationName", "query.operation_name":
		s.setOperation(value)
	case "query.durationMin", "query.duration_min":
		return s.applyParameter("minDuration", value)
	case "query.durationMax", "query.duration_max":
		return s.applyParameter("maxDuration", value)
	case "query.searchDepth", "query.search_depth", "query.num_traces":
		return s.setLimit(value)
	case "query.startTimeMin", "query.start_time_min", "query.startTimeMax", "query.start_time_max":
		bound, err := parseTime(value)
		s.setTime(name == "query.startTimeMin" || name == "query.start_time_min", bound)
		return err
	case "query.attributes":
		return s.addTags(value)
	case "query.rawTraces", "query.raw_traces": // No clock is adjusted anyway.
	default:
		return errors.New("unknown or unsupported parameter")
	}
	return nil
}

func buildJaegerV3Search(request *http.Request) (*jaegerSearch, error) {
	parameters, err := parseParameters(request)
	if err != nil {
		return nil, err
	}
	return buildJaegerSearch(parameters, nil, (*jaegerSearch).applyV3Parameter)
}

// writeJaegerV3Traces writes one TracesData message with the traces that forEachTrace yields.
func (e endpoints) writeJaegerV3Traces(writer http.ResponseWriter, request *http.Request, forEachTrace func(traceVisitor) error) error {
	stream := e.newStream(writer, request, jsonContentType)
	stream.WriteString(`{"result":{"resourceSpans":[`)
	resources := jsonList{stream: stream}
	err := forEachTrace(func(trace *client.Trace, spans *assembly.Assembler) error {
		if trace == nil { // It was deleted or expired after the search.
			return nil
		}
		return stream.convertForViewer(trace, spans, func(traces ptrace.Traces) error {
			removeInvalidLinks(traces)
			document, err := new(ptrace.JSONMarshaler).MarshalTraces(traces)
			if err == nil {
				resources.startElement().Write(extractResourceSpans(document))
			}
			return err
		})
	})
	stream.WriteString("]}}\n")
	return stream.finishResponse(err)
}

// removeInvalidLinks drops the links that lack an ID, for which the Jaeger UI refuses the whole trace.
func removeInvalidLinks(traces ptrace.Traces) {
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				span.Links().RemoveIf(func(link ptrace.SpanLink) bool { return link.TraceID().IsEmpty() || link.SpanID().IsEmpty() })
			}
		}
	}
}

func (e endpoints) getJaegerV3Trace(writer http.ResponseWriter, request *http.Request) error {
	return e.writeJaegerV3Traces(writer, request, func(visit traceVisitor) error { return e.visitTrace(request, visit) })
}

func (e endpoints) searchJaegerV3Traces(writer http.ResponseWriter, request *http.Request) error {
	search, err := buildJaegerV3Search(request)
	if err != nil {
		return err
	}
	_, ids, err := e.findJaegerMatches(request, search)
	if err != nil {
		return err
	}
	if len(ids) == 0 {
		return newNotFoundError("No traces found") // Clients expect this status and text from Jaeger.
	}
	return e.writeJaegerV3Traces(writer, request, func(visit traceVisitor) error { return e.forEachTrace(request, ids, visit) })
}

// jaegerSummary is TraceSummary of api_v3.
type jaegerSummary struct {
	TraceID           model.TraceID       `json:"traceId"`
	RootServiceName   string              `json:"rootServiceName"`
	RootOperationName string              `json:"rootOperationName"`
	StartUnixNano     uint64              `json:"minStartTimeUnixNano,string"`
	EndUnixNano       uint64              `json:"maxEndTimeUnixNano,string"`
	SpanCount         int                 `json:"spanCount"`
	ErrorSpanCount    int                 `json:"errorSpanCount"`
	OrphanSpanCount   int                 `json:"orphanSpanCount"`
	Services          []jaegerServiceSize `json:"services"`
}

type jaegerServiceSize struct {
	Name           string `json:"name"`
	SpanCount      int    `json:"spanCount"`
	ErrorSpanCount int    `json:"errorSpanCount"`
}

func (e endpoints) searchJaegerSummaries(writer http.ResponseWriter, request *http.Request) error {
	search, err := buildJaegerV3Search(request)
	if err != nil {
		return err
	}
	search.request.CountsSpans = true
	if traces := &search.request.Traces; len(search.request.Queries) == 0 { // Only a query reads the spans to count.
		search.request.Queries = []string{query.EverySpan}
		traces.From, traces.To = time.Time{}, time.Time{}
	}
	matches, _, err := e.findJaegerMatches(request, search)
	if err != nil {
		return err
	}
	summaries := make([]jaegerSummary, len(matches))
	for index, match := range matches {
		summary := &summaries[index]
		*summary = jaegerSummary{
			TraceID: match.Summary.TraceID, RootServiceName: match.Summary.RootService, RootOperationName: match.Summary.RootName,
			StartUnixNano: match.Interval.StartUnixNano, EndUnixNano: match.Interval.EndUnixNano, OrphanSpanCount: match.OrphanCount,
		}
		for _, service := range match.Services {
			summary.SpanCount += service.SpanCount
			summary.ErrorSpanCount += service.ErrorCount
			summary.Services = append(summary.Services, jaegerServiceSize{service.Name, service.SpanCount, service.ErrorCount})
		}
	}
	httpapi.WriteJSON(writer, http.StatusOK, map[string]any{"summaries": summaries})
	return nil
}

// listJaegerDependencies takes endTs and lookback in milliseconds. A link that is estimated from a sample says so in its source.
func (e endpoints) listJaegerDependencies(request *http.Request, data *jsonList) error {
	const defaultLookback = 24 * time.Hour
	milliseconds := map[string]int64{"endTs": time.Now().UnixMilli(), "lookback": defaultLookback.Milliseconds()}
	for name := range milliseconds {
		if text := request.URL.Query().Get(name); text != "" {
			value, err := strconv.ParseUint(text, 10, 43) // That reaches the year 2248.
			if err != nil {
				return newInvalidError("parameter %s=%q: expected milliseconds", name, text)
			}
			milliseconds[name] = int64(value)
		}
	}
	filter := query.Filter{Queries: []string{"{}"}, SpanFrom: time.UnixMilli(milliseconds["endTs"] - milliseconds["lookback"]), SpanTo: time.UnixMilli(milliseconds["endTs"])}
	calls, err := query.ListCalls(request.Context(), e.Backend, filter, defaultAggregationTime)
	source := "retrace"
	if calls.IsPartial {
		source = "retrace: sample"
	}
	service := request.URL.Query().Get("service")
	for _, call := range calls.Items {
		if service == "" || service == call.Parent || service == call.Child {
			data.startElement().writeJSON("", map[string]any{"parent": call.Parent, "child": call.Child, "callCount": math.Round(call.Count), "source": source})
		}
	}
	return err
}
