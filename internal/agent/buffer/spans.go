package buffer

import (
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// RetainsSpans reports whether the ring or a pin holds spans of the trace, or the ring still has its summary after they were stored.
func (b *Buffer) RetainsSpans(id model.TraceID) bool {
	return b.pins.HoldsSpans(id) || b.ring.GetWatch(id) != ring.WatchNone || b.HoldsSpans(id)
}

// ForEachHeldSpan is ForEachSpan that also reads the trace's pin if the ring may lack spans. It may visit a span twice.
func (b *Buffer) ForEachHeldSpan(id model.TraceID, visit func(source *otlp.Source, span []byte)) {
	if result := b.ring.ReadTrace(id, summary.Summary{}, math.MaxInt, spanVisitor(visit)); result.LastEvictedSpan != 0 || b.ring.HasWrapped() {
		b.pins.ForEachSpan(id, visit)
	}
}

// ScanTraces is ring.Ring.ScanTraces.
func (b *Buffer) ScanTraces(start ring.ScanPosition, visit func(model.TraceID)) (next ring.ScanPosition, isDone bool) {
	return b.ring.ScanTraces(start, visit)
}

// SpanCursor is the progress of ReadUnstoredSpans. The zero value is the start of a trace.
type SpanCursor struct{ after summary.Summary }

// ReadUnstoredSpans is ForEachSpan in short steps, with the time since each span's arrival. It skips a trace that is stored whole.
func (b *Buffer) ReadUnstoredSpans(id model.TraceID, cursor *SpanCursor, visit func(source *otlp.Source, span []byte, age time.Duration)) (hasMore bool) {
	const stepBytes = 32 << 10
	if b.ring.GetWatch(id) == ring.WatchStored {
		return false
	}
	result := b.ring.ReadTrace(id, cursor.after, stepBytes, ringSpanVisitor(func(span *ring.Span) {
		visit(&span.Source, span.Data, span.ArrivedAt.GetAge(b.clock.Now))
	}))
	cursor.after = result.Summary
	return result.Partial
}

// ringSpanVisitor is a ring.Visitor that ignores breadcrumbs.
type ringSpanVisitor func(*ring.Span)

func (ringSpanVisitor) VisitBreadcrumbs([]byte) {}

func (visit ringSpanVisitor) VisitSpan(span *ring.Span) { visit(span) }

// HasInheritedSpans reports whether the ring may have spans that an earlier process added.
func (b *Buffer) HasInheritedSpans() bool { return b.ring.HasRecordsFrom(b.openedAtClock) }

// ExpectSpans is ring.Ring.ExpectSpans.
func (b *Buffer) ExpectSpans(sizeBytes int) { b.ring.ExpectSpans(sizeBytes) }
