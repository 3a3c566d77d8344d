package client

import (
	"context"
	"net/http"
)

// The values of Unresolved.Setting.
const (
	SettingExternalDestinations = "external_destinations"
	SettingEdgeServices         = "edge_services"
)

// Unresolved is a destination whose calls have no callee, or a service whose spans have an unknown parent.
type Unresolved struct {
	// Name is the text that declares it in Setting. It is empty for calls that name no destination.
	Name    string `json:"name"`
	Setting string `json:"setting"`
	// Count is the number of such gaps in the traces that finished in the last 10 minutes.
	Count          int     `json:"count"`
	ExampleTraceID TraceID `json:"example_trace_id"`
}

// UnresolvedList is the response of GET /api/v1/unresolved.
type UnresolvedList struct {
	Unresolved []Unresolved `json:"unresolved"` // The most frequent first.
	// Truncated says that there are further names, or that a coordinator did not answer.
	Truncated bool `json:"truncated"`
}

// ListUnresolved returns the undeclared destinations and services that recently made traces incomplete.
func (c *Client) ListUnresolved(ctx context.Context) (list UnresolvedList, err error) {
	err = c.callJSON(ctx, http.MethodGet, "/api/v1/unresolved", nil, &list)
	return list, err
}
