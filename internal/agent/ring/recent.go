package ring

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
)

type recordKind uint8

const (
	kindExactSpan recordKind = iota + 1 // The payload is a word with a source position and a SpanLayout, and a span.
	kindHintSpan                        // The same, for a span that no visit counts.
	kindEvent                           // The payload is the output of summary.AppendEvent.
	kindRejection                       // No payload.
	kindWatch                           // No payload. It carries the watch state of a trace that has no other record.
	kindRefusal                         // No payload.
)

const (
	recordHeaderBytes   = uint64(unsafe.Sizeof(recordHeader{}))
	recordAlignment     = 8
	sourcePositionBytes = 8
	sourcePositionBits  = 48 // The SpanLayout is above them.
	// paddingMarker in place of payloadBytes says that the next record is at the start of the log's memory.
	paddingMarker = math.MaxUint32
)

// pinState says what a pin has done with a record since the process started.
type pinState uint8

const (
	pinNone pinState = iota
	pinRead          // A pin has read the record. This only guides prefetching.
	pinHeld          // A firm pin holds the spans of this record and all earlier ones, or a revision does.
)

// recordHeader precedes each payload in the recent log.
type recordHeader struct {
	payloadBytes uint32
	checksum     uint32 // Of kind and the bytes after it, to the end of the payload.

	// Derived fields. Each link is a distance in bytes, or zero.
	nextInBucket uint32 // To an older record. A chain holds only the newest record of each trace.
	previous     uint32 // To the previous record of this trace.
	successor    uint32 // To the next record of this trace.
	compacted    bool   // Fragments hold this record and all earlier ones of the trace, which may lack the flag.
	pinState     pinState

	watch     Watch
	kind      recordKind
	traceID   model.TraceID
	summary   summary.Summary // It includes this record.
	arrivedAt summary.Time
}

func getRecordSize(payloadBytes int) uint64 {
	return (recordHeaderBytes + uint64(payloadBytes) + recordAlignment - 1) &^ (recordAlignment - 1)
}

// getBytes returns the header and the payload of a record that is in the log.
func (h *recordHeader) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(h)), recordHeaderBytes+uint64(h.payloadBytes))
}

func (h *recordHeader) getPayload() []byte { return h.getBytes()[recordHeaderBytes:] }

func (h *recordHeader) getSourcePosition() uint64 {
	return binary.LittleEndian.Uint64(h.getPayload()) % (1 << sourcePositionBits)
}

func (h *recordHeader) getLayout() SpanLayout {
	return SpanLayout(binary.LittleEndian.Uint64(h.getPayload()) >> sourcePositionBits)
}

func (h *recordHeader) getSpan() []byte { return h.getPayload()[sourcePositionBytes:] }

func (h *recordHeader) isSpan() bool { return h.kind == kindExactSpan || h.kind == kindHintSpan }

func (h *recordHeader) computeChecksum(position uint64) uint32 {
	return checksum.Hash(uint32(position)^uint32(h.kind), h.getBytes()[unsafe.Offsetof(h.traceID):])
}

// applyKind turns the state of the trace before this record into the state after it.
func (h *recordHeader) applyKind() {
	switch h.kind {
	case kindWatch:
		h.watch = WatchStored
		return
	case kindExactSpan:
		h.summary.SpanCount++
	case kindHintSpan:
		h.summary.SpanCount++
		h.summary.HintSpanCount++
	case kindRejection:
		h.summary.RejectedSpanCount++
	case kindRefusal:
		h.summary.RejectedSpanCount |= summary.RefusalBit
	}
	h.summary.RecordCount++
	if h.watch != WatchNone {
		h.watch = WatchLate
	}
}

// recentLog is a circular log in which every record is contiguous.
type recentLog struct {
	*bounds
	data  []byte // Its capacity and the header of its first record are the padding that package fieldcodec needs.
	index index
	// lapStart is the position of data[0] in the lap that contains the head.
	lapStart uint64
	// traceStarts[poppedCount:] is a queue of the position of each trace's oldest uncompacted record, in ascending order.
	traceStarts  []uint64
	poppedCount  int
	largeRecords []uint64 // The positions of the records with LargeSpanBytes or more, in ascending order.
}

func (l *recentLog) getUncompactedTraces() []uint64 { return l.traceStarts[l.poppedCount:] }

func (l *recentLog) popUncompactedTrace() uint64 {
	position := l.traceStarts[l.poppedCount]
	if l.poppedCount++; l.poppedCount > len(l.traceStarts)/4 {
		l.traceStarts, l.poppedCount = slices.Delete(l.traceStarts, 0, l.poppedCount), 0
	}
	return position
}

// getBytesFrom requires that position is in the head's lap or the one before.
func (l *recentLog) getBytesFrom(position uint64) []byte {
	offset := int(position - l.lapStart)
	if offset < 0 {
		offset += len(l.data)
	}
	return l.data[offset:]
}

// advanceHead publishes the next sizeBytes.
func (l *recentLog) advanceHead(sizeBytes uint64) {
	if mapped.Commit(&l.head, l.head+sizeBytes); l.head-l.lapStart == uint64(len(l.data)) {
		l.lapStart = l.head
	}
}

func (l *recentLog) getRecord(position uint64) *recordHeader {
	return mapped.View[recordHeader](l.getBytesFrom(position))
}

// getSpanOffset returns the index in data of the span of one of the log's records.
func (l *recentLog) getSpanOffset(record *recordHeader) int {
	return int(uintptr(unsafe.Pointer(record))-uintptr(unsafe.Pointer(unsafe.SliceData(l.data)))) + int(recordHeaderBytes) + sourcePositionBytes
}

func (l *recentLog) appendPadding() {
	remainder := l.getBytesFrom(l.head)
	*mapped.View[uint32](remainder) = paddingMarker
	l.advanceHead(uint64(len(remainder)))
}

// skipPadding returns the position of the first record at or after position, or the head.
func (l *recentLog) skipPadding(position uint64) uint64 {
	if remainder := l.getBytesFrom(position); position < l.head && *mapped.View[uint32](remainder) == paddingMarker {
		return position + uint64(len(remainder))
	}
	return position
}

// findNewest returns the position of the trace's newest record and of the record before it in the bucket's chain.
// Either is zero if there is none.
func (l *recentLog) findNewest(id model.TraceID, fingerprint model.Fingerprint) (position, referrer uint64) {
	chain := l.index.getBucket(fingerprint)
	if !chain.mayContain(fingerprint) {
		return 0, 0
	}
	var filter uint16
	for position = chain.getNewest(l.head); position >= l.tail; {
		record := l.getRecord(position)
		if record.traceID == id {
			return position, referrer
		}
		filter |= getFilterBits(record.traceID.Fingerprint())
		position, referrer = followLink(position, record.nextInBucket), position
	}
	chain.setFilter(filter)
	return 0, 0
}

// linkRecord makes the record at position the newest of its trace. previous and referrer come from findNewest.
func (l *recentLog) linkRecord(position uint64, fingerprint model.Fingerprint, previous, referrer uint64) {
	chain, record := l.index.getBucket(fingerprint), l.getRecord(position)
	next := chain.getNewest(l.head)
	record.previous, record.successor = uint32(l.getDistance(position, previous)), 0
	if previous != 0 {
		replaced := l.getRecord(previous)
		replaced.successor = record.previous
		if rest := followLink(previous, replaced.nextInBucket); referrer == 0 {
			next = rest
		} else {
			l.getRecord(referrer).nextInBucket = uint32(l.getDistance(referrer, rest))
		}
	}
	record.nextInBucket = uint32(l.getDistance(position, next))
	chain.setNewest(position, fingerprint)
	if record.payloadBytes >= LargeSpanBytes {
		l.largeRecords = append(l.largeRecords, position)
	}
	if !record.compacted && (previous == 0 || l.getRecord(previous).compacted) {
		l.traceStarts = append(l.traceStarts, position)
	}
}
