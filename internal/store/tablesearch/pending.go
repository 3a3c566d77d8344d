package tablesearch

import (
	"context"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/index"
)

// A row has the status that its revision's own facts show. This file finds the traces that have another.

// listUncertainRanges returns the revisions that may have the status of query although their rows do not.
func listUncertainRanges(log *coverage.Log, query *model.Query) coverage.Ranges {
	switch query.Status {
	case model.StatusCollecting:
		return coverage.Ranges{log.GetUnsettledRange(status.MaxGapWait)}
	case model.StatusIncomplete: // An unsettled trace may be overdue.
		return log.ListAffectedRanges(log.GetUnsettledRange(0))
	default:
		return nil
	}
}

// PendingTraces lists the traces that may be collecting or overdue because they are pending again.
type PendingTraces interface {
	// IteratePendingHistories yields batches that suit one task each.
	IteratePendingHistories(yield func([]model.PendingHistory) bool)
}

// searchPending adds the pending traces that have the status of the query although their rows may not. It reads no page of a
// trace in its first round, as nearly all are in a storm.
func (s *Searcher) searchPending(ctx context.Context) error {
	if s.pending == nil || s.query.Status == 0 || s.query.Status == model.StatusComplete {
		return nil
	}
	for histories := range s.pending.IteratePendingHistories {
		var ids []model.TraceID
		var pages [][]index.Location
		err := s.limits.RunTask(ctx, func() (err error) {
			ids, pages, err = s.SelectFinished(histories)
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

// SelectFinished returns the IDs and the pages of those traces that may have a finished revision and the status of the query.
func (s *Searcher) SelectFinished(histories []model.PendingHistory) (ids []model.TraceID, pages [][]index.Location, err error) {
	pendingIDs := make([]model.TraceID, len(histories))
	for rank := range histories {
		pendingIDs[rank] = histories[rank].TraceID
	}
	pendingPages, err := s.shard.Index.FindPages(s.reader.State, pendingIDs)
	for rank, locations := range pendingPages {
		if locations = slices.DeleteFunc(locations, s.isBeyondEnd); len(locations) > 0 && locations[0].Position < histories[rank].FinishedBefore && s.mayHaveStatus(pendingIDs[rank]) {
			ids, pages = append(ids, pendingIDs[rank]), append(pages, locations)
		}
	}
	return ids, pages, err
}

// mayHaveStatus reads no page, because nearly every trace may be pending for a late span and its pages may be remote.
func (s *Searcher) mayHaveStatus(id model.TraceID) bool {
	state := s.shard.GetTraceState(id)
	return state.MayBeHeldBack(s.query.Status)
}

// addPendingTraces adds those traces that match. pages is parallel to ids.
func (s *Searcher) addPendingTraces(ctx context.Context, ids []model.TraceID, pages [][]index.Location) error {
	return s.runReadTask(ctx, pages, func() error {
		for rank, id := range ids {
			trace, err := s.reader.ReadTrace(ctx, id, pages[rank])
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
func (s *Searcher) isInRange(row *model.TraceHeader) bool {
	return row.AcceptedAtUnixMicro >= s.minAcceptedAt && row.AcceptedAtUnixMicro <= s.maxAcceptedAt &&
		(s.query.After == nil || s.query.GetCursor(row).Compare(*s.query.After) > 0)
}
