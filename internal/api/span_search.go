package api

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// This file translates the search parameters that concern spans to TraceQL.

const (
	// defaultSearchTime is the time after which a search returns what it has.
	defaultSearchTime = 10 * time.Second
	// maxReadTime leaves a request the time to answer within requestTimeout.
	maxReadTime = 50 * time.Second
	// shownSpanCount is how many selected spans a search result lists.
	shownSpanCount = 3
)

// buildSearch returns the request for the parameters of GET /api/v1/traces. It has no Queries if the stored headers can answer it.
func buildSearch(parameters url.Values) (search query.SearchRequest, err error) {
	headerQuery, err := buildQuery(parameters)
	if err != nil {
		return search, err
	}
	search.Traces = headerQuery
	search.Traces.Terms = selectExactTerms(headerQuery.Terms)
	if search.Timeout, err = parseReadTime(parameters, defaultSearchTime); err != nil {
		return search, err
	}
	if search.Queries, err = parseQueries(parameters, false); err != nil {
		return search, err
	}
	if len(search.Queries) > 0 {
		search.ShownSpanCount = shownSpanCount
		search.UsesSpanDuration = headerQuery.SlowestFirst
	}
	addServiceQuery(&search, parameters)
	for _, attribute := range parameters["attribute"] {
		if key, text, found := strings.Cut(attribute, "="); found {
			search.Queries = append(search.Queries, "{ "+traceql.FormatAttributeEquality(parseValue(key), parseValue(text))+" }")
		}
	}
	if search.ShownSpanCount == 0 && !search.UsesSpanDuration {
		search.LostSpanQuery = &headerQuery
	}
	return search, nil
}

// selectExactTerms leaves out the kinds of which a header may lack some: attributes that were not declared when the trace was stored,
// and the attributes and operations beyond a host's limit.
func selectExactTerms(terms model.Terms) (exact model.Terms) {
	for kind, value := range terms.All() {
		if kind != model.TermAttribute && kind != model.TermOperation {
			exact = model.AppendTerm(exact, kind, value)
		}
	}
	return exact
}

// addServiceQuery moves the conditions on errors and durations from the trace to the spans of the first service, if there is one.
func addServiceQuery(search *query.SearchRequest, parameters url.Values) {
	traces := &search.Traces
	service, operation := getParameter(parameters, "service"), getParameter(parameters, "operation")
	hasError := traces.Terms.Contains(model.TermError, nil)
	usesDuration := hasError || traces.SlowestFirst || traces.MinDuration > 0 || traces.MaxDuration > 0
	if service == "" || operation == "" && !usesDuration {
		return
	}
	conditions := []string{formatNameEquality(traceql.FieldService, parseValue(service))}
	if operation != "" {
		conditions = append(conditions, formatNameEquality(traceql.FieldName, parseValue(operation)), traceql.Field{Kind: traceql.FieldEntry}.String())
	}
	if hasError {
		conditions = append(conditions, "status = error")
	}
	if traces.MinDuration > 0 {
		conditions = append(conditions, fmt.Sprintf("duration >= %dns", traces.MinDuration))
	}
	text := formatFilter(conditions)
	if traces.MaxDuration > 0 {
		text += fmt.Sprintf(" | max(duration) <= %dns", traces.MaxDuration)
	}
	traces.MinDuration = 0
	traces.MaxDuration = 0
	search.Queries = append(search.Queries, text)
	search.UsesSpanDuration = search.UsesSpanDuration || usesDuration
}

func formatFilter(conditions []string) string { return "{ " + strings.Join(conditions, " && ") + " }" }

// formatNameEquality also takes the shortened form that the lists of services and operations show, which stands for its start.
func formatNameEquality(kind traceql.FieldKind, name string) string {
	field := traceql.Field{Kind: kind}
	if start, isShortened := model.CutShortenedValue(name); isShortened {
		return traceql.FormatComparison(field, "=~", regexp.QuoteMeta(strings.ToValidUTF8(start, "\uFFFD"))+".*")
	}
	return traceql.FormatComparison(field, "=", name)
}

// parseQueries returns the values of q that are not empty. The first selects the spans, and each other one has to match the trace.
func parseQueries(parameters url.Values, needsMetric bool) (queries []string, err error) {
	for _, text := range parameters["q"] {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		if _, err := parseTraceQL(text, needsMetric && len(queries) == 0); err != nil {
			return nil, err
		}
		queries = append(queries, text)
	}
	return queries, nil
}

// parseTraceQL checks a user's query, which has to end with a metrics function exactly if needsMetric is set.
func parseTraceQL(text string, needsMetric bool) (*traceql.Query, error) {
	parsed, err := traceql.Parse(text)
	switch {
	case err != nil:
		return nil, newInvalidError("%v", err)
	case needsMetric && parsed.Metric == nil:
		return nil, newInvalidError("the query has no metrics function, expected one at its end, as in { status = error } | rate() by (resource.service.name)")
	case !needsMetric && parsed.Metric != nil:
		return nil, newInvalidError("the query ends with %s(), which only /api/v1/metrics and `retrace metrics` evaluate", parsed.Metric.Function)
	}
	return parsed, nil
}

func parseReadTime(parameters url.Values, defaultTime time.Duration) (time.Duration, error) {
	text := getParameter(parameters, "read_time")
	if text == "" {
		return defaultTime, nil
	}
	readTime, err := client.ParseDuration(text)
	if err != nil || readTime <= 0 || readTime > maxReadTime {
		return 0, newInvalidError("parameter read_time=%q: expected a positive duration of at most %s", text, maxReadTime)
	}
	return readTime, nil
}
