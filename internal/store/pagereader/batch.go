package pagereader

import (
	"context"
	"sync"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// maxPageBatchBytes bounds the frames of one trace that are read concurrently.
	maxPageBatchBytes = 1 << 20
	// minBatchedPageCount leaves ordinary traces to the reader's own cache of shared frames.
	minBatchedPageCount = 4
)

// ConcurrentPackReader is a segment.PackReader that several goroutines may share, because each of its reads waits for a remote service.
type ConcurrentPackReader interface {
	GetReadConcurrency() int
}

// pageResult holds the results of Reader.ReadPage.
type pageResult struct {
	page  segment.Page
	found bool
	err   error
}

// readNextPage is ReadPage for locations[0]. batch holds the results that earlier calls have read ahead for locations.
func (r *Reader) readNextPage(ctx context.Context, id model.TraceID, locations []index.Location, batch *[]pageResult) (segment.Page, bool, error) {
	if len(*batch) == 0 {
		*batch = r.readPageBatch(ctx, id, locations)
	}
	if len(*batch) == 0 {
		return r.ReadPage(ctx, id, locations[0])
	}
	result := (*batch)[0]
	*batch = (*batch)[1:]
	return result.page, result.found, result.err
}

// readPageBatch returns the results for a prefix of locations. It is empty if the first page must be read by itself.
func (r *Reader) readPageBatch(ctx context.Context, id model.TraceID, locations []index.Location) []pageResult {
	count := r.countBatchPages(locations)
	if count <= 1 {
		return nil
	}
	batch, readers := make([]pageResult, count), make([]Reader, count)
	var goroutines sync.WaitGroup
	for rank := range batch {
		readers[rank] = Reader{Packs: r.Packs, State: r.State, WithData: r.WithData}
		goroutines.Go(func() {
			result := &batch[rank]
			result.page, result.found, result.err = readers[rank].ReadPage(ctx, id, locations[rank])
		})
	}
	goroutines.Wait()
	for rank := range readers {
		r.DecodedBytes += readers[rank].DecodedBytes
	}
	return batch
}

// countBatchPages returns the length of the prefix of locations that can be read concurrently.
func (r *Reader) countBatchPages(locations []index.Location) (count int) {
	packs, isConcurrent := r.Packs.(ConcurrentPackReader)
	if !isConcurrent || len(locations) < minBatchedPageCount {
		return 0
	}
	for byteCount := int64(0); count < min(len(locations), packs.GetReadConcurrency()); count++ {
		if byteCount += int64(locations[count].Length); byteCount > maxPageBatchBytes {
			break
		}
	}
	return count
}
