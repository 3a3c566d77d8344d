package buffer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func (f *fixture) pinSpans(source *otlp.Source, spans ...*tracepb.Span) *model.Report {
	for _, span := range spans {
		f.AddSpan(source, model.TraceID(span.TraceId), marshalMessage(span), model.InputStock)
	}
	return f.pinTrace(model.TraceID(spans[0].TraceId))
}

func TestUnusualSpansYieldTerms(t *testing.T) {
	f, longName := newFixture(t), strings.Repeat("n", 2000)
	f.SetIndexedAttributes([]string{"header", "code"})
	root := otlptest.NewSpan(1, longName, &commonpb.KeyValue{Key: "header", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_ArrayValue{
		ArrayValue: &commonpb.ArrayValue{Values: []*commonpb.AnyValue{makeAttribute("", "a").Value, makeAttribute("", "b").Value}},
	}}})
	root.StartTimeUnixNano, root.EndTimeUnixNano = 100, 200
	child := otlptest.NewSpan(1, "child")
	child.StartTimeUnixNano, child.EndTimeUnixNano = 0, 0
	child.Events = []*tracepb.Span_Event{{Attributes: []*commonpb.KeyValue{makeAttribute("code", "declined")}}}

	report := f.pinSpans(&otlp.Source{}, child, root)
	require.Equal(t, []uint64{100, 200}, []uint64{report.StartUnixNano, report.EndUnixNano})
	require.Equal(t, []string{otlp.UnknownService}, report.Terms.ListValues(model.TermService))
	require.Equal(t, []string{"code\x00declined", "header\x00a", "header\x00b"}, report.Terms.ListValues(model.TermAttribute))
	require.True(t, report.Terms.Contains(model.TermRoot, model.ShortenTermValue([]byte(otlp.UnknownService+model.TermSeparator+longName))))
}

func TestEveryValueIsIndexedOrThePinSaysSo(t *testing.T) {
	for valueCount, expectsOverflow := range map[int]bool{10_000: false, 20_000: true} {
		f, spans := newFixture(t), []*tracepb.Span(nil)
		f.SetIndexedAttributes([]string{"payment.id"})
		for index := range valueCount + 100 {
			spans = append(spans, otlptest.NewSpan(1, fmt.Sprint(index/valueCount), makeAttribute("payment.id", fmt.Sprintf("%036d", index%valueCount))))
		}
		report := f.pinSpans(f.source, spans...)
		require.Zero(t, report.EvictedSpanCount)
		terms := report.Terms
		require.Equal(t, expectsOverflow, terms.Contains(model.TermOverflow, nil))
		require.Equal(t, expectsOverflow, len(terms.ListValues(model.TermAttribute)) < valueCount)
	}
}
