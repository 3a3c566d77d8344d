package ring

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	// A block ends at the first trace boundary past targetBlockBytes, or inside a trace past maxBlockBytes.
	targetBlockBytes = 32 << 10
	maxBlockBytes    = 60 << 10
	// A pin decodes whole blocks, so each one that it decodes lowers the target of a later block to smallBlockBytes.
	smallBlockBytes    = 8 << 10
	maxSmallBlockCount = 256
	// These limits bound the work per block when records hold few span bytes.
	maxFragmentsPerBlock      = 512
	maxBreadcrumbsPerFragment = 1024

	// A span entry is a uvarint (span length<<entryFlagCount | flags), an optional uvarint source position and the span.
	entryHasSource = 1 // Otherwise the source is that of the previous entry of the fragment.
	entryIsHint    = 2
	// entryOmitsTraceID says that the span starts with traceIDTag and the fragment's trace ID, which are not stored.
	entryOmitsTraceID = 4
	entryFlagCount    = 3

	traceIDTag        = "\x0a\x10" // The protobuf tag and length of Span.trace_id.
	traceIDFieldBytes = len(traceIDTag) + len(model.TraceID{})
	// maxShortenedSpanBytes limits the spans that omit their trace ID, because a pin copies them once more to restore it.
	maxShortenedSpanBytes = 4 << 10
)

// compactor is the state of a compaction. It is empty between calls of Ring methods, so it needs no recovery.
type compactor struct {
	stagedBytes     int             // The size of all blocks if no span had been discarded, plus that of renewed sources.
	stagedCount     int             // Of the fragments of all blocks.
	smallBlockCount int             // The number of next blocks with the target smallBlockBytes.
	spanRecords     []*recordHeader // Of the fragment that is being staged.
	spanSources     []uint64        // Parallel to spanRecords.
	breadcrumbs     summary.Breadcrumbs
	prefetchedCount int // The number of uncompacted traces, from the oldest, that prefetchOldestTraces has covered.
	encodedFragment []byte
}

// blockBuilder holds the block that a compaction builds for one tier.
type blockBuilder struct {
	compressor         compressor
	encodingChoice     encodingChoice
	data               []byte
	fragments          []fragment
	encodedBreadcrumbs []byte // Of all fragments.
}

// compactUntil compacts the oldest traces until the recent log holds at most maxBytes.
func (r *Ring) compactUntil(maxBytes uint64) {
	for r.recent.head-r.recent.tail > maxBytes {
		r.compactBlock(r.recent.head - maxBytes)
	}
}

// compactBlock moves about one block of traces out of the recent log, and then advances its tail toward requiredTail.
func (r *Ring) compactBlock(requiredTail uint64) {
	log, s := &r.recent, &r.compactor
	targetBytes := targetBlockBytes
	if s.smallBlockCount > 0 {
		targetBytes = smallBlockBytes
		s.smallBlockCount--
	}
	for len(log.getUncompactedTraces()) > 0 && s.stagedBytes < targetBytes && s.stagedCount < maxFragmentsPerBlock &&
		r.canStage(log.getUncompactedTraces()[0], requiredTail) {
		if s.prefetchedCount == 0 {
			s.prefetchedCount = r.prefetchOldestTraces()
		}
		s.prefetchedCount--
		for rest := r.stageFragment(log.popUncompactedTrace(), requiredTail); rest != 0; rest = r.stageFragment(rest, requiredTail) {
			canContinue := r.canStage(rest, requiredTail)
			r.flushBlocks() // The next fragment of the trace depends on the tier of this one.
			if !canContinue {
				log.postponeTrace(rest)
				break
			}
		}
	}
	r.flushBlocks()
	tail := log.head
	if uncompacted := log.getUncompactedTraces(); len(uncompacted) > 0 {
		tail = uncompacted[0]
	}
	mapped.Commit(&log.tail, tail)
	log.dropCompactedLargeRecords()
}

// stageFragment adds the record at position and its successors to the block. If the block fills first or canStage refuses
// one, it returns the position of the next successor, and otherwise zero.
func (r *Ring) stageFragment(position, requiredTail uint64) uint64 {
	s, first := &r.compactor, r.recent.getRecord(position)
	record, recordCount := first, uint32(0)
	s.breadcrumbs.Reset()
	for s.spanRecords = s.spanRecords[:0]; ; record = r.recent.getRecord(position) {
		if record.kind != kindWatch {
			recordCount++
		}
		s.stageRecord(record)
		if record.successor == 0 {
			position = 0
			break
		}
		position += uint64(record.successor)
		if s.stagedBytes >= maxBlockBytes || s.breadcrumbs.Len() >= maxBreadcrumbsPerFragment || !r.canStage(position, requiredTail) {
			break
		}
	}
	r.finishFragment(first, record, recordCount)
	return position
}

// finishFragment copies the staged spans into the block of their tier, unless a revision or a firm pin holds them.
func (r *Ring) finishFragment(first, last *recordHeader, recordCount uint32) {
	s, t := &r.compactor, r.chooseFragmentTier(last, recordCount)
	block := &t.block
	block.fragments = append(block.fragments, fragment{})
	s.stagedCount++
	last.compacted = true
	r.lastCompactedID = max(r.lastCompactedID, last.summary.ID)
	staged := &block.fragments[len(block.fragments)-1]
	staged.traceID = last.traceID
	staged.summary = last.summary
	staged.watch = last.watch
	staged.firstArrivedAt, staged.lastArrivedAt = first.arrivedAt, last.arrivedAt
	staged.recordCount, staged.spanCount = recordCount, uint32(len(s.spanRecords))
	staged.offset = uint32(len(block.data))
	if last.watch != WatchStored && last.pinState != pinHeld {
		r.stageSpans(t, staged)
	}
	staged.length = uint32(len(block.data)) - staged.offset
	start := len(block.encodedBreadcrumbs)
	block.encodedBreadcrumbs = s.breadcrumbs.AppendTo(block.encodedBreadcrumbs)
	staged.breadcrumbs = block.encodedBreadcrumbs[start:]
}

// chooseFragmentTier returns the highest tier among the services of the staged spans and the trace's previous fragment.
func (r *Ring) chooseFragmentTier(last *recordHeader, recordCount uint32) *tier {
	tierIndex := 0
	if len(r.activeTiers) == 1 {
		return r.getBaseTier()
	}
	for _, record := range r.compactor.spanRecords {
		if sender := r.findService(record.getSourcePosition()); sender != nil {
			tierIndex = max(tierIndex, sender.tierIndex)
		}
	}
	if tierIndex < r.activeTiers[0].getIndex() && mayFollowFragment(recordCount, &last.summary, last.watch) {
		tierIndex = max(tierIndex, r.getTier(r.findFragment(last.traceID, last.traceID.Fingerprint())).getIndex())
	}
	return &r.tiers[tierIndex]
}

// stageSpans appends the spans of a fragment to the block.
func (r *Ring) stageSpans(t *tier, staged *fragment) {
	s, startPosition := &r.compactor, t.summaries.head
	s.spanSources = s.spanSources[:0]
	for _, record := range s.spanRecords {
		source := r.renewSource(t, record.getSourcePosition())
		s.spanSources = append(s.spanSources, source)
		if source >= t.summaries.tail && (staged.oldestSource == 0 || source < staged.oldestSource) {
			staged.oldestSource = source
		}
	}
	s.stagedBytes += int(t.summaries.head - startPosition) // Renewed sources precede all fragments of the block.

	if r.stageEncodedFragment(&t.block) {
		return
	}
	var previousSource uint64
	for index, record := range s.spanRecords {
		t.block.appendEntry(record, s.spanSources[index], previousSource)
		previousSource = s.spanSources[index]
	}
}

func (s *compactor) stageRecord(record *recordHeader) {
	if record.isSpan() {
		s.spanRecords = append(s.spanRecords, record)
		s.stagedBytes += int(record.payloadBytes)
	} else {
		s.breadcrumbs.Merge(record.getPayload())
	}
}

// appendEntry adds a span to the block. previousSource is the source position of the fragment's last span.
func (b *blockBuilder) appendEntry(record *recordHeader, source, previousSource uint64) {
	span := record.getSpan()
	var descriptor uint64
	if len(span) >= traceIDFieldBytes && len(span) <= maxShortenedSpanBytes &&
		string(span[:len(traceIDTag)]) == traceIDTag && model.TraceID(span[len(traceIDTag):]) == record.traceID {
		descriptor, span = entryOmitsTraceID, span[traceIDFieldBytes:]
	}
	if descriptor |= uint64(len(span)) << entryFlagCount; record.kind == kindHintSpan {
		descriptor |= entryIsHint
	}
	if source == previousSource {
		b.data = binary.AppendUvarint(b.data, descriptor)
	} else {
		b.data = binary.AppendUvarint(binary.AppendUvarint(b.data, descriptor|entryHasSource), source)
	}
	b.data = append(bufferpool.GrowScratch(b.data, len(span)), span...)
}

func (r *Ring) flushBlocks() {
	for _, t := range r.activeTiers {
		if len(t.block.fragments) > 0 {
			r.flushBlock(t)
		}
	}
	r.compactor.stagedBytes, r.compactor.stagedCount = 0, 0
}

// flushBlock commits the tier's block and then its fragments.
func (r *Ring) flushBlock(t *tier) {
	b := &t.block
	kind, body := b.compressor.compressBlock(r.compression, b.data, len(b.data)-b.encodingChoice.blockBytes)
	b.encodingChoice.finishBlock(len(b.data), len(body))
	blockPosition := r.appendFrame(&t.spans, kind, WatchNone, body)
	for index := range b.fragments {
		b.fragments[index].blockPosition = blockPosition
		r.appendFragment(t, &b.fragments[index])
	}
	b.data = bufferpool.ReleaseScratch(b.data)
	b.compressor.output = bufferpool.ReleaseScratch(b.compressor.output)
	b.fragments, b.encodedBreadcrumbs = b.fragments[:0], b.encodedBreadcrumbs[:0]
}
