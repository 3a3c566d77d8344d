package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// MaxLookupBytes is the limit on the memory of one Lookup of several traces.
	MaxLookupBytes = 2 << 30
	// maxUnreservedPageBytes is the size of the pages that a lookup may read to learn the size of their payloads.
	maxUnreservedPageBytes = 4 << 20
)

// Lookup returns, for each ID, the revisions that were applied before the call, in commit order. The last one
// describes the whole trace. Without withData, Revision.Data is nil, and an intact replica asks no other node. Bytes that
// are missing or corrupt are read from another node or reconstructed. It waits for an import or an expiry of the traces.
func (s *Shard) Lookup(ctx context.Context, ids []model.TraceID, withData bool) ([][]model.Revision, error) {
	if err := s.waitForHistoryChanges(ctx, ids); err != nil {
		return nil, err
	}
	if !withData {
		return s.LookupWithin(ctx, ids, nil)
	}
	return s.LookupWithin(ctx, ids, reserveWithoutLimit)
}

// LookupUpTo is Lookup with data, if that needs at most maxBytes of memory.
func (s *Shard) LookupUpTo(ctx context.Context, ids []model.TraceID, maxBytes int64) ([][]model.Revision, error) {
	if err := s.waitForHistoryChanges(ctx, ids); err != nil {
		return nil, err
	}
	return s.LookupWithin(ctx, ids, reserveUpTo(&maxBytes))
}

// reserveUpTo returns a reserve function that subtracts from remainingBytes, and fails once that is negative.
func reserveUpTo(remainingBytes *int64) func(int64) error {
	return func(byteCount int64) error {
		if *remainingBytes -= byteCount; *remainingBytes < 0 {
			return ErrLookupTooLarge
		}
		return nil
	}
}

// LookupWithin is Lookup with data, unless reserve is nil. It calls reserve, usually once, before it allocates that
// many bytes, and returns its error.
func (s *Shard) LookupWithin(ctx context.Context, ids []model.TraceID, reserve func(byteCount int64) error) (traces [][]model.Revision, err error) {
	pages, _, err := s.readCurrentTraces(ctx, ids, reserve)
	traces = make([][]model.Revision, len(ids))
	for index := 0; index < len(pages) && err == nil; index++ {
		traces[index], err = pages[index].ListRevisions()
	}
	if err != nil {
		return nil, fmt.Errorf("look up %d traces in shard %s: %w", len(ids), s.label, err)
	}
	return traces, nil
}

func (s *Shard) readTracesWithin(
	ctx context.Context, state *catalog.Catalog, ids []model.TraceID, locations [][]index.Location, reserve func(int64) error,
) (_ []pagereader.Trace, err error) {
	budget := lookupBudget{reserve: reserve, isLimited: len(ids) > 1}
	locations = slices.Clone(locations)
	for rank, pages := range locations {
		if locations[rank], err = s.addPages(ctx, &budget, state, ids[rank], pages); err != nil {
			return nil, err
		}
	}
	if err := budget.reserveAbove(maxUnreservedPageBytes); err != nil {
		return nil, err
	}
	traces, err := s.readPages(ctx, state, ids, locations, reserve != nil)
	if err == nil && reserve != nil {
		err = s.readPayloads(ctx, state, traces, &budget)
	}
	return traces, err
}

func reserveWithoutLimit(int64) error { return nil }

// readCurrentTraces returns the pages of each trace, and the catalog that they belong to. See LookupWithin for reserve.
func (s *Shard) readCurrentTraces(ctx context.Context, ids []model.TraceID, reserve func(int64) error) ([]pagereader.Trace, *catalog.Catalog, error) {
	return s.readTracesFrom(ctx, ids, 0, reserve)
}

// readTracesFrom is readCurrentTraces without the pages below startPosition.
func (s *Shard) readTracesFrom(
	ctx context.Context, ids []model.TraceID, startPosition int64, reserve func(int64) error,
) (traces []pagereader.Trace, state *catalog.Catalog, err error) {
	err = s.readIndexed(ctx, func(current *catalog.Catalog) error {
		locations, err := s.index.FindPages(current, ids)
		for rank := range locations {
			locations[rank] = skipLocationsBelow(locations[rank], startPosition)
		}
		if state = current; err == nil {
			traces, err = s.readTracesWithin(ctx, state, ids, locations, reserve)
		}
		return err
	})
	return traces, state, err
}

// lookupBudget accounts for the memory of one lookup. With a nil reserve it permits everything.
type lookupBudget struct {
	reserve                   func(int64) error
	isLimited                 bool // By MaxLookupBytes.
	totalBytes, reservedBytes int64
}

// addFrame counts a frame twice if it may be compressed.
func (b *lookupBudget) addFrame(length int64) {
	if b.totalBytes += length; length <= compression.MaxBytes {
		b.totalBytes += length
	}
}

// reserveAbove reserves the frames since its last reservation, if they exceed threshold bytes.
func (b *lookupBudget) reserveAbove(threshold int64) error {
	addedBytes := b.totalBytes - b.reservedBytes
	if b.reserve == nil || addedBytes <= threshold {
		return nil
	}
	if b.isLimited && b.totalBytes > MaxLookupBytes {
		return fmt.Errorf("%w: they need %d bytes of memory, expected at most %d", ErrLookupTooLarge, b.totalBytes, int64(MaxLookupBytes))
	}
	b.reservedBytes = b.totalBytes
	return b.reserve(addedBytes)
}

func (s *Shard) readPages(ctx context.Context, state *catalog.Catalog, ids []model.TraceID, locations [][]index.Location, withData bool) ([]pagereader.Trace, error) {
	traces := make([]pagereader.Trace, len(ids))
	stride := max(1, min(len(ids), s.backend.GetReadConcurrency()))
	readShare := func(first int) (err error) {
		reader := pagereader.Reader{Packs: s.backend.NewReader(), State: state, WithData: withData}
		defer reader.Packs.Close()
		for index := first; index < len(ids) && err == nil; index += stride {
			traces[index], err = reader.ReadTrace(ctx, ids[index], locations[index])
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

// readPayloads completes the pages of traces whose span data is in a blob.
func (s *Shard) readPayloads(ctx context.Context, state *catalog.Catalog, traces []pagereader.Trace, budget *lookupBudget) error {
	var required []*segment.Page
	type pageReference struct{ traceIndex, pageIndex int }
	optional := make(map[*segment.Page]pageReference) // In blobs whose loss is accepted, but not determined yet.
	for traceIndex := range traces {
		for pageIndex := range traces[traceIndex].Pages {
			if page := &traces[traceIndex].Pages[pageIndex]; page.HasPayload() {
				budget.addFrame(page.Payload.Range.Length())
				if blob, _ := state.FindBlob(page.Payload.Stripe.Blob); blob.IsLossAccepted {
					optional[page] = pageReference{traceIndex, pageIndex}
				} else {
					required = append(required, page)
				}
			}
		}
	}
	if err := budget.reserveAbove(0); err != nil {
		return err
	}
	for page, reference := range optional {
		if err := s.blobs.ReadPayloads(ctx, state, []*segment.Page{page}); err != nil {
			if s.getCatalog().RewriteCount != state.RewriteCount {
				return err // The repair may have replaced the files, so readIndexed repeats the read.
			}
			traces[reference.traceIndex].AddPayloadLoss(reference.pageIndex, history.NewLoss(true, errors.Is(err, checksum.ErrCorrupt)))
		}
	}
	if len(required) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	return s.blobs.ReadPayloads(ctx, state, required)
}
