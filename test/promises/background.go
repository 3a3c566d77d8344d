package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
)

const (
	backgroundInterval     = 50 * time.Millisecond
	backgroundPayloadBytes = 2000
)

// sendBackgroundSpans makes the first agent's buffer wrap during the run. The spans are never triggered or recorded.
func (c *client) sendBackgroundSpans(ctx context.Context) {
	spans := make([]*tracepb.Span, int(float64(c.backgroundBytesPerSecond)*backgroundInterval.Seconds())/backgroundPayloadBytes)
	for ticks := time.Tick(backgroundInterval); len(spans) > 0 && c.getElapsed() < c.duration; <-ticks {
		for index := range spans {
			content := make([]byte, base64.StdEncoding.DecodedLen(backgroundPayloadBytes))
			rand.Read(content)
			spans[index] = &tracepb.Span{
				TraceId: content[:16], SpanId: content[16:24], StartTimeUnixNano: c.getUnixNano(), EndTimeUnixNano: c.getUnixNano(),
				Attributes: newAttributes(payloadKey, base64.StdEncoding.EncodeToString(content)),
			}
		}
		c.postSpans(ctx, c.allAgents[0], &tracepb.ScopeSpans{Spans: spans})
	}
}
