package sdk_test

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// reference is the stock SDK's OTLP client and ID generator. It repeats the IDs that the library chose.
type reference struct {
	ids      trace.SpanContext
	exported []*tracepb.ResourceSpans
}

func (r *reference) Start(context.Context) error { return nil }
func (r *reference) Stop(context.Context) error  { return nil }
func (r *reference) UploadTraces(_ context.Context, spans []*tracepb.ResourceSpans) error {
	r.exported = append(r.exported, spans...)
	return nil
}
func (r *reference) NewSpanID(context.Context, trace.TraceID) trace.SpanID { return r.ids.SpanID() }
func (r *reference) NewIDs(context.Context) (trace.TraceID, trace.SpanID) {
	return r.ids.TraceID(), r.ids.SpanID()
}

func decodeSpan(t testing.TB, recorded queuetest.Span) *tracepb.ResourceSpans {
	resourceSpans, scopeSpans, span := &tracepb.ResourceSpans{}, &tracepb.ScopeSpans{}, &tracepb.Span{}
	require.NoError(t, errors.Join(
		proto.Unmarshal(recorded.Source.Resource, resourceSpans), proto.Unmarshal(recorded.Source.Scope, scopeSpans), proto.Unmarshal(recorded.Encoded, span)))
	scopeSpans.Spans, resourceSpans.ScopeSpans = []*tracepb.Span{span}, []*tracepb.ScopeSpans{scopeSpans}
	return resourceSpans
}

func drawFrom[Value any](t *rapid.T, values ...Value) Value {
	return rapid.SampledFrom(values).Draw(t, "choice")
}

func drawSlice[Element any](t *rapid.T, maxLength int, drawElement func(*rapid.T) Element) []Element {
	return rapid.SliceOfN(rapid.Custom(drawElement), 0, maxLength).Draw(t, "slice")
}

// drawText includes lengths around the boundaries of varint sizes.
func drawText(t *rapid.T) string {
	return rapid.StringN(0, 12, -1).Draw(t, "text") + strings.Repeat("x", drawFrom(t, 0, 0, 0, 0, 0, 105, 115, 16370))
}

func drawTime(t *rapid.T) time.Time { return time.Unix(0, rapid.Int64().Draw(t, "time")) }

func drawValue(t *rapid.T, depth int) attribute.Value {
	switch valueType := attribute.Type(rapid.IntRange(0, int(attribute.MAP)).Draw(t, "type")); {
	case valueType == attribute.EMPTY:
		return attribute.Value{}
	case valueType == attribute.BOOL:
		return attribute.BoolValue(drawFrom(t, false, true))
	case valueType == attribute.INT64:
		return attribute.Int64Value(rapid.Int64().Draw(t, "integer"))
	case valueType == attribute.FLOAT64:
		return attribute.Float64Value(rapid.Float64().Draw(t, "float"))
	case valueType == attribute.BOOLSLICE:
		return attribute.BoolSliceValue(rapid.SliceOf(rapid.Bool()).Draw(t, "booleans"))
	case valueType == attribute.INT64SLICE:
		return attribute.Int64SliceValue(rapid.SliceOf(rapid.Int64()).Draw(t, "integers"))
	case valueType == attribute.FLOAT64SLICE:
		return attribute.Float64SliceValue(rapid.SliceOf(rapid.Float64()).Draw(t, "floats"))
	case valueType == attribute.STRINGSLICE:
		return attribute.StringSliceValue(drawSlice(t, 4, drawText))
	case valueType == attribute.BYTESLICE:
		return attribute.ByteSliceValue([]byte(drawText(t)))
	case valueType == attribute.SLICE && depth > 0:
		return attribute.SliceValue(drawSlice(t, 3, func(t *rapid.T) attribute.Value { return drawValue(t, depth-1) })...)
	case valueType == attribute.MAP && depth > 0:
		return attribute.MapValue(drawAttributes(t, depth-1)...)
	default:
		return attribute.StringValue(drawText(t))
	}
}

func drawAttributes(t *rapid.T, depth int) []attribute.KeyValue {
	return drawSlice(t, 6, func(t *rapid.T) attribute.KeyValue {
		return attribute.KeyValue{Key: attribute.Key(drawFrom(t, "a", "b", "http.route", "", "payment.id", strings.Repeat("k", 130))), Value: drawValue(t, depth)}
	})
}

func drawSpanContext(t *rapid.T) trace.SpanContext {
	state, _ := trace.ParseTraceState(drawFrom(t, "", "vendor=1,other=2"))
	return trace.NewSpanContext(trace.SpanContextConfig{
		TraceID:    drawFrom(t, trace.TraceID{15: 1}, trace.TraceID{}),
		SpanID:     drawFrom(t, trace.SpanID{2}, trace.SpanID{}),
		TraceFlags: drawFrom[trace.TraceFlags](t, 1, 3), // The stock SDK exports only sampled spans.
		TraceState: state,
		Remote:     drawFrom(t, false, true),
	})
}

func drawLink(t *rapid.T) trace.Link {
	return trace.Link{SpanContext: drawSpanContext(t), Attributes: drawAttributes(t, 2)}
}

func drawOperation(t *rapid.T) func(trace.Span) {
	text, attributes, link := drawText(t), drawAttributes(t, 3), drawLink(t)
	code := drawFrom(t, codes.Unset, codes.Error, codes.Ok)
	err := drawFrom[error](t, errors.New(text), syscall.ENOENT, &fs.PathError{Err: fs.ErrClosed}, nil)
	timestamp := trace.WithTimestamp(drawTime(t))
	return drawFrom(t,
		func(span trace.Span) { span.SetAttributes(attributes...) },
		func(span trace.Span) { span.AddEvent(text, timestamp, trace.WithAttributes(attributes...)) },
		func(span trace.Span) { span.SetStatus(code, text) },
		func(span trace.Span) { span.AddLink(link) },
		func(span trace.Span) { span.RecordError(err, timestamp, trace.WithAttributes(attributes...)) },
		func(span trace.Span) { span.SetName(text) },
		func(span trace.Span) { span.End(timestamp) },
		func(trace.Span) { panic(deliberatePanic(text)) },
	)
}

type deliberatePanic string

// clearPanicTime removes the only timestamp that a program cannot set.
func clearPanicTime(spans *tracepb.ResourceSpans) {
	for _, event := range spans.ScopeSpans[0].Spans[0].Events {
		if event.Name == "exception" && time.Since(time.Unix(0, int64(event.TimeUnixNano))).Abs() < time.Minute {
			event.TimeUnixNano = 0
		}
	}
}

// drawProgram returns API calls that record one span.
func drawProgram(t *rapid.T) func(trace.TracerProvider) (trace.SpanContext, any) {
	scopeName, spanName, parent, endTime := drawText(t), drawText(t), drawSpanContext(t), drawTime(t)
	tracerOptions := []trace.TracerOption{
		trace.WithInstrumentationVersion(drawFrom(t, "", "1.2")), trace.WithSchemaURL(drawFrom(t, "", "schema")),
		trace.WithInstrumentationAttributes(drawAttributes(t, 1)...),
	}
	startOptions := []trace.SpanStartOption{
		trace.WithAttributes(drawAttributes(t, 3)...), trace.WithTimestamp(drawTime(t)), trace.WithLinks(drawSlice(t, 3, drawLink)...),
		trace.WithSpanKind(trace.SpanKind(rapid.IntRange(0, 6).Draw(t, "kind"))), trace.WithAttributes(drawAttributes(t, 0)...),
	}
	if drawFrom(t, false, false, true) {
		startOptions = append(startOptions, trace.WithNewRoot())
	}
	operations := drawSlice(t, 12, drawOperation)
	return func(provider trace.TracerProvider) (ids trace.SpanContext, panicValue any) {
		ctx, span := provider.Tracer(scopeName, tracerOptions...).Start(trace.ContextWithSpanContext(context.Background(), parent), spanName, startOptions...)
		ids = trace.SpanContextFromContext(ctx)
		defer func() { panicValue = recover() }()
		defer span.End(trace.WithTimestamp(endTime))
		for _, operation := range operations {
			operation(span)
		}
		return ids, nil
	}
}

func drawLimits(t *rapid.T) sdktrace.SpanLimits {
	limits := sdktrace.NewSpanLimits()
	for _, limit := range []*int{
		&limits.AttributeValueLengthLimit, &limits.AttributeValueDepthLimit, &limits.AttributeCountLimit, &limits.EventCountLimit,
		&limits.LinkCountLimit, &limits.AttributePerEventCountLimit, &limits.AttributePerLinkCountLimit,
	} {
		*limit = drawFrom(t, *limit, 2, 1, 0, -1)
	}
	return limits
}

func TestSpansEqualThoseOfStockSDK(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	rapid.Check(t, func(r *rapid.T) {
		limits, program := drawLimits(r), drawProgram(r)
		processResource := resource.NewWithAttributes(drawFrom(r, "", "schema"), attribute.String("service.name", drawText(r)))

		provider := connectProvider(t, agent, sdk.WithSpanLimits(limits), sdk.WithResource(processResource), sdk.WithConcurrency(1))
		actualIDs, actualPanic := program(provider)
		var records queuetest.Records
		testutil.WaitUntil(t, "the span arrives", func() bool {
			agent.DrainTo(&records)
			return len(records.Spans) > 0
		})
		require.NoError(t, provider.Shutdown(t.Context()))

		stock := &reference{ids: actualIDs}
		expectedIDs, expectedPanic := program(sdktrace.NewTracerProvider(sdktrace.WithSyncer(otlptrace.NewUnstarted(stock)),
			sdktrace.WithIDGenerator(stock), sdktrace.WithRawSpanLimits(limits), sdktrace.WithResource(processResource)))
		if !expectedIDs.Equal(actualIDs) || expectedPanic != actualPanic || len(records.Spans) != 1 {
			r.Fatalf("expected one span, context %v and panic %v; actual %d, %v and %v", expectedIDs, expectedPanic, len(records.Spans), actualIDs, actualPanic)
		}
		expected, actual := stock.exported[0], decodeSpan(t, records.Spans[0])
		clearPanicTime(expected)
		clearPanicTime(actual)
		if !proto.Equal(expected, actual) {
			r.Fatalf("expected %v\nactual   %v", expected, actual)
		}
	})
}
