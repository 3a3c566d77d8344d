// Package ring holds a host's latest spans and trace summaries in a fixed amount of mapped memory.
//
// It consists of three append-only logs, each addressed by a byte position that only grows:
//
//   - The recent log holds uncompressed records in arrival order. Most pins read only this log.
//   - The span log holds blocks of spans, grouped by trace and compressed.
//   - The summary log holds fragments and sources. A fragment has the counts and breadcrumbs of a run of records of
//     one trace, and the location of its spans. A source is an interned resource and scope.
//
// When the recent log is full, the trace of its oldest record is compacted: all its records move to the other two logs.
// Those share one pool of pages and are evicted oldest first, blocks before the fragments that refer to them. An evicted
// fragment leaves an entry in a fingerprint.OverwrittenSet.
//
// Services that differ in volume use separate pairs of those logs, called tiers, so that a service with a high volume shortens its own
// history first.
//
// Invariants: in each log, tail <= head, and the bytes between them are whole records with correct checksums. A
// record is published by committing the head, and after that only its watch state and derived fields change. The two
// hash indexes and the links between recent records are derived, and Recover rebuilds them. A crash during compaction
// leaves records in both tiers; their record counts tell the copies apart.
//
// A Ring is not safe for concurrent use. See docs/formats/buffer.md for the byte layout.
package ring

import (
	"encoding/binary"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	// The recent log takes a fifth of the memory within these bounds. Its size also limits the size of a span.
	minRecentBytes = 1280 << 10
	maxRecentBytes = 16 << 20

	// writeAheadBytes is how far past its head the recent log is prefetched.
	writeAheadBytes = 4096

	recentBytesPerBucket = 192
	poolBytesPerBucket   = 1024
	// The first denseIndexBytes of the pool have three times the buckets, for busy hosts with small traces.
	denseIndexBytes = 64 << 20
)

// Watch says whether a finished trace has changed. Its values are stored.
type Watch uint8

const (
	// WatchNone says that no pin of the trace has had a final release.
	WatchNone Watch = iota
	// WatchStored says that no record has arrived since the last final release.
	WatchStored
	// WatchLate says that a record has arrived since the last final release.
	WatchLate
	// watchRetired makes a fragment count as evicted. See retireFragments.
	watchRetired
)

// LateRecord is the result of adding a record.
type LateRecord struct {
	IsFirst bool // The record created the trace's summary.
	IsLate  bool // The trace was finished.
	// Stored is the summary at the final release if this is the first record since then, and otherwise nil. It is valid
	// until the next record is added.
	Stored *summary.Summary
}

// bounds is the committed extent of a log. Position zero is never used, so it can mean none.
type bounds struct{ tail, head uint64 }

// header is the state of a Ring that is not in a log.
type header struct {
	recent bounds
	base   tierHeader
}

// Ring is the span buffer.
type Ring struct {
	header      *header
	compression Compression
	recent      recentLog
	pool        pagePool
	tiers       [tierCount]tier
	activeTiers []*tier // Those with an index, from the highest to the base tier.
	services    serviceTable
	lastSource  internedSource
	compactor   compactor
	encoder     spanEncoder
	demand      demandState
	reader      traceReader
	// overwritten receives each fragment before it is evicted. It is nil until ReserveTail.
	overwritten *fingerprint.OverwrittenSet

	writtenBytes    uint64
	sourceUseTimes  []summary.Time // Parallel to the page table of the base tier's summary log.
	lastCompactedID summary.Time   // No fragment has a higher summary ID.
	lastSummaryID   summary.Time
	storedSummary   summary.Summary // The target of LateRecord.Stored.
	fragment        fragment        // The result of readFragment.
	fragmentScratch []byte

	prefetchPositions []uint64
	prefetchMisses    []model.Fingerprint
	prefetchCursors   []prefetchCursor
}

// New divides memory, which must hold at least 4 MiB, among the parts of a Ring. tierMemory has GetTierBytes, and may lie in the part
// that ReserveTail takes. The caller must then call Initialize if both are zeroed, or Recover if an earlier Ring used them, and then ReserveTail.
func New(memory, tierMemory []byte, compression Compression) *Ring {
	recentBytes := min(max(len(memory)/5, minRecentBytes), maxRecentBytes) &^ (mapped.Alignment - 1)
	r := &Ring{header: &mapped.Cut[header](&memory, 1)[0], compression: compression}
	r.recent = recentLog{
		bounds: &r.header.recent,
		index:  mapped.Cut[bucket](&memory, recentBytes/recentBytesPerBucket),
	}
	r.recent.data = memory[:recentBytes]
	memory = memory[recentBytes:]
	r.getBaseTier().fragments = mapped.Cut[bucket](&memory, (len(memory)+2*min(len(memory), denseIndexBytes))/poolBytesPerBucket)
	pageTableLength := getPageTableLength(len(memory))
	r.assembleTier(0, &r.header.base, &memory, pageTableLength)
	for index := 1; index < tierCount; index++ {
		r.assembleTier(index, &mapped.Cut[tierHeader](&tierMemory, 1)[0], &tierMemory, pageTableLength)
	}
	r.services.entries = mapped.Cut[serviceEntry](&tierMemory, min(len(tierMemory)/serviceEntryBytes, maxServiceCount))
	r.listActiveTiers()
	r.pool.data, r.sourceUseTimes = memory, make([]summary.Time, pageTableLength)
	return r
}

// Initialize makes zeroed memory an empty ring.
func (r *Ring) Initialize() {
	recentStart := uint64(len(r.recent.data))
	r.header.recent = bounds{recentStart, recentStart}
	r.recent.lapStart = recentStart
	r.getBaseTier().initializeLogs()
	r.pool.collectFreePages(make([]bool, r.pool.getPageCount()))
}

// CanHold reports whether a span fits in the recent log. It may be called concurrently with any method.
func (r *Ring) CanHold(source *otlp.Source, span []byte) bool {
	return getRecordSize(sourcePositionBytes+len(span)+len(source.Resource)+len(source.Scope)) <= uint64(len(r.recent.data))
}

// AddSpan appends a span. layout may be zero. A span that is larger than the recent log is recorded as rejected.
func (r *Ring) AddSpan(now summary.Time, id model.TraceID, source *otlp.Source, span []byte, layout SpanLayout, input model.InputKind) LateRecord {
	if !r.CanHold(source, span) {
		return r.AddRejection(now, id)
	}
	kind := kindHintSpan
	if input != model.InputStock {
		kind = kindExactSpan
	}
	if len(span)+len(source.Resource)+len(source.Scope) >= LargeSpanBytes {
		r.demand.expectedBytes = 0
	}
	payload := r.reserveRecord(sourcePositionBytes + len(span))
	sourcePosition := r.internSource(source, input == model.InputPlugin) // After the compaction, which could evict it.
	*r.getSourceUseTime(sourcePosition) = now
	r.countSpan(now, source, sourcePosition, len(span))
	binary.LittleEndian.PutUint64(payload, uint64(layout)<<sourcePositionBits|sourcePosition)
	copy(payload[sourcePositionBytes:], span)
	return r.commitRecord(now, id, kind, len(payload))
}

// AddEvent appends a breadcrumb event.
func (r *Ring) AddEvent(now summary.Time, event *model.Event) LateRecord {
	payload := summary.AppendEvent(r.reserveRecord(summary.MaxEventBytes)[:0], event)
	return r.commitRecord(now, event.TraceID, kindEvent, len(payload))
}

// AddRejection records that the agent refused a span of the trace.
func (r *Ring) AddRejection(now summary.Time, id model.TraceID) LateRecord {
	return r.commitRecord(now, id, kindRejection, len(r.reserveRecord(0)))
}

// AddRefusal records that the agent refused a request with a span of the trace, which the sender may repeat.
func (r *Ring) AddRefusal(now summary.Time, id model.TraceID) LateRecord {
	return r.commitRecord(now, id, kindRefusal, len(r.reserveRecord(0)))
}

// MarkStored sets the trace's watch state to WatchStored, even if nothing has arrived for it.
func (r *Ring) MarkStored(now summary.Time, id model.TraceID) {
	fingerprint := id.Fingerprint()
	position, _ := r.recent.findNewest(id, fingerprint)
	if position != 0 {
		record := r.recent.getRecord(position)
		if record.watch = WatchStored; !record.compacted {
			return
		}
	}
	if fragmentPosition := r.findFragment(id, fingerprint); fragmentPosition != 0 {
		r.getTier(fragmentPosition).summaries.setWatch(fragmentPosition, WatchStored)
	} else if position == 0 {
		r.commitRecord(now, id, kindWatch, len(r.reserveRecord(0)))
	}
}

// MarkPinned says that a firm pin holds every span of the trace that has arrived and is not stored. Compaction then discards
// those spans. The pin must last until they are stored, or until UnmarkPinned returns false.
func (r *Ring) MarkPinned(id model.TraceID) {
	if position, _ := r.recent.findNewest(id, id.Fingerprint()); position != 0 {
		r.recent.getRecord(position).pinState = pinHeld
	}
}

// UnmarkPinned reverts MarkPinned for the records that are not compacted. It reports whether compaction has discarded spans
// of the trace that would not be evicted yet.
func (r *Ring) UnmarkPinned(id model.TraceID) (hasDiscardedSpans bool) {
	position, _ := r.recent.findNewest(id, id.Fingerprint())
	for position >= r.recent.tail {
		record := r.recent.getRecord(position)
		record.pinState, position = pinNone, followLink(position, record.previous)
	}
	r.forEachFragment(id.Fingerprint(), func(candidate model.TraceID, position uint64) bool {
		found := r.readFragment(position)
		hasDiscardedSpans = candidate == id && found.spanCount > 0 && found.length == 0 && r.holdsBlock(found.blockPosition)
		return !hasDiscardedSpans
	})
	return hasDiscardedSpans
}

// reserveRecord compacts traces until the recent log has contiguous space for a record, and returns its payload.
func (r *Ring) reserveRecord(maxPayloadBytes int) []byte {
	size, capacity := getRecordSize(maxPayloadBytes), uint64(len(r.recent.data))
	offset := r.recent.head - r.recent.lapStart
	if remainder := capacity - offset; remainder < size {
		r.compactUntil(capacity - remainder)
		r.recent.appendPadding()
		offset = 0
	}
	r.compactUntil(min(capacity-size, r.compression.getMaxRecentBytes()))
	if ahead := offset + max(size, writeAheadBytes); ahead+writeAheadBytes <= capacity {
		prefetch.LoadSlice(r.recent.data[ahead : offset+size+writeAheadBytes])
	}
	return r.recent.data[offset+recordHeaderBytes:][:maxPayloadBytes]
}

// commitRecord publishes the record that reserveRecord made space for. It writes the header field by field, because
// copying a structure that was just built stalls the processor (journal/full-size-traces.md).
func (r *Ring) commitRecord(now summary.Time, id model.TraceID, kind recordKind, payloadBytes int) (late LateRecord) {
	fingerprint, position := id.Fingerprint(), r.recent.head
	record := r.recent.getRecord(position)
	record.payloadBytes, record.compacted, record.pinState, record.kind, record.arrivedAt = uint32(payloadBytes), false, pinNone, kind, now
	record.traceID = id

	previous, referrer := r.recent.findNewest(id, fingerprint)
	record.watch = r.readState(id, fingerprint, previous, &record.summary)
	if late.IsLate = record.watch != WatchNone; record.watch == WatchStored {
		r.storedSummary, late.Stored = record.summary, &r.storedSummary
	}
	if record.summary.ID == 0 && kind != kindWatch {
		r.lastSummaryID = max(r.lastSummaryID+1, now)
		record.summary.ID, late.IsFirst = r.lastSummaryID, true
	}
	record.applyKind()
	r.recent.linkRecord(position, fingerprint, previous, referrer)
	record.checksum = record.computeChecksum(position)
	r.recent.advanceHead(getRecordSize(payloadBytes))
	return late
}

// readState sets *latest to the summary of a trace and returns its watch state. newest is the position of its newest
// recent record, or zero.
func (r *Ring) readState(id model.TraceID, fingerprint model.Fingerprint, newest uint64, latest *summary.Summary) Watch {
	if newest != 0 {
		record := r.recent.getRecord(newest)
		*latest = record.summary
		return record.watch
	}
	if position := r.findFragment(id, fingerprint); position != 0 {
		found := r.readFragment(position)
		*latest = found.summary
		return found.watch
	}
	*latest = summary.Summary{}
	return WatchNone
}

// ReleaseScratch drops the heap buffers that grow with the largest source or the longest trace. It also forgets
// ExpectSpans, whose span may have been dropped.
func (r *Ring) ReleaseScratch() {
	r.demand.expectedBytes = 0
	r.reader = traceReader{}
	r.lastSource = internedSource{}
	for index := range r.tiers {
		sources := &r.tiers[index].sources
		*sources = sourceTable{positions: sources.positions, appendedBytes: sources.appendedBytes}
	}
}

// GetWrittenBytes returns a counter of the bytes appended to the span and summary logs.
func (r *Ring) GetWrittenBytes() uint64 { return r.writtenBytes }

// GetPoolBytes returns the capacity that the span and summary logs share.
func (r *Ring) GetPoolBytes() uint64 { return uint64(len(r.pool.data)) }

// GetEvictionTime returns the arrival time of the newest record whose summary was evicted, or zero.
func (r *Ring) GetEvictionTime() summary.Time { return summary.Time(r.header.base.evictedAt) }

// HasWrapped reports whether spans have been evicted.
func (r *Ring) HasWrapped() bool {
	return r.GetEvictionTime() != 0 || slices.ContainsFunc(r.activeTiers, func(t *tier) bool { return max(t.spans.tail, t.summaries.tail) > t.start })
}

// GetHistoryStart returns the arrival time after which the spans of all services are still held, or zero for an empty ring. A span is
// evicted with the older ones of its fragment, so the ring may also hold some earlier spans.
func (r *Ring) GetHistoryStart() summary.Time {
	start := r.getOldestArrivalTime()
	for index := 0; index < tierCount && start != 0; index++ {
		start = max(start, r.tiers[index].spansEvictedAt)
	}
	return start
}

// HasRecordsFrom reports whether the ring may have spans that arrived by this time.
func (r *Ring) HasRecordsFrom(arrivedBy summary.Time) bool {
	oldest := r.getOldestArrivalTime()
	return oldest != 0 && oldest <= arrivedBy
}

// getOldestArrivalTime returns the start of the oldest fragment or recent trace that has its spans, or zero.
func (r *Ring) getOldestArrivalTime() summary.Time {
	oldest := never
	for _, t := range r.activeTiers {
		oldest = min(oldest, r.getTailTime(t))
	}
	if oldest != never {
		return oldest
	}
	if uncompacted := r.recent.getUncompactedTraces(); len(uncompacted) > 0 {
		return r.recent.getRecord(uncompacted[0]).arrivedAt
	}
	return 0
}
