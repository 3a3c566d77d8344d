package ring

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Recover verifies every record and rebuilds the derived state. It returns the traces in the recent log whose watch
// state is WatchLate. After an error the Ring is unusable.
//
// isHandoff says that the earlier Ring was in use until a moment ago and stopped between two calls. The span log, the
// summary log and its index are then adopted unread, so the time does not grow with the size of the ring.
func (r *Ring) Recover(isHandoff bool) (lateTraces []model.TraceID, err error) {
	usedPages := make([]bool, r.pool.getPageCount())
	if err := cmp.Or(r.spans.claimPages(usedPages), r.summaries.claimPages(usedPages)); err != nil {
		return nil, fmt.Errorf("recover page tables: %w", err)
	}
	r.pool.collectFreePages(usedPages)
	r.liveFragment = r.summaries.tail
	if !isHandoff {
		if err := cmp.Or(r.spans.verifyFrames(), r.summaries.verifyFrames()); err != nil {
			return nil, fmt.Errorf("recover span and summary logs: %w", err)
		}
		if err := r.indexFragments(); err != nil {
			return nil, fmt.Errorf("recover summary log: %w", err)
		}
	}
	if lateTraces, err = r.indexRecentLog(); err != nil {
		return nil, fmt.Errorf("recover recent log: %w", err)
	}
	return lateTraces, nil
}

// claimPages checks the page table and marks the log's pages in usedPages.
func (l *pagedLog) claimPages(usedPages []bool) error {
	if l.tail < firstPagedPosition || l.head < l.tail || l.head-l.tail > uint64(len(l.pool.data)) {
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
		if stored.watch > WatchLate || binary.LittleEndian.Uint32(header[4:]) != expected {
			return fmt.Errorf("frame at position %d is corrupt", position)
		}
		position = stored.getEnd()
	}
	return nil
}

// iterateFragments yields all fragments and their positions, oldest first.
func (r *Ring) iterateFragments(yield func(uint64, *fragment) bool) {
	for position := r.summaries.tail; position < r.summaries.head; {
		stored := r.summaries.readFrame(position)
		if stored.kind == frameFragment && !yield(position, r.readFragment(position)) {
			return
		}
		position = stored.getEnd()
	}
}

func (r *Ring) indexFragments() error {
	clear(r.fragments)
	for position, found := range r.iterateFragments {
		if found.blockPosition >= r.spans.head {
			return fmt.Errorf("fragment at position %d refers to block %d past head=%d", position, found.blockPosition, r.spans.head)
		}
		fingerprint := found.traceID.Fingerprint()
		r.fragments.getBucket(fingerprint).setNewest(position, fingerprint)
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
	for _, found := range r.iterateFragments {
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
	for position := r.summaries.tail; position < r.summaries.head; {
		r.summaries.prefetchAhead(position)
		stored := r.summaries.readFrame(position)
		if position = stored.getEnd(); stored.kind == frameFragment && !yield(model.TraceID(r.readFragmentBody(stored))) {
			return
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
