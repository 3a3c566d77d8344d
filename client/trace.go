package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// The values of Trace.Status. StatusComplete and StatusIncomplete are finished.
const (
	StatusCollecting = "collecting"
	StatusComplete   = "complete"
	StatusIncomplete = "incomplete"
)

// The values of Trace.Gap.
const (
	GapNone      = "none"      // No record refers to anything absent.
	GapSuspected = "suspected" // A record refers to something absent.
	GapConfirmed = "confirmed" // A record proves the loss of a span.
)

// The values of Missing.Reason for a structural gap. docs/completeness.md lists the other reasons.
const (
	ReasonParentNotFound = "parent_not_found"
	ReasonCallUnresolved = "call_unresolved"
)

// WarningSpanIDReused is the Warning.Kind for a span ID that different spans have. After 1,000 such warnings, one without
// SpanID stands for the rest.
const WarningSpanIDReused = "span_id_reused"

const (
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
)

// Trace is a triggered request with the spans collected so far.
type Trace struct {
	TraceID   TraceID `json:"trace_id"`
	Status    string  `json:"status"`
	Evidence  string  `json:"evidence"`  // "exact" or "inferred".
	Revision  int     `json:"revision"`  // Zero until something is stored.
	Broadcast bool    `json:"broadcast"` // Breadcrumbs alone did not prove the set of hosts.
	// Gap says what the trace's own records show, whatever the rest of the fleet does. It is empty while Deferred is set.
	Gap string `json:"gap,omitempty"`
	// Deferred says that the hosts have pinned the trace, and that its collection has not been granted yet.
	Deferred bool `json:"deferred,omitempty"`
	// GrantedAt is the time at which the collection of a deferred trace was granted. It is zero for any other trace.
	GrantedAt time.Time `json:"granted_at,omitzero"`
	// FinishedAt is the time of the latest revision. It is zero while the trace is collecting.
	FinishedAt time.Time `json:"finished_at,omitzero"`
	// FirstFinishedAt is the time at which the trace last stopped collecting. It is zero if FinishedAt is.
	FirstFinishedAt time.Time `json:"first_finished_at,omitzero"`
	// WatchedUntil is the time until which a late span on any host still adds a revision. It is zero while the trace is
	// collecting, and if the revision does not record it.
	WatchedUntil time.Time `json:"watched_until,omitzero"`
	Triggers     []Trigger `json:"triggers"`
	Hosts        []Host    `json:"hosts"`
	Missing      []Missing `json:"missing"` // Not empty exactly when Status is StatusIncomplete.
	Warnings     []Warning `json:"warnings"`
	// TriggersTruncated says that the trace has 512 or more triggers, so Triggers may lack some.
	TriggersTruncated bool `json:"triggers_truncated,omitempty"`
	// RootService, RootName and DurationMS are those of Summary. GetTrace sets them.
	RootService string  `json:"root_service,omitempty"`
	RootName    string  `json:"root_name,omitempty"`
	DurationMS  float64 `json:"duration_ms"`
	// SpanHosts names the host of each span, in the order of ResourceSpans. GetTrace sets it.
	SpanHosts []SpanRun `json:"span_hosts"`
	// ResourceSpans is the spans as an OTLP/JSON array. GetTrace sets it.
	ResourceSpans json.RawMessage `json:"resourceSpans,omitzero"`
	// Protobuf is the spans as an OTLP TracesData message. GetTraces sets it.
	Protobuf []byte `json:"-"`
}

// HasConfirmedLoss reports whether a stored record proves that spans are absent.
func (trace *Trace) HasConfirmedLoss() bool {
	return slices.ContainsFunc(trace.Missing, func(missing Missing) bool { return missing.Confirmed })
}

// Trigger is an accepted trigger. Host names the node that received it.
type Trigger struct {
	Name       string    `json:"name"`
	Host       string    `json:"host"`
	AcceptedAt time.Time `json:"accepted_at"`
	// Weight is the count of matches of a rate-limited rule for which the trigger stands. Zero means one. GetTrace sets it.
	Weight uint32 `json:"weight,omitempty"`
}

// Host is one host's part of a trace. PinnedAt is on that host's clock.
type Host struct {
	Host      string    `json:"host"`
	SpanCount int       `json:"span_count"`
	PinnedAt  time.Time `json:"pinned_at"`
}

// SpanRun is a sequence of consecutive spans from one host.
type SpanRun struct {
	Host      string `json:"host"`
	SpanCount int    `json:"span_count"`
}

// IterateSpanHosts returns a function whose calls return the host of each span in turn, and then "".
func (trace *Trace) IterateSpanHosts() (getNextHost func() string) {
	runs, usedCount := trace.SpanHosts, 0
	return func() string {
		for len(runs) > 0 && usedCount >= runs[0].SpanCount {
			runs, usedCount = runs[1:], 0
		}
		if usedCount++; len(runs) == 0 {
			return ""
		}
		return runs[0].Host
	}
}

// Missing is a gap or an unverified host. If the host of a gap is unknown, Host holds the record that refers to it.
type Missing struct {
	Host      string `json:"host"`
	Reason    string `json:"reason"`
	Confirmed bool   `json:"confirmed"` // A stored record proves that spans of this host are absent.
	Detail    string `json:"detail"`
	// Unverified says that no record of the trace refers to the host, which only cannot prove that it had no span.
	Unverified bool `json:"unverified,omitempty"`
	// SpanID is the stored span whose parent (ReasonParentNotFound) or callee (ReasonCallUnresolved) is absent, as 16
	// hexadecimal digits.
	SpanID string `json:"span_id,omitempty"`
	// Destination is the address or topic of the call, where it is known.
	Destination string `json:"destination,omitempty"`
}

// Warning is an oddity that implies no loss, such as a reused span ID.
type Warning struct {
	Kind   string `json:"kind"`
	Host   string `json:"host,omitempty"`
	SpanID string `json:"span_id,omitempty"`
}

// GetTrace reads one trace. Status 404 means that no trigger was accepted or that retention expired it.
func (c *Client) GetTrace(ctx context.Context, id TraceID) (*Trace, error) {
	trace := new(Trace)
	if err := c.callJSON(ctx, http.MethodGet, "/api/v1/traces/"+id.String(), nil, trace); err != nil {
		return nil, err
	}
	return trace, nil
}

// WaitForTrace polls until the trace is finished. It returns every error of GetTrace except status 503.
func (c *Client) WaitForTrace(ctx context.Context, id TraceID) (*Trace, error) {
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		trace, err := c.GetTrace(ctx, id)
		if err == nil && trace.Status != StatusCollecting || err != nil && !HasStatus(err, http.StatusServiceUnavailable) {
			return trace, err
		}
		if !wait.Sleep(ctx, interval) {
			return nil, fmt.Errorf("wait for trace %s to finish: %w", id, ctx.Err())
		}
	}
}
