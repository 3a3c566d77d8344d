package ring

import "slices"

// The owner evicts only when no trigger waits, so one chunk of input must not compact more than the free pages hold. Three things
// could: a large record and the renewal of sources, for which the ring demands more free pages, and the later records of the oldest
// traces, which then wait.

const (
	// LargeSpanBytes is the size, including the source, from which ExpectSpans must precede AddSpan.
	LargeSpanBytes = targetBlockBytes
	// minSpareBytes is what optional compaction leaves for the records that the rest of a chunk displaces.
	minSpareBytes = minFreeBytes - pageBytes
	// maxSourceDemandShare is the inverse of the share of the pool that is kept free for sources at most.
	maxSourceDemandShare = 8
)

// demandState is volatile.
type demandState struct {
	expectedBytes int
	// hasOverrun says that input has evicted records since the last EvictAhead, so the owner is not waiting for free pages.
	hasOverrun bool

	// A period lasts until the recent log has been written once, so its spans use only the sources of this period and the last.
	period          uint64
	periodStart     uint64 // The head of the recent log.
	usedSourceBytes int    // Of the distinct sources of this period.
	idleSourceBytes int    // Of the other sources of the last period.
}

// recordSourceUse counts a source of sizeBytes, and updates its location.
func (d *demandState) recordSourceUse(location *sourceLocation, sizeBytes int) {
	if location.isUsed && location.usedInPeriod+1 == d.period {
		d.idleSourceBytes -= sizeBytes
	}
	location.isUsed, location.usedInPeriod = true, d.period
	d.usedSourceBytes += sizeBytes
}

func (r *Ring) rotateSourcePeriod() {
	if d := &r.demand; r.recent.head-d.periodStart >= uint64(len(r.recent.data)) {
		d.period, d.periodStart, d.usedSourceBytes, d.idleSourceBytes = d.period+1, r.recent.head, 0, d.usedSourceBytes
		r.sources.lastPosition = 0 // The next span counts its source.
	}
}

// ExpectSpans makes IsFull cover input of sizeBytes, until any large span is added or ReleaseScratch is called. So a caller repeats
// it before each IsFull.
func (r *Ring) ExpectSpans(sizeBytes int) {
	r.demand.expectedBytes = max(r.demand.expectedBytes, sizeBytes)
}

// getMinFreeBytes adds to minFreeBytes the sources in use, all of which one chunk of input may renew.
func (r *Ring) getMinFreeBytes() int {
	return minFreeBytes + min(max(r.demand.usedSourceBytes+r.demand.idleSourceBytes-LargeSpanBytes, 0), len(r.pool.data)/maxSourceDemandShare)
}

// getExtraDemandBytes returns what the next chunk of input may add to the pool beyond getMinFreeBytes.
func (r *Ring) getExtraDemandBytes() int {
	// Expected input may be all source, which enters the pool at once.
	return max(r.getCompactionDemandBytes(), min(r.demand.expectedBytes, len(r.recent.data))-minSpareBytes)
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
	requiredTail := log.head + inputBytes - min(capacity, r.compactor.compressor.mode.getMaxRecentBytes())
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
	return position < requiredTail || r.demand.hasOverrun ||
		r.pool.hasCapacity(minSpareBytes+r.compactor.stagedBytes+int(r.recent.getRecord(position).payloadBytes))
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
