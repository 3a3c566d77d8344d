package buffer

import (
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
)

// maxDeferredRefusalCount limits the watched traces whose record of a refusal waits for free pages.
const maxDeferredRefusalCount = 1 << 13

// MarkRefused records that the trace may lack a span, if it is watched. The caller's RecordLoss covers the other traces. It
// overwrites nothing, so the caller need not wait while IsFull.
func (b *Buffer) MarkRefused(id model.TraceID) {
	switch {
	case !b.MayBeTriggered(id) && b.ring.GetWatch(id) == ring.WatchNone:
	case !b.IsFull():
		b.handleRecord(id, b.ring.AddRefusal(b.clock.Now, id))
	case b.deferredRefusals == nil:
		b.deferredRefusals = map[model.TraceID]struct{}{id: {}}
	case len(b.deferredRefusals) < maxDeferredRefusalCount:
		b.deferredRefusals[id] = struct{}{}
	}
}

func (b *Buffer) recordDeferredRefusals() {
	for id := range b.deferredRefusals {
		if b.IsFull() {
			return
		}
		b.handleRecord(id, b.ring.AddRefusal(b.clock.Now, id))
		delete(b.deferredRefusals, id)
	}
	b.deferredRefusals = nil // A map keeps its largest capacity.
}
