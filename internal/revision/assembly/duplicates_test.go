package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestCopiesThatDifferOnlyInRedactionAreDuplicates(t *testing.T) {
	number := &commonpb.AnyValue{Value: &commonpb.AnyValue_IntValue{IntValue: 4111111111111111}}
	redacted := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: "[REDACTED]"}}
	buildCopy := func(name, key string, value *commonpb.AnyValue, endUnixNano uint64) model.HostData {
		span := otlptest.NewSpan(1, name)
		span.Attributes, span.EndTimeUnixNano = []*commonpb.KeyValue{{Key: key, Value: value}}, endUnixNano
		var encoder block.Encoder
		encoder.AddSpan(otlptest.NewSource("shop"), otlptest.Marshal(span))
		return model.HostData{Blocks: encoder.AppendBlock(nil)}
	}
	original := buildCopy("pay alice", "card", number, 1)
	for name, testCase := range map[string]struct {
		other         model.HostData
		expectedCount int
	}{
		"redacted attribute": {buildCopy("pay alice", "card", redacted, 1), 1},
		"redacted name":      {buildCopy("pay [REDACTED]", "card", number, 1), 1},
		"other name":         {buildCopy("refund", "card", redacted, 1), 2},
		"other key":          {buildCopy("pay alice", "account", redacted, 1), 2},
		"other end":          {buildCopy("pay alice", "card", redacted, 2), 2},
	} {
		for _, copies := range [][]model.HostData{{original, testCase.other}, {testCase.other, original}} {
			trace, err := new(Assembler).Assemble(model.TraceID{1}, model.StoredTrace{Revisions: []model.Revision{
				buildRevision(1, []string{"a"}, copies[0]), buildRevision(2, []string{"a"}, copies[1]),
			}})
			require.NoError(t, err)
			require.Equal(t, testCase.expectedCount, trace.Hosts[0].SpanCount, name)
			require.Len(t, trace.Warnings, testCase.expectedCount-1, name)
		}
	}
}
