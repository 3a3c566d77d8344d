package pin

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

// HoldsSpans reports whether the trace has a pin that is firm or has copied a span.
func (t *Table) HoldsSpans(id model.TraceID) bool {
	index := t.findSlot(id)
	return index != 0 && (t.getSlot(index).hasAny(slotFirm) || t.loadPin(index) && t.current.endOffset > 0)
}

// ForEachSpan visits the redacted spans that the trace's pin has not released. visit must not use the Table.
func (t *Table) ForEachSpan(id model.TraceID, visit func(source *otlp.Source, span []byte)) {
	if index := t.findSlot(id); index != 0 && t.loadPin(index) {
		t.forEachCurrentSpan(visit)
	}
}

func (t *Table) forEachCurrentSpan(visit func(source *otlp.Source, span []byte)) {
	t.forEachBlockSpan(t.current.blocks, visit) // The report of the data handles a damaged block.
}

// forEachBlockSpan skips a damaged block, and then returns false.
func (t *Table) forEachBlockSpan(blocks []storedBlock, visit func(source *otlp.Source, span []byte)) (isIntact bool) {
	var (
		decoder block.Decoder
		encoded []byte
	)
	isIntact = true
	for _, stored := range blocks {
		t.PrepareToCopy(int(stored.sizeBytes))
		var isValid bool
		if encoded, isValid = t.appendBlock(encoded[:0], stored); !isValid {
			isIntact = false
			continue
		}
		err := decoder.ForEachSpan(encoded, func(source *otlp.Source, span []byte) error {
			visit(source, span)
			return nil
		})
		isIntact = isIntact && err == nil
	}
	return isIntact
}
