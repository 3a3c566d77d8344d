package api

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/query"
)

const (
	// defaultAggregationTime keeps the answer to an on-call engineer within 2 s. What was not read by then is estimated.
	defaultAggregationTime = 1500 * time.Millisecond
	defaultRange           = 15 * time.Minute
	defaultCompareLimit    = 20
	// preferredStepCount is the least that a default step gives, unless the step is a second.
	preferredStepCount = 50
)

// roundSteps are the default steps.
var roundSteps = []time.Duration{
	time.Second, 2 * time.Second, 5 * time.Second, 15 * time.Second, 30 * time.Second, time.Minute, 2 * time.Minute, 5 * time.Minute, 15 * time.Minute,
	30 * time.Minute, time.Hour, 3 * time.Hour, 12 * time.Hour, 24 * time.Hour,
}

// aggregation holds the parameters that metrics, comparisons and overviews share.
type aggregation struct {
	parameters url.Values
	queries    []string
	from, to   time.Time
	readTime   time.Duration
}

// parseAggregation also accepts the parameters of the endpoint's own, optionNames.
func parseAggregation(request *http.Request, needsMetric bool, optionNames ...string) (parsed aggregation, err error) {
	parameters, err := parseParameters(request)
	if err != nil {
		return parsed, err
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(append(optionNames, "q", "from", "to", "read_time"), name) {
			return parsed, newInvalidError("parameter %s: unknown parameter", name)
		}
		if err := checkValueCount(name, parameters[name]); err != nil {
			return parsed, err
		}
	}
	parsed.parameters = parameters
	if parsed.queries, err = parseQueries(parameters, needsMetric); err != nil {
		return parsed, err
	}
	httpapi.SetAuditObject(request, describeSearch(parameters))
	if parsed.from, parsed.to, err = parseSpanRange(parameters, "from", "to", parseTime); err != nil {
		return parsed, err
	}
	parsed.readTime, err = parseReadTime(parameters, defaultAggregationTime)
	return parsed, err
}

// buildSpanFilter applies the range to the start of the selected spans.
func (a *aggregation) buildSpanFilter() (query.Filter, error) {
	if len(a.queries) == 0 {
		return query.Filter{}, newInvalidError("the parameter q is required")
	}
	return query.Filter{Queries: a.queries, SpanFrom: a.from, SpanTo: a.to}, nil
}

func (a *aggregation) selectStep() (time.Duration, error) {
	return selectStep(getParameter(a.parameters, "step"), a.to.Sub(a.from))
}

// parseSpanRange returns a range in whole microseconds. By default it ends with the current second, and lasts defaultRange.
func parseSpanRange(parameters url.Values, fromName, toName string, parse func(string) (time.Time, error)) (from, to time.Time, err error) {
	parseBound := func(name string, defaultTime time.Time) (time.Time, error) {
		text := getParameter(parameters, name)
		if text == "" {
			return defaultTime, nil
		}
		bound, err := parse(text)
		if err == nil && (bound.Year() < 1970 || bound.Year() > 2200) {
			return bound, newInvalidError("parameter %s=%q: expected a year from 1970 to 2200", name, text)
		}
		if err != nil {
			return bound, newInvalidError("parameter %s=%q: %v", name, text, err)
		}
		return bound.Truncate(time.Microsecond), nil
	}
	if to, err = parseBound(toName, time.Now().Truncate(time.Second).Add(time.Second)); err != nil {
		return from, to, err
	}
	if from, err = parseBound(fromName, to.Add(-defaultRange)); err == nil && !from.Before(to) {
		err = newInvalidError("%s=%s is not before %s=%s", fromName, from.Format(time.RFC3339), toName, to.Format(time.RFC3339))
	}
	return from, to, err
}

// selectStep parses text, which may be empty.
func selectStep(text string, length time.Duration) (step time.Duration, err error) {
	if text == "" {
		step = roundSteps[0]
		for _, round := range roundSteps {
			if length/round >= preferredStepCount {
				step = round
			}
		}
		return max(step, (length/query.MaxStepCount + time.Second).Truncate(time.Second)), nil
	}
	if step, err = client.ParseDuration(text); err != nil || step < time.Millisecond {
		return 0, newInvalidError("parameter step=%q: expected a duration of at least 1ms, such as 15s", text)
	}
	if (length-1)/step >= query.MaxStepCount {
		return 0, newInvalidError("parameter step=%q: the range of %s has more than %d steps", text, length, query.MaxStepCount)
	}
	return step.Truncate(time.Microsecond), nil
}

func (e endpoints) getMetrics(writer http.ResponseWriter, request *http.Request) error {
	parsed, err := parseAggregation(request, true, "step")
	if err != nil {
		return err
	}
	filter, filterErr := parsed.buildSpanFilter()
	step, stepErr := parsed.selectStep()
	if err := cmp.Or(filterErr, stepErr); err != nil {
		return err
	}
	metrics, err := query.ComputeMetrics(request.Context(), e.Backend, query.MetricsRequest{Filter: filter, Step: step, Timeout: parsed.readTime})
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, metrics)
	}
	return err
}

func (e endpoints) getOverview(writer http.ResponseWriter, request *http.Request) error {
	parsed, err := parseAggregation(request, false, "step")
	if err != nil {
		return err
	}
	step, err := parsed.selectStep()
	if err != nil {
		return err
	}
	filter := query.Filter{Queries: parsed.queries, Traces: model.Query{From: parsed.from, To: parsed.to}}
	overview, err := query.ComputeOverview(request.Context(), e.Backend, query.OverviewRequest{Filter: filter, Step: step, Timeout: parsed.readTime})
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, overview)
	}
	return err
}

func (e endpoints) compareSpans(writer http.ResponseWriter, request *http.Request) error {
	parsed, err := parseAggregation(request, false, "limit", "triggered_from", "triggered_to")
	if err != nil {
		return err
	}
	compared := query.CompareRequest{Limit: defaultCompareLimit, Timeout: parsed.readTime}
	if compared.Filter, err = parsed.buildSpanFilter(); err != nil {
		return err
	}
	if text := getParameter(parsed.parameters, "limit"); text != "" {
		if compared.Limit, err = strconv.Atoi(text); err != nil || compared.Limit < 1 || compared.Limit > maxPageSize {
			return newInvalidError("parameter limit=%q: expected an integer from 1 to %d", text, maxPageSize)
		}
	}
	if getParameter(parsed.parameters, "triggered_from") != "" || getParameter(parsed.parameters, "triggered_to") != "" {
		if compared.TriggeredFrom, compared.TriggeredTo, err = parseSpanRange(parsed.parameters, "triggered_from", "triggered_to", parseTime); err != nil {
			return err
		}
	}
	comparison, err := query.Compare(request.Context(), e.Backend, compared)
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, comparison)
	}
	return err
}
