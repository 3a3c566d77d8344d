package store

import (
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// retentionEnforcer proposes the commands that seal and expire packs.
type retentionEnforcer struct {
	shard     *Shard
	openPack  catalog.PackID
	openSince time.Time
}

func (r *retentionEnforcer) enforce(now time.Time) error {
	s, config := r.shard, &r.shard.node.config
	state := s.getCatalog()
	startPosition := planExpiry(state, config, now)
	overSizeCap := config.exceedsSizeCap(state.EndPosition - startPosition)
	s.capacity.overSizeCap.Store(overSizeCap)
	if r.openPack != state.Open.ID {
		r.openPack, r.openSince = state.Open.ID, time.UnixMicro(min(now.UnixMicro(), state.Open.WrittenAtUnixMicro))
	}
	if !s.group.IsLeading() {
		return nil
	}
	if startPosition > state.StartPosition {
		return s.propose(s.ctx, catalog.EncodeExpire(startPosition))
	}
	mustSeal := now.Sub(r.openSince) >= config.getPackDuration() || overSizeCap && len(state.Sealed) == 0
	if state.Open.Length > 0 && mustSeal && s.allocator.closePack(state.Open) {
		return s.propose(s.ctx, catalog.EncodeSeal(state.Open.ID))
	}
	return nil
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

// planExpiry returns the start position after deleting every pack that may be deleted.
func planExpiry(state *catalog.Catalog, config *Config, now time.Time) int64 {
	position := state.StartPosition
	for _, pack := range listExpirablePacks(state, config) {
		age := now.Sub(time.UnixMicro(pack.WrittenAtUnixMicro))
		isDue := age >= config.Retention || age >= config.MinRetention && config.exceedsSizeCap(state.EndPosition-position)
		if !isDue {
			break
		}
		position = pack.GetEndPosition()
	}
	return position
}
