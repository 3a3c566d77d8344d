package pin

import (
	"github.com/dalmora-pay/retrace/internal/model"
)

// HoldsSpans reports whether the trace has a pin that is firm or has copied a span.
func (t *Table) HoldsSpans(id model.TraceID) bool {
	index := t.findSlot(id)
	return index != 0 && (t.getSlot(index).hasAny(slotFirm) || t.loadPin(index) && t.current.endOffset > 0)
}
