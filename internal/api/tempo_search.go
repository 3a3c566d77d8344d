package api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// This file serves the search, tag and metrics endpoints of Tempo's HTTP API, as its public documentation describes them. The
// responses are protobuf JSON, whose decoders may refuse unknown fields, so a partial result is marked only with Tempo's own.

const (
	defaultTempoLimit    = 20
	maxTempoSpanCount    = 100
	defaultTempoTagLimit = 1000
	// tempoTagTime is short, because the query editor asks for tags while the user types.
	tempoTagTime = 500 * time.Millisecond
)

// tempoScopes has the names of the scopes of attributes, in the order of a response.
var tempoScopes = []struct {
	name string
	kind traceql.FieldKind
}{
	{"resource", traceql.FieldResourceAttribute}, {"span", traceql.FieldSpanAttribute}, {"event", traceql.FieldEventAttribute},
	{"link", traceql.FieldLinkAttribute}, {"instrumentation", traceql.FieldScopeAttribute},
}

var tempoTypeNames = map[traceql.Type]string{
	traceql.TypeString: "string", traceql.TypeBool: "bool", traceql.TypeInteger: "int", traceql.TypeFloat: "float",
	traceql.TypeDuration: "duration", traceql.TypeStatus: "keyword", traceql.TypeKind: "keyword",
}

// tempoEndpoint writes an error as plain text, which Grafana shows to the user.
type tempoEndpoint func(*http.Request, url.Values) (response any, err error)

func (handle tempoEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	failure := endpoint(func(writer http.ResponseWriter, request *http.Request) error {
		parameters, err := parseParameters(request)
		if err != nil {
			return err
		}
		httpapi.SetAuditObject(request, describeSearch(url.Values{"q": parameters["q"]}))
		response, err := handle(request, parameters)
		if err == nil {
			httpapi.WriteJSON(writer, http.StatusOK, response)
		}
		return err
	}).runWithTimeout(writer, request, requestTimeout)
	if failure != nil {
		http.Error(writer, failure.Message, failure.StatusCode)
	}
}

// parseTempoTime takes Unix seconds, Unix nanoseconds or RFC 3339.
func parseTempoTime(text string) (time.Time, error) {
	const maxSecondsDigits = 10
	integer, err := strconv.ParseInt(text, 10, 64)
	switch {
	case err == nil && len(text) > maxSecondsDigits:
		return time.Unix(0, integer), nil
	case err == nil:
		return time.Unix(integer, 0), nil
	}
	instant, err := parseTime(text)
	if err != nil {
		return instant, errors.New("expected Unix seconds, Unix nanoseconds or an RFC 3339 time")
	}
	return instant, nil
}

// parseTempoFilter reads q, start and end. Grafana sends 0 for a bound that it does not have.
func parseTempoFilter(parameters url.Values, needsMetric bool) (filter query.Filter, err error) {
	filter.Queries = []string{cmp.Or(getParameter(parameters, "q"), getParameter(parameters, "query"), "{}")}
	if _, err := parseTraceQL(filter.Queries[0], needsMetric); err != nil {
		return filter, err
	}
	maps.DeleteFunc(parameters, func(name string, values []string) bool { return (name == "start" || name == "end") && values[0] == "0" })
	filter.SpanFrom, filter.SpanTo, err = parseSpanRange(parameters, "start", "end", parseTempoTime)
	return filter, err
}

// parseTempoCount gives defaultCount for 0, and lowers a higher count to maxCount.
func parseTempoCount(parameters url.Values, name string, defaultCount, maxCount int) (int, error) {
	text := getParameter(parameters, name)
	count, err := strconv.Atoi(cmp.Or(text, "0"))
	if err != nil || count < 0 {
		return 0, newInvalidError("parameter %s=%q: expected a positive integer", name, text)
	}
	return min(cmp.Or(count, defaultCount), maxCount), nil
}

// describeTempoJobs returns SearchMetrics in which one of two jobs is unfinished if the result is partial.
func describeTempoJobs(isPartial bool, traceCount int) map[string]any {
	completedCount := 2
	if isPartial {
		completedCount = 1
	}
	return map[string]any{"totalJobs": 2, "completedJobs": completedCount, "inspectedTraces": traceCount}
}

func buildTempoSearch(parameters url.Values) (search query.SearchRequest, err error) {
	if getParameter(parameters, "tags") != "" {
		return search, newInvalidError("the parameter tags is not supported: use TraceQL in q")
	}
	search = query.SearchRequest{CountsSpans: true, Timeout: defaultSearchTime}
	if search.Filter, err = parseTempoFilter(parameters, false); err != nil {
		return search, err
	}
	if !parameters.Has("start") {
		search.SpanFrom = time.Time{}
	}
	for name, target := range map[string]*time.Duration{"minDuration": &search.Traces.MinDuration, "maxDuration": &search.Traces.MaxDuration} {
		if text := getParameter(parameters, name); text != "" {
			if *target, err = client.ParseDuration(text); err != nil {
				return search, newInvalidError("parameter %s=%q: %v", name, text, err)
			}
		}
	}
	if search.Traces.Limit, err = parseTempoCount(parameters, "limit", defaultTempoLimit, math.MaxInt); search.Traces.Limit > maxPageSize {
		return search, newInvalidError("parameter limit=%d: expected at most %d", search.Traces.Limit, maxPageSize)
	} else if err != nil {
		return search, err
	}
	search.ShownSpanCount, err = parseTempoCount(parameters, "spss", shownSpanCount, maxTempoSpanCount)
	return search, err
}

// searchTempoTraces fails if the search times out, because Grafana would show the part as the whole.
func (e endpoints) searchTempoTraces(request *http.Request, parameters url.Values) (any, error) {
	search, err := buildTempoSearch(parameters)
	if err != nil {
		return nil, err
	}
	result, err := e.findMatches(request.Context(), search)
	if result.TimedOutAt != nil {
		return nil, newSearchTimeoutError(search.Timeout, *result.TimedOutAt)
	}
	traces := make([]any, len(result.Matches))
	for index, match := range result.Matches {
		traces[index] = convertTempoMatch(&match)
	}
	return map[string]any{"traces": traces, "metrics": describeTempoJobs(false, len(traces))}, err
}

func convertTempoMatch(match *query.Match) map[string]any {
	var spans []any
	for _, span := range match.Summary.MatchedSpans {
		attributes := []any{convertTempoText("service.name", span.Service)}
		for _, name := range slices.Sorted(maps.Keys(span.Attributes)) {
			if field, err := traceql.ParseField(name); err == nil && field.Kind != traceql.FieldService {
				attributes = append(attributes, convertTempoText(cmp.Or(field.Key, name), span.Attributes[name]))
			}
		}
		spans = append(spans, map[string]any{
			"spanID": span.SpanID, "name": span.Name, "attributes": attributes,
			"startTimeUnixNano": strconv.FormatUint(uint64(span.Start.UnixMicro())*1000, 10), "durationNanos": strconv.FormatFloat(span.DurationMS*1e6, 'f', 0, 64),
		})
	}
	services := make(map[string]any)
	for _, service := range match.Services {
		services[service.Name] = map[string]int{"spanCount": service.SpanCount, "errorCount": service.ErrorCount}
	}
	spanSet := map[string]any{"spans": spans, "matched": match.Summary.MatchedSpanCount}
	return map[string]any{
		"traceID": match.Summary.TraceID, "rootServiceName": match.Summary.RootService, "rootTraceName": match.Summary.RootName,
		"startTimeUnixNano": strconv.FormatUint(cmp.Or(match.Interval.StartUnixNano, uint64(match.Summary.AcceptedAt.UnixNano())), 10),
		"durationMs":        uint32(min(match.Summary.DurationMS, math.MaxUint32)),
		"spanSet":           spanSet, "spanSets": []any{spanSet}, "serviceStats": services,
	}
}

func convertTempoText(key, value string) map[string]any {
	return map[string]any{"key": key, "value": map[string]string{"stringValue": value}}
}

// parseTempoTagFilter ignores a query that does not parse, because the editor sends what the user has typed so far.
func parseTempoTagFilter(parameters url.Values) (filter query.Filter, limit int, err error) {
	if _, err := parseTraceQL(getParameter(parameters, "q"), false); err != nil {
		parameters.Del("q")
	}
	if filter, err = parseTempoFilter(parameters, false); err != nil {
		return filter, 0, err
	}
	if !parameters.Has("start") { // The editor should not be empty on a quiet cluster.
		filter.SpanFrom = filter.SpanTo.Add(-24 * time.Hour)
	}
	limit, err = parseTempoCount(parameters, "limit", defaultTempoTagLimit, math.MaxInt)
	return filter, limit, err
}

// describeTempoTagJobs returns MetadataMetrics.
func describeTempoTagJobs(isPartial bool) map[string]any {
	metrics := describeTempoJobs(isPartial, 0)
	delete(metrics, "inspectedTraces")
	return metrics
}

func (e endpoints) listTempoTags(request *http.Request, parameters url.Values) (any, error) {
	filter, limit, err := parseTempoTagFilter(parameters)
	if err != nil {
		return nil, err
	}
	keys, err := query.ListKeys(request.Context(), e.Backend, filter, tempoTagTime)
	tagsByScope := map[string][]string{"resource": {"retrace.host", "retrace.trigger", "retrace.status", "retrace.gap"}}
	for _, scope := range tempoScopes {
		for _, field := range keys.Items {
			if field.Kind == scope.kind && !slices.Contains(tagsByScope["resource"][:4], field.Key) {
				tagsByScope[scope.name] = append(tagsByScope[scope.name], field.Key)
			}
		}
	}
	tagsByScope["intrinsic"] = traceql.ListIntrinsicNames()
	scopes, requested := []any{}, getParameter(parameters, "scope")
	for _, name := range slices.Sorted(maps.Keys(tagsByScope)) {
		if tags := tagsByScope[name]; requested == name || requested == "" || requested == "all" || requested == "none" {
			keys.IsPartial = keys.IsPartial || len(tags) > limit
			scopes = append(scopes, map[string]any{"name": name, "tags": tags[:min(len(tags), limit)]})
		}
	}
	return map[string]any{"scopes": scopes, "metrics": describeTempoTagJobs(keys.IsPartial)}, err
}

func (e endpoints) listTempoTagValues(request *http.Request, parameters url.Values) (any, error) {
	name, found := strings.CutSuffix(request.PathValue("path"), "/values")
	if !found {
		return nil, newNotFoundError("expected the path /tempo/api/v2/search/tag/NAME/values")
	}
	field, err := traceql.ParseField(name)
	if err != nil {
		return nil, newInvalidError("tag %q: %v", name, err)
	}
	filter, limit, err := parseTempoTagFilter(parameters)
	if err != nil {
		return nil, err
	}
	list, err := e.listFieldValues(request, filter, field)
	values := []any{}
	for _, value := range list.Items[:min(len(list.Items), limit)] {
		values = append(values, map[string]string{"type": tempoTypeNames[value.Type], "value": value.Text})
	}
	return map[string]any{"tagValues": values, "metrics": describeTempoTagJobs(list.IsPartial || len(list.Items) > limit)}, err
}

// listFieldValues takes all services and trigger names from the stored headers, where a sample would lack the rare ones.
func (e endpoints) listFieldValues(request *http.Request, filter query.Filter, field traceql.Field) (list query.List[query.TypedText], err error) {
	kind, isInHeaders := map[traceql.FieldKind]model.TermKind{traceql.FieldService: model.TermService, traceql.FieldTrigger: model.TermTrigger}[field.Kind]
	if !isInHeaders || strings.ReplaceAll(filter.Queries[0], " ", "") != "{}" {
		return query.ListValues(request.Context(), e.Backend, filter, field, tempoTagTime)
	}
	terms, err := e.Backend.ListTerms(request.Context(), kind, "")
	list.IsPartial = terms.Truncated
	for _, value := range terms.Values {
		list.Items = append(list.Items, query.TypedText{Type: traceql.TypeString, Text: value})
	}
	return list, err
}

// computeTempoMetrics uses one step for the whole range if isInstant is set.
func (e endpoints) computeTempoMetrics(request *http.Request, parameters url.Values, isInstant bool) (*client.Metrics, error) {
	filter, err := parseTempoFilter(parameters, true)
	if err != nil {
		return nil, err
	}
	if text := getParameter(parameters, "since"); text != "" && !parameters.Has("start") {
		since, err := client.ParseDuration(text)
		if err != nil || since < time.Second {
			return nil, newInvalidError("parameter since=%q: expected a duration of at least 1s", text)
		}
		filter.SpanFrom = filter.SpanTo.Add(-since.Truncate(time.Microsecond))
	}
	step := filter.SpanTo.Sub(filter.SpanFrom)
	if !isInstant {
		text := getParameter(parameters, "step")
		if _, err := strconv.ParseFloat(text, 64); err == nil {
			text += "s"
		}
		if step, err = selectStep(text, step); err != nil {
			return nil, err
		}
	}
	return query.ComputeMetrics(request.Context(), e.Backend, query.MetricsRequest{Filter: filter, Step: step, Timeout: defaultAggregationTime})
}

// describeTempoMetrics returns a response whose series have the members that addValues sets. An estimate is PARTIAL.
func describeTempoMetrics(metrics *client.Metrics, addValues func(series client.Series, converted map[string]any)) map[string]any {
	allSeries := make([]any, len(metrics.Series))
	for index, series := range metrics.Series {
		labels := []any{}
		for _, name := range slices.Sorted(maps.Keys(series.Labels)) {
			if name == query.QuantileLabel || name == query.BucketLabel {
				number, _ := strconv.ParseFloat(series.Labels[name], 64)
				labels = append(labels, map[string]any{"key": name, "value": map[string]float64{"doubleValue": number}})
			} else {
				labels = append(labels, convertTempoText(name, series.Labels[name]))
			}
		}
		converted := map[string]any{"labels": labels}
		addValues(series, converted)
		allSeries[index] = converted
	}
	response := map[string]any{"series": allSeries, "metrics": describeTempoJobs(metrics.Sample.IsSampled, metrics.Sample.TracesRead)}
	if metrics.Sample.IsSampled {
		response["status"] = "PARTIAL"
		response["message"] = fmt.Sprintf("estimated from a uniform sample of %d of about %d traces", metrics.Sample.TracesRead, metrics.Sample.CandidateTraces)
	} else if metrics.Sample.DeferredTraces > 0 {
		response["status"] = "PARTIAL"
		response["message"] = fmt.Sprintf("%d deferred traces are not collected yet", metrics.Sample.DeferredTraces)
	}
	return response
}

func (e endpoints) getTempoMetricsRange(request *http.Request, parameters url.Values) (any, error) {
	metrics, err := e.computeTempoMetrics(request, parameters, false)
	if err != nil {
		return nil, err
	}
	return describeTempoMetrics(metrics, func(series client.Series, converted map[string]any) {
		samples := make([]any, len(series.Points))
		for index, point := range series.Points {
			samples[index] = map[string]any{"timestampMs": strconv.FormatInt(point.Time.UnixMilli(), 10), "value": point.Value}
		}
		converted["samples"] = samples
	}), nil
}

func (e endpoints) getTempoMetricsInstant(request *http.Request, parameters url.Values) (any, error) {
	metrics, err := e.computeTempoMetrics(request, parameters, true)
	if err != nil {
		return nil, err
	}
	return describeTempoMetrics(metrics, func(series client.Series, converted map[string]any) { converted["value"] = series.Total.Value }), nil
}
