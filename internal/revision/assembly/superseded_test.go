package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestSpanWithNoEndIsOmittedForItsFinalVersion(t *testing.T) {
	type storedSpan struct {
		name, service      string
		hostIndex          uint32
		id                 byte
		kind               tracepb.Span_SpanKind
		startTime, endTime uint64
	}
	assemble := func(spans ...storedSpan) *client.Trace {
		var stored model.StoredTrace
		for index, fields := range spans {
			span := otlptest.NewSpan(1, fields.name)
			span.SpanId, span.Kind, span.StartTimeUnixNano, span.EndTimeUnixNano = []byte{7: fields.id}, fields.kind, fields.startTime, fields.endTime
			var encoder block.Encoder
			encoder.AddSpan(otlptest.NewSource(fields.service), otlptest.Marshal(span))
			data := model.HostData{HostIndex: fields.hostIndex, Blocks: encoder.AppendBlock(nil)}
			stored.Revisions = append(stored.Revisions, buildRevision(uint32(index+1), []string{"a", "b"}, data))
		}
		trace, err := new(Assembler).Assemble(model.TraceID{1}, stored)
		require.NoError(t, err)
		return trace
	}
	partial, final := storedSpan{"partial", "shop", 0, 1, 3, 100, 0}, storedSpan{"final", "shop", 0, 1, 3, 100, 132}
	for _, spans := range [][]storedSpan{{partial, final}, {final, partial}, {partial, partial, final, partial, final}} {
		actual := assemble(spans...)
		require.Equal(t, assemble(final).Protobuf, actual.Protobuf)
		require.Equal(t, 1, actual.Hosts[0].SpanCount)
		require.Empty(t, actual.Warnings)
	}
	for _, other := range []storedSpan{
		{"other service", "bank", 0, 1, 3, 100, 132}, {"other host", "shop", 1, 1, 3, 100, 132}, {"other ID", "shop", 0, 2, 3, 100, 132},
		{"other kind", "shop", 0, 1, 2, 100, 132}, {"other start", "shop", 0, 1, 3, 101, 132}, {"no end", "shop", 0, 1, 3, 100, 0},
	} {
		require.Contains(t, string(assemble(partial, other).Protobuf), "partial", other.name)
	}
}
