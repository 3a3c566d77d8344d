package main

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	spansPerTrace  = 12
	tracesPerBatch = 42 // Just under the 512 spans of an SDK's default batch.
	routeCount     = 24
)

// batch is an encoded export request. Its trace IDs are overwritten before each use, so no trace repeats.
type batch struct {
	protobuf, json    []byte
	spans             [][]byte // The spans in protobuf, grouped by trace.
	spanBytes         int
	binaryIDs, hexIDs [][]byte // The trace ID of each span, in protobuf and in json.
}

func generateTraceID(random *rand.Rand) (id pcommon.TraceID) {
	binary.BigEndian.PutUint64(id[:], random.Uint64())
	binary.BigEndian.PutUint64(id[8:], random.Uint64())
	return id
}

func generateBatch(random *rand.Rand) (*batch, error) {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "payments")
	scope := resource.ScopeSpans().AppendEmpty()
	scope.Scope().SetName("benchmark")
	for range tracesPerBatch {
		appendTrace(scope.Spans(), random)
	}
	var b batch
	var err error
	if b.protobuf, err = new(ptrace.ProtoMarshaler).MarshalTraces(traces); err != nil {
		return nil, err
	}
	if b.json, err = new(ptrace.JSONMarshaler).MarshalTraces(traces); err != nil {
		return nil, err
	}
	unsearchedJSON := b.json
	err = otlp.ScanRequest(b.protobuf, func(_ *otlp.Source, id model.TraceID, span []byte) {
		b.spans, b.spanBytes = append(b.spans, span), b.spanBytes+len(span)
		b.binaryIDs = append(b.binaryIDs, span[bytes.Index(span, id[:]):][:len(id)])
		unsearchedJSON = unsearchedJSON[bytes.Index(unsearchedJSON, []byte(id.String())):]
		b.hexIDs, unsearchedJSON = append(b.hexIDs, unsearchedJSON[:2*len(id)]), unsearchedJSON[2*len(id):]
	})
	return &b, err
}

// appendTrace appends spans of about 430 bytes with HTTP attributes.
func appendTrace(spans ptrace.SpanSlice, random *rand.Rand) {
	traceID, paymentID := generateTraceID(random), fmt.Sprintf("pay_%016x", random.Uint64())
	var rootID pcommon.SpanID
	for index := range spansPerTrace {
		span, route := spans.AppendEmpty(), fmt.Sprintf("/v1/payments-%d", random.IntN(routeCount))
		span.SetTraceID(traceID)
		span.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, random.Uint64())))
		span.SetParentSpanID(rootID)
		if index == 0 {
			rootID = span.SpanID()
		}
		span.SetName("POST " + route)
		span.SetKind(ptrace.SpanKindServer)
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now()) + pcommon.Timestamp(random.IntN(1e8)))
		span.SetEndTimestamp(span.StartTimestamp() + pcommon.Timestamp(random.IntN(1e8)))
		attributes := span.Attributes()
		attributes.PutStr("http.request.method", "POST")
		attributes.PutStr("http.route", route)
		attributes.PutStr("url.path", route+"/"+paymentID)
		attributes.PutStr("server.address", "payments.internal")
		attributes.PutStr("network.peer.address", fmt.Sprintf("10.%d.%d.%d", random.IntN(256), random.IntN(256), random.IntN(256)))
		attributes.PutInt("network.peer.port", random.Int64N(1<<16))
		attributes.PutStr("user_agent.original", "checkout/2.14.1")
		attributes.PutInt("http.request.body.size", random.Int64N(1<<14))
		attributes.PutInt("http.response.status_code", 200)
		attributes.PutStr("request.id", fmt.Sprintf("%016x", random.Uint64()))
	}
}

func (b *batch) replaceTraceIDs(random *rand.Rand) {
	var id pcommon.TraceID
	for index := range b.spans {
		if index%spansPerTrace == 0 {
			id = generateTraceID(random)
		}
		copy(b.binaryIDs[index], id[:])
		hex.Encode(b.hexIDs[index], id[:])
	}
}
