package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Reader reads the sections of an encoded table on demand.
type Reader struct {
	source   io.ReaderAt
	offsets  []int64 // Section i is [offsets[i], offsets[i+1]).
	rowCount int
	builder  *Builder // If it is not nil, it replaces source and offsets.
	// Scratch may be passed on to the next Reader.
	Scratch Scratch
}

// Scratch is the memory in which a Reader matches rows.
type Scratch struct{ filters, other []byte }

// NewReader returns a Reader that copies nothing. It and its results are valid until the Builder changes.
func (b *Builder) NewReader() *Reader { return &Reader{builder: b, rowCount: b.Count()} }

// NewReader reads and validates the directory of a table of size bytes.
func NewReader(source io.ReaderAt, size int64) (*Reader, error) {
	prefix := make([]byte, min(size, int64(getDirectorySize(firstBucketSection+maxBucketCount))))
	if len(prefix) < 2 {
		return nil, fmt.Errorf("%w: table has %d bytes", checksum.ErrCorrupt, size)
	}
	if _, err := source.ReadAt(prefix, 0); err != nil {
		return nil, fmt.Errorf("read table directory: %w", err)
	}
	directorySize := getDirectorySize(firstBucketSection + int(prefix[1]))
	if prefix[0] != formatVersion || prefix[1] == 0 || directorySize > len(prefix) {
		return nil, fmt.Errorf("%w: table of %d bytes has version %d and %d buckets", checksum.ErrCorrupt, size, prefix[0], prefix[1])
	}
	directory, err := checksum.Verify(prefix[:directorySize])
	if err != nil {
		return nil, fmt.Errorf("read table directory: %w", err)
	}
	offsets := append(make([]int64, 0, directorySize/4), int64(directorySize))
	for ends := directory[2:]; len(ends) > 0; ends = ends[4:] {
		end := int64(binary.LittleEndian.Uint32(ends))
		if end < offsets[len(offsets)-1]+checksum.Size || end > size {
			return nil, fmt.Errorf("%w: table of %d bytes has a section that ends at %d", checksum.ErrCorrupt, size, end)
		}
		offsets = append(offsets, end)
	}
	r := &Reader{source: source, offsets: offsets}
	r.rowCount = r.getSectionSize(sectionKeys) / keyBytes
	if r.getSectionSize(sectionFilters) != r.rowCount*filterBytes {
		return nil, fmt.Errorf("%w: filter column does not have %d rows", checksum.ErrCorrupt, r.rowCount)
	}
	return r, nil
}

// NewBytesReader is NewReader for a table in memory.
func NewBytesReader(encoded []byte) (*Reader, error) {
	return NewReader(bytes.NewReader(encoded), int64(len(encoded)))
}

func (r *Reader) getSectionSize(section int) int {
	return int(r.offsets[section+1]-r.offsets[section]) - checksum.Size
}

// readTransientSection returns bytes that are valid until its next call. The filter column has its own memory.
func (r *Reader) readTransientSection(section int) (_ []byte, err error) {
	if r.builder != nil {
		return r.builder.listColumns()[section], nil
	}
	buffer := &r.Scratch.other
	if section == sectionFilters {
		buffer = &r.Scratch.filters
	}
	*buffer, err = r.readSectionInto(*buffer, section)
	return *buffer, err
}

func (r *Reader) readSectionInto(buffer []byte, section int) ([]byte, error) {
	size := r.getSectionSize(section) + checksum.Size
	data := slices.Grow(buffer[:0], size)[:size]
	_, err := r.source.ReadAt(data, r.offsets[section])
	if err == nil {
		data, err = checksum.Verify(data)
	}
	if err != nil {
		return nil, fmt.Errorf("read table section %d: %w", section, err)
	}
	return data, nil
}

// ReadNames returns the distinct terms of the table, without those of kind model.TermAttribute. They are valid
// until the next use of the Reader.
func (r *Reader) ReadNames() (model.Terms, error) { return r.readTransientSection(sectionNames) }

// Decoded is a whole table with verified checksums.
type Decoded struct{ sections [][]byte }

// Decode verifies all sections of an encoded table. The result aliases encoded.
func Decode(encoded []byte) (Decoded, error) {
	reader, err := NewBytesReader(encoded)
	if err != nil {
		return Decoded{}, err
	}
	sections := make([][]byte, len(reader.offsets)-1)
	for index := range sections {
		if sections[index], err = checksum.Verify(encoded[reader.offsets[index]:reader.offsets[index+1]]); err != nil {
			return Decoded{}, fmt.Errorf("read table section %d: %w", index, err)
		}
	}
	return Decoded{sections}, nil
}

// ListFinishedTraces returns the traces of the rows whose status is not model.StatusCollecting.
func (d Decoded) ListFinishedTraces() []model.TraceID {
	var ids []model.TraceID
	for row := range len(d.sections[sectionKeys]) / keyBytes {
		if model.Status(d.sections[sectionFilters][row*filterBytes]&statusMask) != model.StatusCollecting {
			ids = append(ids, decodeRow(d.sections[sectionKeys], row).TraceID)
		}
	}
	return ids
}

// iterateBucket yields the hash and the posting list of each term. A truncated list is empty.
func iterateBucket(bucket []byte) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for reader := codec.NewReader(bucket); reader.HasMore(); {
			if !yield(reader.ReadFixed64(), reader.ReadBytes()) {
				return
			}
		}
	}
}

// iteratePostings yields increasing row indexes. It stops at one that is not below rowCount.
func iteratePostings(deltas []byte, rowCount int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for row, offset := 0, 0; offset < len(deltas); row++ {
			delta, size := uint64(deltas[offset]), 1
			if delta >= 0x80 {
				delta, size = binary.Uvarint(deltas[offset:])
			}
			if size <= 0 || delta >= uint64(rowCount-row) {
				return
			}
			row, offset = row+int(delta), offset+size
			if !yield(row) {
				return
			}
		}
	}
}
