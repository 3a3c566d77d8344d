// Package otlptest builds encoded OTLP messages for tests and benchmarks.
package otlptest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// NewTraceID returns the trace ID whose lower half is number.
func NewTraceID(number int) (id model.TraceID) {
	binary.BigEndian.PutUint64(id[8:], uint64(number))
	return id
}

// NewAttribute returns an attribute whose value is a string, int, float64, bool, []byte, []any or *commonpb.KeyValue.
func NewAttribute(key string, value any) *commonpb.KeyValue {
	result := new(commonpb.AnyValue)
	switch typed := value.(type) {
	case string:
		result.Value = &commonpb.AnyValue_StringValue{StringValue: typed}
	case int:
		result.Value = &commonpb.AnyValue_IntValue{IntValue: int64(typed)}
	case float64:
		result.Value = &commonpb.AnyValue_DoubleValue{DoubleValue: typed}
	case bool:
		result.Value = &commonpb.AnyValue_BoolValue{BoolValue: typed}
	case []byte:
		result.Value = &commonpb.AnyValue_BytesValue{BytesValue: typed}
	case *commonpb.KeyValue:
		result.Value = &commonpb.AnyValue_KvlistValue{KvlistValue: &commonpb.KeyValueList{Values: []*commonpb.KeyValue{typed}}}
	default:
		array := new(commonpb.ArrayValue)
		for _, element := range value.([]any) {
			array.Values = append(array.Values, NewAttribute("", element).Value)
		}
		result.Value = &commonpb.AnyValue_ArrayValue{ArrayValue: array}
	}
	return &commonpb.KeyValue{Key: key, Value: result}
}

// NewSpan returns a root span of 1 ms in the trace NewTraceID(traceNumber).
func NewSpan(traceNumber int, name string, attributes ...*commonpb.KeyValue) *tracepb.Span {
	id := NewTraceID(traceNumber)
	return &tracepb.Span{
		TraceId: id[:], SpanId: []byte("span--id"), Name: name, Attributes: attributes,
		StartTimeUnixNano: 1e18, EndTimeUnixNano: 1e18 + 1e6,
	}
}

// NewSource returns a source with this service name.
func NewSource(service string, attributes ...*commonpb.KeyValue) *otlp.Source {
	resource := &resourcepb.Resource{Attributes: append(attributes, NewAttribute("service.name", service))}
	return &otlp.Source{
		Resource: Marshal(&tracepb.ResourceSpans{Resource: resource}),
		Scope:    Marshal(&tracepb.ScopeSpans{Scope: &commonpb.InstrumentationScope{Name: "otlptest"}}),
	}
}

// Marshal encodes a message. It panics on invalid UTF-8.
func Marshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

// NewRequest returns a request with these encoded spans, which need not be valid.
func NewRequest(service string, spans ...[]byte) []byte {
	var builder otlp.Builder
	source := NewSource(service)
	for _, span := range spans {
		builder.Add(source, span)
	}
	return builder.AppendRequest(nil)
}

// GenerateHTTPSpans returns encoded spans of about 500 bytes with 11 attributes. Each ten form a trace, with one
// server span and three client spans.
func GenerateHTTPSpans(seed uint64, count int) [][]byte {
	random := rand.New(rand.NewPCG(seed, 0))
	spans := make([][]byte, count)
	var traceNumber int
	for index := range spans {
		if index%10 == 0 {
			traceNumber = 1 + random.Int()>>1
		}
		route := fmt.Sprintf("/v1/payments/route-%02d", random.IntN(24))
		span := NewSpan(traceNumber, "POST "+route,
			NewAttribute("http.request.method", "POST"), NewAttribute("http.route", route),
			NewAttribute("url.full", fmt.Sprintf("https://payments.test%s/%016x", route, random.Uint64())),
			NewAttribute("http.response.status_code", 200), NewAttribute("server.address", "payments.test"),
			NewAttribute("network.peer.address", fmt.Sprintf("192.0.2.%d", random.IntN(256))),
			NewAttribute("network.peer.port", random.IntN(65536)), NewAttribute("url.scheme", "https"),
			NewAttribute("user_agent.original", "checkout/4.2"), NewAttribute("http.request.body.size", random.IntN(4096)),
			NewAttribute("payment.id", fmt.Sprintf("%016x", traceNumber)))
		span.Kind = tracepb.Span_SPAN_KIND_SERVER
		span.EndTimeUnixNano += uint64(random.ExpFloat64() * 1e7)
		if index%10 != 9 {
			span.Kind = tracepb.Span_SPAN_KIND_INTERNAL
			span.ParentSpanId, span.SpanId = span.SpanId, binary.BigEndian.AppendUint64(nil, random.Uint64()|1)
		}
		if index%10 < 3 {
			span.Kind = tracepb.Span_SPAN_KIND_CLIENT
		}
		spans[index] = Marshal(span)
	}
	return spans
}
