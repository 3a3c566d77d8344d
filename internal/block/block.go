// Package block encodes groups of OTLP spans together with their resource and scope. A block is self-delimiting and
// self-contained, so the concatenation of blocks from any hosts is a valid stream.
//
//	block   = tag (version<<4 | encoding), uvarint payload length, payload
//	payload = entries, or one MinLZ block of entries
//	entry   = uvarint (span length<<1), span
//	        | uvarint (resource length<<1 | 1), resource, uvarint scope length, scope
//
// A span belongs to the closest source entry before it in the same block. See docs/formats/block.md.
package block

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/compression"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	formatVersion   = 1
	tagUncompressed = formatVersion << 4
	tagMinLZ        = formatVersion<<4 | 1

	// minCompressionBytes is the smallest payload that the Encoder tries to compress. One or two small spans repeat
	// too little to pay for the attempt.
	minCompressionBytes = 1024
)

// Encoder builds one block at a time. The zero value is ready for use. It is not safe for concurrent use.
type Encoder struct {
	entries    []byte
	source     otlp.Source // The latest source entry. It aliases entries or an earlier allocation of it.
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
	entries := e.entries
	if len(entries) == 0 {
		return dst
	}
	e.entries, e.source = codec.ResetScratch(entries), otlp.Source{}
	if len(entries) >= minCompressionBytes {
		compressed, isCompressed := compression.Append(e.compressed, entries)
		if e.compressed = codec.ResetScratch(compressed); isCompressed {
			return codec.AppendBytes(append(dst, tagMinLZ), compressed)
		}
	}
	return codec.AppendBytes(append(dst, tagUncompressed), entries)
}

// Decoder reads streams of blocks. The zero value is ready for use. It is not safe for concurrent use.
type Decoder struct {
	decompressed []byte
	source       otlp.Source
}

// ForEachSpan calls visit for each span in blocks, in order, and stops at the first error. The arguments of visit are
// valid only until it returns. A compressed block expands to at most 8 MiB.
func (d *Decoder) ForEachSpan(blocks []byte, visit func(source *otlp.Source, span []byte) error) error {
	reader := codec.NewReader(blocks)
	for reader.HasMore() {
		entries, err := d.decodePayload(reader.ReadUint8(), reader.ReadBytes())
		if err != nil {
			return err
		}
		if err := d.visitEntries(entries, visit); err != nil {
			return err
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode block stream of %d bytes: %w", len(blocks), err)
	}
	return nil
}

func (d *Decoder) decodePayload(tag byte, payload []byte) ([]byte, error) {
	switch tag {
	case tagUncompressed:
		return payload, nil
	case tagMinLZ:
		entries, err := compression.Decode(d.decompressed, payload)
		if err != nil {
			return nil, fmt.Errorf("decompress block of %d bytes: %w", len(payload), err)
		}
		d.decompressed = entries
		return entries, nil
	default:
		return nil, fmt.Errorf("decode block: tag %#02x is not an encoding of format version %d", tag, formatVersion)
	}
}

func (d *Decoder) visitEntries(entries []byte, visit func(*otlp.Source, []byte) error) error {
	reader := codec.NewReader(entries)
	for hasSource := false; reader.HasMore(); {
		header := reader.ReadUvarint32()
		value := reader.ReadRaw(int(header >> 1))
		switch {
		case header&1 != 0:
			d.source, hasSource = otlp.Source{Resource: value, Scope: reader.ReadBytes()}, true
		case !hasSource || len(value) == 0:
			reader.Fail()
		default:
			if err := visit(&d.source, value); err != nil {
				return err
			}
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode block entries of %d bytes: %w", len(entries), err)
	}
	return nil
}
