package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// GetSettings returns the cluster settings as a JSON object, which docs/settings.md describes.
func (c *Client) GetSettings(ctx context.Context) (current json.RawMessage, err error) {
	err = c.callJSON(ctx, http.MethodGet, "/api/v1/settings", nil, &current)
	return current, err
}

// UpdateSettings replaces the settings that the JSON object update names, and returns all settings once that is committed.
func (c *Client) UpdateSettings(ctx context.Context, update json.RawMessage) (updated json.RawMessage, err error) {
	err = c.callJSON(ctx, http.MethodPut, "/api/v1/settings", update, &updated)
	return updated, err
}
