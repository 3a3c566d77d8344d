package segment

import (
	"fmt"
	"io"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// patch replaces the bytes at offset.
type patch struct {
	offset int64
	data   []byte
}

// erasedReader applies footers, then zeros, then headers to the bytes of input.
type erasedReader struct {
	input            io.ReaderAt
	footers, headers []patch
	zeros            catalog.ExtentSet
}

func (r *erasedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.input.ReadAt(buffer, offset)
	buffer = buffer[:count]
	applyPatches(buffer, offset, r.footers)
	for _, extent := range (catalog.ExtentSet{{Start: offset, End: offset + int64(count)}}).Intersect(r.zeros) {
		clear(buffer[extent.Start-offset : extent.End-offset])
	}
	applyPatches(buffer, offset, r.headers)
	return count, err
}

func applyPatches(buffer []byte, offset int64, patches []patch) {
	for _, applied := range patches {
		if start := max(applied.offset, offset); start < min(applied.offset+int64(len(applied.data)), offset+int64(len(buffer))) {
			copy(buffer[start-offset:], applied.data[start-applied.offset:])
		}
	}
}

// NewErasedReader returns the result of ErasePack for a pack file, of which it holds only the footers that change. The file must
// not change while the result is used.
func NewErasedReader(file *io.SectionReader, logID uint64, pack catalog.Pack) (*io.SectionReader, error) {
	erasable, err := scanExtents(file, Location{LogID: logID, Pack: pack.ID}, hasValidFooter)
	if err != nil {
		return nil, err
	}
	cleared, err := listClearedSegments(catalog.Extent{End: file.Size()}, erasable, pack)
	if err != nil {
		return nil, err
	}
	erased := pack.Erased.Intersect(catalog.ExtentSet{{End: file.Size()}})
	reader := &erasedReader{input: file, zeros: catalog.NewExtentSet(slices.Concat(erased, cleared))}
	for _, segments := range erasable {
		for offset := segments.Start; offset < segments.End; {
			encoded := make([]byte, HeaderBytes)
			if _, err := file.ReadAt(encoded, offset); err != nil {
				return nil, err
			}
			header, err := DecodeHeader(encoded)
			if err == nil {
				err = reader.patchSegment(header, erased)
			}
			if err != nil {
				return nil, fmt.Errorf("erase pages at offset %d of pack %s: %w", offset, pack.ID, err)
			}
			offset += header.Length
		}
	}
	return io.NewSectionReader(reader, 0, file.Size()), nil
}

// patchSegment adds a footer and a header if the segment has an erased page, and is not erased as a whole.
func (r *erasedReader) patchSegment(header Header, erased catalog.ExtentSet) error {
	footer := patch{header.GetExtent().End - header.FooterLength, make([]byte, header.FooterLength)}
	if _, err := r.input.ReadAt(footer.data, footer.offset); err != nil {
		return err
	}
	decoded, err := table.Decode(footer.data)
	if err != nil {
		return err
	}
	if isChanged, err := header.removeErasedRows(decoded, footer.data, erased); !isChanged {
		return err
	}
	r.footers = append(r.footers, footer)
	for _, version := range []io.ReaderAt{r.input, r} { // The checksum stays wrong if the body is corrupt.
		var body checksumWriter
		if _, err := io.CopyN(&body, io.NewSectionReader(version, header.Offset+HeaderBytes, MaxBytes), header.Length-HeaderBytes); err != nil {
			return err
		}
		header.bodyChecksum ^= body.sum
	}
	r.headers = append(r.headers, patch{header.Offset, make([]byte, HeaderBytes)})
	header.encode(r.headers[len(r.headers)-1].data)
	return nil
}

// removeErasedRows rewrites encoded, the bytes of footer, if the segment has an erased page and is not erased as a whole.
func (header *Header) removeErasedRows(footer table.Decoded, encoded []byte, erased catalog.ExtentSet) (isChanged bool, err error) {
	isErased := func(row table.Row) bool {
		_, found := erased.Find(header.Offset + int64(row.PageOffset))
		return found
	}
	if erased.Contains(header.GetExtent()) || !slices.ContainsFunc(footer.ListRows(), isErased) {
		return false, nil
	}
	filtered := footer.EncodeWithout(isErased)
	if len(filtered) > len(encoded) {
		return false, fmt.Errorf("footer without erased rows has %d bytes, expected at most %d", len(filtered), len(encoded))
	}
	clear(encoded[copy(encoded, filtered):])
	return true, nil
}

// listClearedSegments returns the ranges of held that ErasePack zeroes because they are not in erasable.
func listClearedSegments(held catalog.Extent, erasable catalog.ExtentSet, pack catalog.Pack) (cleared catalog.ExtentSet, err error) {
	committed := catalog.ExtentSet{held}.Intersect(catalog.ExtentSet{{End: pack.Length}})
	for _, invalid := range committed.Subtract(erasable).Subtract(pack.Removed) {
		if len(pack.Erased.Intersect(catalog.ExtentSet{invalid})) == 0 {
			continue
		}
		if !pack.GetLostExtents().Contains(invalid) {
			return nil, fmt.Errorf("%w: segment at offset %d of pack %s", checksum.ErrCorrupt, invalid.Start, pack.ID)
		}
		cleared = append(cleared, invalid)
	}
	return cleared, nil
}
