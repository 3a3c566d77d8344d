package ring

import "slices"

// The owner evicts only when no trigger waits, so one chunk of input must not compact more than the free pages hold. Three things
// could: a large record, for which the ring demands more free pages, the later records of the oldest traces, which then wait, and
// the renewal of sources, which is then omitted.

const (
	// LargeSpanBytes is the size, including the source, from which ExpectSpans must precede AddSpan.
	LargeSpanBytes = targetBlockBytes
	// minSpareBytes is what optional compaction leaves for the records that the rest of a chunk displaces.
	minSpareBytes = minFreeBytes - pageBytes
)

// demandState is volatile.
type demandState struct {
	expectedBytes int
	// hasOverrun says that input has evicted records since the last EvictAhead, so the owner is not waiting for free pages.
	hasOverrun bool
}

// ExpectSpans makes IsFull cover input of sizeBytes, until any large span is added or ReleaseScratch is called. So a caller repeats
// it before each IsFull.
func (r *Ring) ExpectSpans(sizeBytes int) {
	r.demand.expectedBytes = max(r.demand.expectedBytes, sizeBytes)
}

// getExtraDemandBytes returns what the next chunk of input may add to the pool beyond minFreeBytes.
func (r *Ring) getExtraDemandBytes() int {
	// Expected input may be all source, which enters the pool at once.
	demandBytes := max(r.getCompactionDemandBytes(), min(r.demand.expectedBytes, len(r.recent.data))-minSpareBytes)
	return demandBytes + r.getTierDemandBytes()
}

// getTierDemandBytes returns a page for each log above the base tier, all of which may begin one at the same time.
func (r *Ring) getTierDemandBytes() int {
	return 2 * (len(r.activeTiers) - 1) * pageBytes
}

func (r *Ring) getCompactionDemandBytes() int {
	log := &r.recent
	if r.demand.expectedBytes == 0 && len(log.largeRecords) == 0 {
		return 0
	}
	capacity := uint64(len(log.data))
	inputBytes := uint64(r.demand.expectedBytes) + minFreeBytes
	if remainder := capacity - (log.head - log.lapStart); r.demand.expectedBytes > 0 && remainder < inputBytes {
		inputBytes += remainder // The padding.
	}
	requiredTail := log.head + inputBytes - min(capacity, r.compression.getMaxRecentBytes())
	if count, _ := slices.BinarySearch(log.largeRecords, requiredTail); count > 0 {
		position := log.largeRecords[count-1]
		requiredTail = max(requiredTail, position+getRecordSize(int(log.getRecord(position).payloadBytes)))
	}
	compactedBytes := int(min(requiredTail, log.head)) - int(log.tail)
	if compactedBytes <= minSpareBytes {
		return 0
	}
	return compactedBytes - minSpareBytes
}

// canStage reports whether compaction may add the record at position to its block. The records before requiredTail must go.
func (r *Ring) canStage(position, requiredTail uint64) bool {
	return position < requiredTail || r.hasSpareCapacity(int(r.recent.getRecord(position).payloadBytes))
}

// hasSpareCapacity reports whether compaction may spend sizeBytes on optional work.
func (r *Ring) hasSpareCapacity(sizeBytes int) bool {
	return r.demand.hasOverrun || r.pool.hasCapacity(minSpareBytes+r.getTierDemandBytes()+r.compactor.stagedBytes+sizeBytes)
}

// postponeTrace makes the record at position the oldest uncompacted one of its trace.
func (l *recentLog) postponeTrace(position uint64) {
	index, _ := slices.BinarySearch(l.getUncompactedTraces(), position)
	l.traceStarts = slices.Insert(l.traceStarts, l.poppedCount+index, position)
}

// dropCompactedLargeRecords follows an advance of the tail.
func (l *recentLog) dropCompactedLargeRecords() {
	for len(l.largeRecords) > 0 && l.largeRecords[0] < l.tail {
		l.largeRecords = l.largeRecords[1:]
	}
}
