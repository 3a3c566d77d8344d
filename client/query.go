package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// SpanQuery selects the spans that GetMetrics and Compare sum up.
type SpanQuery struct {
	TraceQL string
	// From and To bound the start of a span: From <= start < To. A zero To is now, and a zero From is 15 minutes before To.
	From, To time.Time
	// ReadTime is the time after which the result is estimated from the traces that were read. Zero selects 1.5 s.
	ReadTime time.Duration
}

// Sample says how many traces a result is based on.
type Sample struct {
	// IsSampled says that the traces that were read are a uniform sample of the candidates.
	IsSampled bool `json:"sampled"`
	// IsWeighted says that some traces count several times, for the requests that a rate-limited rule skipped. Estimate.Error does not
	// include that uncertainty. The result is exact if neither field is set.
	IsWeighted bool `json:"weighted,omitempty"`
	TracesRead int  `json:"traces_read"`
	// CandidateTraces is the count of the traces that the index could not rule out. It is an estimate if IsSampled is set.
	CandidateTraces int `json:"candidate_traces"`
	// DeferredTraces is the count of traces of any time that wait on their hosts. The result lacks them.
	DeferredTraces int `json:"deferred_traces,omitempty"`
}

// Metrics is the result of GetMetrics.
type Metrics struct {
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	StepMS float64   `json:"step_ms"`
	Sample Sample    `json:"sample"`
	Series []Series  `json:"series"` // That with the most spans comes first.
}

// Series is the values of a metrics function for one combination of labels.
type Series struct {
	// Labels has each field of by() that the spans have, "p" for a quantile, and "__bucket" for the upper bound of a histogram's bucket.
	Labels map[string]string `json:"labels"`
	Total  Estimate          `json:"total"` // Over the whole range.
	Points []Point           `json:"points"`
}

// Estimate is a value of a metrics function. Durations are in seconds.
type Estimate struct {
	Value float64 `json:"value"`
	// Error is half the width of the 95% confidence interval. It is zero for an exact result, for a minimum or a maximum, and if no
	// trace of the sample has such a span.
	Error float64 `json:"error,omitempty"`
	// TraceCount is the count of the traces that were read and have such a span.
	TraceCount int `json:"trace_count"`
}

// Point is the value of the step that starts at Time.
type Point struct {
	Time time.Time `json:"time"`
	Estimate
}

// Comparison is the result of Compare.
type Comparison struct {
	// Values has the attribute values that are more frequent among the selected spans than in the baseline, the most distinguishing first.
	Values []ComparedValue `json:"values"`
	// Outcomes is Values for the attributes that the query tests, and those that record how a span ended, such as a status code.
	Outcomes []ComparedValue `json:"outcomes"`
	// Origins has the services of the selected spans that have no selected descendant, the most frequent first.
	Origins []Origin `json:"origins"`
	// Baseline says in words what the selected spans are compared with.
	Baseline      string    `json:"baseline"`
	From          time.Time `json:"from"`
	To            time.Time `json:"to"`
	SelectedSpans float64   `json:"selected_spans"`
	BaselineSpans float64   `json:"baseline_spans"`
	// SelectedWithoutBaseline counts the selected spans whose operation has no other spans. Only their resource and host
	// can stand out, against those of all other spans, and only in a service of Origins.
	SelectedWithoutBaseline float64 `json:"selected_without_baseline"`
	SelectedSample          Sample  `json:"selected_sample"`
	BaselineSample          Sample  `json:"baseline_sample"`
}

// ComparedValue gives the shares of the spans that have an attribute with a value, from 0 to 1.
type ComparedValue struct {
	Key           string  `json:"key"`
	Value         string  `json:"value"`
	SelectedShare float64 `json:"selected_share"`
	BaselineShare float64 `json:"baseline_share"`
	// Condition is the key with its scope and the value in TraceQL.
	Condition string `json:"condition"`
	// IsOfRoot says that spans count as having the value because the root span of their trace has it.
	IsOfRoot bool `json:"of_root,omitempty"`
}

// Origin is a service in which the selected errors or delays start.
type Origin struct {
	Service string  `json:"service"`
	Share   float64 `json:"share"`
}

// GetMetrics evaluates a query that ends with a metrics function. A zero step divides the range into about 60.
func (c *Client) GetMetrics(ctx context.Context, query SpanQuery, step time.Duration) (metrics Metrics, err error) {
	values := query.encode()
	if step != 0 {
		values.Set("step", step.String())
	}
	err = c.callJSON(ctx, http.MethodGet, "/api/v1/metrics?"+values.Encode(), nil, &metrics)
	return metrics, err
}

// Compare returns up to limit values that distinguish the selected spans from the others of their operations. Zero selects 20.
func (c *Client) Compare(ctx context.Context, query SpanQuery, limit int) (comparison Comparison, err error) {
	values := query.encode()
	if limit != 0 {
		values.Set("limit", strconv.Itoa(limit))
	}
	err = c.callJSON(ctx, http.MethodGet, "/api/v1/compare?"+values.Encode(), nil, &comparison)
	return comparison, err
}

func (query SpanQuery) encode() url.Values {
	values := url.Values{"q": {query.TraceQL}}
	if !query.From.IsZero() {
		values.Set("from", query.From.Format(time.RFC3339Nano))
	}
	if !query.To.IsZero() {
		values.Set("to", query.To.Format(time.RFC3339Nano))
	}
	if query.ReadTime != 0 {
		values.Set("read_time", query.ReadTime.String())
	}
	return values
}
