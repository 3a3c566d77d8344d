package store

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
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

// traceReader decodes the pages of traces on one goroutine.
type traceReader struct {
	packs    segment.PackReader
	state    *catalog.Catalog
	withData bool
	buffer   []byte
}

func (r *traceReader) readRevisions(ctx context.Context, id model.TraceID, pages []index.Location) ([]model.Revision, error) {
	var revisions []model.Revision
	var highestNumber uint32
	var firstPosition int64
	for _, page := range pages {
		pack, _ := r.state.FindPackAt(page.Position)
		revision, err := r.readPage(ctx, id, pack, page)
		if err != nil {
			// A recorded loss is permanent, so an error would block every search and export that reaches this page.
			if _, isLost := pack.GetLostExtents().Find(page.Position - pack.Position); isLost {
				continue
			}
			return nil, fmt.Errorf("read trace %s: %w", id, err)
		}
		// A revision whose predecessor has expired or is lost would give a partial trace.
		if revision.Header.TraceID == id && revision.Header.Revision <= highestNumber+1 {
			if len(revisions) == 0 {
				firstPosition = page.Position
			}
			revisions = append(revisions, revision)
			highestNumber = max(highestNumber, revision.Header.Revision)
		}
	}
	if len(revisions) == 0 {
		return nil, nil
	}
	if found, confirmed := r.state.FindLostRevision(id, firstPosition); found {
		return revisions, markStorageLoss(&revisions[len(revisions)-1], confirmed)
	}
	return revisions, nil
}

func (r *traceReader) readPage(ctx context.Context, id model.TraceID, pack catalog.Pack, page index.Location) (revision model.Revision, err error) {
	if len(r.buffer) < int(page.Length) {
		r.buffer = make([]byte, page.Length)
	}
	err = r.packs.Read(ctx, pack.ID, page.Position-pack.Position, r.buffer[:page.Length], func(data []byte) (err error) {
		revision, err = segment.DecodePage(data)
		if actual := revision.Header.TraceID; err == nil && actual != id && actual.Hash() != id.Hash() {
			return fmt.Errorf("%w: page holds trace %s", checksum.ErrCorrupt, actual)
		}
		return err
	})
	if !r.withData {
		revision.Header.Terms, revision.Manifest, revision.Data = slices.Clone(revision.Header.Terms), slices.Clone(revision.Manifest), nil
	}
	return revision, err
}
