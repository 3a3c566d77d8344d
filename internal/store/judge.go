package store

import (
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// A status follows from a trace's last revision and from a state of the shard that precedes the read of that revision. A search, an
// export or a backup reads an older snapshot of the log, so this file checks whether a later revision has been committed since.

// GetCoverage returns the shard's coverage log.
func (s *Shard) GetCoverage() *coverage.Log {
	return s.node.coordinator.GetTraceState(s.number, model.TraceID{}).Log
}

// currentTrace is the state of a trace, and what has been committed of it since a snapshot.
type currentTrace struct {
	state status.State
	// revisions has no span data, and is nil if the snapshot has the last revision.
	revisions []model.Revision
}

// readCurrent compares traces with a snapshot that has the pages of each up to getEndPosition.
func (s *Shard) readCurrent(ctx context.Context, ids []model.TraceID, getEndPosition func(rank int) int64) ([]currentTrace, error) {
	current := make([]currentTrace, len(ids))
	for rank, id := range ids {
		current[rank].state = s.node.coordinator.GetTraceState(s.number, id)
	}
	var changedRanks []int
	var changedIDs []model.TraceID
	err := s.readIndexed(ctx, func(state *catalog.Catalog) error {
		pages, err := s.index.FindPages(state, ids)
		changedRanks, changedIDs = nil, nil
		for rank, locations := range pages {
			if len(locations) > 0 && locations[len(locations)-1].Position >= getEndPosition(rank) {
				changedRanks, changedIDs = append(changedRanks, rank), append(changedIDs, ids[rank])
			}
		}
		return err
	})
	if err != nil || len(changedIDs) == 0 {
		return current, err
	}
	histories, err := s.Lookup(ctx, changedIDs, false)
	for index, revisions := range histories {
		current[changedRanks[index]].revisions = revisions
	}
	return current, err
}

// judgeTraces gives traces from a snapshot that ends at endPosition the status that a read has now. It appends the last revision of one
// that has changed since, without span data. A damaged manifest stays as it is, and package assembly reports it.
func (s *Shard) judgeTraces(ctx context.Context, endPosition int64, traces [][]model.Revision) error {
	var ids []model.TraceID
	var judged []*[]model.Revision
	for rank, revisions := range traces {
		if len(revisions) > 0 {
			ids, judged = append(ids, revisions[0].Header.TraceID), append(judged, &traces[rank])
		}
	}
	if len(ids) == 0 {
		return nil
	}
	current, err := s.readCurrent(ctx, ids, func(int) int64 { return endPosition })
	if err != nil {
		return err
	}
	for rank, revisions := range judged {
		if later := current[rank].revisions; len(later) > 0 {
			*revisions = append(*revisions, later[len(later)-1])
		}
		_, _ = status.JudgeRevision(&(*revisions)[len(*revisions)-1], current[rank].state)
	}
	return nil
}

// judgeHistories makes every revision of traces final, with the status that it had under the coverage log before version. It returns
// for each trace whether its last page has a status or is superseded. getEndPosition returns a position that follows that page.
func (s *Shard) judgeHistories(ctx context.Context, traces []pagereader.Trace, version time.Duration, getEndPosition func(rank int) int64) (isDecided []bool, err error) {
	ids := make([]model.TraceID, len(traces))
	for rank := range traces {
		if len(traces[rank].Pages) > 0 {
			ids[rank] = traces[rank].Pages[0].Header.TraceID
		}
	}
	current, err := s.readCurrent(ctx, ids, getEndPosition)
	if err != nil {
		return nil, err
	}
	isDecided = make([]bool, len(traces))
	for rank := range traces {
		isDecided[rank] = judgeRevisions(&traces[rank], &current[rank], version)
	}
	return isDecided, nil
}

// judgeRevisions ignores the errors of damaged manifests, which the readers of the trace report.
func judgeRevisions(t *pagereader.Trace, current *currentTrace, version time.Duration) (isDecided bool) {
	var revisions []*model.Revision
	for index := range t.Pages {
		page := &t.Pages[index]
		for rank := range page.Earlier {
			revisions = append(revisions, &page.Earlier[rank])
		}
		revisions = append(revisions, &page.Revision)
	}
	if len(revisions) == 0 {
		return true
	}
	last := revisions[len(revisions)-1]
	successor := slices.IndexFunc(current.revisions, func(later model.Revision) bool { return later.Header.Revision > last.Header.Revision })
	if successor >= 0 {
		revisions = append(revisions, &current.revisions[successor])
	}
	for index := 1; index < len(revisions); index++ {
		_ = status.JudgeSuperseded(revisions[index-1], revisions[index], current.state.Log)
	}
	return successor >= 0 || status.JudgeSettled(last, current.state.Before(version))
}

// LookupSettled is LookupLazily with final revisions, each of which has the status that it had last.
func (s *Shard) LookupSettled(ctx context.Context, id model.TraceID) ([]model.Revision, error) {
	current := currentTrace{state: s.node.coordinator.GetTraceState(s.number, id)}
	revisions, err := s.LookupLazily(ctx, id)
	if last := len(revisions) - 1; last >= 0 {
		trace := pagereader.Trace{Pages: []segment.Page{{Earlier: revisions[:last], Revision: revisions[last]}}}
		judgeRevisions(&trace, &current, manifest.MaxTime)
		revisions[last] = trace.Pages[0].Revision
	}
	return revisions, err
}
