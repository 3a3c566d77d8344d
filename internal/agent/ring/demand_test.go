package ring

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Small spans displace the spans of large sources, which compaction then appends again.
func TestRenewalOfLargeSourcesEvictsNothingUnlessTheRingIsFull(t *testing.T) {
	for _, test := range []struct{ sourceCount, sourceBytes int }{{2, 240_000}, {150, 3000}} {
		r, random := New(make([]byte, 8<<20), CompressionDelayed), rand.NewChaCha8([32]byte{})
		r.Initialize()
		var now summary.Time
		span := make([]byte, 40)
		addSpan := func(source *otlp.Source) {
			if len(source.Resource) >= LargeSpanBytes {
				r.ExpectSpans(len(source.Resource) + len(span))
			}
			if r.IsFull() {
				r.EvictAhead()
			}
			var id model.TraceID
			_, _ = random.Read(id[:])
			_, _ = random.Read(span)
			spansTail, summariesTail := r.spans.tail, r.summaries.tail
			now++
			if r.AddSpan(now, id, source, span, model.InputLibrary); r.spans.tail != spansTail || r.summaries.tail != summariesTail {
				require.Failf(t, "AddSpan has evicted records", "span %d, %+v", now, test)
			}
		}
		for round := range 5 {
			for index := range test.sourceCount {
				addSpan(&otlp.Source{Resource: bytes.Repeat([]byte{1}, test.sourceBytes), Scope: binary.AppendUvarint(nil, uint64(index))})
			}
			for range 20_000 + 1000*round {
				addSpan(&otlp.Source{Resource: []byte("small")})
			}
		}
		require.True(t, r.HasWrapped())
	}
}
