package client

import (
	"context"
	"net/http"
	"time"
)

// Overview is the result of GetOverview. It counts traces, each in the step of its first trigger.
type Overview struct {
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	StepMS float64   `json:"step_ms"`
	Sample Sample    `json:"sample"`
	// Total counts every trace. In the lists, a trace counts under each of its names, and the highest count comes first.
	Total    TraceCounts   `json:"total"`
	Triggers []TraceCounts `json:"triggers"`
	// FailingServices has the services of the spans that have an error and no descendant with one.
	FailingServices []TraceCounts `json:"failing_services"`
	// Durations has the buckets from the shortest trace up to the longest, six for each power of ten.
	Durations []DurationCounts `json:"durations"`
	Calls     []Call           `json:"calls"`
	// AreCallsPartial says that Calls may lack rare calls, and that its counts are estimates.
	AreCallsPartial bool `json:"calls_partial,omitempty"`
}

// TraceCounts counts the traces with one property.
type TraceCounts struct {
	Name  string  `json:"name,omitempty"`
	Count float64 `json:"count"`
	// Error is half the width of the 95% confidence interval of Count.
	Error float64 `json:"error,omitempty"`
	// FailedCount is the part of Count that has a span with an error.
	FailedCount float64 `json:"failed_count"`
	// Steps and FailedSteps have those counts for each step.
	Steps       []float64 `json:"steps"`
	FailedSteps []float64 `json:"failed_steps"`
}

// DurationCounts counts the traces with MinMS <= duration < MaxMS.
type DurationCounts struct {
	MinMS float64 `json:"min_ms"`
	MaxMS float64 `json:"max_ms"`
	TraceCounts
}

// Call counts the spans of the service Child whose parent is a span of the service Parent.
type Call struct {
	Parent     string  `json:"parent"`
	Child      string  `json:"child"`
	Count      float64 `json:"count"`
	ErrorCount float64 `json:"error_count"`
}

// GetOverview counts the traces that were triggered from query.From up to query.To. An empty query.TraceQL selects all of them, and a
// zero step divides the range into about 60.
func (c *Client) GetOverview(ctx context.Context, query SpanQuery, step time.Duration) (overview Overview, err error) {
	values := query.encode()
	if step != 0 {
		values.Set("step", step.String())
	}
	err = c.callJSON(ctx, http.MethodGet, "/api/v1/overview?"+values.Encode(), nil, &overview)
	return overview, err
}
