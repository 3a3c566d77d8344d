// Package client calls the HTTP API of Retrace, which docs/api.md specifies.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	maxErrorBodyBytes  = 16 << 10
	maxIdleConnections = 128
)

// TraceID is a W3C trace ID. An OpenTelemetry trace.TraceID converts to it.
type TraceID = model.TraceID

// ClusterStatus describes the coordinators, shards, hosts and trigger counts of a cluster.
type ClusterStatus = model.ClusterStatus

// ParseTraceID parses 1 to 32 hexadecimal digits in either case.
func ParseTraceID(text string) (TraceID, error) { return model.ParseTraceID(text) }

// Error is a response with a status other than 2xx.
type Error struct {
	StatusCode int    `json:"-"`
	Code       string `json:"code"`
	Message    string `json:"message"`
}

func (err *Error) Error() string { return fmt.Sprintf("%s (HTTP %d)", err.Message, err.StatusCode) }

// HasStatus reports whether err is an *Error with this HTTP status code.
func HasStatus(err error, statusCode int) bool {
	responseError, ok := errors.AsType[*Error](err)
	return ok && responseError.StatusCode == statusCode
}

// Client calls one node. Trigger and CheckReady work on any node, the other methods on a coordinator.
// It is safe for concurrent use, never retries, and has no timeout other than that of each call's context.
type Client struct {
	// HTTPClient may be replaced before the first call.
	HTTPClient *http.Client
	baseURL    string
	token      string
}

// New returns a client for the node at baseURL, such as http://127.0.0.1:7480. token may be empty.
func New(baseURL, token string) *Client {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: time.Minute}
	return &Client{HTTPClient: &http.Client{Transport: transport}, baseURL: strings.TrimRight(baseURL, "/"), token: token}
}

// Close closes idle connections. The client stays usable.
func (c *Client) Close() { c.HTTPClient.CloseIdleConnections() }

// Trigger returns nil once the trigger is durably accepted. After status 429 or 400 it is not recorded.
// After any other error the outcome is unknown and a retry is safe.
func (c *Client) Trigger(ctx context.Context, id TraceID, name string) error {
	_, err := c.SubmitTrigger(ctx, TriggerRequest{TraceID: id, Name: name})
	return err
}

// TriggerID identifies a trigger among those of one trace.
type TriggerID = model.TriggerID

// NewTriggerID returns a random TriggerID.
func NewTriggerID() TriggerID { return model.NewTriggerID() }

// TriggerRequest is a trigger to submit.
type TriggerRequest struct {
	TraceID TraceID `json:"trace_id"`
	Name    string  `json:"name"`
	// ID is optional. A retry with the same ID counts as the same trigger, so it cannot change the status of the trace.
	ID TriggerID `json:"trigger_id,omitempty"`
}

// TriggerResult describes an accepted trigger.
type TriggerResult struct {
	// Stored says that the spans which the agents held are durable. Otherwise only the trigger is durable so far.
	Stored bool `json:"stored"`
}

// SubmitTrigger is Trigger with an ID and a result.
func (c *Client) SubmitTrigger(ctx context.Context, request TriggerRequest) (result TriggerResult, err error) {
	err = c.callJSON(ctx, http.MethodPost, "/api/v1/triggers", request, &result)
	return result, err
}

// CheckReady returns nil if the node is caught up and connected.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.callJSON(ctx, http.MethodGet, "/readyz", nil, nil)
}

// GetStatus describes the cluster.
func (c *Client) GetStatus(ctx context.Context) (ClusterStatus, error) {
	var status struct {
		ClusterStatus
		AgentHost string `json:"host"` // An agent serves its own status at the same path.
	}
	err := c.callJSON(ctx, http.MethodGet, "/api/v1/status", nil, &status)
	if status.AgentHost != "" {
		return ClusterStatus{}, fmt.Errorf("%s is the agent of host %s, expected a coordinator", c.baseURL, status.AgentHost)
	}
	return status.ClusterStatus, err
}

// callJSON is sendRequest with a JSON response, which it decodes into result unless that is nil.
func (c *Client) callJSON(ctx context.Context, method, path string, body, result any) error {
	response, err := c.sendRequest(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer response.Close()
	content, err := io.ReadAll(response)
	if err != nil || result == nil {
		return err
	}
	if err := json.Unmarshal(content, result); err != nil {
		return fmt.Errorf("decode response of %s %s: %w", method, path, err)
	}
	return nil
}

// sendRequest sends body as JSON unless it is nil or a []byte, and returns the body of a 2xx response.
// The caller must close it.
func (c *Client) sendRequest(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	raw, isRaw := body.([]byte)
	encoded, contentType := bytes.NewBuffer(raw), "application/json"
	if isRaw {
		contentType = "application/octet-stream"
	} else if body != nil {
		if err := json.NewEncoder(encoded).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, encoded)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(method, path, response); err != nil {
		_ = response.Body.Close() // The rest of the body is not needed.
		return nil, err
	}
	return response.Body, nil
}

// checkResponse also refuses a success that Retrace cannot have sent for this request, such as a proxy's login page.
func checkResponse(method, path string, response *http.Response) error {
	// These answer 202 or 204, with no result whose decoding would fail.
	neverAnswersOK := method == http.MethodDelete || path == "/api/v1/admin/delete" || path == "/api/v1/triggers"
	switch contentType, last := response.Header.Get("Content-Type"), response.Request; {
	case last != nil && last.Method != method:
		return fmt.Errorf("a redirect changed %s %s to %s, so it had no effect: use the URL of %s://%s", method, path, last.Method, last.URL.Scheme, last.URL.Host)
	case response.StatusCode/100 != 2:
		return readError(response)
	case strings.HasPrefix(contentType, "text/html") || neverAnswersOK && response.StatusCode == http.StatusOK:
		return fmt.Errorf("%s %s got status %d with Content-Type %q, which is no response of Retrace: check the URL", method, path, response.StatusCode, contentType)
	}
	return nil
}

// readError also accepts a body that is not error JSON, such as a proxy's.
func readError(response *http.Response) error {
	content, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	var body struct{ Error Error }
	if json.Unmarshal(content, &body) != nil || body.Error.Message == "" {
		body.Error.Message = string(bytes.TrimSpace(content))
	}
	body.Error.StatusCode = response.StatusCode
	return &body.Error
}
