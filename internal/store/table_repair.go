package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// repairTables replaces damaged table files for at most maxIndexerRoundTime. A lookup by ID needs no table, so it continues meanwhile.
func (s *Shard) repairTables(state *catalog.Catalog) (firstFailure error) {
	if len(s.indexer.damagedTables) == 0 {
		s.indexer.damagedTables = s.index.TakeDamagedTables(state)
	}
	if len(s.indexer.damagedTables) == 0 {
		s.indexer.tableFailure.Store(nil)
		return nil
	}
	defer s.indexer.advanced.notifyAll()
	var failed []catalog.PackID
	remaining := s.indexer.damagedTables
	for startTime := time.Now(); len(remaining) > 0 && time.Since(startTime) < maxIndexerRoundTime; remaining = remaining[1:] {
		if err := s.repairTable(state, remaining[0]); err != nil {
			failed = append(failed, remaining[0])
			firstFailure = cmp.Or(firstFailure, err)
		}
	}
	// A table that cannot be rebuilt must not hide later reports.
	pending := slices.Concat(remaining, failed)
	if len(remaining) == 0 && len(failed) > 0 {
		pending = append(pending, s.index.TakeDamagedTables(state)...)
		slices.SortFunc(pending, catalog.PackID.Compare)
		pending = slices.Compact(pending)
	}
	s.indexer.damagedTables = pending
	s.indexer.tableFailure.Store(continueFailure(s.indexer.tableFailure.Load(), 0, firstFailure))
	if len(remaining) > 0 {
		s.indexer.demand.Notify()
	}
	return firstFailure
}

// repairTable copies the table of a peer, or builds it from the footers of the pack.
func (s *Shard) repairTable(state *catalog.Catalog, id catalog.PackID) error {
	pack, found := state.FindPack(id)
	if !found {
		return nil
	}
	var builder table.Builder
	peerErr := s.fetchTable(id, func(rows table.Decoded) { builder.Merge(rows, 0) })
	if peerErr != nil {
		if err := s.mergeFooters(pack, &builder); err != nil {
			return fmt.Errorf("rebuild table of pack %s: %w", id, errors.Join(peerErr, err))
		}
	}
	s.scheduleRowErasure(pack)
	if err := s.index.WriteTable(id, builder.AppendTo(nil)); err != nil {
		return fmt.Errorf("%w: %w", ErrIndexWrite, err)
	}
	return nil
}

func (s *Shard) mergeFooters(pack catalog.Pack, builder *table.Builder) error {
	reader := s.backend.NewReader()
	defer reader.Close()
	for offset := int64(0); offset < pack.Length; {
		if absent, isAbsent := pack.FindAbsentSegments(offset); isAbsent {
			offset = absent.End
			continue
		}
		err := s.readFooter(s.ctx, reader, pack.ID, offset, func(extent catalog.Extent, rows table.Decoded) {
			builder.Merge(rows, extent.Start)
			offset = extent.End
		})
		if err != nil {
			return err
		}
	}
	return nil
}
