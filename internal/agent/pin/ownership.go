package pin

import (
	"errors"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

// A buffer that was restored from a copy may refer to extents of the spill file that later strings have reused. Their checksums
// are valid, so only their content shows that.

var errForeignSpan = errors.New("the block has a span of another trace")

// verifyStateOwner returns arena.ErrSpillDamaged if root is no state record that the ring and the recovered pins can have.
func (t *Table) verifyStateOwner(root arena.Reference) error {
	x := &t.current
	encoded, err := t.Arena.AppendVerifiedContent(nil, root)
	if err != nil {
		return err
	}
	if err := x.decode(encoded); err != nil {
		return fmt.Errorf("%w: decode pin state %#x: %w", arena.ErrSpillDamaged, root, err)
	}
	if latest := t.Ring.GetSummary(x.traceID); t.findSlot(x.traceID) != 0 || latest.ID == x.cursor.ID && latest.RecordCount < x.cursor.RecordCount {
		return fmt.Errorf("%w: pin state %#x is newer than the buffer", arena.ErrSpillDamaged, root)
	}
	return nil
}

// ownsBlock reports whether stored has its recorded size, and only spans of the current pin's trace.
func (t *Table) ownsBlock(stored storedBlock, decoder *block.Decoder) bool {
	t.PrepareToCopy(int(stored.sizeBytes))
	encoded, err := t.Arena.AppendVerifiedContent(nil, stored.reference)
	return err == nil && len(encoded) == int(stored.sizeBytes) && decoder.ForEachSpan(encoded, func(_ *otlp.Source, span []byte) error {
		var fields otlp.SpanFields
		if otlp.ScanSpan(span, &fields) == nil && fields.TraceID != t.current.traceID {
			return errForeignSpan
		}
		return nil
	}) == nil
}
