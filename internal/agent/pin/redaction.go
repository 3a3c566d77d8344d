package pin

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// A pin may wait for minutes, and its spans must leave the host under the redaction of that moment. So a waiting pin records the
// redaction of its spans, and each refresh up to the first after its wait compares that with the current one. No leader has seen its
// stream by then, so the offsets may change. The refresh replaces the outdated blocks within its usual limits of bytes and time.

func (t *Table) getRedactionHash() uint64 {
	if t.GetRedactionHash == nil {
		return 0
	}
	return t.GetRedactionHash()
}

// checkRedaction makes all blocks of the current pin outdated if it has waited and the redaction has changed.
func (t *Table) checkRedaction(index uint32) {
	x, pinned := &t.current, t.getSlot(index)
	if x.redactionHash == 0 {
		return
	}
	hash := t.getRedactionHash()
	if hash != x.redactionHash && !t.isCopySuspended() {
		x.redactionHash = hash
		x.outdatedBlockCount = uint32(len(x.blocks))
		x.terms = x.terms[:0]
		x.termHashes = nil
		x.modified = true
	}
	switch {
	case hash != x.redactionHash || x.outdatedBlockCount > 0:
		t.markStale(index) // No report has data until the refresh is whole.
	case !pinned.hasAny(slotWaiting):
		x.redactionHash = 0
		x.modified = true
	}
}

// redactOutdatedBlocks moves about maxBytes of spans from the outdated blocks to the end of the current pin, under the current
// redaction. It returns false if the pin has no such block.
func (t *Table) redactOutdatedBlocks(maxBytes int) (hadOutdated bool) {
	x := &t.current
	if x.outdatedBlockCount == 0 {
		return false
	}
	redactSpan := func(source *otlp.Source, span []byte) {
		maxBytes -= len(span)
		x.spanBytes -= min(uint32(len(span)), x.spanBytes)
		x.extractor.sourceID = 0 // A block does not keep the IDs of its sources.
		x.encodeSpan(&ring.Span{Source: *source, SourceID: 1, Data: span})
	}
	for maxBytes > 0 && x.outdatedBlockCount > 0 && len(x.blocks) > x.addedBlockCount && t.Arena.PrepareRead(x.blocks[0].reference) {
		outdated := x.blocks[0]
		x.blocks = slices.Delete(x.blocks, 0, 1)
		x.releasedBlocks = append(x.releasedBlocks, outdated)
		x.endOffset -= outdated.sizeBytes
		x.outdatedBlockCount--
		if !t.forEachBlockSpan([]storedBlock{outdated}, redactSpan) {
			x.flags |= model.ReportPinCapacity
		}
		x.version++
		x.modified = true
	}
	x.flushBlock()
	return true
}
