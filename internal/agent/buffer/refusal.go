package buffer

import (
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
)

// maxDeferredRefusalCount limits the watched traces whose record of a refusal waits for free pages.
const maxDeferredRefusalCount = 1 << 13

// MarkRecordLost records that the trace may lack a span. Unlike MarkDropped, it confirms no loss.
func (b *Buffer) MarkRecordLost(id model.TraceID) {
	b.handleRecord(id, b.ring.AddRefusal(b.clock.Now, id))
}

// MarkRefused is MarkRecordLost for a refused request. It overwrites nothing, so the caller need not wait while IsFull. It then
// returns false, and the caller records a loss. That does not cover a finished trace, so the record of a watched one follows later.
func (b *Buffer) MarkRefused(id model.TraceID) (isRecorded bool) {
	switch {
	case !b.IsFull():
		b.MarkRecordLost(id)
		return true
	case !b.MayBeTriggered(id) && b.ring.GetWatch(id) == ring.WatchNone:
	case b.deferredRefusals == nil:
		b.deferredRefusals = map[model.TraceID]struct{}{id: {}}
	case len(b.deferredRefusals) < maxDeferredRefusalCount:
		b.deferredRefusals[id] = struct{}{}
	}
	return false
}

func (b *Buffer) recordDeferredRefusals() {
	for id := range b.deferredRefusals {
		if b.IsFull() {
			return
		}
		b.MarkRecordLost(id)
		delete(b.deferredRefusals, id)
	}
	b.deferredRefusals = nil // A map keeps its largest capacity.
}
