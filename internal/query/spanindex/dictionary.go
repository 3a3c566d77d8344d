package spanindex

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// maxMergedDictionaryBytes bounds the memory in which a query decodes one dictionary.
const maxMergedDictionaryBytes = 8 << 20

// The options are constant, so neither call fails.
var (
	dictionaryEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
	dictionaryDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxMergedDictionaryBytes))
)

// dictionary is the encoded list of all distinct, normalized values of one key in a file. A condition other than equality is
// tested on them, and the terms of those that satisfy it give the rows.
type dictionary []byte

func (d dictionary) appendValue(value traceql.Value) dictionary {
	d = append(d, byte(value.Type))
	switch value.Type {
	case traceql.TypeString:
		return codec.AppendBytes(d, value.Text)
	case traceql.TypeFloat:
		return binary.AppendUvarint(d, math.Float64bits(value.Float))
	}
	return binary.AppendUvarint(d, uint64(value.Integer))
}

func (d dictionary) iterateValues() iter.Seq[traceql.Value] {
	return func(yield func(traceql.Value) bool) {
		for reader := codec.NewReader(d); reader.HasMore(); {
			value := traceql.Value{Type: traceql.Type(reader.ReadUint8())}
			switch value.Type {
			case traceql.TypeString:
				value.Text = reader.ReadBytes()
			case traceql.TypeFloat:
				value.Float = math.Float64frombits(reader.ReadUvarint())
			default:
				value.Integer = int64(reader.ReadUvarint())
			}
			if !yield(value) {
				return
			}
		}
	}
}

// directoryEntry locates the dictionary of a key. The file does not hold the key's text.
type directoryEntry struct {
	Key    keyHash
	Extent extent
}

// dictionaryWriter writes the dictionaries of a file.
type dictionaryWriter struct {
	output     *sectionWriter
	directory  []directoryEntry
	compressed []byte
}

func (w *dictionaryWriter) addDictionary(key keyHash, values dictionary) {
	w.compressed = dictionaryEncoder.EncodeAll(values, w.compressed[:0])
	w.directory = append(w.directory, directoryEntry{key, w.output.writeSection(w.compressed)})
}

func (w *dictionaryWriter) finish() extent { return w.output.writeSection(encodeFixed(w.directory)) }

func (r *fileReader) readDirectory() ([]directoryEntry, error) {
	if r.directory != nil {
		return r.directory, nil
	}
	content, err := r.readSection(r.file.Directory)
	if err != nil {
		return nil, err
	}
	directory := make([]directoryEntry, len(content)/binary.Size(directoryEntry{}))
	if err := decodeFixed(content, directory); err != nil {
		return nil, err
	}
	r.directory = directory
	return directory, nil
}

// readDictionary reports found=false if the file has no dictionary of the key, which says nothing about the key's presence.
func (r *fileReader) readDictionary(key keyHash) (values dictionary, found bool, err error) {
	directory, err := r.readDirectory()
	index := slices.IndexFunc(directory, func(entry directoryEntry) bool { return entry.Key == key })
	if index < 0 {
		return nil, false, err
	}
	compressed, err := r.readSection(directory[index].Extent)
	if err != nil {
		return nil, false, err
	}
	if values, err = dictionaryDecoder.DecodeAll(compressed, nil); err != nil {
		return nil, false, fmt.Errorf("%w: dictionary %d: %w", checksum.ErrCorrupt, index, err)
	}
	return values, true, nil
}
