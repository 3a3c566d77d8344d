package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// A trace whose revisions were all in lost segments exists only in the catalog's record of the loss, which a backup does not copy.
// The backup gets a placeholder instead: the revision that a read builds, as an ordinary first revision.

// listPlaceholders returns one for each trace that has no page left, and had one in a lost segment within extent.
func (s *Shard) listPlaceholders(ctx context.Context, reader *pagereader.Reader, pack catalog.Pack, extent catalog.Extent) (placeholders []pagereader.Trace, err error) {
	var ids []model.TraceID
	for _, loss := range pack.Losses {
		if loss.Extent.Start < extent.Start || loss.Extent.Start >= extent.End {
			continue
		}
		indexed, err := s.listIndexedTraces(reader.State, pack, loss.Extent)
		if err != nil {
			return nil, err
		}
		ids = slices.Concat(ids, loss.TraceIDs, indexed)
	}
	if len(ids) == 0 {
		return nil, nil
	}
	ids = sortDistinctIDs(ids)
	locations, err := s.index.FindPages(reader.State, ids)
	for rank := 0; rank < len(locations) && err == nil; rank++ {
		var trace pagereader.Trace
		if trace, err = reader.ReadTrace(ctx, ids[rank], locations[rank]); trace.LostRevision != nil {
			page := segment.Page{Revision: *trace.LostRevision}
			page.Header.Revision = 1
			placeholders = append(placeholders, pagereader.Trace{Pages: []segment.Page{page}})
		}
	}
	return placeholders, cmp.Or(err, ctx.Err()) // In a lost extent, a canceled read looks like an absent page.
}

// getPlaceholderVersion is the part of BackupPack.Version that changes with the placeholders of pack. It differs from that of an
// earlier release, whose files have none.
func getPlaceholderVersion(state *catalog.Catalog, pack catalog.Pack) (version int64) {
	for _, loss := range pack.Losses {
		version++
		for _, id := range loss.TraceIDs {
			if state.IsHidden(id) {
				version++
			}
		}
	}
	return version
}

// hasOnlyPlaceholders is false for an empty history. Every real revision has a search term for its trigger.
func hasOnlyPlaceholders(revisions []model.Revision) bool {
	isReal := func(revision model.Revision) bool {
		return len(revision.Header.Terms) > 0 || revision.Header.HostCount > 0
	}
	return len(revisions) > 0 && !slices.ContainsFunc(revisions, isReal) && history.HasStorageLoss(revisions...)
}

// absorbPlaceholders prepares two histories for a merge. If only one of them is real, that one replaces the other. Nothing proves that it has
// every lost revision, so it gets a possible loss.
func absorbPlaceholders(stored, imported []model.Revision) (_, _ []model.Revision, err error) {
	if len(stored) == 0 || hasOnlyPlaceholders(stored) == hasOnlyPlaceholders(imported) {
		return stored, imported, nil
	}
	kept := slices.Clone(stored)
	if hasOnlyPlaceholders(stored) {
		kept = slices.Clone(imported)
	}
	return nil, kept, history.MarkStorageLoss(&kept[len(kept)-1], history.PossibleLoss, manifest.CauseLostSegment)
}
