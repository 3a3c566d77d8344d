package indexer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// repairTables replaces damaged table files for at most maxRoundTime. A lookup by ID needs no table, so it continues meanwhile.
func (x *Indexer) repairTables(state *catalog.Catalog) (firstFailure error) {
	if len(x.damagedTables) == 0 {
		x.damagedTables = x.Index.TakeDamagedTables(state)
	}
	if len(x.damagedTables) == 0 {
		x.tableFailure.Store(nil)
		return nil
	}
	defer x.advanced.NotifyAll()
	var failed []catalog.PackID
	remaining := x.damagedTables
	for startTime := time.Now(); len(remaining) > 0 && time.Since(startTime) < maxRoundTime; remaining = remaining[1:] {
		if err := x.repairTable(state, remaining[0]); err != nil {
			failed = append(failed, remaining[0])
			firstFailure = cmp.Or(firstFailure, err)
		}
	}
	// A table that cannot be rebuilt must not hide later reports.
	pending := slices.Concat(remaining, failed)
	if len(remaining) == 0 && len(failed) > 0 {
		pending = append(pending, x.Index.TakeDamagedTables(state)...)
		slices.SortFunc(pending, catalog.PackID.Compare)
		pending = slices.Compact(pending)
	}
	x.damagedTables = pending
	x.tableFailure.Store(continueFailure(x.tableFailure.Load(), time.Now(), 0, firstFailure))
	if len(remaining) > 0 {
		x.Demand.Notify()
	}
	return firstFailure
}

// repairTable copies the table of a peer, or builds it from the footers of the pack.
func (x *Indexer) repairTable(state *catalog.Catalog, id catalog.PackID) error {
	pack, found := state.FindPack(id)
	if !found {
		return nil
	}
	var builder table.Builder
	peerErr := x.fetchTable(id, func(rows table.Decoded) { builder.Merge(rows, 0) })
	if peerErr != nil {
		if err := x.mergeFooters(pack, &builder); err != nil {
			return fmt.Errorf("rebuild table of pack %s: %w", id, errors.Join(peerErr, err))
		}
	}
	x.scheduleRowErasure(pack)
	if err := x.Index.WriteTable(id, builder.AppendTo(nil)); err != nil {
		return fmt.Errorf("%w: %w", ErrWrite, err)
	}
	return nil
}

func (x *Indexer) mergeFooters(pack catalog.Pack, builder *table.Builder) error {
	reader := x.NewReader()
	defer reader.Close()
	for offset := int64(0); offset < pack.Length; {
		if absent, isAbsent := pack.FindAbsentSegments(offset); isAbsent {
			offset = absent.End
			continue
		}
		err := x.ReadFooter(x.ctx, reader, pack.ID, offset, func(extent catalog.Extent, rows table.Decoded) {
			builder.Merge(rows, extent.Start)
			offset = extent.End
		})
		if err != nil {
			return err
		}
	}
	return nil
}
