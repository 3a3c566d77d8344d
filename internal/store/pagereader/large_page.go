package pagereader

import (
	"context"
	"io"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// minDroppedTermBytes is the size from which a reader drops the search terms of a revision that has a successor.
const minDroppedTermBytes = 4 << 10

// PackReaderAt reads a pack without verifying it.
type PackReaderAt func(buffer []byte, offset int64) error

// ReadAt implements io.ReaderAt.
func (read PackReaderAt) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := read(buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// streamPage reads a page without its span data. It does not try another copy of corrupt bytes.
func (r *Reader) streamPage(ctx context.Context, pack catalog.PackID, offset, length int64) (segment.Page, error) {
	readAt := PackReaderAt(func(buffer []byte, offset int64) error {
		return r.Packs.Read(ctx, pack, offset, buffer, func(data []byte) error {
			copy(buffer, data)
			return nil
		})
	})
	return segment.ReadPageWithoutData(io.NewSectionReader(readAt, offset, length), length)
}

// dropRepeatedTerms removes the search terms of the last page if successor has inherited them.
func (t *Trace) dropRepeatedTerms(successor *model.TraceHeader) {
	if len(t.Pages) == 0 {
		return
	}
	page := &t.Pages[len(t.Pages)-1]
	header := &page.Header
	if len(header.Terms) < minDroppedTermBytes || len(page.Earlier) > 0 ||
		header.AcceptedAtUnixMicro != successor.AcceptedAtUnixMicro || header.Revision >= successor.Revision {
		return
	}
	// The other fields must not keep the buffer of the page alive.
	t.DroppedTermBytes, header.Terms = t.DroppedTermBytes+int64(len(header.Terms)), nil
	page.Manifest, page.Shared = slices.Clone(page.Manifest), slices.Clone(page.Shared)
	for index := range page.Data {
		page.Data[index].Blocks = slices.Clone(page.Data[index].Blocks)
	}
}

// CountWorkingBytes estimates the memory that a reader needs for one of locations without its span data: the frame, the
// decompressed record, and the search terms of two revisions.
func CountWorkingBytes(locations []index.Location) (byteCount int64) {
	for _, location := range locations {
		byteCount = max(byteCount, 4*min(int64(location.Length), segment.StreamBufferBytes))
	}
	return byteCount
}
