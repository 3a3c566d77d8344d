package store

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// maxPrefetchedBytes is the size of the pages that fit in SearchReadBytes with their decompressed form.
const maxPrefetchedBytes = SearchReadBytes / 2

// prefetchingReader serves the pages of a bucket from a few concurrent requests. One request for each page, in turn, would index
// fewer traces than a shard stores.
type prefetchingReader struct {
	segment.PackReader
	concurrency int
	ranges      []prefetchedRange
}

type prefetchedRange struct {
	pack catalog.PackID
	catalog.Extent
	data []byte // Nil if the read has failed.
}

// prefetch replaces the ranges by a prefix of pages. Pages that adjoin are in one segment, and share a request.
func (r *prefetchingReader) prefetch(ctx context.Context, state *catalog.Catalog, pages []index.Location) {
	r.ranges = nil
	if r.concurrency == 1 { // The packs are local.
		return
	}
	var byteCount int64
	for _, page := range pages {
		if byteCount += int64(page.Length); byteCount > maxPrefetchedBytes {
			break
		}
		pack, _ := state.FindPackAt(page.Position)
		extent := catalog.Extent{Start: page.Position - pack.Position, End: page.Position - pack.Position + int64(page.Length)}
		if last := len(r.ranges) - 1; last >= 0 && r.ranges[last].pack == pack.ID && r.ranges[last].End == extent.Start {
			r.ranges[last].End = extent.End
		} else if !pack.IsErased(extent.Start) {
			r.ranges = append(r.ranges, prefetchedRange{pack: pack.ID, Extent: extent})
		}
	}
	var readers errgroup.Group
	readers.SetLimit(r.concurrency)
	for rank := range r.ranges {
		fetched := &r.ranges[rank]
		readers.Go(func() error {
			return r.PackReader.Read(ctx, fetched.pack, fetched.Start, make([]byte, fetched.Length()), func(data []byte) error {
				fetched.data = data
				return nil
			})
		})
	}
	_ = readers.Wait() // The read of a page repeats the request, and handles its failure.
}

// Read implements segment.PackReader.
func (r *prefetchingReader) Read(ctx context.Context, pack catalog.PackID, offset int64, buffer []byte, decode func([]byte) error) error {
	rank := slices.IndexFunc(r.ranges, func(fetched prefetchedRange) bool {
		return fetched.data != nil && fetched.pack == pack && fetched.Start <= offset && offset+int64(len(buffer)) <= fetched.End
	})
	if rank >= 0 {
		copy(buffer, r.ranges[rank].data[offset-r.ranges[rank].Start:])
		if decode(buffer) == nil {
			return nil
		}
	}
	return r.PackReader.Read(ctx, pack, offset, buffer, decode)
}
