package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
)

const spansPerRequest = 2000

// storeTraces returns the ID of the last trace, once that is finished.
func (b benchmark) storeTraces(traceCount, spanCount, payloadBytes int) string {
	var senders errgroup.Group
	senders.SetLimit(128)
	for range traceCount - 1 {
		senders.Go(func() error {
			b.triggerTrace(b.sendSpans(spanCount, payloadBytes))
			return nil
		})
	}
	panicOnError(senders.Wait())
	id := b.sendSpans(spanCount, payloadBytes)
	for b.triggerTrace(id); ; time.Sleep(500 * time.Millisecond) {
		page, err := b.Coordinators[1].Client.ListTraces(context.Background(), client.Query{Limit: 1})
		if err == nil && len(page.Traces) == 1 && page.Traces[0].TraceID == id && page.Traces[0].Status != client.StatusCollecting {
			if page.Traces[0].ConfirmedLoss {
				panic("trace " + id.String() + " has lost spans")
			}
			return id.String()
		}
	}
}

func (b benchmark) triggerTrace(id client.TraceID) {
	for b.Agents[0].Client.Trigger(context.Background(), id, "slow") != nil {
		time.Sleep(10 * time.Millisecond)
	}
}

// sendSpans sends a new trace whose spans do not compress.
func (b benchmark) sendSpans(spanCount, payloadBytes int) (id client.TraceID) {
	_, _ = rand.Read(id[:]) // It never fails.
	payload, now := make([]byte, payloadBytes*3/4), pcommon.NewTimestampFromTime(time.Now())
	for firstIndex := 0; firstIndex < spanCount; firstIndex += spansPerRequest {
		traces := ptrace.NewTraces()
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", "web")
		spans := resource.ScopeSpans().AppendEmpty().Spans()
		for index := firstIndex; index < min(spanCount, firstIndex+spansPerRequest); index++ {
			span := spans.AppendEmpty()
			span.SetTraceID(pcommon.TraceID(id))
			if span.SetSpanID(pcommon.SpanID(binary.LittleEndian.AppendUint64(nil, uint64(index+1)))); index > 0 {
				span.SetParentSpanID(pcommon.SpanID{1})
			}
			span.SetName("operation")
			span.SetStartTimestamp(now - 1_000_000)
			span.SetEndTimestamp(now)
			_, _ = rand.Read(payload)
			span.Attributes().PutStr("payload", base64.StdEncoding.EncodeToString(payload))
		}
		body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
		panicOnError(err)
		b.sendRequest(http.MethodPost, b.Agents[0].HTTPURL+"/v1/traces", bytes.NewReader(body))
	}
	return id
}
