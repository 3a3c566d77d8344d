package store

import (
	"context"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// PendingTraces gives a search the status of a read. That differs from the status in the index only for a trace that has both
// pending triggers and a finished revision, and is then not complete.
type PendingTraces interface {
	// IteratePendingHistories yields batches that suit one task each.
	IteratePendingHistories(yield func([]model.PendingHistory) bool)
	// MayTriggersCause reports whether the pending triggers of a trace can give it status, whatever its revisions say.
	MayTriggersCause(id model.TraceID, status model.Status) bool
	// GetStatus takes the revisions of one trace, of which there is at least one.
	GetStatus(revisions []model.Revision) model.Status
}

// searchPending adds the pending traces that have the status of the query although their rows may not. It reads no page of a
// trace in its first round, as nearly all are in a storm.
func (s *searcher) searchPending(ctx context.Context) error {
	if s.pending == nil || s.query.Status == 0 || s.query.Status == model.StatusComplete {
		return nil
	}
	for histories := range s.pending.IteratePendingHistories {
		var ids []model.TraceID
		var pages [][]index.Location
		err := s.limits.RunTask(ctx, func() (err error) {
			if ids, pages, err = s.selectFinished(histories); err == nil {
				ids, pages, err = s.selectPossibleMatches(ids, pages)
			}
			return err
		})
		for start := 0; err == nil && start < len(ids); start += candidatesPerTask {
			end := min(start+candidatesPerTask, len(ids))
			err = s.addPendingTraces(ctx, ids[start:end], pages[start:end])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectFinished returns the IDs and the pages of those traces that may have a finished revision.
func (s *searcher) selectFinished(histories []model.PendingHistory) (ids []model.TraceID, pages [][]index.Location, err error) {
	pendingIDs := make([]model.TraceID, len(histories))
	for rank := range histories {
		pendingIDs[rank] = histories[rank].TraceID
	}
	pendingPages, err := s.shard.index.FindPages(s.reader.state, pendingIDs)
	for rank, locations := range pendingPages {
		if locations = slices.DeleteFunc(locations, s.isBeyondEnd); len(locations) > 0 && locations[0].Position < histories[rank].FinishedBefore {
			ids, pages = append(ids, pendingIDs[rank]), append(pages, locations)
		}
	}
	return ids, pages, err
}

// selectPossibleMatches uses only the index, because nearly every trace may be pending for a late span and its pages may be remote.
// Without a trigger that causes it, the status differs from that of the last page only if an incomplete one holds over a collecting one.
func (s *searcher) selectPossibleMatches(ids []model.TraceID, pages [][]index.Location) (selectedIDs []model.TraceID, selectedPages [][]index.Location, err error) {
	var statuses map[int64]model.Status
	if s.query.Status == model.StatusIncomplete {
		statuses, err = s.findPageStatuses(pages, model.StatusCollecting, model.StatusIncomplete)
	}
	isIncomplete := func(page index.Location) bool { return statuses[page.Position] == model.StatusIncomplete }
	for rank, locations := range pages {
		mayHoldStatus := statuses[locations[len(locations)-1].Position] == model.StatusCollecting && slices.ContainsFunc(locations, isIncomplete)
		if mayHoldStatus || s.pending.MayTriggersCause(ids[rank], s.query.Status) {
			selectedIDs, selectedPages = append(selectedIDs, ids[rank]), append(selectedPages, locations)
		}
	}
	return selectedIDs, selectedPages, err
}

// findPageStatuses returns the status of each of pages by its position, or zero if that is none of expected.
func (s *searcher) findPageStatuses(pages [][]index.Location, expected ...model.Status) (map[int64]model.Status, error) {
	statuses, packs := map[int64]model.Status{}, map[catalog.PackID]catalog.Pack{}
	for _, page := range slices.Concat(pages...) {
		pack, _ := s.reader.state.FindPackAt(page.Position)
		statuses[page.Position], packs[pack.ID] = 0, pack
	}
	for _, pack := range packs {
		for _, status := range expected {
			err := s.shard.index.ReadTable(s.reader.state, pack, func(reader *table.Reader) error {
				return reader.ForEachMatch(&model.Query{Status: status}, func(row table.Row, _ model.Cursor) {
					position := pack.Position + int64(row.PageOffset)
					if _, isListed := statuses[position]; isListed {
						statuses[position] = status
					}
				})
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return statuses, nil
}

// addPendingTraces adds those traces that match. pages is parallel to ids.
func (s *searcher) addPendingTraces(ctx context.Context, ids []model.TraceID, pages [][]index.Location) error {
	return s.runReadTask(ctx, pages, func() error {
		for rank, id := range ids {
			trace, err := s.reader.readTrace(ctx, id, pages[rank])
			if row := s.findLastRow(&trace); row != nil && s.isInRange(row) {
				err = s.addTrace(&trace, row)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// isInRange reports whether row is within the time range of the query, and follows its cursor.
func (s *searcher) isInRange(row *model.TraceHeader) bool {
	return row.AcceptedAtUnixMicro >= s.minAcceptedAt && row.AcceptedAtUnixMicro <= s.maxAcceptedAt &&
		(s.query.After == nil || s.query.GetCursor(row).Compare(*s.query.After) > 0)
}
