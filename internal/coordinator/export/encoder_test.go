package export

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

// BenchmarkEncodeTrace turns a stored trace of 200 spans into requests, with no store and no network.
func BenchmarkEncodeTrace(b *testing.B) {
	var blocks block.Encoder
	spanSource, byteCount := otlptest.NewSource("checkout"), 0
	for index, span := range otlptest.GenerateHTTPSpans(1, 200) {
		var decoded tracepb.Span
		require.NoError(b, proto.Unmarshal(span, &decoded))
		decoded.SpanId = binary.BigEndian.AppendUint64(nil, uint64(index+1)) // A repeated ID costs a second decoding.
		span = encodeMessage(&decoded)
		blocks.AddSpan(spanSource, span)
		byteCount += len(span)
	}
	source, exporter := newTestSource(), new(Exporter)
	source.addRevision(model.TraceID{1}, model.StatusComplete)
	revisions := source.finished[0]
	revisions[0].Data[0].Blocks = blocks.AppendBlock(nil)
	encoder := traceEncoder{exporter: exporter, submit: func(r request) error {
		exporter.buffers.Put(&r.data)
		return nil
	}}
	b.SetBytes(int64(byteCount))
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, encoder.addTrace(b.Context(), revisions, nil, 0))
	}
}
