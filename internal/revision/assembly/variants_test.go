package assembly

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestComparisonOfCopiesDoesNotHoldTheHashesOfAllSpans(t *testing.T) {
	const spanCount, attributeCount = 2000, 200
	var attributes []*commonpb.KeyValue
	for index := range attributeCount {
		attributes = append(attributes, otlptest.NewAttribute(fmt.Sprint("label", index), "value"))
	}
	buildSource := func(added ...*commonpb.KeyValue) *otlp.Source {
		return otlptest.NewSource("shop", append(added, attributes...)...)
	}
	user := otlptest.NewAttribute("user", "ann")
	for name, sources := range map[string][]*otlp.Source{
		"enriched": {buildSource(), buildSource(user)},
		"redacted": {buildSource(user), buildSource(otlptest.NewAttribute("user", otlp.RedactionPlaceholder))},
	} {
		t.Run(name, func(t *testing.T) {
			var startBytes, peakBytes int64
			var data []model.HostData
			for _, source := range sources {
				var encoder block.Encoder
				for index := range spanCount {
					span := otlptest.NewSpan(1, "step")
					span.SpanId = binary.BigEndian.AppendUint64(nil, uint64(index+1))
					encoder.AddSpan(source, otlptest.Marshal(span))
				}
				blocks := encoder.AppendBlock(nil)
				data = append(data, model.HostData{LoadBlocks: func() ([]byte, error) {
					peakBytes = max(peakBytes, testutil.MeasureLiveHeapBytes())
					return blocks, nil
				}})
			}
			startBytes = testutil.MeasureLiveHeapBytes()
			stored := model.StoredTrace{Revisions: []model.Revision{buildRevision(1, []string{"a"}, data...)}}
			trace, err := new(Assembler).Describe(t.Context(), model.TraceID{1}, stored)
			require.NoError(t, err)
			require.Equal(t, spanCount, trace.Hosts[0].SpanCount)
			require.Empty(t, trace.Warnings)
			require.Less(t, peakBytes-startBytes, int64(8*spanCount*attributeCount))
		})
	}
}
