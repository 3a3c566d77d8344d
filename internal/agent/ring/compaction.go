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

// compactor holds the block that is being built. It is empty between calls of Ring methods, so it needs no recovery.
type compactor struct {
	compressor         compressor
	encodingChoice     encodingChoice
	block              []byte
	stagedBytes        int             // The size of block if no span had been discarded, plus that of renewed sources.
	smallBlockCount    int             // The number of next blocks with the target smallBlockBytes.
	spanRecords        []*recordHeader // Of the fragment that is being staged.
	spanSources        []uint64        // Parallel to spanRecords.
	fragments          []fragment
	breadcrumbs        summary.Breadcrumbs
	encodedBreadcrumbs []byte // Of all fragments.
	prefetchedCount    int    // The number of uncompacted traces, from the oldest, that prefetchOldestTraces has covered.
	encodedFragment    []byte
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
	for len(log.getUncompactedTraces()) > 0 && s.stagedBytes < targetBytes && len(s.fragments) < maxFragmentsPerBlock &&
		r.canStage(log.getUncompactedTraces()[0], requiredTail) {
		if s.prefetchedCount == 0 {
			s.prefetchedCount = r.prefetchOldestTraces()
		}
		s.prefetchedCount--
		for rest := r.stageFragment(log.popUncompactedTrace(), requiredTail); rest != 0; rest = r.stageFragment(rest, requiredTail) {
			if !r.canStage(rest, requiredTail) {
				log.postponeTrace(rest)
				break
			}
			r.flushBlock()
		}
	}
	r.flushBlock()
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
	s, record := &r.compactor, r.recent.getRecord(position)
	s.fragments = append(s.fragments, fragment{})
	staged := &s.fragments[len(s.fragments)-1]
	staged.firstArrivedAt, staged.offset = record.arrivedAt, uint32(len(s.block))
	s.breadcrumbs.Reset()
	for s.spanRecords = s.spanRecords[:0]; ; record = r.recent.getRecord(position) {
		s.stageRecord(staged, record)
		if record.successor == 0 {
			position = 0
			break
		}
		position += uint64(record.successor)
		if s.stagedBytes >= maxBlockBytes || s.breadcrumbs.Len() >= maxBreadcrumbsPerFragment || !r.canStage(position, requiredTail) {
			break
		}
	}
	r.finishFragment(staged, record)
	return position
}

// finishFragment copies the staged spans into the block, unless a revision or a firm pin holds them.
func (r *Ring) finishFragment(staged *fragment, last *recordHeader) {
	s := &r.compactor
	last.compacted = true
	staged.traceID = last.traceID
	staged.summary = last.summary
	staged.watch, staged.lastArrivedAt, staged.spanCount = last.watch, last.arrivedAt, uint32(len(s.spanRecords))
	if last.watch != WatchStored && last.pinState != pinHeld {
		r.stageSpans(staged)
	}
	staged.length = uint32(len(s.block)) - staged.offset
	start := len(s.encodedBreadcrumbs)
	s.encodedBreadcrumbs = s.breadcrumbs.AppendTo(s.encodedBreadcrumbs)
	staged.breadcrumbs = s.encodedBreadcrumbs[start:]
}

// stageSpans appends the spans of a fragment to the block.
func (r *Ring) stageSpans(staged *fragment) {
	s, startPosition := &r.compactor, r.summaries.head
	s.spanSources = s.spanSources[:0]
	for _, record := range s.spanRecords {
		source := r.renewSource(record.getSourcePosition())
		s.spanSources = append(s.spanSources, source)
		if source >= r.summaries.tail && (staged.oldestSource == 0 || source < staged.oldestSource) {
			staged.oldestSource = source
		}
	}
	s.stagedBytes += int(r.summaries.head - startPosition) // Renewed sources precede all fragments of the block.

	if r.stageEncodedFragment() {
		return
	}
	var previousSource uint64
	for index, record := range s.spanRecords {
		s.appendEntry(record, s.spanSources[index], previousSource)
		previousSource = s.spanSources[index]
	}
}

func (s *compactor) stageRecord(staged *fragment, record *recordHeader) {
	if record.kind != kindWatch {
		staged.recordCount++
	}
	if record.isSpan() {
		s.spanRecords = append(s.spanRecords, record)
		s.stagedBytes += int(record.payloadBytes)
	} else {
		s.breadcrumbs.Merge(record.getPayload())
	}
}

// appendEntry adds a span to the block. previousSource is the source position of the fragment's last span.
func (s *compactor) appendEntry(record *recordHeader, source, previousSource uint64) {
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
		s.block = binary.AppendUvarint(s.block, descriptor)
	} else {
		s.block = binary.AppendUvarint(binary.AppendUvarint(s.block, descriptor|entryHasSource), source)
	}
	s.block = append(bufferpool.GrowScratch(s.block, len(span)), span...)
}

// flushBlock commits the block and then its fragments.
func (r *Ring) flushBlock() {
	s := &r.compactor
	if len(s.fragments) == 0 {
		return
	}
	kind, body := s.compressor.compressBlock(s.block, len(s.block)-s.encodingChoice.blockBytes)
	s.encodingChoice.finishBlock(len(s.block), len(body))
	blockPosition := r.appendFrame(&r.spans, kind, WatchNone, body)
	for index := range s.fragments {
		s.fragments[index].blockPosition = blockPosition
		r.appendFragment(&s.fragments[index])
	}
	s.block = bufferpool.ReleaseScratch(s.block)
	s.compressor.output = bufferpool.ReleaseScratch(s.compressor.output)
	s.fragments, s.encodedBreadcrumbs, s.stagedBytes = s.fragments[:0], s.encodedBreadcrumbs[:0], 0
}
