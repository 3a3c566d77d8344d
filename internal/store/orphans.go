package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// maxLeaderClockSkew is the difference between the clocks of two leaders that the search for expired pages allows for.
const maxLeaderClockSkew = time.Minute

// EraseExpiredTraces erases what expired traces have left in packs and blobs that have not expired. No search finds such a
// trace, so an operator cannot delete it. A Purge must follow. It fails unless this node leads.
func (s *Shard) EraseExpiredTraces(ctx context.Context) error {
	return s.eraseExpiredData(ctx, func(ctx context.Context) error {
		return errors.Join(s.eraseExpiredPages(ctx), s.eraseExpiredStripes(ctx))
	})
}

// eraseExpiredData calls erase once all earlier writes are sealed, unless no pack has expired.
func (s *Shard) eraseExpiredData(ctx context.Context, erase func(context.Context) error) error {
	s.purger.mutex.Lock()
	defer s.purger.mutex.Unlock()
	if s.getCatalog().StartPosition == 0 {
		return nil
	}
	err := s.sealEarlierWrites(ctx, s.group.GetLeadingTerm())
	if err == nil {
		err = erase(ctx)
	}
	if err != nil {
		return fmt.Errorf("erase expired traces of shard %s: %w", s.label, err)
	}
	return nil
}

// eraseExpiredPages continues after a pack that fails.
func (s *Shard) eraseExpiredPages(ctx context.Context) (failure error) {
	for _, pack := range s.getCatalog().Sealed {
		var pages []deletedPage
		err := s.readIndexed(ctx, func(state *catalog.Catalog) (err error) {
			pages, err = s.findExpiredPages(ctx, state, pack)
			return err
		})
		if err == nil && len(pages) > 0 {
			err = s.erasePages(ctx, pack.ID, pages)
		}
		if err != nil && !s.getCatalog().IsGarbage(pack.ID) {
			failure = err
		}
	}
	return failure
}

// findExpiredPages returns the pages of pack whose predecessors have expired.
func (s *Shard) findExpiredPages(ctx context.Context, state *catalog.Catalog, pack catalog.Pack) (pages []deletedPage, err error) {
	// The first page of an expired trace was written before the oldest pack.
	oldest, _ := state.FindPackAt(state.StartPosition)
	maxAcceptedAt := oldest.WrittenAtUnixMicro + maxLeaderClockSkew.Microseconds()
	if state.StartPosition == 0 || pack.MinAcceptedAt > maxAcceptedAt {
		return nil, nil
	}
	rows, err := s.listPackRows(state, pack)
	rows = slices.DeleteFunc(rows, func(row table.Row) bool {
		return row.AcceptedAtUnixMicro > maxAcceptedAt || pack.IsErased(int64(row.PageOffset))
	})
	firstPositions := make(map[model.TraceID]int64) // Of the pages that a reader uses or that one of them replaces.
	for index := 0; index < len(rows) && err == nil; index++ {
		row := rows[index]
		firstPosition, isKnown := firstPositions[row.TraceID]
		if !isKnown {
			firstPosition, err = s.findFirstLivePosition(ctx, row.TraceID)
			firstPositions[row.TraceID] = firstPosition
		}
		page := deletedPage{traceID: row.TraceID}
		page.location.Position, page.location.Length = pack.Position+int64(row.PageOffset), row.PageLength
		if _, isLost := pack.GetLostExtents().Find(int64(row.PageOffset)); page.location.Position < firstPosition && !isLost {
			pages = append(pages, page)
		}
	}
	return pages, err
}

// findFirstLivePosition returns a position below which every page of the trace has expired.
func (s *Shard) findFirstLivePosition(ctx context.Context, id model.TraceID) (int64, error) {
	var traces []pagereader.Trace
	var state catalog.Catalog
	err := s.readIndexed(ctx, func(current *catalog.Catalog) error {
		state = *current
		state.Partition = catalog.Partition{} // The copy of a trace that a split has given away expires as the trace does.
		locations, err := s.index.FindPages(&state, []model.TraceID{id})
		if err == nil {
			traces, err = s.readTracesWithin(ctx, &state, []model.TraceID{id}, locations, nil)
		}
		return err
	})
	switch {
	case err != nil || ctx.Err() != nil: // In a lost extent, a canceled read looks like an absent page.
		return 0, errors.Join(err, ctx.Err())
	case state.IsDeleted(id):
		return 0, nil
	case len(traces[0].Pages) == 0:
		return state.EndPosition, nil
	case len(traces[0].Pages[0].Earlier) > 0:
		return 0, nil
	}
	return traces[0].Positions[0], nil
}

// eraseExpiredStripes erases the start of the oldest blob, if the segments that refer to it have expired.
func (s *Shard) eraseExpiredStripes(ctx context.Context) error {
	state := s.getCatalog()
	if err := s.eraseStripesOfLostSegments(ctx); err != nil {
		return err
	}
	var payloads []segment.Pointer
	// Concurrent writes may commit stripes of the next blob before the last ones of the oldest.
	for _, blob := range state.ClosedBlobs[:min(len(state.ClosedBlobs), 2)] {
		references, err := s.findBlobReferences(ctx, &blob)
		if err != nil {
			return err
		}
		for _, extent := range references.unreferenced {
			payloads = append(payloads, segment.Pointer{
				Stripe: catalog.Stripe{Blob: blob.ID, Extent: extent}, Range: catalog.Extent{End: extent.Length() * int64(blob.DataCount)},
			})
		}
	}
	return s.blobs.ErasePayloads(ctx, payloads)
}
