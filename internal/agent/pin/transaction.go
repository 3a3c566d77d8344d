package pin

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	targetBlockBytes = 60 << 10
	// maxBreadcrumbCount limits the visits and calls of one pin. A pin with more has model.ReportRecordsDropped, which proves no lost span.
	maxBreadcrumbCount = 1 << 16
	// maxStreamBytes limits a pin's stream, which repeats sources that model.MaxTraceBytes does not count.
	maxStreamBytes = 2 * model.MaxTraceBytes
	// A pin recognizes a resent span among the last maxStoredHashCount OTLP spans of earlier reads, and among
	// maxHashSetCount spans of one read. Readers of the stored trace remove any other duplicate.
	maxStoredHashCount = 128
	maxHashSetCount    = 1 << 17
)

// transaction is the decoded state of the one pin that the Table is working on, with its uncommitted changes.
type transaction struct {
	state
	arena         *arena.Arena
	clock         *Clock
	stalls        *summary.StallLog
	input         InputInfo
	redact        RedactFunc
	keepsSpans    func() bool
	prepareToCopy func(byteCount int)

	root             arena.Reference // Of the committed state, or zero.
	rootBytes        int
	committedVersion uint32
	chargedBytes     int // What the committed state counts toward the cap of provisional pins.
	addedBlockCount  int
	releasedBlocks   []storedBlock
	modified         bool

	encoded   []byte // The state record.
	encoder   block.Encoder
	block     []byte
	hashSet   map[uint64]struct{} // Of hashes that overflowed spanHashes during this read.
	extractor extractor
}

// begin starts a transaction on the committed state in x.state.
func (x *transaction) begin(root arena.Reference) {
	x.root, x.rootBytes, x.committedVersion, x.modified = root, len(x.encoded), x.version, root == 0
	x.addedBlockCount, x.releasedBlocks, x.chargedBytes = 0, x.releasedBlocks[:0], 0
	if root != 0 && !x.firm {
		x.chargedBytes = len(x.encoded) + int(x.endOffset)
	}
}

func (x *transaction) load(root arena.Reference) (err error) {
	if x.encoded, err = x.arena.AppendContent(x.encoded[:0], root); err != nil {
		return err
	}
	if err := x.decode(x.encoded); err != nil {
		return fmt.Errorf("decode pin state %#x: %w", root, err)
	}
	x.begin(root)
	return nil
}

// getPriority returns firmPriority for a firm pin that is not waiting.
func (x *transaction) getPriority(firmPriority arena.Priority) arena.Priority {
	if !x.firm {
		return arena.MemoryOnly
	}
	if x.isWaiting {
		return arena.Cold
	}
	return firmPriority
}

// commit stores the state and points *rootWord to it. It returns false if the arena has no space.
func (x *transaction) commit(rootWord *uint32) bool {
	x.encoded = x.appendTo(x.encoded[:0])
	priority := arena.Essential
	if x.root == 0 {
		priority = arena.Normal
	}
	root := x.arena.Write(x.encoded, x.getPriority(priority))
	if root == 0 {
		return false
	}
	mapped.Commit(rootWord, uint32(root))
	x.arena.Free(x.root, x.rootBytes)
	x.freeBlocks(x.releasedBlocks)
	x.begin(root)
	return true
}

// abort frees the blocks that the transaction added. The state remains fit for a report, which admits the loss.
func (x *transaction) abort() {
	keptCount := len(x.blocks) - x.addedBlockCount
	x.endOffset -= x.freeBlocks(x.blocks[keptCount:])
	x.blocks, x.addedBlockCount = x.blocks[:keptCount], 0
	x.flags |= model.ReportPinCapacity
	x.version = x.committedVersion + 1
}

// freeAll frees the committed state and every block. Nothing may refer to the committed state.
func (x *transaction) freeAll() {
	x.arena.Free(x.root, x.rootBytes)
	x.freeBlocks(x.releasedBlocks)
	x.freeBlocks(x.blocks)
}

func (x *transaction) freeBlocks(blocks []storedBlock) (sizeBytes uint32) {
	for _, stored := range blocks {
		x.arena.Free(stored.reference, int(stored.sizeBytes))
		sizeBytes += stored.sizeBytes
	}
	return sizeBytes
}

// releaseBlocks removes the committed blocks that end at or below offset.
func (x *transaction) releaseBlocks(offset uint64) {
	count := 0
	for ; count < len(x.blocks)-x.addedBlockCount && uint64(x.releasedOffset+x.blocks[count].sizeBytes) <= offset; count++ {
		x.releasedOffset += x.blocks[count].sizeBytes
		x.modified = true
	}
	x.releasedBlocks = append(x.releasedBlocks, x.blocks[:count]...)
	x.blocks = slices.Delete(x.blocks, 0, count)
	x.outdatedBlockCount -= min(x.outdatedBlockCount, uint32(count))
}

// readRing adds the records that arrived after the cursor, up to about maxBytes, and reports whether more remain.
func (x *transaction) readRing(source *ring.Ring, maxBytes int, mayMissSummary bool) (isPartial bool) {
	result := source.ReadTrace(x.traceID, x.cursor, maxBytes, x)
	if result.Watch != ring.WatchNone || mayMissSummary && source.GetOverwrittenSet().ContainsStored(x.traceID.Hash()) {
		x.flags |= model.ReportPreviouslyStored
	}
	if mayMissSummary && x.flags&model.ReportOverwritten == 0 {
		// With a truncated summary, StateLost refers to that summary, whose counts describe the loss.
		state, arrivedBy := source.GetOverwrittenSet().Find(x.traceID.Hash())
		if state == fingerprint.StateLostEarlier || state == fingerprint.StateLost && !result.Truncated && x.flags&model.ReportSummaryTruncated == 0 {
			x.flags, x.overwrittenAt, x.modified = x.flags|model.ReportOverwritten, arrivedBy, true
			x.version++
		}
	}
	if result.Summary.ID != 0 && result.Summary != x.cursor {
		x.flushBlock()
		x.advanceCursor(result)
		x.modified = true
		x.version++
	}
	return result.Partial
}

// skipStoredSpans makes a new pin omit the spans that stored counts, so that a trace that is reopened many times is not
// stored many times. The pin reports them as evicted, which is no loss because a revision holds them.
func (x *transaction) skipStoredSpans(stored summary.Summary) {
	stored.RecordCount = 0 // The breadcrumbs are still read from the start.
	x.advanceCursor(&ring.ReadResult{Summary: stored, Watch: ring.WatchStored, LastEvictedSpan: stored.SpanCount})
}

// advanceCursor updates counts and flags. If the ring evicted the summary and began another while the pin existed,
// the counts continue under the first summary's ID.
func (x *transaction) advanceCursor(result *ring.ReadResult) {
	previous, current := x.cursor, result.Summary
	if previous.ID != current.ID {
		previous = summary.Summary{}
	}
	if x.summaryID == 0 {
		x.summaryID = current.ID
		x.recordActivity(current.ID)
	}
	if result.LastEvictedSpan != 0 {
		x.evictedSpanCount = x.seenSpanCount - previous.SpanCount + result.LastEvictedSpan
		if x.flags &^= model.ReportEvictedStored; result.Watch == ring.WatchStored {
			x.flags |= model.ReportEvictedStored
		}
	}
	x.cursor = current
	x.seenSpanCount += current.SpanCount - previous.SpanCount
	x.exactSpanCount += current.SpanCount - previous.SpanCount - (current.HintSpanCount - previous.HintSpanCount)
	if current.HintSpanCount > 0 {
		x.flags |= model.ReportHintSpans
	}
	if current.RejectedSpanCount > 0 {
		x.flags |= model.ReportRecordsDropped
	}
	if current.RejectedSpanCount&^summary.RefusalBit > 0 {
		x.flags |= model.ReportSpansDropped
	}
	if result.Truncated {
		x.flags |= model.ReportSummaryTruncated
	}
}

func (x *transaction) recordActivity(at summary.Time) {
	if x.earliestActivityAt == 0 || at < x.earliestActivityAt {
		x.earliestActivityAt = at
	}
}

// VisitBreadcrumbs implements ring.Visitor.
func (x *transaction) VisitBreadcrumbs(encoded []byte) {
	if x.breadcrumbs.Merge(encoded); x.breadcrumbs.Truncate(maxBreadcrumbCount) {
		x.flags |= model.ReportRecordsDropped
	}
}

// VisitSpan implements ring.Visitor.
func (x *transaction) VisitSpan(span *ring.Span) {
	if (span.IsHint || span.IsPlugin) && !x.rememberSpan(span) {
		if span.IsPlugin {
			x.exactSpanCount-- // advanceCursor counts it.
		}
		return
	}
	x.copySpan(span)
}

// copySpan adds a span to the current block.
func (x *transaction) copySpan(span *ring.Span) {
	if x.exceedsSizeLimit(len(span.Data)) {
		x.flags |= model.ReportSizeLimit
		return
	}
	if x.willBeDiscarded() {
		return
	}
	if interval, isValid := x.encodeSpan(span); isValid {
		x.recordActivity(x.estimateStartTime(span, interval))
	}
}

// encodeSpan redacts a span, and adds it and its terms. isValid is false if it cannot be parsed.
func (x *transaction) encodeSpan(span *ring.Span) (interval otlp.Interval, isValid bool) {
	x.prepareToCopy(len(span.Data))
	source, data := &span.Source, span.Data
	if x.redact != nil {
		if source, data = x.redact(source, data); len(data) > len(span.Data) {
			x.prepareToCopy(len(data))
		}
	}
	var fields otlp.SpanFields
	if otlp.ScanSpan(data, &fields) == nil {
		var outline ring.Outline
		outline.SetFields(&fields)
		x.extractor.describeOutline(&x.state, span, source, &outline)
		x.extractor.describeAttributes(&x.state, span, data, &fields)
		interval, isValid = outline.Interval, true
	}
	x.spanBytes += uint32(len(data))
	// Each block repeats its source, which must not become most of the stream.
	if x.encoder.AddSpan(source, data); x.encoder.Len() >= max(targetBlockBytes, 2*(len(source.Resource)+len(source.Scope))) {
		x.flushBlock()
	}
	return interval, isValid
}

func (x *transaction) exceedsSizeLimit(addedBytes int) bool {
	return int(x.spanBytes)+addedBytes > model.MaxTraceBytes || x.endOffset > maxStreamBytes
}

func (x *transaction) willBeDiscarded() bool { return !x.firm && x.flags&model.ReportPinCapacity != 0 }

// CanTakeEncoded implements ring.EncodedVisitor.
func (x *transaction) CanTakeEncoded(spanBytes int) bool {
	needsAttributes := len(x.extractor.indexedKeys) > 0 || x.redact != nil && (x.keepsSpans == nil || !x.keepsSpans())
	return !needsAttributes && !x.exceedsSizeLimit(spanBytes) && !x.willBeDiscarded()
}

// StartEncoded implements ring.EncodedVisitor.
func (x *transaction) StartEncoded(span *ring.Span, interval otlp.Interval) {
	x.flushBlock()
	x.recordActivity(x.estimateStartTime(span, interval))
}

// VisitOutline implements ring.EncodedVisitor.
func (x *transaction) VisitOutline(span *ring.Span, outline *ring.Outline, spanCount int) {
	x.extractor.describeOutline(&x.state, span, &span.Source, outline)
	x.encoder.AddEncodedSpans(&span.Source, spanCount)
}

// FinishEncoded implements ring.EncodedVisitor.
func (x *transaction) FinishEncoded(sequence []byte, spanBytes, longLiteralBytes int) {
	x.spanBytes += uint32(spanBytes)
	x.storeBlock(x.encoder.AppendEncodedBlock(x.block, sequence, longLiteralBytes))
}

// estimateStartTime returns a time at which a span had not started yet. Its clock may be wrong, so it counts as having waited
// for all of a stall that preceded its arrival, and for one too short to be recorded. A stock span counts as having waited
// for at least the export wait. Its timestamps can only show a longer wait, of up to model.LateWindow.
func (x *transaction) estimateStartTime(span *ring.Span, interval otlp.Interval) summary.Time {
	toUnixNano := func(at summary.Time) uint64 { return uint64(x.clock.UnixMicro*1000 - int64(at.GetAge(x.clock.Now))) }
	arrival, minWait, startedAt := span.ArrivedAt, summary.MinStall, span.ArrivedAt
	if span.IsHint {
		minWait = max(minWait, x.input.GetStockExportWait())
	} else if !span.IsPlugin { // The library writes the start record of a visit before its spans start.
		arrival, startedAt = span.ArrivedBy, x.stalls.GetEarliestWriteTime(span.ArrivedAt).Add(-minWait)
	}
	endedAt := x.stalls.GetEarliestWriteTime(arrival).Add(-minWait)
	if arrivedAt, end := toUnixNano(arrival), interval.EndUnixNano; end < arrivedAt && end >= toUnixNano(span.ArrivedAt)-uint64(model.LateWindow) {
		endedAt = min(endedAt, arrival.Add(-time.Duration(arrivedAt-end)))
	}
	return min(startedAt, endedAt.Add(-time.Duration(min(interval.GetNanoseconds(), uint64(model.UnlimitedAge)))))
}

// rememberSpan records the span's content and reports whether it is new to the pin.
func (x *transaction) rememberSpan(span *ring.Span) bool {
	hash := xxhash.Sum64(span.Data) + 3*xxhash.Sum64(span.Source.Resource) + 5*xxhash.Sum64(span.Source.Scope)
	if _, found := x.hashSet[hash]; found || slices.Contains(x.spanHashes, hash) {
		return false
	}
	if len(x.spanHashes) == maxStoredHashCount {
		if x.hashSet == nil || len(x.hashSet) == maxHashSetCount {
			x.hashSet = map[uint64]struct{}{}
		}
		x.hashSet[x.spanHashes[0]] = struct{}{}
		x.spanHashes = slices.Delete(x.spanHashes, 0, 1)
	}
	x.spanHashes = append(x.spanHashes, hash)
	return true
}

func (x *transaction) flushBlock() {
	if x.encoder.Len() > 0 {
		x.storeBlock(x.encoder.AppendBlock(bufferpool.GrowScratch(x.block, x.encoder.GetMaxBlockBytes())))
	}
}

// storeBlock adds a block, which was appended to x.block, to the pin's stream.
func (x *transaction) storeBlock(encoded []byte) {
	reference := x.arena.Write(encoded, x.getPriority(arena.Bulk))
	x.block = bufferpool.ReleaseScratch(encoded)
	if reference == 0 {
		x.flags |= model.ReportPinCapacity
		return
	}
	x.blocks = append(x.blocks, storedBlock{reference, uint32(len(encoded))})
	x.addedBlockCount++
	x.endOffset += uint32(len(encoded))
}
