package block

import (
	"cmp"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/encoding/compression/fieldcodec"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Decoder reads streams of blocks. The zero value is ready for use. It is not safe for concurrent use.
type Decoder struct {
	decompressed []byte
	fields       fieldcodec.Decoder
	sourceFields fieldcodec.Decoder
	source       otlp.Source
}

// ForEachSpan calls visit for each span in blocks, in order, and stops at the first error. The arguments of visit are
// valid only until it returns. A compressed block expands to at most 8 MiB.
func (d *Decoder) ForEachSpan(blocks []byte, visit func(source *otlp.Source, span []byte) error) error {
	reader := codec.NewReader(blocks)
	for reader.HasMore() {
		if err := d.visitBlock(reader.ReadUint8(), reader.ReadBytes(), visit); err != nil {
			return err
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode block stream of %d bytes: %w", len(blocks), err)
	}
	return nil
}

func (d *Decoder) visitBlock(tag byte, content []byte, visit func(*otlp.Source, []byte) error) error {
	if tag&flagMinLZ != 0 {
		decompressed, err := compression.Decode(d.decompressed, content)
		if err != nil {
			return fmt.Errorf("decompress block of %d bytes: %w", len(content), err)
		}
		d.decompressed, content = decompressed, decompressed
	}
	switch tag &^ flagMinLZ {
	case tagEntries:
		return d.visitEntries(content, visit)
	case tagMixedSequence:
		return d.visitMixedSequence(content, visit)
	case tagSplitSequences:
		return d.visitSplitSequences(content, visit)
	}
	return fmt.Errorf("decode block: tag %#02x is not an encoding of format version 1 to 3", tag)
}

func (d *Decoder) visitSplitSequences(content []byte, visit func(*otlp.Source, []byte) error) error {
	spans := codec.NewReader(content)
	sources := codec.NewReader(spans.ReadBytes())
	runCount := spans.ReadCount(1)
	spanCounts := spans
	for range runCount {
		spans.ReadUvarint()
	}
	d.sourceFields.Reset()
	d.fields.Reset()
	d.source = otlp.Source{}
	for range runCount {
		if !d.readSource(&sources) {
			return fmt.Errorf("decode block of %d bytes: expected %d sources", len(content), runCount)
		}
		for range spanCounts.ReadUvarint32() {
			kind, span := d.fields.ReadMessage(&spans)
			if kind != fieldcodec.KindSpan || len(span) == 0 {
				return fmt.Errorf("decode block of %d bytes: a span is missing or malformed", len(content))
			}
			if err := visit(&d.source, span); err != nil {
				return err
			}
		}
	}
	if err := cmp.Or(sources.Finish(), spans.Finish()); err != nil {
		return fmt.Errorf("decode block sequences of %d bytes: %w", len(content), err)
	}
	return nil
}

// readSource reads an optional resource and a scope into d.source, and reports whether sources had them.
func (d *Decoder) readSource(sources *codec.Reader) bool {
	kind, message := d.sourceFields.ReadMessage(sources)
	if kind == fieldcodec.KindResource {
		d.source.Resource = message
		kind, message = d.sourceFields.ReadMessage(sources)
	}
	d.source.Scope = message
	return kind == fieldcodec.KindScope
}

func (d *Decoder) visitMixedSequence(sequence []byte, visit func(*otlp.Source, []byte) error) error {
	reader := codec.NewReader(sequence)
	d.fields.Reset()
	for d.source = (otlp.Source{}); reader.HasMore(); {
		switch kind, message := d.fields.ReadMessage(&reader); {
		case kind == fieldcodec.KindResource:
			d.source.Resource = message
		case kind == fieldcodec.KindScope:
			d.source.Scope = message
		case len(message) == 0:
			reader.Fail()
		default:
			if err := visit(&d.source, message); err != nil {
				return err
			}
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode block fields of %d bytes: %w", len(sequence), err)
	}
	return nil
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
