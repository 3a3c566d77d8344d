// Package block encodes groups of OTLP spans together with their resource and scope. A block is self-delimiting and
// self-contained, so the concatenation of blocks from any hosts is a valid stream.
//
//	block   = tag (version<<4 | is MinLZ), uvarint payload length, payload
//	payload = content, or one MinLZ block of it
//
// The content of version 2 is a sequence of package fieldcodec. That of version 1, which tiny and huge blocks use, is entries:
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
)

const (
	tagEntries = 1 << 4
	tagFields  = 2 << 4
	flagMinLZ  = 1

	// minCompressionBytes is the least input that the Encoder compresses. One or two small spans repeat too little to pay
	// for that. MinLZ follows the field codec if long values, such as stack traces, reach this size.
	minCompressionBytes = 1024
)

// Encoder builds one block at a time. The zero value is ready for use. It is not safe for concurrent use.
type Encoder struct {
	entries    []byte
	source     otlp.Source // The latest source entry. It aliases entries or an earlier allocation of it.
	fields     fieldcodec.Encoder
	sequence   []byte
	compressed []byte
}

// AddSpan copies a span, and its source if that differs from the previous span's, into the current block.
func (e *Encoder) AddSpan(source *otlp.Source, span []byte) {
	if len(e.entries) == 0 || !bytes.Equal(source.Resource, e.source.Resource) || !bytes.Equal(source.Scope, e.source.Scope) {
		e.entries = append(binary.AppendUvarint(e.entries, uint64(len(source.Resource))<<1|1), source.Resource...)
		e.source.Resource = e.entries[len(e.entries)-len(source.Resource):]
		e.entries = codec.AppendBytes(e.entries, source.Scope)
		e.source.Scope = e.entries[len(e.entries)-len(source.Scope):]
	}
	e.entries = append(binary.AppendUvarint(e.entries, uint64(len(span))<<1), span...)
}

// Len returns the uncompressed size of the current block in bytes.
func (e *Encoder) Len() int { return len(e.entries) }

// AppendBlock appends the current block to dst and starts a new one. It appends nothing if the block has no span.
func (e *Encoder) AppendBlock(dst []byte) []byte {
	tag, content, literalBytes := byte(tagEntries), e.entries, len(e.entries)
	if len(content) == 0 {
		return dst
	}
	e.entries, e.source = codec.ResetScratch(content), otlp.Source{}
	if len(content) >= minCompressionBytes && len(content) <= fieldcodec.MaxBytes {
		if e.encodeFields(content); len(e.sequence) < len(content) {
			tag, content, literalBytes = tagFields, e.sequence, e.fields.GetLongLiteralBytes()
		}
	}
	if literalBytes >= minCompressionBytes {
		compressed, isCompressed := compression.Append(e.compressed, content)
		if e.compressed = codec.ResetScratch(compressed); isCompressed {
			tag, content = tag|flagMinLZ, compressed
		}
	}
	return codec.AppendBytes(append(dst, tag), content)
}

// encodeFields sets e.sequence.
func (e *Encoder) encodeFields(entries []byte) {
	var resource []byte
	reader, sequence := codec.NewReader(entries), e.sequence[:0]
	for e.fields.Reset(); reader.HasMore(); {
		header := reader.ReadUvarint()
		message := reader.ReadRaw(int(header >> 1))
		if header&1 == 0 {
			sequence = e.fields.AppendMessage(sequence, fieldcodec.KindSpan, message)
			continue
		}
		if !bytes.Equal(message, resource) {
			sequence, resource = e.fields.AppendMessage(sequence, fieldcodec.KindResource, message), message
		}
		sequence = e.fields.AppendMessage(sequence, fieldcodec.KindScope, reader.ReadBytes())
	}
	e.sequence = sequence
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
