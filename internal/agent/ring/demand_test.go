package ring

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

type discardingVisitor struct{}

func (discardingVisitor) VisitBreadcrumbs([]byte) {}

func (discardingVisitor) VisitSpan(*Span) {}

// Small spans displace the spans of large sources, which compaction then appends again.
func TestRenewalOfLargeSourcesEvictsNothingUnlessTheRingIsFull(t *testing.T) {
	for _, test := range []struct{ sourceCount, sourceBytes int }{{2, 240_000}, {150, 3000}} {
		r, random := New(make([]byte, 8<<20), make([]byte, GetTierBytes(8<<20)), CompressionDelayed), rand.NewChaCha8([32]byte{})
		r.Initialize()
		var now summary.Time
		var ids []model.TraceID // By arrival time, from 1.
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
			spansTail, summariesTail := r.tiers[0].spans.tail, r.tiers[0].summaries.tail
			now, ids = now+1, append(ids, id)
			if r.AddSpan(now, id, source, span, 0, model.InputLibrary); r.tiers[0].spans.tail != spansTail || r.tiers[0].summaries.tail != summariesTail {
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
			for _, id := range ids[r.GetHistoryStart():] {
				if r.ReadTrace(id, summary.Summary{}, math.MaxInt, discardingVisitor{}).LastEvictedSpan != 0 {
					require.Failf(t, "a span of the history has lost its source", "round %d, %+v", round, test)
				}
			}
		}
		require.True(t, r.HasWrapped())
	}
}
