package store

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// maxTombstoneCount bounds the catalog, and so the deletions of one shard per tombstoneLifetime.
const maxTombstoneCount = 1_000_000

// Delete hides the traces from every later read and export, and discards their later revisions. Purge removes their
// bytes. It fails unless this node leads.
func (s *Shard) Delete(ctx context.Context, ids []model.TraceID) error {
	if count := len(s.getCatalog().Tombstones) + len(ids); count > maxTombstoneCount {
		return fmt.Errorf("shard %s would have %d deletions within %s, expected at most %d", s.label, count, tombstoneLifetime, maxTombstoneCount)
	}
	return s.propose(ctx, catalog.EncodeDelete(ids, s.clock.GetTime().UnixMicro()))
}

// GetTime returns the time that Delete would give to a tombstone now.
func (s *Shard) GetTime() time.Time { return s.clock.GetTime() }

// RepeatDeletions commits those of tombstones that the shard may have lost in a forced recovery. It keeps a trace that was
// stored after its tombstone had expired. It fails unless this node leads.
func (s *Shard) RepeatDeletions(ctx context.Context, tombstones []catalog.Tombstone) error {
	ids := make([]model.TraceID, len(tombstones))
	for index, tombstone := range tombstones {
		ids[index] = tombstone.TraceID
	}
	var lostIDs []model.TraceID
	err := s.readIndexed(ctx, func(state *catalog.Catalog) error {
		locations, err := s.index.FindPages(state, ids)
		lostIDs = nil
		for index, pages := range locations {
			writtenAt := s.clock.GetTime().UnixMicro()
			for _, page := range pages {
				if pack, _ := state.FindPackAt(page.Position); !pack.IsErased(page.Position - pack.Position) {
					writtenAt = pack.WrittenAtUnixMicro
				}
			}
			if !state.IsDeleted(ids[index]) && writtenAt < tombstones[index].DeletedAtUnixMicro+(tombstoneLifetime-maxLeaderClockSkew).Microseconds() {
				lostIDs = append(lostIDs, ids[index])
			}
		}
		return err
	})
	if err != nil || len(lostIDs) == 0 {
		return err
	}
	if err := s.Delete(ctx, lostIDs); err != nil {
		return err
	}
	// The recovery may have undone a purge too, whose erased bytes count as damage until the catalog lists them.
	s.purger.isRequested.Store(true)
	s.purger.demand.Notify()
	return nil
}

// queueDroppedTombstonesLocked queues those of previous that the catalog no longer has. After a forced recovery from another replica,
// they may be the only record of their deletions.
func (s *Shard) queueDroppedTombstonesLocked(previous []catalog.Tombstone) {
	for _, tombstone := range previous {
		if !s.catalog.IsDeleted(tombstone.TraceID) {
			s.droppedTombstones = append(s.droppedTombstones, tombstone)
		}
	}
}

// logDroppedTombstones passes the queued tombstones to the coordinator. Calls must not overlap.
func (s *Shard) logDroppedTombstones() error {
	s.catalogMutex.Lock()
	dropped := s.droppedTombstones
	s.catalogMutex.Unlock()
	if len(dropped) == 0 {
		return nil
	}
	if err := s.node.coordinator.LogTombstones(dropped); err != nil {
		return err
	}
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	s.droppedTombstones = append([]catalog.Tombstone(nil), s.droppedTombstones[len(dropped):]...)
	return nil
}

// IsDeleted reports whether an operator has deleted the trace.
func (s *Shard) IsDeleted(id model.TraceID) bool {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	return s.catalog.IsDeleted(id)
}

// discardDeletedTraces leaves an empty page for each, because the caller commits the segment even if nothing else remains.
func (s *Shard) discardDeletedTraces(builder *segment.Builder) {
	state := s.getCatalog()
	var revision model.Revision
	for index := 0; index < builder.Count() && len(state.Tombstones) > 0; index++ {
		if builder.GetRevision(index, &revision); state.IsDeleted(revision.Header.TraceID) {
			builder.Replace(index, &model.Revision{Header: model.TraceHeader{
				TraceID: revision.Header.TraceID, Revision: pagereader.DiscardedRevision, Status: model.StatusCollecting,
				AcceptedAtUnixMicro: revision.Header.AcceptedAtUnixMicro,
			}}, nil)
		}
	}
}
