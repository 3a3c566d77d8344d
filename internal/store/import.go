package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// ImportOptions says what the pages of an Import are.
type ImportOptions struct {
	// IsRepair means that each page holds all revisions that the backup has of a trace in ImportResult.DamagedIDs.
	IsRepair bool
	// CoveredPosition is the end of the part of this shard's log that the backup holds, or zero.
	CoveredPosition int64
}

// ImportResult is the outcome of an Import.
type ImportResult struct {
	AddedCount, RepairedCount int
	// DamagedIDs lists the traces that were skipped because they have lost data, and so need a repair. It may repeat an ID.
	DamagedIDs []model.TraceID
}

// Import stores and commits pages from a backup, in their order. It skips a revision that the shard already has, or
// that is older than the shard's trace with its ID, so it is idempotent. It fails unless this node leads.
func (s *Shard) Import(ctx context.Context, pages []segment.Page, options ImportOptions) (result ImportResult, err error) {
	if len(pages) == 0 {
		return result, nil
	}
	s.importMutex.Lock()
	defer s.importMutex.Unlock()
	term := s.group.GetLeadingTerm()
	if term == 0 {
		return result, errNotLeading
	}
	if !s.HasCapacity() {
		return result, errors.Join(fmt.Errorf("shard %s has no space: see --min-free-disk and --max-shard-size", s.label), s.CheckBackend())
	}
	if options.IsRepair {
		result.RepairedCount, err = s.repairTraces(ctx, term, pages, options.CoveredPosition)
		return result, err
	}
	return s.addRevisions(ctx, term, pages)
}

func (s *Shard) addRevisions(ctx context.Context, term uint64, pages []segment.Page) (result ImportResult, err error) {
	ids := make([]model.TraceID, len(pages))
	for index := range pages {
		ids[index] = pages[index].Header.TraceID
	}
	traces, err := s.Lookup(ctx, ids, false)
	if err != nil {
		return result, err
	}
	var builder segment.Builder
	isAdded := make(map[model.TraceID]bool)
	for index, stored := range traces {
		switch page := &pages[index]; {
		case s.IsDeleted(ids[index]):
		case len(stored) > 0 && hasStorageLoss(&stored[len(stored)-1]) && !hasStorageLoss(&page.Revision):
			result.DamagedIDs = append(result.DamagedIDs, ids[index])
		case !slices.ContainsFunc(stored, func(revision model.Revision) bool { return supersedes(&revision, &page.Revision) }):
			if builder.AddPage(page); len(stored) == 0 && (page.Header.Revision == 1 || len(page.Earlier) > 0) {
				isAdded[ids[index]] = true
			}
		}
	}
	if err := s.commitImport(term, &builder); err != nil {
		return ImportResult{}, err
	}
	result.AddedCount = len(isAdded)
	return result, nil
}

func supersedes(stored, imported *model.Revision) bool {
	return stored.Header.AcceptedAtUnixMicro > imported.Header.AcceptedAtUnixMicro || isSameRevision(stored, imported)
}

// isSameRevision reports whether a and b are copies of one revision of a trace. MarkStorageLoss may have changed either.
func isSameRevision(a, b *model.Revision) bool {
	return a.Header.AcceptedAtUnixMicro == b.Header.AcceptedAtUnixMicro && a.Header.Revision == b.Header.Revision &&
		(slices.Equal(a.Manifest, b.Manifest) || hasStorageLoss(a) || hasStorageLoss(b))
}

// commitImport ignores the caller's context: once a segment has a location, no later one can commit without it.
func (s *Shard) commitImport(term uint64, builder *segment.Builder) error {
	if builder.Count() == 0 {
		return nil
	}
	var command []byte
	err := s.waitInTerm(s.ctx, term, func() bool {
		if command == nil {
			command, _ = s.Write(s.ctx, term, importSequence, builder) // A metric counts the failures.
		}
		return command != nil && s.allocator.getState(term).importPredecessor.isCommitted(s.getCatalog())
	})
	if err == nil {
		err = s.group.ProposeInTerm(term, command)
	}
	if err != nil {
		return err
	}
	s.allocator.finishImport(term)
	end := packEnd{builder.GetEncoded().Pack, builder.GetEncoded().GetExtent().End}
	// In a later term the pack may be sealed without the segment.
	return s.waitInTerm(s.ctx, term, func() bool { return end.isCommitted(s.getCatalog()) && s.group.GetLeadingTerm() == term })
}
