package api

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/client"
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

// aggregation holds the parameters that metrics and comparisons share.
type aggregation struct {
	filter   query.Filter
	readTime time.Duration
	option   string // The value of the endpoint's own parameter.
}

// parseAggregation accepts one parameter of the endpoint's own, optionName.
func parseAggregation(request *http.Request, needsMetric bool, optionName string) (parsed aggregation, err error) {
	parameters, err := parseParameters(request)
	if err != nil {
		return parsed, err
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains([]string{"q", "from", "to", "read_time", optionName}, name) {
			return parsed, newInvalidError("parameter %s: unknown parameter", name)
		}
		if count := len(parameters[name]); count > 1 {
			return parsed, newInvalidError("parameter %s has %d values, expected at most 1", name, count)
		}
	}
	text := getParameter(parameters, "q")
	if text == "" {
		return parsed, newInvalidError("the parameter q is required")
	}
	if _, err := parseTraceQL(text, needsMetric); err != nil {
		return parsed, err
	}
	httpapi.SetAuditObject(request, describeSearch(parameters))
	parsed.filter.Queries = []string{text}
	parsed.option = getParameter(parameters, optionName)
	if parsed.filter.SpanFrom, parsed.filter.SpanTo, err = parseSpanRange(parameters, "from", "to", parseTime); err != nil {
		return parsed, err
	}
	parsed.readTime, err = parseReadTime(parameters, defaultAggregationTime)
	return parsed, err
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
	step, err := selectStep(parsed.option, parsed.filter.SpanTo.Sub(parsed.filter.SpanFrom))
	if err != nil {
		return err
	}
	metrics, err := query.ComputeMetrics(request.Context(), e.Backend, query.MetricsRequest{Filter: parsed.filter, Step: step, Timeout: parsed.readTime})
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, metrics)
	}
	return err
}

func (e endpoints) compareSpans(writer http.ResponseWriter, request *http.Request) error {
	parsed, err := parseAggregation(request, false, "limit")
	if err != nil {
		return err
	}
	limit := defaultCompareLimit
	if parsed.option != "" {
		if limit, err = strconv.Atoi(parsed.option); err != nil || limit < 1 || limit > maxPageSize {
			return newInvalidError("parameter limit=%q: expected an integer from 1 to %d", parsed.option, maxPageSize)
		}
	}
	comparison, err := query.Compare(request.Context(), e.Backend, query.CompareRequest{Filter: parsed.filter, Limit: limit, Timeout: parsed.readTime})
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, comparison)
	}
	return err
}
