package store

import (
	"context"
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// retainedPackTolerance is the count of packs by which a shard may exceed its size cap while its expiry is delayed.
const retainedPackTolerance = 2

// retentionEnforcer proposes the commands that seal and expire packs.
type retentionEnforcer struct {
	shard     *Shard
	openPack  catalog.PackID
	openSince time.Time
}

func (r *retentionEnforcer) enforce(now time.Time) error {
	s, config := r.shard, &r.shard.node.config
	state := s.getCatalog()
	term := s.group.GetLeadingTerm()
	isLeading := term != 0
	startPosition, size := planExpiry(state, config, now)
	if isLeading && startPosition > state.StartPosition {
		// Deletion is irreversible, so this node's clock alone does not decide it.
		startPosition, size = planExpiry(state, config, s.clock.FetchMajorityTime(s.ctx, now).Earliest)
	}
	overSizeCap := config.exceedsSizeCap(size)
	if !isLeading || startPosition <= state.StartPosition {
		s.capacity.overSizeCap.Store(overSizeCap)
	}
	if r.openPack != state.Open.ID {
		r.openPack, r.openSince = state.Open.ID, time.UnixMicro(min(now.UnixMicro(), state.Open.WrittenAtUnixMicro))
	}
	if !isLeading {
		return nil
	}
	if startPosition > state.StartPosition {
		var isExpired bool
		var err error
		if startPosition = s.limitExpiryForSplitHistories(state, term, startPosition); startPosition > state.StartPosition {
			isExpired, err = s.expirePacks(state, startPosition)
		}
		// A collection or the export may retain packs that are due. The tolerance keeps a short delay from refusing triggers.
		tolerance := retainedPackTolerance * config.getPackBytes()
		s.capacity.overSizeCap.Store(overSizeCap || !isExpired && config.exceedsSizeCap(state.GetSize()-tolerance))
		if isExpired {
			return err
		}
	}
	mustSeal := now.Sub(r.openSince) >= config.getPackDuration() || overSizeCap && len(state.Sealed) == 0
	if state.Open.Length > 0 && mustSeal {
		return s.sealPack(s.ctx, term, state.Open)
	}
	return nil
}

// expirePacks expires the packs below startPosition that no collection needs. It reports whether it proposed that.
func (s *Shard) expirePacks(state *catalog.Catalog, startPosition int64) (isProposed bool, err error) {
	term := s.group.GetLeadingTerm()
	s.historyGuard.setExpiringPosition(startPosition)
	defer s.historyGuard.setExpiringPosition(0)
	// In this order, a trace that finishes in between is seen by all three.
	startPosition = s.limitExpiryForExport(s.limitExpiry(state, startPosition))
	if startPosition = limitExpiryForRetainedPacks(state, s.getCatalog(), startPosition); startPosition <= state.StartPosition {
		return false, nil
	}
	if err := s.group.ProposeInTerm(term, catalog.EncodeExpire(startPosition)); err != nil {
		return true, err
	}
	// The wait has no timeout, because the command can commit for as long as the term lasts. A later leader applies it before its first lookup.
	return true, s.waitInTerm(s.ctx, term, func() bool { return s.getCatalog().StartPosition >= startPosition })
}

// limitExpiryForRetainedPacks lowers startPosition, which was planned from planned, to the first pack whose retention a later commit has extended.
func limitExpiryForRetainedPacks(planned, current *catalog.Catalog, startPosition int64) int64 {
	for _, pack := range current.Sealed {
		if previous, _ := planned.FindPack(pack.ID); pack.Position >= startPosition || pack.WrittenAtUnixMicro != previous.WrittenAtUnixMicro {
			return min(startPosition, pack.Position)
		}
	}
	return startPosition
}

// limitExpiryForExport lowers startPosition to the first pack that the export needs for a trace that has an unexported page in the open
// pack, or in one that was just sealed. listExpirablePacks covers a longer backlog.
func (s *Shard) limitExpiryForExport(startPosition int64) int64 {
	if !s.node.config.RetainUnexported {
		return startPosition
	}
	ctx, cancel := context.WithTimeout(s.ctx, carryTimeout)
	defer cancel()
	// An index that is being rebuilt must not stop the expiry, which may be what removes the damage.
	_ = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		var ids []model.TraceID
		for index := max(state.CountPacks()-2, 0); index < state.CountPacks(); index++ {
			pack := state.GetPack(index)
			if pack.GetEndPosition() <= state.ExportPosition {
				continue
			}
			err := s.index.ReadTable(state, pack, func(reader *table.Reader) error {
				return reader.ForEachMatch(&model.Query{}, func(row table.Row, _ model.Cursor) {
					if pack.Position+int64(row.PageOffset) >= state.ExportPosition {
						ids = append(ids, row.TraceID)
					}
				})
			})
			if err != nil {
				return err
			}
		}
		ids = sortDistinctIDs(ids)
		locations, err := s.index.FindPages(state, ids)
		for rank, pages := range locations {
			if len(pages) > 0 && pages[0].Position < startPosition {
				startPosition = min(startPosition, s.findExportPosition(ctx, state, ids[rank], pages))
			}
		}
		return err
	})
	return startPosition
}

// findExportPosition returns the position of the oldest pack that the export of a trace reads. It leaves out the pages that an
// exported page replaces, and those of an expired history.
func (s *Shard) findExportPosition(ctx context.Context, state *catalog.Catalog, id model.TraceID, pages []index.Location) int64 {
	exportedCount := sort.Search(len(pages), func(index int) bool { return pages[index].Position >= state.ExportPosition })
	reader := pagereader.Reader{Packs: s.backend.NewReader(), State: state}
	defer reader.Packs.Close()
	position := pages[0].Position
	if trace, err := reader.ReadTrace(ctx, id, pages[:exportedCount]); err == nil && len(trace.Pages) > 0 {
		position = trace.FirstPosition
	} else if err == nil && exportedCount < len(pages) {
		position = pages[exportedCount].Position
	}
	pack, _ := state.FindPackAt(position)
	return pack.Position
}

// sealPack directs later writes to a new pack and a new blob. It seals the open pack unless a write to it is in flight.
func (s *Shard) sealPack(ctx context.Context, term uint64, open catalog.Pack) error {
	if s.blobs.StartNewBlob(); !s.allocator.ClosePack(term, open) {
		return nil
	}
	return s.propose(ctx, catalog.EncodeSeal(open.ID))
}

func (config *Config) exceedsSizeCap(size int64) bool {
	return config.MaxShardBytes > 0 && size > config.MaxShardBytes
}

// listExpirablePacks returns the sealed packs that the export no longer needs. While the export is behind, it also
// needs those shortly before its position, for the first revisions of traces that finish after it.
func listExpirablePacks(state *catalog.Catalog, config *Config) []catalog.Pack {
	const maxRevisionInterval = time.Hour
	packs := state.Sealed
	count := sort.Search(len(packs), func(index int) bool { return packs[index].GetEndPosition() > state.ExportPosition })
	if !config.RetainUnexported || count == len(packs) {
		return packs
	}
	exported := packs[:count]
	return exported[:sort.Search(count, func(index int) bool {
		return exported[count-1].WrittenAtUnixMicro-exported[index].WrittenAtUnixMicro < maxRevisionInterval.Microseconds()
	})]
}

// planExpiry returns the start position and the size after deleting every pack that may be deleted.
func planExpiry(state *catalog.Catalog, config *Config, now time.Time) (position, size int64) {
	position, size = state.StartPosition, state.GetSize()
	for _, pack := range listExpirablePacks(state, config) {
		age := now.Sub(time.UnixMicro(pack.WrittenAtUnixMicro).Add(config.getExpiryMargin()))
		if isDue := age >= config.Retention || age >= config.MinRetention && config.exceedsSizeCap(size); !isDue {
			break
		}
		position, size = pack.GetEndPosition(), size-pack.GetSize()
	}
	return position, size
}
