package ring

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// Each step of a lookup or of a walk along a trace is a cache miss that depends on the step before. The functions
// here take one step for each of several traces in turn, so that the misses overlap. They change no state.

const (
	compactPrefetchTraceCount = 16
	maxPrefetchBytes          = 256 << 10
	// maxPayloadPrefetchBytes is enough for the CPU to detect the sequential read of a longer payload.
	maxPayloadPrefetchBytes = 1024
	// A pin loads the rest of a span that exceeds shortPayloadBytes while it works on the one spanPrefetchDistance before.
	shortPayloadBytes      = 128
	spanPrefetchDistance   = 2
	typicalFragmentBytes   = 128
	maxPrefetchChainLength = 4
)

// prefetchCursor is a position in the summary log's chain for a fingerprint.
type prefetchCursor struct {
	fingerprint model.Fingerprint
	position    uint64
}

// Prefetch loads the newest record or fragment of each trace into the CPU cache.
func (r *Ring) Prefetch(fingerprints []model.Fingerprint) {
	prefetch.LoadBuckets(r.recent.index, fingerprints)
	r.prefetchNewestRecords(fingerprints)
	cursors := r.prefetchNewestFragments()
	for range maxPrefetchChainLength - 1 {
		cursors = r.prefetchPastOtherTraces(cursors)
	}
}

// prefetchPastOtherTraces advances and returns the cursors that are at a fragment of another trace.
func (r *Ring) prefetchPastOtherTraces(cursors []prefetchCursor) []prefetchCursor {
	remaining := cursors[:0]
	for _, cursor := range cursors {
		summaries := &r.getTier(cursor.position).summaries
		body := r.readFragmentBody(summaries.readFrame(cursor.position))
		cursor.position = followLink(cursor.position, body.getNextInBucket())
		if cursor.position >= summaries.tail && model.TraceID(body).Fingerprint() != cursor.fingerprint {
			summaries.prefetchBytes(cursor.position, typicalFragmentBytes)
			remaining = append(remaining, cursor)
		}
	}
	return remaining
}

// GetPrefetchMisses returns the fingerprints of the latest Prefetch that the recent log does not have.
func (r *Ring) GetPrefetchMisses() []model.Fingerprint { return r.prefetchMisses }

// PrefetchWholeTraces follows Prefetch, and loads what ReadTrace reads for a new pin.
func (r *Ring) PrefetchWholeTraces(fingerprints []model.Fingerprint) {
	r.overwritten.Prefetch(fingerprints...)
	r.prefetchNewestRecords(fingerprints)
	r.recent.prefetchRecords(r.prefetchPositions, shortPayloadBytes, func(position uint64, record *recordHeader) uint64 {
		previous := followLink(position, record.previous)
		if record.compacted || previous < r.recent.tail && record.summary.RecordCount > 1 {
			r.prefetchFragmentBucket(record.traceID.Fingerprint())
			return 0
		}
		return previous
	})
	cursors := r.prefetchNewestFragments()
	for range maxPrefetchChainLength {
		cursors = r.prefetchOlderFragments(cursors)
	}
}

// prefetchNewestRecords lists each trace in either prefetchPositions or prefetchMisses.
func (r *Ring) prefetchNewestRecords(fingerprints []model.Fingerprint) {
	r.prefetchPositions, r.prefetchMisses = r.prefetchPositions[:0], r.prefetchMisses[:0]
	for _, fingerprint := range fingerprints {
		chain := r.recent.index.getBucket(fingerprint)
		if position := chain.getNewest(r.recent.head); chain.mayContain(fingerprint) && position >= r.recent.tail {
			r.prefetchPositions = append(r.prefetchPositions, position)
			prefetch.LoadValue(r.recent.getRecord(position))
		} else {
			r.prefetchFragmentBucket(fingerprint)
		}
	}
}

func (r *Ring) prefetchFragmentBucket(fingerprint model.Fingerprint) {
	r.loadFragmentBuckets(fingerprint)
	r.prefetchMisses = append(r.prefetchMisses, fingerprint)
}

func (r *Ring) loadFragmentBuckets(fingerprint model.Fingerprint) {
	for _, t := range r.activeTiers {
		prefetch.LoadValue(t.fragments.getBucket(fingerprint))
	}
}

// prefetchNewestFragments returns the start of each chain that may hold a trace of prefetchMisses.
func (r *Ring) prefetchNewestFragments() []prefetchCursor {
	r.prefetchCursors = r.prefetchCursors[:0]
	for _, t := range r.activeTiers {
		for _, fingerprint := range r.prefetchMisses {
			chain := t.fragments.getBucket(fingerprint)
			if position := chain.getNewest(t.summaries.head); chain.mayContain(fingerprint) && position >= t.summaries.tail {
				t.summaries.prefetchBytes(position, typicalFragmentBytes)
				r.prefetchCursors = append(r.prefetchCursors, prefetchCursor{fingerprint, position})
			}
		}
	}
	return r.prefetchCursors
}

// prefetchOlderFragments loads the spans of the fragment at each cursor, as if its block were raw, and advances the
// cursor. It returns the cursors whose trace may have more fragments.
func (r *Ring) prefetchOlderFragments(cursors []prefetchCursor) []prefetchCursor {
	remaining := cursors[:0]
	for _, cursor := range cursors {
		t, found := r.getTier(cursor.position), r.readFragment(cursor.position)
		if found.traceID.Fingerprint() == cursor.fingerprint {
			if found.length > 0 && found.blockPosition >= t.spans.tail {
				t.spans.prefetchBytes(found.blockPosition, frameHeaderBytes)
				t.spans.prefetchBytes(found.blockPosition+frameHeaderBytes+uint64(found.offset), min(int(found.length), maxPayloadPrefetchBytes))
			}
			if found.recordCount == found.summary.RecordCount {
				continue
			}
		}
		if cursor.position = followLink(cursor.position, found.nextInBucket); cursor.position >= t.summaries.tail {
			t.summaries.prefetchBytes(cursor.position, typicalFragmentBytes)
			remaining = append(remaining, cursor)
		}
	}
	return remaining
}

// prefetchOldestTraces loads the next traces to compact, and their buckets in the fragment index. It returns their number.
func (r *Ring) prefetchOldestTraces() int {
	var positions [compactPrefetchTraceCount]uint64
	traceCount := copy(positions[:], r.recent.getUncompactedTraces())
	r.recent.prefetchRecords(positions[:traceCount], maxPayloadPrefetchBytes, func(position uint64, record *recordHeader) uint64 {
		if record.successor == 0 {
			r.loadFragmentBuckets(record.traceID.Fingerprint())
			return 0
		}
		return position + uint64(record.successor)
	})
	return traceCount
}

// prefetchRecords loads the lists of records that start at positions and continue by getNext. It overwrites positions.
func (l *recentLog) prefetchRecords(positions []uint64, maxPayloadBytes uint32, getNext func(position uint64, record *recordHeader) uint64) {
	for totalBytes := 0; len(positions) > 0 && totalBytes < maxPrefetchBytes; {
		remaining := positions[:0]
		for _, position := range positions {
			record := l.getRecord(position)
			if next := getNext(position, record); next >= l.tail {
				remaining = append(remaining, next)
				prefetch.LoadValue(l.getRecord(next))
			}
			totalBytes += int(recordHeaderBytes) + record.prefetchPayload(maxPayloadBytes)
		}
		positions = remaining
	}
}

// prefetchPayload loads the start of the payload and returns its length. It skips a span that a pin has read, which
// compaction will probably discard.
func (h *recordHeader) prefetchPayload(maxBytes uint32) int {
	if h.pinState != pinNone && h.isSpan() {
		return 0
	}
	start := h.getPayload()[:min(h.payloadBytes, maxBytes)]
	prefetch.LoadSlice(start)
	return len(start)
}

// prefetchLongPayload loads what PrefetchWholeTraces has left out.
func (h *recordHeader) prefetchLongPayload() {
	if h.payloadBytes > shortPayloadBytes {
		prefetch.LoadSlice(h.getPayload()[shortPayloadBytes:min(h.payloadBytes, maxPayloadPrefetchBytes)])
	}
}

// prefetchAhead loads what a walk over the fragments from position reads several steps later.
func (l *pagedLog) prefetchAhead(position uint64) {
	l.prefetchBytes(position+8*typicalFragmentBytes, typicalFragmentBytes)
}

// prefetchBytes loads up to maxBytes from position to the end of its page, unless position is past the head.
func (l *pagedLog) prefetchBytes(position uint64, maxBytes int) {
	if position < l.head {
		stored := l.getBytesFrom(position)
		prefetch.LoadSlice(stored[:min(len(stored), maxBytes)])
	}
}
