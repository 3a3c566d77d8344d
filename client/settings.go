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

// UpdateSettings replaces the settings that the JSON object update names. Once that is committed, it returns all settings and
// the list "changes". It fails with status 409 if update has an old "revision", or would weaken the redaction.
func (c *Client) UpdateSettings(ctx context.Context, update json.RawMessage) (updated json.RawMessage, err error) {
	err = c.callJSON(ctx, http.MethodPut, "/api/v1/settings", update, &updated)
	return updated, err
}

// UpdateSettingsAllowingWeakerRedaction is like UpdateSettings, but may remove what the redaction covers.
func (c *Client) UpdateSettingsAllowingWeakerRedaction(ctx context.Context, update json.RawMessage) (updated json.RawMessage, err error) {
	err = c.callJSON(ctx, http.MethodPut, "/api/v1/settings?allow_weaker_redaction=true", update, &updated)
	return updated, err
}
