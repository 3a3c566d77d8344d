package client

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// RefusedTrace is a trace that the export destination refused.
type RefusedTrace struct {
	TraceID   TraceID   `json:"trace_id"`
	RefusedAt time.Time `json:"refused_at"`
	Reason    string    `json:"reason"`
	Queued    bool      `json:"queued"` // Retrace will send it again by itself.
}

// RefusedTraces has the newest refused traces and the count of all.
type RefusedTraces struct {
	Count  int            `json:"count"`
	Traces []RefusedTrace `json:"traces"`
}

// TraceSelection names refused traces. Exactly one field must be set.
type TraceSelection struct {
	TraceIDs []TraceID `json:"trace_ids,omitempty"`
	All      bool      `json:"all,omitempty"`
}

// ListRefusedTraces returns up to limit traces that the export destination refused.
func (c *Client) ListRefusedTraces(ctx context.Context, limit int) (list RefusedTraces, err error) {
	err = c.callJSON(ctx, http.MethodGet, "/api/v1/export/refused?limit="+strconv.Itoa(limit), nil, &list)
	return list, err
}

// ResendRefusedTraces queues refused traces for another export, and returns how many it found.
func (c *Client) ResendRefusedTraces(ctx context.Context, selection TraceSelection) (int, error) {
	return c.changeRefusedTraces(ctx, "resend", selection)
}

// DiscardRefusedTraces removes traces from the list without exporting them, and returns how many it found.
func (c *Client) DiscardRefusedTraces(ctx context.Context, selection TraceSelection) (int, error) {
	return c.changeRefusedTraces(ctx, "discard", selection)
}

func (c *Client) changeRefusedTraces(ctx context.Context, operation string, selection TraceSelection) (int, error) {
	var result struct{ Count int }
	err := c.callJSON(ctx, http.MethodPost, "/api/v1/export/"+operation, selection, &result)
	return result.Count, err
}
