package ring

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/prefetch"
)

// Each step of a lookup or of a walk along a trace is a cache miss that depends on the step before. The functions
// here take one step for each of several traces in turn, so that the misses overlap. They change no state.

const (
	sealPrefetchTraceCount = 16
	maxPrefetchBytes       = 256 << 10
	// maxPayloadPrefetchBytes is enough for the CPU to detect the sequential read of a longer payload.
	maxPayloadPrefetchBytes = 1024
	typicalFragmentBytes    = 128
)

// Prefetch loads the newest record or fragment of each trace into the CPU cache. With wholeTraces it also loads their
// other records that no pin has read.
func (r *Ring) Prefetch(fingerprints []model.Fingerprint, wholeTraces bool) {
	for _, fingerprint := range fingerprints {
		prefetch.LoadValue(r.recent.index.getBucket(fingerprint))
	}
	positions := r.prefetchPositions[:0]
	for _, fingerprint := range fingerprints {
		chain := r.recent.index.getBucket(fingerprint)
		if position := chain.getNewest(r.recent.head); chain.mayContain(fingerprint) && position >= r.recent.tail {
			positions = append(positions, position)
			prefetch.LoadValue(r.recent.getRecord(position))
		} else {
			prefetch.LoadValue(r.fragments.getBucket(fingerprint))
			r.prefetchFingerprints = append(r.prefetchFingerprints, fingerprint)
		}
	}
	for _, fingerprint := range r.prefetchFingerprints {
		chain := r.fragments.getBucket(fingerprint)
		if position := chain.getNewest(r.summaries.head); chain.mayContain(fingerprint) && position >= r.summaries.tail {
			stored := r.summaries.getBytesFrom(position)
			prefetch.LoadSlice(stored[:min(len(stored), typicalFragmentBytes)])
		}
	}
	r.prefetchPositions, r.prefetchFingerprints = positions, r.prefetchFingerprints[:0]
	if wholeTraces {
		r.recent.prefetchRecords(positions, func(position uint64, record *recordHeader) uint64 {
			if record.pinState != pinNone {
				return 0
			}
			return followLink(position, record.previous)
		})
	}
}

// prefetchOldestTraces loads the next traces to seal, and their buckets in the fragment index. It returns their number.
func (r *Ring) prefetchOldestTraces() int {
	var positions [sealPrefetchTraceCount]uint64
	traceCount := copy(positions[:], r.recent.getUnsealedTraces())
	r.recent.prefetchRecords(positions[:traceCount], func(position uint64, record *recordHeader) uint64 {
		if record.successor == 0 {
			prefetch.LoadValue(r.fragments.getBucket(record.traceID.Fingerprint()))
			return 0
		}
		return position + uint64(record.successor)
	})
	return traceCount
}

// prefetchRecords loads the lists of records that start at positions and continue by getNext. It overwrites positions.
func (l *recentLog) prefetchRecords(positions []uint64, getNext func(position uint64, record *recordHeader) uint64) {
	for totalBytes := 0; len(positions) > 0 && totalBytes < maxPrefetchBytes; {
		remaining := positions[:0]
		for _, position := range positions {
			record := l.getRecord(position)
			if next := getNext(position, record); next >= l.tail {
				remaining = append(remaining, next)
				prefetch.LoadValue(l.getRecord(next))
			}
			totalBytes += int(recordHeaderBytes) + record.prefetchPayload()
		}
		positions = remaining
	}
}

// prefetchPayload loads the start of the payload and returns its length. It skips a span that a pin has read, which
// sealing will probably discard.
func (h *recordHeader) prefetchPayload() int {
	if h.pinState != pinNone && h.isSpan() {
		return 0
	}
	start := h.getPayload()[:min(h.payloadBytes, maxPayloadPrefetchBytes)]
	prefetch.LoadSlice(start)
	return len(start)
}

// prefetchAhead loads what a walk over the fragments from position reads several steps later.
func (l *pagedLog) prefetchAhead(position uint64) {
	if position += 8 * typicalFragmentBytes; position < l.head {
		stored := l.getBytesFrom(position)
		prefetch.LoadSlice(stored[:min(len(stored), typicalFragmentBytes)])
	}
}
