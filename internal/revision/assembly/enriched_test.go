package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

type sourcedSpan struct {
	source *otlp.Source
	span   *tracepb.Span
}

func assembleSpans(t *testing.T, spans ...sourcedSpan) (contentHashes []uint64, warningCount int) {
	var stored model.StoredTrace
	for index, added := range spans {
		var encoder block.Encoder
		encoder.AddSpan(added.source, otlptest.Marshal(added.span))
		stored.Revisions = append(stored.Revisions, buildRevision(uint32(index+1), []string{"a"}, model.HostData{Blocks: encoder.AppendBlock(nil)}))
	}
	trace, err := new(Assembler).Assemble(model.TraceID{1}, stored)
	require.NoError(t, err)
	require.NoError(t, otlp.ScanRequest(trace.Protobuf, func(source *otlp.Source, _ model.TraceID, span []byte) {
		contentHashes = append(contentHashes, otlp.HashContent(source, span))
	}))
	require.Len(t, contentHashes, trace.Hosts[0].SpanCount)
	return contentHashes, len(trace.Warnings)
}

func TestSpanIsOmittedOnlyForACopyWithAllItsAttributes(t *testing.T) {
	method, region, pod := otlptest.NewAttribute("method", "GET"), otlptest.NewAttribute("region", "west"), otlptest.NewAttribute("pod", "p1")
	source := otlptest.NewSource("shop")
	buildCopy := func(attributes ...*commonpb.KeyValue) sourcedSpan {
		return sourcedSpan{source, otlptest.NewSpan(1, "pay", attributes...)}
	}
	original, longer, withSchema := buildCopy(method), buildCopy(method, region), buildCopy(method)
	longer.span.EndTimeUnixNano++
	withSchema.source = otlptest.NewSource("shop", pod)
	withSchema.source.Resource = append(withSchema.source.Resource, otlptest.Marshal(&tracepb.ResourceSpans{SchemaUrl: "https://example.com/1"})...)
	for name, testCase := range map[string]struct {
		other         sourcedSpan
		expectedCount int
	}{
		"span attribute":     {buildCopy(region, method), 1},
		"resource attribute": {sourcedSpan{otlptest.NewSource("shop", pod), original.span}, 1},
		"schema URL":         {withSchema, 1},
		"replaced attribute": {buildCopy(region, pod), 2},
		"other value":        {buildCopy(otlptest.NewAttribute("method", "PUT"), region), 2},
		"moved attribute":    {sourcedSpan{otlptest.NewSource("shop", method), otlptest.NewSpan(1, "pay", region)}, 2},
		"other service":      {sourcedSpan{otlptest.NewSource("cart"), otlptest.NewSpan(1, "pay", method, region)}, 2},
		"other name":         {sourcedSpan{source, otlptest.NewSpan(1, "refund", method, region)}, 2},
		"other end":          {longer, 2},
	} {
		for _, spans := range [][]sourcedSpan{{original, testCase.other}, {testCase.other, original}, {original, testCase.other, original}} {
			contentHashes, warningCount := assembleSpans(t, spans...)
			require.Len(t, contentHashes, testCase.expectedCount, name)
			require.Contains(t, contentHashes, otlp.HashContent(testCase.other.source, otlptest.Marshal(testCase.other.span)), name)
			require.Equal(t, testCase.expectedCount-1, warningCount, name)
		}
	}
	contentHashes, warningCount := assembleSpans(t, buildCopy(method), buildCopy(region), buildCopy(method, region), buildCopy())
	require.Equal(t, []uint64{otlp.HashContent(source, otlptest.Marshal(buildCopy(method, region).span))}, contentHashes)
	require.Zero(t, warningCount)
}
