package ring

import (
	"encoding/binary"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/encoding/compression/fieldcodec"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

// The ring can encode the spans of a visit where they lie, as the sequence of package fieldcodec that a block of a pin holds, beside
// an Outline of each. It does so for a pin that reads the recent log. Compaction stores the same form, so a later pin copies the
// sequence without decoding it. It does so only while that is no larger than entries in a MinLZ block, which also finds what traces
// have in common (journal/one-compression.md).
//
//	encoded fragment = encodedMarker, uvarint size of the spans, uvarint start, uvarint duration, bytes sequence, outline...
//	outline          = OutlineFlags, [uvarint source position], [bytes name]

const (
	// encodedMarker would be the descriptor of an empty span, which no entry has.
	encodedMarker = 0
	// fragmentsPerMeasurement leaves about one block in a hundred to MinLZ, for the comparison.
	fragmentsPerMeasurement = 512
	// maxEncodedSpanCount is more than fit in maxBlockBytes, and ends the examination of a long trace early.
	maxEncodedSpanCount = 2048
	// maxEncodedSourceBytes leaves a block of the spans' sources within fieldcodec.MaxBytes.
	maxEncodedSourceBytes = fieldcodec.MaxBytes / 2
)

// EncodedVisitor is a Visitor that can take the spans of the Go library without their bytes.
type EncodedVisitor interface {
	Visitor
	// CanTakeEncoded reports whether the visitor takes the next spans, of spanBytes in all, by the methods below.
	CanTakeEncoded(spanBytes int) bool
	// StartEncoded precedes them. span has only the arrival times of the first and the last.
	StartEncoded(span *Span, interval otlp.Interval)
	// VisitOutline replaces VisitSpan for spanCount consecutive spans of one source, of which the others have no OutlineFlags. span
	// has only their source.
	VisitOutline(span *Span, outline *Outline, spanCount int)
	// FinishEncoded receives all the spans as a sequence of package fieldcodec, which has longLiteralBytes of long values.
	FinishEncoded(sequence []byte, spanBytes, longLiteralBytes int)
}

// encodedSpans is the content of an encoded fragment.
type encodedSpans struct {
	spanBytes          int
	interval           otlp.Interval
	sequence, outlines []byte
	longLiteralBytes   int // It is not stored, because only a fragment with few is.
}

func (e *encodedSpans) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, encodedMarker), uint64(e.spanBytes))
	dst = binary.AppendUvarint(dst, e.interval.StartUnixNano)
	dst = binary.AppendUvarint(dst, e.interval.EndUnixNano-e.interval.StartUnixNano)
	return append(codec.AppendBytes(dst, e.sequence), e.outlines...)
}

// decode makes e alias the result of appendTo.
func (e *encodedSpans) decode(content []byte) {
	reader := codec.NewReader(content[1:])
	e.spanBytes = int(reader.ReadUvarint32())
	e.interval.StartUnixNano = reader.ReadUvarint()
	e.interval.EndUnixNano = e.interval.StartUnixNano + reader.ReadUvarint()
	e.sequence = reader.ReadBytes()
	e.outlines = reader.ReadRest()
	e.longLiteralBytes = 0
}

// spanEncoder encodes spans of the recent log.
type spanEncoder struct {
	encodedSpans // The last result.
	fields       fieldcodec.Encoder
}

func countSpanBytes(spans []*recordHeader) (spanBytes int) {
	for _, record := range spans {
		spanBytes += len(record.getSpan())
	}
	return spanBytes
}

// isEncodable reports whether spans of this total size suit the field codec.
func isEncodable(spanBytes int) bool {
	return spanBytes >= block.MinCompressionBytes && spanBytes <= maxBlockBytes
}

// encodeSpans sets e.encodedSpans, and returns false if a span is malformed. sources has the source position of each.
func (e *spanEncoder) encodeSpans(log *recentLog, spans []*recordHeader, sources []uint64) bool {
	var outline Outline
	e.fields.Reset(log.data)
	e.encodedSpans = encodedSpans{sequence: e.sequence[:0], outlines: e.outlines[:0]}
	for _, record := range spans[:min(spanPrefetchDistance, len(spans))] {
		record.prefetchLongPayload()
	}
	for index, record := range spans {
		if index+spanPrefetchDistance < len(spans) {
			spans[index+spanPrefetchDistance].prefetchLongPayload()
		}
		if !outline.setRecord(record) {
			return false
		}
		start, sizeBytes := log.getSpanOffset(record), len(record.getSpan())
		e.sequence = e.fields.AppendMessage(e.sequence, fieldcodec.KindSpan, start, start+sizeBytes)
		e.spanBytes += sizeBytes
		e.interval = e.interval.Union(outline.Interval)
		if record.kind == kindHintSpan {
			outline.Flags |= outlineHint
		}
		if index > 0 && sources[index] == sources[index-1] {
			e.outlines = append(e.outlines, byte(outline.Flags))
		} else {
			e.outlines = binary.AppendUvarint(append(e.outlines, byte(outline.Flags|outlineHasSource)), sources[index])
		}
		if outline.Flags&OutlineEntry != 0 {
			e.outlines = codec.AppendBytes(e.outlines, outline.Name)
		}
	}
	e.longLiteralBytes = e.fields.GetLongLiteralBytes()
	return true
}

// encodingChoice decides which fragments compaction encodes.
type encodingChoice struct {
	backoff
	blockBytes int // Of the encoded fragments in the current block.
	// entryRatio is the stored size of a recent block of entries over its raw size. It lasts for remainingCount more fragments.
	entryRatio     float32
	remainingCount int
}

// finishBlock measures entryRatio with each block that has only entries.
func (c *encodingChoice) finishBlock(rawBytes, storedBytes int) {
	if c.blockBytes == 0 && rawBytes >= block.MinCompressionBytes {
		c.entryRatio = float32(storedBytes) / float32(rawBytes)
		c.remainingCount = fragmentsPerMeasurement
	}
	c.blockBytes = 0
}

// stageEncodedFragment appends the staged spans to the block as an encoded fragment. It returns false if entries are the better
// form: for few bytes, long values, or spans that differ more from each other than from those of other traces.
func (r *Ring) stageEncodedFragment(builder *blockBuilder) bool {
	s, encoded := &r.compactor, &r.encoder.encodedSpans
	choice := &builder.encodingChoice
	if r.compression == CompressionNone || choice.remainingCount == 0 || !isEncodable(countSpanBytes(s.spanRecords)) || choice.takeSkip() {
		return false
	}
	choice.remainingCount--
	isSmall := r.encoder.encodeSpans(&r.recent, s.spanRecords, s.spanSources) && encoded.longLiteralBytes < block.MinCompressionBytes &&
		float32(len(encoded.sequence)+len(encoded.outlines)) <= choice.entryRatio*float32(encoded.spanBytes) &&
		isWorthDecoding(encoded.spanBytes-len(encoded.sequence), encoded.spanBytes)
	if choice.recordResult(isSmall, maxEncodingSkipCount); !isSmall {
		return false
	}
	start := len(builder.data)
	builder.data = encoded.appendTo(builder.data)
	choice.blockBytes += len(builder.data) - start
	return true
}

// outlineReader iterates over encodedSpans.outlines.
type outlineReader struct {
	encoded        codec.Reader
	outline        Outline
	sourcePosition uint64
}

// readNext returns false at the end.
func (o *outlineReader) readNext() bool {
	if !o.encoded.HasMore() {
		return false
	}
	o.outline.Flags = OutlineFlags(o.encoded.ReadUint8())
	o.outline.Name = nil
	if o.outline.Flags&outlineHasSource != 0 {
		o.sourcePosition = o.encoded.ReadUvarint()
	}
	if o.outline.Flags&OutlineEntry != 0 {
		o.outline.Name = o.encoded.ReadBytes()
	}
	return true
}

// skipPlainOutlines skips the next outlines that have no flags, and returns their number.
func (o *outlineReader) skipPlainOutlines() (count int) {
	lookahead := o.encoded
	for rest := lookahead.ReadRest(); count < len(rest) && rest[count] == 0; {
		count++
	}
	o.encoded.ReadRaw(count)
	return count
}

// sourceCheck decides whether an EncodedVisitor can take spans with a series of sources.
type sourceCheck struct {
	position    uint64 // Of the last source.
	sourceBytes int
}

// checkSource reports whether a span came from the Go library, and the ring still has its source. Spans that came over OTLP may have
// been sent twice, which a pin detects by their bytes.
func (r *Ring) checkSource(check *sourceCheck, position uint64, isHint bool) bool {
	if isHint || !r.holdsFrame(position) {
		return false
	}
	if position == check.position {
		return true
	}
	span := &r.reader.span
	r.loadSource(position)
	check.position = position
	check.sourceBytes += len(span.Source.Resource) + len(span.Source.Scope)
	return !span.IsPlugin && check.sourceBytes <= maxEncodedSourceBytes
}

// deliverRecordsEncoded delivers all of reader.positions, which are in the recent log, unless it returns false.
func (r *Ring) deliverRecordsEncoded() bool {
	reader := &r.reader
	if reader.encodedVisitor == nil {
		return false
	}
	var check sourceCheck
	spans, sources := reader.spanRecords[:0], reader.spanSources[:0]
	for _, position := range slices.Backward(reader.positions) {
		record := r.recent.getRecord(position)
		if !record.isSpan() {
			continue
		}
		if len(spans) == maxEncodedSpanCount || record.summary.SpanCount <= reader.spanNumber ||
			!r.checkSource(&check, record.getSourcePosition(), record.kind == kindHintSpan) {
			return false
		}
		spans, sources = append(spans, record), append(sources, record.getSourcePosition())
	}
	reader.spanRecords, reader.spanSources = spans, sources
	spanBytes := countSpanBytes(spans)
	if !isEncodable(spanBytes) || spanBytes > reader.remainingBytes || !reader.encodedVisitor.CanTakeEncoded(spanBytes) ||
		!r.encoder.encodeSpans(&r.recent, spans, sources) {
		return false
	}
	for _, position := range slices.Backward(reader.positions) {
		if record := r.recent.getRecord(position); record.isSpan() {
			reader.passRecord(record)
		} else {
			r.deliverRecord(record)
		}
	}
	reader.span.ArrivedAt = spans[0].arrivedAt
	reader.span.ArrivedBy = spans[len(spans)-1].arrivedAt
	r.deliverOutlines(&r.encoder.encodedSpans, spans[0].summary.SpanCount-1)
	return true
}

// deliverEncodedFragment passes the requested spans of found to the visitor. content is its range of the block.
func (r *Ring) deliverEncodedFragment(found *fragment, content []byte) {
	reader, encoded := &r.reader, &r.reader.encoded
	encoded.decode(content)
	number := found.summary.SpanCount - found.spanCount
	if reader.encodedVisitor != nil && number >= reader.spanNumber && r.checkOutlines(encoded) && reader.encodedVisitor.CanTakeEncoded(encoded.spanBytes) {
		reader.setArrivalTimes(found, number+1)
		r.deliverOutlines(encoded, number)
		return
	}
	messages, outlines := codec.NewReader(encoded.sequence), outlineReader{encoded: codec.NewReader(encoded.outlines)}
	reader.fields.Reset()
	for outlines.readNext() {
		if _, reader.span.Data = reader.fields.ReadMessage(&messages); len(reader.span.Data) == 0 {
			return // The rest counts as evicted, like the spans of an unreadable block.
		}
		number++
		reader.setArrivalTimes(found, number)
		reader.span.IsHint = outlines.outline.Flags&outlineHint != 0
		r.deliverSpan(number, outlines.sourcePosition)
	}
}

// checkOutlines applies checkSource to each span.
func (r *Ring) checkOutlines(encoded *encodedSpans) bool {
	var check sourceCheck
	outlines := outlineReader{encoded: codec.NewReader(encoded.outlines)}
	for outlines.readNext() {
		if !r.checkSource(&check, outlines.sourcePosition, outlines.outline.Flags&outlineHint != 0) {
			return false
		}
		outlines.skipPlainOutlines()
	}
	return true
}

// deliverOutlines passes spans to the EncodedVisitor. They follow the span with this number, and reader.span has their arrival times.
func (r *Ring) deliverOutlines(encoded *encodedSpans, number uint32) {
	reader, outlines := &r.reader, &r.reader.outlines
	reader.skipSpansThrough(number)
	reader.span.Data = nil
	reader.span.IsHint = false
	reader.encodedVisitor.StartEncoded(&reader.span, encoded.interval)
	outlines.encoded = codec.NewReader(encoded.outlines)
	outlines.outline.Interval = encoded.interval
	for outlines.readNext() {
		spanCount := 1 + outlines.skipPlainOutlines()
		r.loadSource(outlines.sourcePosition)
		reader.encodedVisitor.VisitOutline(&reader.span, &outlines.outline, spanCount)
		number += uint32(spanCount)
	}
	reader.encodedVisitor.FinishEncoded(encoded.sequence, encoded.spanBytes, encoded.longLiteralBytes)
	reader.spanNumber = number
	reader.remainingBytes -= encoded.spanBytes
}
