package ring

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Recover verifies every record and rebuilds the derived state. It returns the traces in the recent log whose watch
// state is WatchLate. After an error the Ring is unusable.
//
// isHandoff says that the earlier Ring was in use until a moment ago and stopped between two calls. The span logs, the
// base tier's summary log and its index are then adopted unread. hasTiers is false if that Ring had no tierMemory, which
// the caller then zeroes after ReserveTail.
func (r *Ring) Recover(isHandoff, hasTiers bool) (lateTraces []model.TraceID, err error) {
	for index := 1; index < tierCount && hasTiers; index++ {
		if t := &r.tiers[index]; t.summaries.head != 0 {
			r.activateTier(t)
		}
	}
	usedPages := make([]bool, r.pool.getPageCount())
	for _, t := range r.activeTiers {
		if err := r.recoverTier(t, usedPages, isHandoff); err != nil {
			return nil, fmt.Errorf("recover tier %d: %w", t.getIndex(), err)
		}
	}
	r.pool.collectFreePages(usedPages)
	if hasTiers {
		r.services.recoverEntries()
		r.assignTiers(r.services.assignedAt)
	}
	if lateTraces, err = r.indexRecentLog(); err != nil {
		return nil, fmt.Errorf("recover recent log: %w", err)
	}
	r.lastCompactedID = r.lastSummaryID
	return lateTraces, nil
}

func (r *Ring) recoverTier(t *tier, usedPages []bool, isHandoff bool) error {
	if err := cmp.Or(t.spans.claimPages(t.start, usedPages), t.summaries.claimPages(t.start, usedPages)); err != nil {
		return fmt.Errorf("recover page tables: %w", err)
	}
	t.liveFragment = t.summaries.tail
	t.distancesRotatedAt = t.summaries.head
	r.writtenBytes += t.spans.head + t.summaries.head - 2*t.start
	if isHandoff && t == r.getBaseTier() {
		return nil
	}
	if !isHandoff {
		if err := cmp.Or(t.spans.verifyFrames(), t.summaries.verifyFrames()); err != nil {
			return fmt.Errorf("recover span and summary logs: %w", err)
		}
	}
	return r.indexFragments(t)
}

// claimPages checks the page table and marks the log's pages in usedPages.
func (l *pagedLog) claimPages(start uint64, usedPages []bool) error {
	if l.tail < start || l.head>>tierShift != start>>tierShift || l.head < l.tail || l.head-l.tail > uint64(len(l.pool.data)) {
		return fmt.Errorf("tail=%d and head=%d are out of range", l.tail, l.head)
	}
	for position := l.tail - l.tail%pageBytes; position < l.head; position += pageBytes {
		page := *l.getPageEntry(position)
		if int(page) >= len(usedPages) || usedPages[page] {
			return fmt.Errorf("page %d at position %d is out of range or used twice", page, position)
		}
		usedPages[page] = true
	}
	return nil
}

func (l *pagedLog) verifyFrames() error {
	var scratch []byte
	for position := l.tail; position < l.head; {
		if position+frameHeaderBytes > l.head || l.readFrame(position).getEnd() > l.head {
			return fmt.Errorf("frame at position %d ends past head=%d", position, l.head)
		}
		var header [frameHeaderBytes]byte
		l.copyBytes(header[:], position)
		stored := l.readFrame(position)
		expected := computeFrameChecksum(position, binary.LittleEndian.Uint32(header[:]), l.readBody(stored, &scratch))
		if stored.watch > watchRetired || binary.LittleEndian.Uint32(header[4:]) != expected {
			return fmt.Errorf("frame at position %d is corrupt", position)
		}
		position = stored.getEnd()
	}
	return nil
}

// iterateFragments yields the fragments of a tier and their positions, oldest first.
func (r *Ring) iterateFragments(t *tier) iter.Seq2[uint64, *fragment] {
	return func(yield func(uint64, *fragment) bool) {
		for position := t.summaries.tail; position < t.summaries.head; {
			t.summaries.prefetchAhead(position)
			stored := t.summaries.readFrame(position)
			if stored.kind == frameFragment && !yield(position, r.readFragment(position)) {
				return
			}
			position = stored.getEnd()
		}
	}
}

func (r *Ring) indexFragments(t *tier) error {
	clear(t.fragments)
	for position, found := range r.iterateFragments(t) {
		if found.blockPosition < t.start || found.blockPosition >= t.spans.head {
			return fmt.Errorf("fragment at position %d refers to block %d with head=%d", position, found.blockPosition, t.spans.head)
		}
		fingerprint := found.traceID.Fingerprint()
		t.fragments.getBucket(fingerprint).setNewest(position, fingerprint)
		r.lastSummaryID = max(r.lastSummaryID, found.summary.ID)
	}
	return nil
}

// DescribeInput returns the kinds of the spans that a ring of format version 1 counts, and its latest arrival time.
func (r *Ring) DescribeInput() (kinds model.InputKind, lastArrivedAt summary.Time) {
	addSummary := func(counts *summary.Summary, arrivedAt summary.Time) {
		if counts.HintSpanCount > 0 {
			kinds |= model.InputStock
		}
		if counts.SpanCount > counts.HintSpanCount {
			kinds |= model.InputLibrary
		}
		lastArrivedAt = max(lastArrivedAt, arrivedAt)
	}
	for _, found := range r.iterateFragments(r.getBaseTier()) {
		addSummary(&found.summary, found.lastArrivedAt)
	}
	for record := range r.recent.iterateRecords {
		addSummary(&record.summary, record.arrivedAt)
	}
	return kinds, lastArrivedAt
}

// iterateRecords yields all records, oldest first.
func (l *recentLog) iterateRecords(yield func(*recordHeader) bool) {
	for position := l.skipPadding(l.tail); position != l.head && yield(l.getRecord(position)); {
		position = l.skipPadding(position + getRecordSize(int(l.getRecord(position).payloadBytes)))
	}
}

// IterateTraces yields each trace that the ring holds at least once.
func (r *Ring) IterateTraces(yield func(model.TraceID) bool) {
	for _, t := range r.activeTiers {
		for position := t.summaries.tail; position < t.summaries.head; {
			t.summaries.prefetchAhead(position)
			stored := t.summaries.readFrame(position)
			if position = stored.getEnd(); stored.isVisibleFragment() && !yield(model.TraceID(r.readFragmentBody(stored))) {
				return
			}
		}
	}
	r.recent.iterateRecords(func(record *recordHeader) bool { return yield(record.traceID) })
}

func (r *Ring) indexRecentLog() (lateTraces []model.TraceID, err error) {
	log := &r.recent
	if log.tail == 0 || (log.tail|log.head)%recordAlignment != 0 || log.head < log.tail || log.head-log.tail > uint64(len(log.data)) {
		return nil, fmt.Errorf("tail=%d and head=%d are out of range", log.tail, log.head)
	}
	clear(log.index)
	log.lapStart = log.head - log.head%uint64(len(log.data))
	var lateRecords []*recordHeader
	for position := log.skipPadding(log.tail); position != log.head; {
		if !log.isRecordValid(position) {
			return nil, fmt.Errorf("record at position %d is corrupt", position)
		}
		record := log.getRecord(position)
		r.indexRecord(position, record)
		if record.watch == WatchLate {
			lateRecords = append(lateRecords, record)
		}
		position = log.skipPadding(position + getRecordSize(int(record.payloadBytes)))
	}
	for _, record := range lateRecords {
		if record.successor == 0 {
			lateTraces = append(lateTraces, record.traceID)
		}
	}
	return lateTraces, nil
}

func (l *recentLog) isRecordValid(position uint64) bool {
	available := min(uint64(len(l.getBytesFrom(position))), l.head-min(position, l.head))
	if available < recordHeaderBytes {
		return false
	}
	record := l.getRecord(position)
	return getRecordSize(int(record.payloadBytes)) <= available && record.watch <= WatchLate &&
		record.checksum == record.computeChecksum(position)
}

// indexRecord rebuilds the derived fields of a record. All older records must be indexed.
func (r *Ring) indexRecord(position uint64, record *recordHeader) {
	fingerprint := record.traceID.Fingerprint()
	record.compacted, record.pinState = false, pinNone
	if newest := r.findFragment(record.traceID, fingerprint); newest != 0 {
		compacted := r.readFragment(newest).summary
		record.compacted = compacted.ID > record.summary.ID || compacted.ID == record.summary.ID && compacted.RecordCount >= record.summary.RecordCount
	}
	previous, referrer := r.recent.findNewest(record.traceID, fingerprint)
	r.recent.linkRecord(position, fingerprint, previous, referrer)
	r.lastSummaryID = max(r.lastSummaryID, record.summary.ID)
}

// GetNewestTrace returns the trace that began last in the recent log, or zero.
func (r *Ring) GetNewestTrace() model.TraceID {
	uncompacted := r.recent.getUncompactedTraces()
	if len(uncompacted) == 0 {
		return model.TraceID{}
	}
	return r.recent.getRecord(uncompacted[len(uncompacted)-1]).traceID
}
