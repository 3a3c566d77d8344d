package store

import (
	"context"
	"io"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// This file bounds the memory for a trace with a large page, or with many revisions that repeat many search terms.
const (
	// minDroppedTermBytes is the size from which a reader drops the search terms of a revision that has a successor.
	minDroppedTermBytes = 4 << 10
	// minMeasuredPageCount is the count of pages from which a lookup of a large trace first measures what it keeps of them.
	minMeasuredPageCount = 8
)

// packReaderAt reads a pack without verifying it.
type packReaderAt func(buffer []byte, offset int64) error

func (read packReaderAt) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := read(buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// streamPage reads a page without its span data. It does not try another copy of corrupt bytes.
func (r *traceReader) streamPage(ctx context.Context, pack catalog.PackID, offset, length int64) (segment.Page, error) {
	readAt := packReaderAt(func(buffer []byte, offset int64) error {
		return r.packs.Read(ctx, pack, offset, buffer, func(data []byte) error {
			copy(buffer, data)
			return nil
		})
	})
	return segment.ReadPageWithoutData(io.NewSectionReader(readAt, offset, length), length)
}

// dropRepeatedTerms removes the search terms of the last page if successor has inherited them.
func (t *tracePages) dropRepeatedTerms(successor *model.TraceHeader) {
	if len(t.pages) == 0 {
		return
	}
	page := &t.pages[len(t.pages)-1]
	header := &page.Header
	if len(header.Terms) < minDroppedTermBytes || len(page.Earlier) > 0 ||
		header.AcceptedAtUnixMicro != successor.AcceptedAtUnixMicro || header.Revision >= successor.Revision {
		return
	}
	// The other fields must not keep the buffer of the page alive.
	t.droppedTermBytes, header.Terms = t.droppedTermBytes+int64(len(header.Terms)), nil
	page.Manifest, page.Shared = slices.Clone(page.Manifest), slices.Clone(page.Shared)
	for index := range page.Data {
		page.Data[index].Blocks = slices.Clone(page.Data[index].Blocks)
	}
}

// countWorkingBytes estimates the memory that a reader needs for one of locations without its span data: the frame, the
// decompressed record, and the search terms of two revisions.
func countWorkingBytes(locations []index.Location) (byteCount int64) {
	for _, location := range locations {
		byteCount = max(byteCount, 4*min(int64(location.Length), segment.StreamBufferBytes))
	}
	return byteCount
}

// addPages adds to budget the memory for the pages of one trace. It returns those to read, which may omit replaced ones.
func (s *Shard) addPages(ctx context.Context, budget *lookupBudget, state *catalog.Catalog, id model.TraceID, locations []index.Location) ([]index.Location, error) {
	frameBytes, workingBytes := countFrameBytes(locations), countWorkingBytes(locations)
	if budget.reserve == nil || len(locations) < minMeasuredPageCount || frameBytes <= max(maxUnreservedPageBytes, 2*workingBytes) {
		budget.totalBytes += frameBytes
		return locations, nil
	}
	budget.totalBytes += workingBytes
	if err := budget.reserveAbove(maxUnreservedPageBytes); err != nil {
		return nil, err
	}
	reader := traceReader{packs: s.backend.NewReader(), state: state}
	defer reader.packs.Close()
	trace, err := reader.readTrace(ctx, id, locations)
	locations = skipLocationsBelow(locations, trace.getReplacingPosition())
	keptBytes := max(countFrameBytes(locations)-workingBytes, 0)
	if trace.droppedTermBytes > 0 { // A page that keeps its terms also keeps its frame.
		keptBytes = min(keptBytes, 2*(reader.decodedBytes-trace.droppedTermBytes))
	}
	budget.totalBytes += keptBytes
	return locations, err
}

// countFrameBytes returns the memory for all of locations with their span data, apart from payloads.
func countFrameBytes(locations []index.Location) int64 {
	var budget lookupBudget
	for _, location := range locations {
		budget.addFrame(int64(location.Length))
	}
	return budget.totalBytes
}

// skipLocationsBelow returns the suffix of locations from position on.
func skipLocationsBelow(locations []index.Location, position int64) []index.Location {
	for len(locations) > 0 && locations[0].Position < position {
		locations = locations[1:]
	}
	return locations
}
