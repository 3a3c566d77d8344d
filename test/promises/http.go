package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// requestTimeout exceeds maxAnswerTime, so that a late answer is recorded as late.
const requestTimeout = 15 * time.Second

func (c *client) sendGet(ctx context.Context, node, url, token string) (exchange, []byte) {
	return c.sendRequest(ctx, node, http.MethodGet, url, token, "", nil)
}

// sendRequest never retries.
func (c *client) sendRequest(ctx context.Context, node, method, url, token, contentType string, body []byte) (exchange, []byte) {
	result := exchange{Node: node, Start: c.getElapsed()}
	status, content, err := c.fetchResponse(ctx, method, url, token, contentType, body)
	result.End = c.getElapsed()
	if err != nil {
		result.Error = err.Error()
		return result, nil
	}
	if result.Status = status; status > http.StatusNotFound || status == http.StatusBadRequest {
		result.Error = string(content)
	}
	return result, content
}

func (c *client) fetchResponse(ctx context.Context, method, url, token, contentType string, body []byte) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", contentType)
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, content, err
}

func (c *client) postTrigger(ctx context.Context, node, url, traceID, name string) *triggerEvent {
	body := fmt.Appendf(nil, `{"trace_id": %q, "name": %q}`, traceID, name)
	result, content := c.sendRequest(ctx, node, http.MethodPost, url+"/api/v1/triggers", c.triggerToken, "application/json", body)
	// An answer that does not say stored: false is held to the stronger promise.
	answer := struct{ Stored bool }{Stored: true}
	_ = json.Unmarshal(content, &answer)
	return &triggerEvent{exchange: result, Name: name, Unstored: result.Status == http.StatusAccepted && !answer.Stored}
}

type jsonAttributes []struct {
	Key   string
	Value struct{ StringValue string }
}

func (attributes jsonAttributes) getValue(key string) string {
	for _, attribute := range attributes {
		if attribute.Key == key {
			return attribute.Value.StringValue
		}
	}
	return ""
}

// jsonTrace is the body of GET /api/v1/traces/{trace_id}.
type jsonTrace struct {
	Status    string
	Gap       string
	Deferred  bool
	GrantedAt time.Time `json:"granted_at"`
	Revision  int
	Triggers  []struct {
		Name       string
		AcceptedAt time.Time `json:"accepted_at"`
	}
	Missing       []missingHost
	Evidence      string
	WatchedUntil  time.Time `json:"watched_until"`
	ResourceSpans []struct {
		Resource   struct{ Attributes jsonAttributes }
		ScopeSpans []struct {
			Spans []struct {
				spanContent
				Attributes jsonAttributes
			}
		}
	}
}

// spanContent holds the scalar fields that the client sets in a span.
type spanContent struct {
	TraceID, SpanID, ParentSpanID, Name string
	Kind                                int
	StartTimeUnixNano                   uint64 `json:",string"`
	EndTimeUnixNano                     uint64 `json:",string"`
}

func (content spanContent) computeDigest(service, payload string) span {
	if strings.HasPrefix(content.Name, serviceSpanPrefix) {
		content.StartTimeUnixNano, content.EndTimeUnixNano = 0, 0
	}
	return span{ID: content.SpanID, Digest: crc32.ChecksumIEEE(fmt.Appendln(nil, content, service, payload))}
}

// readTrace returns a read with an empty TraceStatus if the body of a 200 response is not a trace. The reads of half
// of the traces promote them, so that a record has both ways out of a backlog.
func (c *client) readTrace(ctx context.Context, url, traceID string) *readEvent {
	path := "/api/v1/traces/" + traceID
	if traceID[0] < '8' {
		path += "?promote=false"
	}
	result, content := c.sendGet(ctx, url, url+path, c.readToken)
	read := &readEvent{exchange: result}
	if read.Status != http.StatusOK {
		return read
	}
	var trace jsonTrace
	if err := json.Unmarshal(content, &trace); err != nil {
		read.Error = err.Error()
		return read
	}
	read.TraceStatus, read.Revision, read.Missing, read.Evidence = trace.Status, trace.Revision, trace.Missing, trace.Evidence
	read.Gap, read.Deferred, read.WasGranted = trace.Gap, trace.Deferred, !trace.GrantedAt.IsZero()
	if !trace.WatchedUntil.IsZero() && len(trace.Triggers) > 0 {
		read.LateWindow = trace.WatchedUntil.Sub(trace.Triggers[0].AcceptedAt)
	}
	for _, trigger := range trace.Triggers {
		read.TriggerNames = append(read.TriggerNames, trigger.Name)
		if read.acceptedAt.IsZero() || trigger.AcceptedAt.Before(read.acceptedAt) {
			read.acceptedAt = trigger.AcceptedAt
		}
	}
	for _, resource := range trace.ResourceSpans {
		service := resource.Resource.Attributes.getValue(serviceKey)
		for _, scope := range resource.ScopeSpans {
			for _, stored := range scope.Spans {
				read.Spans = append(read.Spans, stored.computeDigest(service, stored.Attributes.getValue(payloadKey)))
			}
		}
	}
	return read
}

func (c *client) fetchHostToken(ctx context.Context, target *agent) error {
	for ; ; time.Sleep(probeInterval) {
		var propagation struct{ Token string }
		result, content := c.sendGet(ctx, target.host, target.url+"/api/v1/propagation", c.triggerToken)
		if json.Unmarshal(content, &propagation) == nil && propagation.Token != "" {
			target.hostToken = propagation.Token
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("agent %s has no host token: status %d %s", target.host, result.Status, result.Error)
		}
	}
}

func (c *client) probeCoordinator(ctx context.Context, url string) *probeEvent {
	result, _ := c.sendGet(ctx, url, url+"/healthz", "")
	return &probeEvent{exchange: result}
}

func (c *client) probeAgent(ctx context.Context, target *agent) *probeEvent {
	result, content := c.sendGet(ctx, target.host, target.url+"/api/v1/status", c.triggerToken)
	probe := &probeEvent{exchange: result}
	if probe.Status != http.StatusOK {
		return probe
	}
	if err := json.Unmarshal(content, &probe.agentStatus); err != nil {
		probe.Status, probe.Error = 0, err.Error()
		return probe
	}
	_, metrics := c.sendGet(ctx, target.host, target.url+"/metrics", c.triggerToken)
	probe.RSSBytes = parseMetric(string(metrics), "process_resident_memory_bytes")
	probe.ProcessStart = parseMetric(string(metrics), "process_start_time_seconds")
	readiness, _ := c.sendGet(ctx, target.host, target.url+"/readyz", "")
	probe.Ready, probe.End = readiness.Status == http.StatusOK, readiness.End
	return probe
}

// parseMetric returns the value of a metric without labels, or zero if it is absent.
func parseMetric(metrics, name string) float64 {
	_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}
