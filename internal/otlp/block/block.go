// Package block encodes groups of OTLP spans together with their resource and scope. A block is self-delimiting and
// self-contained, so the concatenation of blocks from any hosts is a valid stream.
//
//	block   = tag (version<<4 | is MinLZ), uvarint payload length, payload
//	payload = content, or one MinLZ block of it
//
// The content of version 3 is two sequences of package fieldcodec, one of sources and one of spans. So a block can take spans
// that are already encoded, and a host encodes its sources once. Version 2, which is no longer written, has one sequence of both.
// The content of version 1, which tiny and huge blocks use, is entries:
//
//	entry = uvarint (span length<<1), span
//	      | uvarint (resource length<<1 | 1), resource, uvarint scope length, scope
//
// A span belongs to the closest resource and scope before it in the same block. See docs/formats/block.md.
package block

import (
	"bytes"
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/encoding/compression/fieldcodec"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	tagEntries        = 1 << 4
	tagMixedSequence  = 2 << 4
	tagSplitSequences = 3 << 4
	flagMinLZ         = 1

	// MinCompressionBytes is the least input that the Encoder compresses. One or two small spans repeat too little to pay
	// for that. MinLZ follows the field codec if long values, such as stack traces, reach this size.
	MinCompressionBytes = 1024
)

// sourceRun is consecutive spans with one source.
type sourceRun struct {
	resourceStart, resourceEnd, scopeStart, scopeEnd int // In Encoder.entries.
	spanCount                                        int
}

// spanRange is the location of a span in Encoder.entries.
type spanRange struct{ start, end int }

// Encoder builds one block at a time. The zero value is ready for use. It is not safe for concurrent use.
type Encoder struct {
	entries []byte // The padding of fieldcodec, and then the content in version 1. It is empty between blocks.
	runs    []sourceRun
	spans   []spanRange // As far as they start within fieldcodec.MaxBytes.

	fields     fieldcodec.Encoder
	sources    sourceCache
	content    []byte
	compressed []byte
}

// sourceCache holds the sources of the last block of version 3, which the next one usually repeats.
type sourceCache struct {
	entries, sequence []byte
	longLiteralBytes  int
}

// AddSpan copies a span, and its source if that differs from the previous span's, into the current block.
func (e *Encoder) AddSpan(source *otlp.Source, span []byte) {
	e.AddEncodedSpans(source, 1)
	e.entries = binary.AppendUvarint(e.entries, uint64(len(span))<<1)
	if e.Len() <= fieldcodec.MaxBytes {
		e.spans = append(e.spans, spanRange{len(e.entries), len(e.entries) + len(span)})
	}
	e.entries = append(bufferpool.GrowScratch(e.entries, len(span)), span...)
}

// AddEncodedSpans records the source of the next spans in the sequence that AppendEncodedBlock will take. A block cannot mix it
// with AddSpan, and Len must stay within fieldcodec.MaxBytes.
func (e *Encoder) AddEncodedSpans(source *otlp.Source, spanCount int) {
	if len(e.runs) == 0 {
		e.entries = fieldcodec.StartInput(e.entries)
	} else if last := &e.runs[len(e.runs)-1]; bytes.Equal(source.Scope, e.entries[last.scopeStart:last.scopeEnd]) &&
		bytes.Equal(source.Resource, e.entries[last.resourceStart:last.resourceEnd]) {
		last.spanCount += spanCount
		return
	}
	e.entries = append(binary.AppendUvarint(e.entries, uint64(len(source.Resource))<<1|1), source.Resource...)
	resourceEnd := len(e.entries)
	e.entries = codec.AppendBytes(e.entries, source.Scope)
	e.runs = append(e.runs, sourceRun{resourceEnd - len(source.Resource), resourceEnd, len(e.entries) - len(source.Scope), len(e.entries), spanCount})
}

// Len returns the uncompressed size of the current block in bytes.
func (e *Encoder) Len() int { return max(len(e.entries)-fieldcodec.PaddingBytes, 0) }

// GetMaxBlockBytes bounds what AppendBlock appends.
func (e *Encoder) GetMaxBlockBytes() int { return 1 + binary.MaxVarintLen64 + e.Len() }

// AppendBlock appends the current block to dst and starts a new one. It appends nothing if the block has no span.
func (e *Encoder) AppendBlock(dst []byte) []byte {
	sizeBytes := e.Len()
	if sizeBytes == 0 {
		return dst
	}
	if sizeBytes >= MinCompressionBytes && sizeBytes <= fieldcodec.MaxBytes {
		e.encodeSources()
		e.entries = e.fields.Reset(e.entries)
		for _, span := range e.spans {
			e.content = e.fields.AppendMessage(e.content, fieldcodec.KindSpan, span.start, span.end)
		}
		if len(e.content) < sizeBytes {
			return e.finishBlock(dst, tagSplitSequences, e.content, e.sources.longLiteralBytes+e.fields.GetLongLiteralBytes())
		}
	}
	return e.finishBlock(dst, tagEntries, e.entries[fieldcodec.PaddingBytes:], sizeBytes)
}

// AppendEncodedBlock is AppendBlock after AddEncodedSpans. spans is their sequence of package fieldcodec, which has
// longLiteralBytes of long values.
func (e *Encoder) AppendEncodedBlock(dst, spans []byte, longLiteralBytes int) []byte {
	e.encodeSources()
	e.content = append(e.content, spans...)
	return e.finishBlock(dst, tagSplitSequences, e.content, e.sources.longLiteralBytes+longLiteralBytes)
}

// finishBlock appends a block. literalBytes is the part of content that MinLZ may shorten.
func (e *Encoder) finishBlock(dst []byte, tag byte, content []byte, literalBytes int) []byte {
	if literalBytes >= MinCompressionBytes {
		var isCompressed bool
		e.compressed = bufferpool.GrowScratch(e.compressed, compression.GetMaxOutputBytes(len(content)))
		if e.compressed, isCompressed = compression.Append(e.compressed, content); isCompressed {
			tag |= flagMinLZ
			content = e.compressed
		}
	}
	dst = codec.AppendBytes(append(dst, tag), content)
	e.compressed = bufferpool.ReleaseScratch(e.compressed)
	e.entries = bufferpool.ReleaseScratch(e.entries)
	e.runs = e.runs[:0]
	e.spans = e.spans[:0]
	return dst
}

// encodeSources sets e.content to the part of version 3 that precedes the spans.
func (e *Encoder) encodeSources() {
	if !e.hasCachedSources() {
		e.cacheSources()
	}
	e.content = codec.AppendBytes(e.content[:0], e.sources.sequence)
	e.content = binary.AppendUvarint(e.content, uint64(len(e.runs)))
	for _, run := range e.runs {
		e.content = binary.AppendUvarint(e.content, uint64(run.spanCount))
	}
}

func (e *Encoder) hasCachedSources() bool {
	cached := codec.NewReader(e.sources.entries)
	for _, run := range e.runs {
		if !cached.HasMore() || !bytes.Equal(cached.ReadBytes(), e.entries[run.resourceStart:run.resourceEnd]) ||
			!bytes.Equal(cached.ReadBytes(), e.entries[run.scopeStart:run.scopeEnd]) {
			return false
		}
	}
	return !cached.HasMore()
}

func (e *Encoder) cacheSources() {
	var previousResource []byte
	cache := sourceCache{entries: e.sources.entries[:0], sequence: e.sources.sequence[:0]}
	e.entries = e.fields.Reset(e.entries)
	for _, run := range e.runs {
		resource := e.entries[run.resourceStart:run.resourceEnd]
		cache.entries = codec.AppendBytes(codec.AppendBytes(cache.entries, resource), e.entries[run.scopeStart:run.scopeEnd])
		if !bytes.Equal(resource, previousResource) {
			cache.sequence = e.fields.AppendMessage(cache.sequence, fieldcodec.KindResource, run.resourceStart, run.resourceEnd)
			previousResource = resource
		}
		cache.sequence = e.fields.AppendMessage(cache.sequence, fieldcodec.KindScope, run.scopeStart, run.scopeEnd)
	}
	cache.longLiteralBytes = e.fields.GetLongLiteralBytes()
	e.sources = cache
}

// CountUncompressedBytes returns the size of the blocks in a stream that no codec has processed. Only those are worth
// compressing again.
func CountUncompressedBytes(blocks []byte) (count int) {
	reader := codec.NewReader(blocks)
	for reader.HasMore() {
		if tag, payload := reader.ReadUint8(), reader.ReadBytes(); tag == tagEntries {
			count += len(payload)
		}
	}
	return count
}
