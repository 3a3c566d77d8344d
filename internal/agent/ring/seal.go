package ring

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
)

const (
	// A block ends at the first trace boundary past targetBlockBytes, or inside a trace past maxBlockBytes.
	targetBlockBytes = 32 << 10
	maxBlockBytes    = 60 << 10
	// These limits bound the work per block when records hold few span bytes.
	maxFragmentsPerBlock      = 512
	maxBreadcrumbsPerFragment = 1024

	// A span entry is a uvarint (span length<<entryFlagCount | flags), an optional uvarint source position and the span.
	entryHasSource = 1 // Otherwise the source is that of the previous entry of the fragment.
	entryIsHint    = 2
	entryFlagCount = 2
)

// sealer holds the block that is being built. It is empty between calls of Ring methods, so it needs no recovery.
type sealer struct {
	compressor         compressor
	block              []byte
	discardedBytes     int // Of spans that were left out of block because they are stored.
	fragments          []fragment
	breadcrumbs        summary.Breadcrumbs
	encodedBreadcrumbs []byte // Of all fragments.
	prefetchedCount    int    // The number of unsealed traces, from the oldest, that prefetchOldestTraces has covered.
	encodedFragment    []byte
}

// sealUntil seals the oldest traces until the recent log holds at most maxBytes.
func (r *Ring) sealUntil(maxBytes uint64) {
	for r.recent.head-r.recent.tail > maxBytes {
		r.sealBlock()
	}
}

// sealBlock moves about one block of traces out of the recent log, and then advances its tail.
func (r *Ring) sealBlock() {
	log, s := &r.recent, &r.sealer
	for len(log.getUnsealedTraces()) > 0 && len(s.block)+s.discardedBytes < targetBlockBytes && len(s.fragments) < maxFragmentsPerBlock {
		if s.prefetchedCount == 0 {
			s.prefetchedCount = r.prefetchOldestTraces()
		}
		s.prefetchedCount--
		for rest := r.stageFragment(log.popUnsealedTrace()); rest != 0; rest = r.stageFragment(rest) {
			r.flushBlock()
		}
	}
	r.flushBlock()
	tail := log.head
	if unsealed := log.getUnsealedTraces(); len(unsealed) > 0 {
		tail = unsealed[0]
	}
	mapped.Commit(&log.tail, tail)
}

// stageFragment adds the record at position and its successors to the block. If the block fills first, it returns the
// position of the next successor, and otherwise zero.
func (r *Ring) stageFragment(position uint64) uint64 {
	s, record := &r.sealer, r.recent.getRecord(position)
	s.fragments = append(s.fragments, fragment{traceID: record.traceID, firstArrivedAt: record.arrivedAt, offset: uint32(len(s.block))})
	staged := &s.fragments[len(s.fragments)-1]
	s.breadcrumbs.Reset()
	for sourcePosition := uint64(0); ; record = r.recent.getRecord(position) {
		sourcePosition = s.stageRecord(staged, record, sourcePosition)
		if record.successor == 0 {
			position = 0
			break
		}
		position += uint64(record.successor)
		if len(s.block) >= maxBlockBytes || s.breadcrumbs.Len() >= maxBreadcrumbsPerFragment {
			break
		}
	}
	staged.summary, staged.watch, staged.lastArrivedAt = record.summary, record.watch, record.arrivedAt
	if staged.watch == WatchStored { // A revision holds these spans, so evicting them now loses nothing.
		s.discardedBytes += len(s.block) - int(staged.offset)
		s.block = s.block[:staged.offset]
	}
	staged.length = uint32(len(s.block)) - staged.offset
	start := len(s.encodedBreadcrumbs)
	s.encodedBreadcrumbs = s.breadcrumbs.AppendTo(s.encodedBreadcrumbs)
	staged.breadcrumbs = s.encodedBreadcrumbs[start:]
	return position
}

// stageRecord adds one record to a fragment. It takes and returns the source position of the fragment's last span.
func (s *sealer) stageRecord(staged *fragment, record *recordHeader, previousSource uint64) uint64 {
	record.sealed = true
	if record.kind != kindWatch {
		staged.recordCount++
	}
	payload := record.getPayload()
	if record.kind != kindExactSpan && record.kind != kindHintSpan {
		s.breadcrumbs.Merge(payload)
		return previousSource
	}
	staged.spanCount++
	source, span := binary.LittleEndian.Uint64(payload), payload[sourcePositionBytes:]
	descriptor := uint64(len(span)) << entryFlagCount
	if record.kind == kindHintSpan {
		descriptor |= entryIsHint
	}
	if source == previousSource {
		s.block = binary.AppendUvarint(s.block, descriptor)
	} else {
		s.block = binary.AppendUvarint(binary.AppendUvarint(s.block, descriptor|entryHasSource), source)
	}
	s.block = append(s.block, span...)
	return source
}

// flushBlock commits the block and then its fragments.
func (r *Ring) flushBlock() {
	s := &r.sealer
	if len(s.fragments) == 0 {
		return
	}
	kind, body := s.compressor.compressBlock(s.block)
	blockPosition := r.appendFrame(&r.spans, kind, WatchNone, body)
	for index := range s.fragments {
		s.fragments[index].blockPosition = blockPosition
		r.appendFragment(&s.fragments[index])
	}
	s.block, s.fragments, s.encodedBreadcrumbs = s.block[:0], s.fragments[:0], s.encodedBreadcrumbs[:0]
	s.discardedBytes = 0
}
