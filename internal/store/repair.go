package store

import (
	"context"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// revisionSet holds the best copy of each revision of one trace, in order.
type revisionSet []model.Revision

func countDataBytes(revision *model.Revision) (count int) {
	for _, data := range revision.Data {
		count += len(data.Blocks)
	}
	return count
}

// add prefers a copy with no loss, and then one with more span data.
func (set *revisionSet) add(revisions ...model.Revision) {
	for _, added := range revisions {
		rank := slices.IndexFunc(*set, func(known model.Revision) bool { return isSameRevision(&known, &added) })
		if rank < 0 {
			*set = append(*set, added)
		} else if known := &(*set)[rank]; hasStorageLoss(known) && (!hasStorageLoss(&added) || countDataBytes(&added) > countDataBytes(known)) {
			*known = added
		}
	}
}

func (set revisionSet) hasLoss() bool {
	return slices.ContainsFunc(set, func(revision model.Revision) bool { return hasStorageLoss(&revision) })
}

func (set revisionSet) countDataBytes() (count int) {
	for index := range set {
		count += countDataBytes(&set[index])
	}
	return count
}

// traceRepair is the state of the repair of one trace.
type traceRepair struct {
	backup    revisionSet
	pageCount int  // Of the trace in the index, when it was read.
	isWritten bool // By an earlier round.
}

// repairTraces gives each trace one new page with the union of its stored revisions and those of a backup, if that
// restores spans or ends its loss. Such a page hides all earlier ones. So a trace that gets another revision between the
// read and the commit is written again.
func (s *Shard) repairTraces(ctx context.Context, term uint64, pages []segment.Page, coveredPosition int64) (repairedCount int, err error) {
	var ids []model.TraceID
	repairs := make(map[model.TraceID]*traceRepair)
	for index := range pages {
		id, repair := pages[index].Header.TraceID, new(traceRepair)
		if repair.backup.add(append(slices.Clip(pages[index].Earlier), pages[index].Revision)...); repairs[id] == nil {
			ids, repairs[id] = append(ids, id), repair
		}
	}
	for len(ids) > 0 {
		var builder segment.Builder
		var writtenIDs []model.TraceID
		pageCounts := make(map[model.TraceID]int)
		err := s.readIndexed(ctx, func(state *catalog.Catalog) error {
			builder.Reset()
			writtenIDs = nil
			locations, err := s.index.FindPages(state, ids)
			for rank := 0; rank < len(locations) && err == nil; rank++ {
				var merged revisionSet
				id := ids[rank]
				if repair := repairs[id]; !repair.isWritten || len(locations[rank]) > repair.pageCount+1 {
					merged, err = s.mergeRevisions(ctx, state, locations[rank], repair, coveredPosition)
				}
				if len(merged) > 0 {
					builder.AddPage(newReplacingPage(merged))
					writtenIDs, pageCounts[id] = append(writtenIDs, id), len(locations[rank])
				}
			}
			return err
		})
		if err == nil {
			err = s.commitImport(term, &builder)
		}
		if ids = writtenIDs; err != nil {
			return repairedCount, err
		}
		for _, id := range ids {
			if !repairs[id].isWritten {
				repairedCount++
			}
			repairs[id].isWritten, repairs[id].pageCount = true, pageCounts[id]
		}
	}
	return repairedCount, nil
}

// newReplacingPage returns a page that hides the earlier pages of its trace, which only one with Page.Earlier does.
func newReplacingPage(revisions []model.Revision) *segment.Page {
	last := len(revisions) - 1
	if last == 0 {
		repeated := revisions[0]
		repeated.Data = nil
		return &segment.Page{Revision: repeated, Earlier: revisions}
	}
	return &segment.Page{Revision: revisions[last], Earlier: revisions[:last]}
}

// mergeRevisions returns nil if the backup adds nothing to the trace.
func (s *Shard) mergeRevisions(ctx context.Context, state *catalog.Catalog, locations []index.Location, repair *traceRepair, coveredPosition int64) (revisionSet, error) {
	id := repair.backup[0].Header.TraceID
	reader := traceReader{packs: s.backend.NewReader(), state: state, withData: true}
	defer reader.packs.Close()
	current, err := reader.readTrace(ctx, id, locations)
	if err != nil || len(current.pages) == 0 {
		return nil, err
	}
	stored, err := s.readEveryRevision(ctx, &reader, id, locations)
	if err != nil {
		return nil, err
	}
	merged := slices.Clone(repair.backup)
	merged.add(stored...)
	isLossUncovered, isConfirmed := state.FindLostRevision(id, max(current.firstPosition, coveredPosition))
	hasLoss := isLossUncovered || merged.hasLoss()
	latest := &current.pages[len(current.pages)-1].Revision
	if endsLoss := !hasLoss && (current.hasLoss || hasStorageLoss(latest)); !endsLoss && !repair.isWritten && merged.countDataBytes() <= stored.countDataBytes() {
		return nil, nil
	}
	if last := &merged[len(merged)-1]; hasLoss && !hasStorageLoss(last) {
		return merged, MarkStorageLoss(last, isConfirmed || merged.hasLoss(), "the backup lacks lost spans of this trace")
	}
	return merged, nil
}

// readEveryRevision also returns those that a reader skips. It marks exactly the revisions whose span data is lost.
func (s *Shard) readEveryRevision(ctx context.Context, reader *traceReader, id model.TraceID, locations []index.Location) (stored revisionSet, err error) {
	var pages []tracePages
	for _, location := range locations {
		page, found, err := reader.readPage(ctx, id, location)
		if err != nil {
			return nil, err
		}
		if found && page.Header.Revision != discardedRevision {
			pages = append(pages, tracePages{pages: []segment.Page{page}})
			pages[len(pages)-1].dropLostPayloads(reader.state)
		}
	}
	err = s.readPayloads(ctx, reader.state, pages, &lookupBudget{})
	for rank := 0; rank < len(pages) && err == nil; rank++ {
		page := &pages[rank].pages[0]
		for _, revision := range append(slices.Clip(page.Earlier), page.Revision) {
			if pages[rank].hasLoss && err == nil {
				err = MarkStorageLoss(&revision, pages[rank].isLossConfirmed, lossDetail)
			}
			stored.add(revision)
		}
	}
	return stored, err
}
