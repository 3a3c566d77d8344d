package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// A forced recovery from an older log loses the commits of segments that are still in the bucket. The leader merges them like a
// damaged backup before the back end may delete them. Nothing shows which of them were committed, or that none is missing, so
// their traces are incomplete.
const (
	// minRecoveryTermGap is the least increase of the term in a recovery that can lose commits. See recoveryTermGap in package raftgroup.
	minRecoveryTermGap = 1 << 16
)

var errSalvageUnfinished = errors.New("after a forced recovery only the leader has all traces, once it has imported those in the bucket")

// salvager is the progress of a leader. Only the task that maintains the back end uses the fields other than finishedTerm.
type salvager struct {
	finishedTerm atomic.Uint64

	term   uint64
	ranges []s3.UncommittedRange // Those that remain in term.
	// deletedIDs is nil until the first batch needs it.
	deletedIDs map[model.TraceID]bool
}

// listRecoveryGaps returns the parts of the log in which a forced recovery may have lost commits. It omits one that directly follows an
// expired pack and precedes a live one, because the objects in it may have expired too.
func listRecoveryGaps(state *catalog.Catalog, leadingTerm uint64) (gaps []s3.UncommittedRange) {
	var previous catalog.Pack
	addGap := func(endTerm uint64) {
		if endTerm >= previous.ID.Term+minRecoveryTermGap {
			gaps = append(gaps, s3.UncommittedRange{First: previous.ID, Offset: previous.Length, EndTerm: endTerm})
		}
	}
	for index, pack := range state.ListPacks() {
		if index > 0 || state.StartPosition == 0 {
			addGap(pack.ID.Term)
		}
		previous = pack
	}
	if previous.ID != state.LatestID { // It has expired.
		previous = catalog.Pack{ID: state.LatestID, Length: segment.MaxBytes}
	}
	addGap(leadingTerm)
	return gaps
}

// salvageSegments returns nil once the leader of term may delete the objects that its catalog rules out.
func (s *Shard) salvageSegments(term uint64) error {
	bucket, isS3 := s.backend.(*s3.Backend)
	if !isS3 || term == 0 || s.salvager.finishedTerm.Load() == term {
		return nil
	}
	if s.salvager.term != term {
		state := s.getCatalog()
		if s.group.GetLeadingTerm() != term { // The catalog has every commit of the earlier terms only if it is from this one.
			return errNotLeading
		}
		s.salvager.term, s.salvager.ranges, s.salvager.deletedIDs = term, listRecoveryGaps(state, term), nil
	}
	for len(s.salvager.ranges) > 0 {
		if err := bucket.Salvage(s.ctx, s.salvager.ranges[0], func(pages []segment.Page) error { return s.importSalvagedPages(term, pages) }); err != nil {
			return fmt.Errorf("merge the segments that a forced recovery left in the bucket: %w", err)
		}
		s.salvager.ranges = s.salvager.ranges[1:]
	}
	s.salvager.deletedIDs = nil
	s.salvager.finishedTerm.Store(term)
	return nil
}

// waitForSalvage waits until the bucket has no uncommitted segment that awaits salvageSegments.
func (s *Shard) waitForSalvage(ctx context.Context, term uint64) error {
	if s.node.bucket == nil || term < minRecoveryTermGap {
		return nil
	}
	return s.waitInTerm(ctx, term, func() bool { return s.salvager.finishedTerm.Load() == term })
}

// CheckSalvageFinished fails unless this replica knows that the bucket has no trace that awaits an import. term is the replica's
// Raft term after a read index. A replica knows that if it has finished salvageSegments since the last forced recovery.
func (s *Shard) CheckSalvageFinished(term uint64) error {
	if s.node.bucket == nil || term < minRecoveryTermGap {
		return nil
	}
	// A recovery adds minRecoveryTermGap to the survivors' term, which may be below finishedTerm.
	if term >= s.salvager.finishedTerm.Load()+minRecoveryTermGap/2 {
		return errSalvageUnfinished
	}
	return nil
}

// importSalvagedPages gives up on the traces that it cannot import in time, because the purges and the removal of expired objects wait for it.
func (s *Shard) importSalvagedPages(term uint64, pages []segment.Page) error {
	pages, err := s.prepareSalvagedPages(pages)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(s.node.config.MinRetention + purgeDelay) // The size cap refuses an import for up to MinRetention.
	var failure error
	err = s.waitInTerm(s.ctx, term, func() bool {
		if failure = s.node.salvagePermit.Acquire(s.ctx, 1); failure != nil {
			return false
		}
		defer s.node.salvagePermit.Release(1)
		var result ImportResult
		var linked []segment.Page
		if linked, failure = s.addStoredPredecessors(pages); failure == nil {
			result, failure = s.Import(s.ctx, linked, ImportOptions{IsRepair: true})
		}
		if failure == nil {
			for _, id := range result.TooLargeIDs {
				s.logger.Error("trace is too large for --memory-limit to be merged with its spans in the bucket", "trace_id", id)
			}
			pages = slices.DeleteFunc(pages, func(page segment.Page) bool { // Those that remain are being collected.
				return !slices.Contains(result.DamagedIDs, page.Header.TraceID) || slices.Contains(result.TooLargeIDs, page.Header.TraceID)
			})
		}
		return len(pages) == 0 || time.Now().After(deadline)
	})
	if err == nil && len(pages) > 0 {
		s.logger.Error("traces in the bucket were not merged after a forced recovery", "trace_count", len(pages), "error", failure)
	}
	return errors.Join(err, s.ctx.Err())
}

// addStoredPredecessors returns a copy of pages in which each history starts with the stored revision that it continues. A merge would
// otherwise take the two for branches, and record a loss that no restore ends. The added revision has no span data and is marked, so it replaces no other copy.
func (s *Shard) addStoredPredecessors(pages []segment.Page) ([]segment.Page, error) {
	ids, histories := groupRevisions(pages)
	traces, _, err := s.readCurrentTraces(s.ctx, ids, nil)
	if err != nil {
		return nil, err
	}
	linked := make([]segment.Page, len(ids))
	for rank, id := range ids {
		revisions := histories[id]
		stored, err := traces[rank].ListStoredRevisions()
		index := slices.IndexFunc(stored, func(revision model.Revision) bool {
			first := &revisions[0].Header
			return revision.Header.AcceptedAtUnixMicro == first.AcceptedAtUnixMicro && revision.Header.Revision+1 == first.Revision
		})
		if index >= 0 && err == nil {
			err = history.MarkStorageLoss(&stored[index], history.PossibleLoss, manifest.CauseSalvaged)
			revisions = slices.Concat(stored[index:index+1], revisions)
		}
		if err != nil {
			return nil, err
		}
		linked[rank] = segment.Page{Revision: revisions[len(revisions)-1], Earlier: revisions[:len(revisions)-1]}
	}
	return linked, nil
}

// prepareSalvagedPages returns one page for each trace, which is finished and has a storage loss. It omits every trace with a logged
// deletion, because RepeatDeletions passes over an old one, and a time in the log does not prove that a revision is newer.
func (s *Shard) prepareSalvagedPages(pages []segment.Page) (prepared []segment.Page, err error) {
	if s.salvager.deletedIDs == nil {
		tombstones, err := s.node.coordinator.FetchTombstones(s.ctx)
		if err != nil {
			return nil, err
		}
		s.salvager.deletedIDs = make(map[model.TraceID]bool)
		for _, tombstone := range tombstones {
			s.salvager.deletedIDs[tombstone.TraceID] = true
		}
	}
	ids, histories := groupRevisions(slices.DeleteFunc(pages, func(page segment.Page) bool {
		return page.Header.Revision == pagereader.DiscardedRevision || s.salvager.deletedIDs[page.Header.TraceID]
	}))
	for _, id := range ids {
		revisions := histories[id]
		err := history.MarkStorageLoss(&revisions[len(revisions)-1], history.PossibleLoss, manifest.CauseSalvaged)
		if err == nil && revisions[len(revisions)-1].Header.Status == model.StatusCollecting {
			revisions, err = history.AppendUnfinishedMarker(revisions)
		}
		if err != nil {
			s.logger.Error("trace in the bucket has an invalid manifest", "trace_id", id, "error", err)
			continue
		}
		prepared = append(prepared, segment.Page{Revision: revisions[len(revisions)-1], Earlier: revisions[:len(revisions)-1]})
	}
	return prepared, nil
}
