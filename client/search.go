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
	Trigger       string
	Service       string
	Operation     string // The name of an entry span of Service.
	Status        string
	ConfirmedLoss *bool
	HasError      bool
	MinDuration   time.Duration
	MaxDuration   time.Duration
	Attributes    []string // Each is KEY=VALUE, for an indexed key.
	Order         string   // OrderNewest if empty.
	Limit         int
	PageToken     string // The NextPageToken of the previous page.
}

// Page is one page of search results.
type Page struct {
	Traces        []Summary `json:"traces"`
	NextPageToken string    `json:"next_page_token,omitempty"` // Empty on the last page. An earlier page may be short or empty.
	// PossibleMatches lists up to 10 traces in the page's range that have too many distinct values to index them all, and
	// that match apart from Operation and Attributes.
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
	// duration or OrderSlowest.
	SpanDurationMS *float64 `json:"span_duration_ms,omitempty"`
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
	setIf(query.HasError, "has_error", "true")
	setIf(query.MinDuration != 0, "min_duration", query.MinDuration.String())
	setIf(query.MaxDuration != 0, "max_duration", query.MaxDuration.String())
	setIf(query.Order != "", "order", query.Order)
	setIf(query.Limit != 0, "limit", strconv.Itoa(query.Limit))
	setIf(query.PageToken != "", "page_token", query.PageToken)
	if query.ConfirmedLoss != nil {
		values.Set("confirmed_loss", strconv.FormatBool(*query.ConfirmedLoss))
	}
	return values.Encode()
}
