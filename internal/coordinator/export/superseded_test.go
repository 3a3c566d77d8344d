package export

import (
	"testing"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

func TestFinalVersionOfASpanIsExported(t *testing.T) {
	t.Parallel()
	for firstStatus, expected := range map[model.Status][]string{model.StatusCollecting: {"final"}, model.StatusComplete: {"partial", "final"}} {
		source, destination, id := newTestSource(), startDestination(t, acceptAll), model.TraceID{1}
		source.addRevision(id, firstStatus)
		source.addRevision(id, model.StatusComplete)
		for index, span := range []*tracepb.Span{{Name: "partial"}, {Name: "final", EndTimeUnixNano: 2}} {
			span.TraceId, span.SpanId, span.StartTimeUnixNano = id[:], []byte{7: 1}, 1
			var encoder block.Encoder
			encoder.AddSpan(&otlp.Source{Resource: source.resource}, encodeMessage(span))
			source.histories[id][index].Data[0].Blocks = encoder.AppendBlock(nil)
		}
		source.exportAll(t, destination.url)
		requireEqual(t, destination.describeSpans(), expected)
	}
}
