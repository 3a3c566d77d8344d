package ring

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/encoding/compression/fieldcodec"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
)

// Compaction can store the spans of a fragment as the sequence of package fieldcodec that a block of a pin holds, beside an
// Outline of each. A later pin copies the sequence without decoding it, so the spans are compressed once in their life. It does so
// only while that is no larger than entries in a MinLZ block, which also finds what traces have in common (journal/one-compression.md).
//
//	encoded fragment = encodedMarker, uvarint size of the spans, uvarint start, uvarint duration, bytes sequence, outline...
//	outline          = OutlineFlags, [uvarint source position], [bytes name]

const (
	// encodedMarker would be the descriptor of an empty span, which no entry has.
	encodedMarker = 0
	// fragmentsPerMeasurement leaves about one block in a hundred to MinLZ, for the comparison.
	fragmentsPerMeasurement = 512
	// maxEncodedSourceBytes leaves a block of the spans' sources within fieldcodec.MaxBytes.
	maxEncodedSourceBytes = fieldcodec.MaxBytes / 2
)

// OutlineFlags are the properties of a span that yield search terms and report flags. Their values are stored.
type OutlineFlags uint8

// The bits of OutlineFlags.
const (
	OutlineEntry OutlineFlags = 1 << iota
	OutlineRoot
	OutlineError
	OutlineProducer
	outlineHint      // The span came from a stock SDK.
	outlineHasSource // Otherwise the source is that of the previous span.
)

// Outline is what a pin needs of a span, besides its bytes and attributes.
type Outline struct {
	Flags    OutlineFlags
	Name     []byte        // Only with OutlineEntry.
	Interval otlp.Interval // It covers the span, and in an encoded fragment all the others.
}

// SetFields makes o describe a span.
func (o *Outline) SetFields(fields *otlp.SpanFields) {
	o.Flags = 0
	o.Name = nil
	o.Interval = fields.GetInterval()
	if fields.IsEntry() {
		o.Flags |= OutlineEntry
		o.Name = fields.Name
	}
	if fields.IsRoot() {
		o.Flags |= OutlineRoot
	}
	if fields.StatusCode == otlp.StatusError {
		o.Flags |= OutlineError
	}
	if fields.Kind == otlp.SpanKindProducer {
		o.Flags |= OutlineProducer
	}
}

// EncodedVisitor is a Visitor that can take the spans of the Go library without their bytes.
type EncodedVisitor interface {
	Visitor
	// StartEncoded reports whether the visitor takes the next spans, of spanBytes in all, by the two methods below.
	StartEncoded(spanBytes int) bool
	// VisitOutline replaces VisitSpan. span has no Data.
	VisitOutline(span *Span, outline *Outline)
	// FinishEncoded receives those spans as a sequence of package fieldcodec.
	FinishEncoded(sequence []byte)
}

// fragmentEncoder is the part of the compactor that builds encoded fragments.
type fragmentEncoder struct {
	backoff
	blockBytes int // Of the encoded fragments in the current block.
	// entryRatio is the stored size of a recent block of entries over its raw size. It lasts for remainingCount more fragments.
	entryRatio     float32
	remainingCount int

	fields   fieldcodec.Encoder
	input    []byte
	sequence []byte
	outlines []byte
}

// appendFragment appends spans as an encoded fragment. sources has the source position of each. It returns false, and
// appends nothing, if entries are the better form: for few bytes, long values, or spans that differ more from each other than from
// those of other traces.
func (e *fragmentEncoder) appendFragment(dst []byte, spans []*recordHeader, sources []uint64) ([]byte, bool) {
	spanBytes := 0
	for _, record := range spans {
		spanBytes += len(record.getSpan())
	}
	if spanBytes < block.MinCompressionBytes || spanBytes > maxBlockBytes || e.remainingCount == 0 || e.takeSkip() {
		return dst, false
	}
	e.input = fieldcodec.StartInput(e.input)
	for _, record := range spans {
		e.input = append(e.input, record.getSpan()...)
	}
	interval, isValid := e.encodeSpans(spans, sources)
	e.remainingCount--
	isSmall := isValid && float32(len(e.sequence)+len(e.outlines)) <= e.entryRatio*float32(spanBytes) &&
		isWorthDecoding(spanBytes-len(e.sequence), spanBytes) && e.fields.GetLongLiteralBytes() < block.MinCompressionBytes
	if e.recordResult(isSmall); !isSmall {
		return dst, false
	}
	start := len(dst)
	dst = binary.AppendUvarint(append(dst, encodedMarker), uint64(spanBytes))
	dst = binary.AppendUvarint(dst, interval.StartUnixNano)
	dst = binary.AppendUvarint(dst, interval.EndUnixNano-interval.StartUnixNano)
	dst = append(codec.AppendBytes(dst, e.sequence), e.outlines...)
	e.blockBytes += len(dst) - start
	return dst, true
}

// finishBlock measures entryRatio with each block that has only entries.
func (e *fragmentEncoder) finishBlock(rawBytes, storedBytes int) {
	if e.blockBytes == 0 && rawBytes >= block.MinCompressionBytes {
		e.entryRatio = float32(storedBytes) / float32(rawBytes)
		e.remainingCount = fragmentsPerMeasurement
	}
	e.blockBytes = 0
}

// encodeSpans sets e.sequence and e.outlines from e.input. It returns the interval of all spans, unless one is malformed.
func (e *fragmentEncoder) encodeSpans(spans []*recordHeader, sources []uint64) (interval otlp.Interval, isValid bool) {
	var (
		fields  otlp.SpanFields
		outline Outline
	)
	e.input = e.fields.Reset(e.input)
	e.sequence = e.sequence[:0]
	e.outlines = e.outlines[:0]
	start := fieldcodec.PaddingBytes
	for index, record := range spans {
		end := start + len(record.getSpan())
		if otlp.ScanSpan(e.input[start:end], &fields) != nil {
			return interval, false
		}
		e.sequence = e.fields.AppendMessage(e.sequence, fieldcodec.KindSpan, start, end)
		start = end

		outline.SetFields(&fields)
		interval = interval.Union(outline.Interval)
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
	return interval, true
}

// outlineReader iterates over the outlines of an encoded fragment.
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

// deliverEncodedFragment passes the requested spans of found to the visitor. content follows encodedMarker.
func (r *Ring) deliverEncodedFragment(found *fragment, content []byte) {
	reader, outlines := &r.reader, &r.reader.outlines
	outlines.encoded = codec.NewReader(content)
	spanBytes := int(outlines.encoded.ReadUvarint32())
	startUnixNano := outlines.encoded.ReadUvarint()
	outlines.outline.Interval = otlp.Interval{StartUnixNano: startUnixNano, EndUnixNano: startUnixNano + outlines.encoded.ReadUvarint()}
	sequence := outlines.encoded.ReadBytes()
	number := found.summary.SpanCount - found.spanCount

	visitor, takesEncoded := reader.visitor.(EncodedVisitor)
	if takesEncoded && number >= reader.spanNumber && r.hasOnlyLibrarySources(*outlines) && visitor.StartEncoded(spanBytes) {
		reader.skipSpansThrough(number)
		reader.span.Data = nil
		reader.span.IsHint = false
		for outlines.readNext() {
			number++
			reader.setArrivalTimes(found, number)
			r.loadSource(outlines.sourcePosition)
			visitor.VisitOutline(&reader.span, &outlines.outline)
		}
		visitor.FinishEncoded(sequence)
		reader.spanNumber = number
		reader.remainingBytes -= spanBytes
		return
	}

	messages := codec.NewReader(sequence)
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

// hasOnlyLibrarySources reports whether each span came from the Go library, and the ring still has its source. Spans that came
// over OTLP may have been sent twice, which a pin detects by their bytes.
func (r *Ring) hasOnlyLibrarySources(outlines outlineReader) bool {
	span, sourceBytes := &r.reader.span, 0
	for outlines.readNext() {
		if outlines.outline.Flags&outlineHint != 0 || outlines.sourcePosition < r.summaries.tail {
			return false
		}
		if outlines.outline.Flags&outlineHasSource == 0 {
			continue
		}
		r.loadSource(outlines.sourcePosition)
		sourceBytes += len(span.Source.Resource) + len(span.Source.Scope)
		if span.IsPlugin || sourceBytes > maxEncodedSourceBytes {
			return false
		}
	}
	return true
}
