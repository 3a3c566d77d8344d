package s3

import (
	"bufio"
	"context"
	"io"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// Salvage passes on a batch once it reaches one of these limits.
	maxSalvageBatchBytes       = 2 << 20
	maxSalvageBatchObjectCount = 1024
)

// UncommittedRange selects the bytes of First from Offset on, and all later packs of the terms below EndTerm. The catalog lists none of them.
type UncommittedRange struct {
	First   catalog.PackID
	Offset  int64
	EndTerm uint64
}

// objectReader reads an object at the offsets of its pack.
type objectReader func(offset int64, buffer []byte) error

func (b *Backend) newObjectReader(ctx context.Context, item object) objectReader {
	return func(offset int64, buffer []byte) error {
		ctx, cancel := context.WithTimeout(ctx, peer.GetTransferTimeout(int64(len(buffer))))
		defer cancel()
		return b.getObjectRange(ctx, item, offset, buffer)
	}
}

func (read objectReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := read(offset, buffer); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// salvageBatch holds the pages that await store, and the objects of which no other page remains.
type salvageBatch struct {
	backend   *Backend
	store     func([]segment.Page) error
	pages     []segment.Page
	byteCount int64
	objects   []object
}

// Salvage passes the pages of the valid segments in selected to store, in the order of their writes. It deletes each object that has no
// committed byte once store has returned nil for all its pages, so a repeated call continues after those.
func (b *Backend) Salvage(ctx context.Context, selected UncommittedRange, store func([]segment.Page) error) error {
	batch, packID, visited := salvageBatch{backend: b, store: store}, selected.First, catalog.ExtentSet{{End: selected.Offset}}.Subtract(nil)
	var failure error
	err := b.listObjects(ctx, b.prefix, b.formatKey(object{pack: selected.First}), func(item object) bool {
		if item.pack.Term >= selected.EndTerm {
			return false
		}
		if item.pack != packID {
			packID, visited = item.pack, nil
		}
		for _, unvisited := range (catalog.ExtentSet{item.extent}).Subtract(visited) { // Objects overlap during a merge.
			var valid catalog.ExtentSet
			if valid, failure = batch.addSegments(ctx, item, unvisited); failure != nil {
				return false
			}
			for _, extent := range valid {
				visited = visited.Add(extent)
			}
		}
		if item.pack != selected.First || item.extent.Start >= selected.Offset {
			batch.objects = append(batch.objects, item)
		}
		if len(batch.objects) >= maxSalvageBatchObjectCount {
			failure = batch.flush(ctx)
		}
		return failure == nil
	})
	if failure != nil {
		return failure
	}
	if err != nil {
		return err
	}
	return batch.flush(ctx)
}

// addSegments adds the pages of the valid segments in extent, which is a part of item, and returns those segments.
func (batch *salvageBatch) addSegments(ctx context.Context, item object, extent catalog.Extent) (valid catalog.ExtentSet, err error) {
	readAt := batch.backend.newObjectReader(ctx, item)
	start := segment.Location{LogID: batch.backend.logID, Pack: item.pack, Offset: extent.Start}
	if valid, err = segment.ScanValidExtents(io.NewSectionReader(readAt, extent.Start, extent.Length()), start); err != nil {
		return nil, err
	}
	for _, segments := range valid {
		input := bufio.NewReaderSize(io.NewSectionReader(readAt, segments.Start, segments.Length()), int(min(segments.Length(), maxSalvageBatchBytes)))
		for offset := segments.Start; offset < segments.End; {
			data, pages, err := segment.ReadSegment(input)
			if err != nil {
				return nil, err
			}
			offset, batch.pages, batch.byteCount = offset+int64(len(data)), append(batch.pages, pages...), batch.byteCount+int64(len(data))
			if batch.byteCount >= maxSalvageBatchBytes {
				if err := batch.flush(ctx); err != nil {
					return nil, err
				}
			}
		}
	}
	return valid, nil
}

func (batch *salvageBatch) flush(ctx context.Context) error {
	if len(batch.pages) > 0 {
		if err := batch.store(batch.pages); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	err := batch.backend.deleteObjects(ctx, batch.objects)
	batch.pages, batch.byteCount, batch.objects = nil, 0, nil
	return err
}
