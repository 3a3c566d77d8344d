package store

import (
	"context"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/index"
)

// PendingTraces gives a search the status of a read. That differs from the status in the index only for a trace that has both
// pending triggers and a finished revision, and is then not complete.
type PendingTraces interface {
	// IteratePendingHistories yields batches that suit one task each.
	IteratePendingHistories(yield func([]model.PendingHistory) bool)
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
			ids, pages, err = s.selectFinished(histories)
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
