package buffer

import (
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
)

// RetainsSpans reports whether the ring or a pin holds spans of the trace, or the ring still has its summary after they were stored.
func (b *Buffer) RetainsSpans(id model.TraceID) bool {
	return b.pins.HoldsSpans(id) || b.ring.GetWatch(id) != ring.WatchNone || b.HoldsSpans(id)
}
