package pin

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// A pin may wait for minutes, and its spans must leave the host under the redaction of that moment. So a waiting pin records the
// redaction of its spans, and each refresh up to the first after its wait compares that with the current one. No leader has seen its
// stream by then, so the offsets may change.

func (t *Table) getRedactionHash() uint64 {
	if t.GetRedactionHash == nil {
		return 0
	}
	return t.GetRedactionHash()
}

// updateRedaction applies a changed redaction to the current pin, if it has waited.
func (t *Table) updateRedaction(index uint32) {
	x, pinned := &t.current, t.getSlot(index)
	if x.redactionHash == 0 {
		return
	}
	if hash := t.getRedactionHash(); hash != x.redactionHash {
		if t.isCopySuspended() {
			pinned.flags |= slotStale // The refresh then stays partial, and no report has data.
			return
		}
		t.redactBlocks()
		x.redactionHash = hash
		x.modified = true
	}
	if !pinned.hasAny(slotWaiting) {
		x.redactionHash = 0
		x.modified = true
	}
}

// redactBlocks replaces the blocks and the search terms of the current pin with those under the current redaction.
func (t *Table) redactBlocks() {
	x := &t.current
	earlier, committedCount := slices.Clone(x.blocks), len(x.blocks)-x.addedBlockCount
	x.blocks, x.addedBlockCount, x.endOffset = x.blocks[:0], 0, x.releasedOffset
	x.terms, x.termHashes = x.terms[:0], nil
	isIntact := t.forEachBlockSpan(earlier, func(source *otlp.Source, span []byte) {
		x.spanBytes -= min(uint32(len(span)), x.spanBytes)
		x.extractor.sourceID = 0 // A block does not keep the IDs of its sources.
		x.encodeSpan(&ring.Span{Source: *source, SourceID: 1, Data: span})
	})
	x.extractor.sourceID = 0
	if x.flushBlock(); !isIntact {
		x.flags |= model.ReportPinCapacity
	}
	x.releasedBlocks = append(x.releasedBlocks, earlier[:committedCount]...)
	x.freeBlocks(earlier[committedCount:])
	x.version++
}
