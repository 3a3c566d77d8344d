package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/store/allocation"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// ErrImportTooLarge says that the pages of an Import do not fit in the memory limit.
var ErrImportTooLarge = errors.New("the request is too large for the memory limit")

// ImportLimitDivisor divides --memory-limit into the size of the largest request, and of the largest stored trace that one rewrites.
const ImportLimitDivisor = 5

// ImportOptions says what the pages of an Import are.
type ImportOptions struct {
	// IsRepair means that CoveredPosition is known, which the traces in ImportResult.DamagedIDs require.
	IsRepair bool
	// CoveredPosition is the end of the part of this shard's log that the backup holds, or zero.
	CoveredPosition int64
}

// ImportResult is the outcome of an Import.
type ImportResult struct {
	AddedCount, RepairedCount int
	// DamagedIDs lists the traces that were skipped, and need another Import with IsRepair: they have lost data, or are
	// being collected.
	DamagedIDs []model.TraceID
	// TooLargeIDs lists those of DamagedIDs whose stored revisions are too large to merge within the memory limit.
	TooLargeIDs []model.TraceID
}

// Import merges the revisions of pages from a backup into the histories of their traces, and commits the result. It is
// idempotent. It fails unless this node leads.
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
	ids, histories := groupRevisions(pages)
	for _, revisions := range histories {
		for index := range revisions {
			_ = status.Detach(&revisions[index]) // The merge reports a damaged manifest.
		}
	}
	s.historyGuard.setImportedIDs(ids)
	defer s.historyGuard.setImportedIDs(nil)
	// A trace that finishes after this check has its last revision in the lookup.
	isPending := make([]bool, len(ids))
	for index, id := range ids {
		isPending[index] = len(s.node.coordinator.GetTraceState(s.number, id).Triggers) > 0
	}
	if err := s.waitForExpiry(ctx, ids); err != nil {
		return result, err
	}
	traces, state, err := s.readCurrentTraces(ctx, ids, nil)
	merger := historyMerger{shard: s, state: state, options: options}
	defer merger.carryBudget.releasePermit()
	for index := 0; index < len(ids) && err == nil; index++ {
		if !state.IsDeleted(ids[index]) {
			err = merger.mergeTrace(ctx, &traces[index], histories[ids[index]], isPending[index])
		}
		if err == nil && (index == len(ids)-1 || merger.builder.Size() >= maxChunkBytes) {
			err = s.commitImport(term, &merger.builder, merger.retainedPack.ID)
			merger.startSegment()
		}
	}
	if err != nil {
		return ImportResult{}, err
	}
	return merger.result, nil
}

// groupRevisions returns the distinct IDs of pages, and the revisions of each. A page with Page.Earlier replaces those before it.
func groupRevisions(pages []segment.Page) (ids []model.TraceID, histories map[model.TraceID][]model.Revision) {
	histories = make(map[model.TraceID][]model.Revision)
	for index := range pages {
		page, id := &pages[index], pages[index].Header.TraceID
		if histories[id] == nil {
			ids = append(ids, id)
		}
		if len(page.Earlier) > 0 {
			histories[id] = slices.Clip(page.Earlier)
		}
		histories[id] = append(histories[id], page.Revision)
	}
	return ids, histories
}

// commitImport ignores the caller's context: once a segment has a location, no later one can commit without it.
func (s *Shard) commitImport(term uint64, builder *segment.Builder, retainedPack catalog.PackID) error {
	if builder.Count() == 0 {
		return nil
	}
	var command []byte
	err := s.waitInTerm(s.ctx, term, func() bool {
		if command == nil {
			command, _ = s.Write(s.ctx, term, allocation.ImportSequence, builder) // A metric counts the failures.
		}
		return command != nil && s.allocator.GetState(term).ImportPredecessor.IsCommitted(s.getCatalog())
	})
	if err == nil {
		appended := builder.GetEncoded().Commit
		appended.RetainedPack = retainedPack
		err = s.group.ProposeInTerm(term, catalog.EncodeAppend(appended))
	}
	if err != nil {
		return err
	}
	s.allocator.FinishImport(term)
	end := allocation.PackEnd{Pack: builder.GetEncoded().Pack, Offset: builder.GetEncoded().GetExtent().End}
	// In a later term the pack may be sealed without the segment.
	return s.waitInTerm(s.ctx, term, func() bool { return end.IsCommitted(s.getCatalog()) && s.group.GetLeadingTerm() == term })
}
