package ring

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/encoding/compression/fieldcodec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

// Span is a span that the ring holds.
type Span struct {
	Source otlp.Source
	// SourceID is equal for two spans only if their sources are equal. It is not zero.
	SourceID uint64
	Data     []byte
	// The span arrived from ArrivedAt to ArrivedBy.
	ArrivedAt, ArrivedBy summary.Time
	IsHint               bool // It came from a stock SDK.
	IsPlugin             bool // It came from an SDK plug-in.
}

// Visitor receives the records of a trace. Arguments are valid only during the call, which must not use the Ring.
type Visitor interface {
	// VisitBreadcrumbs receives input for summary.Breadcrumbs.Merge. It may repeat what an earlier read delivered.
	VisitBreadcrumbs(encoded []byte)
	// VisitSpan receives spans in arrival order.
	VisitSpan(span *Span)
}

// ReadResult is the state of a trace after ReadTrace.
type ReadResult struct {
	Summary summary.Summary // The zero value if the ring knows nothing of the trace.
	Watch   Watch
	// LastEvictedSpan is the number, from 1 in arrival order, of the last requested span that is evicted, or zero.
	LastEvictedSpan uint32
	// Truncated says that the fragment of some requested record is evicted, so breadcrumbs may be missing.
	Truncated bool
	// Partial says that the read stopped at its limit. Summary is then that of the last record that it passed.
	Partial bool
}

// traceReader is the state of one call of ReadTrace, and memory that calls reuse.
type traceReader struct {
	visitor        Visitor
	encodedVisitor EncodedVisitor // The same, or nil.
	result         ReadResult
	// The numbers of the last record and the last span that were delivered, skipped or found evicted.
	recordNumber, spanNumber uint32
	remainingBytes           int

	span          Span
	positions     []uint64
	blockPosition uint64 // Of the block in decompressed.
	decompressed  []byte
	blockScratch  []byte
	sourceScratch []byte
	spanScratch   []byte
	outlines      outlineReader
	fields        fieldcodec.Decoder
	encoded       encodedSpans
	spanRecords   []*recordHeader
	spanSources   []uint64
}

// ReadTrace passes to visitor the records of a trace that after does not count. after is the Summary of an earlier
// result, or the zero value. It stops soon after it has passed maxBytes of spans. The result is valid until the next call.
func (r *Ring) ReadTrace(id model.TraceID, after summary.Summary, maxBytes int, visitor Visitor) *ReadResult {
	reader, fingerprint := &r.reader, id.Fingerprint()
	newest, _ := r.recent.findNewest(id, fingerprint)
	reader.visitor, reader.result = visitor, ReadResult{}
	reader.encodedVisitor, _ = visitor.(EncodedVisitor)
	current := &reader.result.Summary
	reader.result.Watch = r.readState(id, fingerprint, newest, current)
	if after.ID != current.ID {
		after = summary.Summary{}
	}
	reader.recordNumber, reader.spanNumber, reader.remainingBytes = after.RecordCount, after.SpanCount, maxBytes

	r.collectRecentPositions(newest)
	recentCount := len(reader.positions)
	if uint32(recentCount) < current.RecordCount-after.RecordCount {
		r.collectFragmentPositions(id, fingerprint)
	}
	if len(reader.positions) > recentCount || !r.deliverRecordsEncoded() {
		r.deliverPositions(recentCount)
	}
	reader.skipRecordsThrough(reader.result.Summary.RecordCount)
	reader.skipSpansThrough(reader.result.Summary.SpanCount)
	reader.releaseLargeBuffers()
	return &reader.result
}

// deliverPositions delivers reader.positions up to the limit. The first recentCount are in the recent log.
func (r *Ring) deliverPositions(recentCount int) {
	reader := &r.reader
	for index, position := range slices.Backward(reader.positions) {
		var delivered *summary.Summary
		if index < recentCount {
			r.recent.getRecord(reader.positions[max(index-spanPrefetchDistance, 0)]).prefetchLongPayload()
			delivered = r.deliverRecord(r.recent.getRecord(position))
		} else {
			delivered = r.deliverFragment(position)
		}
		if reader.remainingBytes <= 0 && index > 0 {
			reader.result.Summary, reader.result.Partial = *delivered, true
			break
		}
	}
}

func (reader *traceReader) releaseLargeBuffers() {
	reader.blockScratch, reader.span.Data = bufferpool.ReleaseScratch(reader.blockScratch), nil
	if codec.ResetScratch(reader.decompressed) == nil {
		reader.decompressed, reader.blockPosition = nil, 0
	}
}

// collectRecentPositions lists the requested records that are not compacted, newest first.
func (r *Ring) collectRecentPositions(position uint64) {
	r.reader.positions = r.reader.positions[:0]
	for position >= r.recent.tail {
		record := r.recent.getRecord(position)
		if record.compacted || record.summary.RecordCount <= r.reader.recordNumber {
			return
		}
		r.reader.positions = append(r.reader.positions, position)
		record.pinState = max(record.pinState, pinRead)
		position = followLink(position, record.previous)
	}
}

// collectFragmentPositions adds the fragments that hold requested records, newest first.
func (r *Ring) collectFragmentPositions(id model.TraceID, fingerprint model.Fingerprint) {
	reader := &r.reader
	r.forEachFragment(fingerprint, func(candidate model.TraceID, position uint64) bool {
		if candidate != id {
			return true
		}
		found := r.readFragment(position)
		if found.summary.ID != reader.result.Summary.ID || found.summary.RecordCount <= reader.recordNumber {
			return false
		}
		reader.positions = append(reader.positions, position)
		return found.summary.RecordCount-found.recordCount > reader.recordNumber
	})
}

func (reader *traceReader) skipRecordsThrough(number uint32) {
	if number > reader.recordNumber {
		reader.result.Truncated = true
	}
}

func (reader *traceReader) skipSpansThrough(number uint32) {
	if number > reader.spanNumber {
		reader.result.LastEvictedSpan = number
	}
}

func (reader *traceReader) passRecord(record *recordHeader) {
	reader.skipRecordsThrough(record.summary.RecordCount - 1)
	reader.recordNumber = record.summary.RecordCount
}

func (r *Ring) deliverRecord(record *recordHeader) *summary.Summary {
	reader, payload := &r.reader, record.getPayload()
	reader.passRecord(record)
	switch record.kind {
	case kindEvent:
		reader.visitor.VisitBreadcrumbs(payload)
	case kindExactSpan, kindHintSpan:
		reader.span.Data, reader.span.ArrivedAt, reader.span.IsHint = payload[sourcePositionBytes:], record.arrivedAt, record.kind == kindHintSpan
		reader.span.ArrivedBy = record.arrivedAt
		r.deliverSpan(record.summary.SpanCount, record.getSourcePosition())
	}
	return &record.summary
}

func (r *Ring) deliverFragment(position uint64) *summary.Summary {
	reader, found := &r.reader, r.readFragment(position)
	reader.skipRecordsThrough(found.summary.RecordCount - found.recordCount)
	reader.recordNumber = found.summary.RecordCount
	reader.visitor.VisitBreadcrumbs(found.breadcrumbs)

	if content := r.readEntries(found); len(content) > 0 && content[0] == encodedMarker {
		r.deliverEncodedFragment(found, content)
	} else {
		r.deliverEntries(found, content)
	}
	return &found.summary
}

func (r *Ring) deliverEntries(found *fragment, content []byte) {
	reader, entries := &r.reader, codec.NewReader(content)
	number, sourcePosition := found.summary.SpanCount-found.spanCount, uint64(0)
	for entries.HasMore() {
		descriptor := entries.ReadUvarint32()
		if descriptor&entryHasSource != 0 {
			sourcePosition = entries.ReadUvarint()
		}
		reader.span.Data = entries.ReadRaw(int(descriptor >> entryFlagCount))
		if descriptor&entryOmitsTraceID != 0 {
			reader.spanScratch = append(append(append(reader.spanScratch[:0], traceIDTag...), found.traceID[:]...), reader.span.Data...)
			reader.span.Data = reader.spanScratch
		}
		number++
		reader.setArrivalTimes(found, number)
		reader.span.IsHint = descriptor&entryIsHint != 0
		r.deliverSpan(number, sourcePosition)
	}
}

// setArrivalTimes describes the span of a fragment that has this number in its trace.
func (reader *traceReader) setArrivalTimes(found *fragment, number uint32) {
	reader.span.ArrivedAt = found.firstArrivedAt
	reader.span.ArrivedBy = found.lastArrivedAt
	if number == found.summary.SpanCount && found.spanCount == found.recordCount {
		reader.span.ArrivedAt = found.lastArrivedAt
	}
}

// readEntries returns the span entries of a fragment, or nil if none is requested or its block is unreadable.
func (r *Ring) readEntries(f *fragment) []byte {
	if f.length == 0 || f.summary.SpanCount <= r.reader.spanNumber || !r.holdsBlock(f.blockPosition) {
		return nil
	}
	reader, spans := &r.reader, &r.getTier(f.blockPosition).spans
	stored := spans.readFrame(f.blockPosition)
	if stored.kind == frameRawBlock {
		return spans.readBytes(stored.bodyPosition+uint64(f.offset), int(f.length), &reader.blockScratch)
	}
	if reader.blockPosition != f.blockPosition {
		reader.blockPosition = 0
		decompressed, err := compression.Decode(reader.decompressed, spans.readBody(stored, &reader.blockScratch))
		if err != nil {
			return nil
		}
		reader.decompressed, reader.blockPosition = decompressed, f.blockPosition
		r.compactor.smallBlockCount = min(r.compactor.smallBlockCount+1, maxSmallBlockCount)
	}
	return reader.decompressed[f.offset:][:f.length]
}

// deliverSpan passes reader.span to the visitor, unless it was not requested or its source is evicted.
func (r *Ring) deliverSpan(number uint32, sourcePosition uint64) {
	reader := &r.reader
	if number <= reader.spanNumber || !r.holdsFrame(sourcePosition) {
		return
	}
	r.loadSource(sourcePosition)
	reader.skipSpansThrough(number - 1)
	reader.spanNumber = number
	reader.remainingBytes -= len(reader.span.Data)
	reader.visitor.VisitSpan(&reader.span)
}

// loadSource gives reader.span the source at position, which is not evicted.
func (r *Ring) loadSource(position uint64) {
	if reader := &r.reader; reader.span.SourceID != position {
		reader.span.Source, reader.span.IsPlugin = decodeSource(r.readSource(position, &reader.sourceScratch))
		reader.span.SourceID = position
	}
}

// AppendMatches appends the ID of each trace that has this key and at least one record, once.
func (r *Ring) AppendMatches(dst []model.TraceID, key model.FeedKey) []model.TraceID {
	start, fingerprint := len(dst), key.Fingerprint()
	if chain := r.recent.index.getBucket(fingerprint); chain.mayContain(fingerprint) {
		for position := chain.getNewest(r.recent.head); position >= r.recent.tail; {
			record := r.recent.getRecord(position)
			if record.kind != kindWatch && record.traceID.FeedKey() == key {
				dst = append(dst, record.traceID)
			}
			position = followLink(position, record.nextInBucket)
		}
	}
	r.forEachFragment(fingerprint, func(id model.TraceID, position uint64) bool {
		if id.FeedKey() == key && !slices.Contains(dst[start:], id) && r.readFragment(position).summary.ID != 0 {
			dst = append(dst, id)
		}
		return true
	})
	return dst
}

// GetSummary returns the current summary of a trace.
func (r *Ring) GetSummary(id model.TraceID) (latest summary.Summary) {
	newest, _ := r.recent.findNewest(id, id.Fingerprint())
	r.readState(id, id.Fingerprint(), newest, &latest)
	return latest
}

// IsRecent reports whether a trace has a summary, none of whose records is compacted.
func (r *Ring) IsRecent(id model.TraceID) bool {
	newest, _ := r.recent.findNewest(id, id.Fingerprint())
	return newest != 0 && r.recent.getRecord(newest).summary.ID > r.lastCompactedID
}

// GetWatch returns the watch state of a trace.
func (r *Ring) GetWatch(id model.TraceID) Watch {
	newest, _ := r.recent.findNewest(id, id.Fingerprint())
	return r.readState(id, id.Fingerprint(), newest, new(summary.Summary))
}
