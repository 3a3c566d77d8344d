package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// The values of Query.Order.
const (
	OrderNewest  = "newest"
	OrderSlowest = "slowest"
)

// Query selects stored traces. A zero field matches every trace. With Service, the fields HasError, MinDuration, MaxDuration
// and Order apply to the spans of that service, or to those of Operation, and otherwise to the whole trace.
type Query struct {
	From, To      time.Time // From <= time of the first accepted trigger < To.
	TraceQL       string    // It has to select a span. OrderSlowest then applies to the longest such span.
	Trigger       string
	Service       string
	Operation     string   // The name of an entry span of Service.
	OtherTriggers []string // A trace needs these too.
	OtherServices []string // These have to take part too.
	Status        string
	Gap           string
	ConfirmedLoss *bool
	HasError      bool
	MinDuration   time.Duration
	MaxDuration   time.Duration
	Attributes    []string // Each is KEY=VALUE.
	Order         string   // OrderNewest if empty.
	Limit         int
	PageToken     string // The NextPageToken of the previous page.
	// ReadTime is the time after which a search that reads spans returns what it has. Zero selects 10 s.
	ReadTime time.Duration
	// WithFailingSpan asks for Summary.FailingSpan, which costs a read of each result with an error.
	WithFailingSpan bool
}

// Page is one page of search results.
type Page struct {
	Traces        []Summary `json:"traces"`
	NextPageToken string    `json:"next_page_token,omitempty"` // Empty on the last page. An earlier page may be short or empty.
	// CoveredFrom and CoveredTo bound the acceptance times that this page covers. A zero CoveredFrom is the oldest stored trace.
	CoveredFrom time.Time `json:"covered_from,omitzero"`
	CoveredTo   time.Time `json:"covered_to,omitzero"`
	// TimedOut says that Query.ReadTime ended the page, so older traces may match although it is short.
	TimedOut bool `json:"timed_out,omitempty"`
	// DeferredTraces is the count of traces of any time that wait on their hosts, and may match later. Only a search that reads spans sets it.
	DeferredTraces int `json:"deferred_traces,omitempty"`
	// PossibleMatches is empty.
	//
	// Deprecated: A search finds every match.
	PossibleMatches []TraceID `json:"possible_matches,omitempty"`
}

// Summary describes a trace in search results.
type Summary struct {
	TraceID       TraceID   `json:"trace_id"`
	Status        string    `json:"status"`
	Gap           string    `json:"gap,omitempty"`
	ConfirmedLoss bool      `json:"confirmed_loss"`
	HasError      bool      `json:"has_error"`
	AcceptedAt    time.Time `json:"accepted_at"`
	DurationMS    float64   `json:"duration_ms"`
	SpanCount     int       `json:"span_count"`
	HostCount     int       `json:"host_count"`
	RootService   string    `json:"root_service,omitempty"`
	RootName      string    `json:"root_name,omitempty"`
	Services      []string  `json:"services"`
	TriggerNames  []string  `json:"trigger_names"`
	// SpanDurationMS is the duration of the longest selected span. It is nil unless the query has Service with HasError, a
	// duration or OrderSlowest, or TraceQL with OrderSlowest.
	SpanDurationMS *float64 `json:"span_duration_ms,omitempty"`
	// MatchedSpans has the first three of the MatchedSpanCount spans that Query.TraceQL selects.
	MatchedSpans     []MatchedSpan `json:"matched_spans,omitempty"`
	MatchedSpanCount int           `json:"matched_span_count,omitempty"`
	// FailingSpan is the first to start of the spans that have an error and no descendant with one. It needs Query.WithFailingSpan, and is
	// nil for a trace of over 10,000 spans, or one that could not be read in time.
	FailingSpan *MatchedSpan `json:"failing_span,omitempty"`
}

// MatchedSpan describes a span in search results. Names and values are cut after 256 bytes.
type MatchedSpan struct {
	SpanID     string    `json:"span_id"`
	Name       string    `json:"name"`
	Service    string    `json:"service"`
	Host       string    `json:"host"`
	HasError   bool      `json:"has_error"`
	Start      time.Time `json:"start"`
	DurationMS float64   `json:"duration_ms"`
	// StatusMessage describes the error.
	StatusMessage string `json:"status_message,omitempty"`
	// Attributes has those that the query tests, and the fields of its select().
	Attributes map[string]string `json:"attributes,omitempty"`
}

// ListTraces returns one page of the traces that match query.
func (c *Client) ListTraces(ctx context.Context, query Query) (page Page, err error) {
	err = c.callJSON(ctx, http.MethodGet, "/api/v1/traces?"+query.encode(), nil, &page)
	return page, err
}

func (query Query) encode() string {
	values := url.Values{"attribute": query.Attributes}
	setIf := func(isSet bool, name, value string) {
		if isSet {
			values.Set(name, value)
		}
	}
	setIf(!query.From.IsZero(), "from", query.From.Format(time.RFC3339Nano))
	setIf(!query.To.IsZero(), "to", query.To.Format(time.RFC3339Nano))
	setIf(query.Trigger != "", "trigger", query.Trigger)
	setIf(query.Service != "", "service", query.Service)
	setIf(query.Operation != "", "operation", query.Operation)
	setIf(query.Status != "", "status", query.Status)
	setIf(query.Gap != "", "gap", query.Gap)
	setIf(query.TraceQL != "", "q", query.TraceQL)
	setIf(query.ReadTime != 0, "read_time", query.ReadTime.String())
	setIf(query.HasError, "has_error", "true")
	setIf(query.WithFailingSpan, "failing_span", "true")
	setIf(query.MinDuration != 0, "min_duration", query.MinDuration.String())
	setIf(query.MaxDuration != 0, "max_duration", query.MaxDuration.String())
	setIf(query.Order != "", "order", query.Order)
	setIf(query.Limit != 0, "limit", strconv.Itoa(query.Limit))
	setIf(query.PageToken != "", "page_token", query.PageToken)
	if query.ConfirmedLoss != nil {
		values.Set("confirmed_loss", strconv.FormatBool(*query.ConfirmedLoss))
	}
	values["trigger"] = append(values["trigger"], query.OtherTriggers...)
	values["service"] = append(values["service"], query.OtherServices...)
	return values.Encode()
}
