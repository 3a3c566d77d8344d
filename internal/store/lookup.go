package store

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
)

// MaxLookupBytes is the limit on the stored bytes that one Lookup of several traces returns.
const MaxLookupBytes = 1 << 30

// Lookup returns, for each ID, the revisions that were applied before the call, in commit order. Each list is empty
// or starts with a revision numbered 1: a trace whose first revision has expired is expired as a whole. Without
// withData, Revision.Data is nil. Bytes that are missing or corrupt on this replica are read from another.
func (s *Shard) Lookup(ctx context.Context, ids []model.TraceID, withData bool) ([][]model.Revision, error) {
	return s.lookup(ctx, ids, withData, nil)
}

// LookupWithin is Lookup with data. It calls reserve before it allocates that many bytes, and returns its error.
func (s *Shard) LookupWithin(ctx context.Context, ids []model.TraceID, reserve func(byteCount int64) error) ([][]model.Revision, error) {
	return s.lookup(ctx, ids, true, reserve)
}

// IsDeleted reports whether an operator has deleted the trace.
func (s *Shard) IsDeleted(id model.TraceID) bool { return s.getCatalog().IsDeleted(id) }

func (s *Shard) lookup(ctx context.Context, ids []model.TraceID, withData bool, reserve func(int64) error) ([][]model.Revision, error) {
	var traces [][]model.Revision
	err := s.readIndexed(ctx, func(state *catalog.Catalog) error {
		pages, err := s.index.FindPages(state, ids)
		if err != nil {
			return err
		}
		if size := sumPageLengths(pages); withData && len(ids) > 1 && size > MaxLookupBytes {
			return fmt.Errorf("they have %d stored bytes, expected at most %d in one request", size, MaxLookupBytes)
		}
		if reserve != nil {
			if err := reserve(sumPageLengths(pages)); err != nil {
				return err
			}
		}
		traces, err = s.readTraces(ctx, state, ids, pages, withData)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("look up %d traces in shard %s: %w", len(ids), s.label, err)
	}
	return traces, nil
}

func (s *Shard) readTraces(ctx context.Context, state *catalog.Catalog, ids []model.TraceID, pages [][]index.Location, withData bool) ([][]model.Revision, error) {
	traces := make([][]model.Revision, len(ids))
	stride := max(1, min(len(ids), s.backend.GetReadConcurrency()))
	readShare := func(first int) (err error) {
		reader := traceReader{packs: s.backend.NewReader(), state: state, withData: withData}
		defer reader.packs.Close()
		for index := first; index < len(ids) && err == nil; index += stride {
			traces[index], err = reader.readRevisions(ctx, ids[index], pages[index])
		}
		return err
	}
	if stride == 1 {
		return traces, readShare(0)
	}
	var readers errgroup.Group
	for first := range stride {
		readers.Go(func() error { return readShare(first) })
	}
	return traces, readers.Wait()
}

func sumPageLengths(traces [][]index.Location) (size int64) {
	for _, pages := range traces {
		for _, page := range pages {
			size += int64(page.Length)
		}
	}
	return size
}
