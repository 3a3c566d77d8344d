package index

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

// AddTable indexes extent of pack, which starts at the index's position. Page offsets in rows are relative to extent.
func (x *Index) AddTable(pack catalog.Pack, extent catalog.Extent, rows table.Decoded) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	firstRow := x.openTable.Count()
	x.openTable.Merge(rows, extent.Start)
	for index := firstRow; index < x.openTable.Count(); index++ {
		// A table from before a forced recovery may describe a longer pack.
		if row := x.openTable.GetRow(index); int64(row.PageOffset) < extent.End {
			x.openEntries.add(entry{row.TraceID.Hash(), Location{pack.Position + int64(row.PageOffset), row.PageLength}})
		}
	}
	x.openPack, x.position = pack.ID, pack.Position+extent.End
}

// EstimateOpenBytes returns the heap that the index of a pack needs until FlushPack.
func (x *Index) EstimateOpenBytes(id catalog.PackID) int64 {
	const bytesPerEntry = 28 // An element of memtable.entries and one of memtable.next.
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if id != x.openPack {
		return 0
	}
	return int64(x.openTable.EstimateMergedBytes() + len(x.openEntries.entries)*bytesPerEntry)
}

// Skip advances the position over lost or removed segments of the pack that is being indexed.
func (x *Index) Skip(pack catalog.Pack, lost catalog.Extent) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.openPack, x.position = pack.ID, pack.Position+lost.End
}

// FlushPack moves the index of a sealed pack, which ends at the index's position, from memory to files.
func (x *Index) FlushPack(pack catalog.Pack) error {
	encoded := x.openTable.AppendTo(bufferpool.Bytes.Get(x.openTable.GetMaxEncodedSize()))
	err := x.WriteTable(pack.ID, encoded)
	bufferpool.Bytes.Put(encoded)
	if err != nil {
		return err
	}
	written, err := writeRun(x.directory, runInfo{start: pack.Position, end: x.position, lastPack: pack.ID}, x.openEntries.iterateSorted())
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = append(x.runs, written)
	x.restartAtLocked(x.position)
	return nil
}

func (x *Index) restartAtLocked(position int64) {
	x.position, x.flushedPosition = position, position
	if len(x.openEntries.entries) < cap(x.openEntries.entries)/2 { // The capacity is that of an earlier, larger pack.
		x.openEntries.entries, x.openEntries.next, x.openTable = nil, nil, table.Builder{}
	}
	x.openEntries.reset()
	x.openTable.ResetAndFreeTerms()
}

// Reconcile moves the position back before files that are damaged or disagree with state, and forward over packs
// that expired before they were indexed.
func (x *Index) Reconcile(state *catalog.Catalog) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	damaged := x.damagedPosition.Swap(noDamage)
	if damaged < state.StartPosition {
		damaged = noDamage
	}
	if damaged < x.getStartLocked() || len(x.runs) == 0 && isInsidePack(state, x.flushedPosition) {
		x.removeRunsLocked(0)
		x.removedPosition = 0
		x.restartAtLocked(state.StartPosition)
		os.Remove(filepath.Join(x.directory, startFileName)) // If the file remains, the next start repeats the rebuild.
	}
	firstInvalid := slices.IndexFunc(x.runs, func(r *run) bool { return r.end > damaged || hasDiverged(r.runInfo, state) })
	if firstInvalid >= 0 {
		x.restartAtLocked(x.runs[firstInvalid].start)
		x.removeRunsLocked(firstInvalid)
	}
	if x.flushedPosition < state.StartPosition || x.hasDivergedLocked(state) {
		x.restartAtLocked(max(x.flushedPosition, state.StartPosition))
	}
}

func (x *Index) removeRunsLocked(firstIndex int) {
	for _, invalid := range x.runs[firstIndex:] {
		invalid.remove()
	}
	x.runs = x.runs[:firstIndex]
}

func isInsidePack(state *catalog.Catalog, position int64) bool {
	pack, _ := state.FindPackAt(position)
	return pack.Position < position && position < pack.GetEndPosition()
}

// hasDivergedLocked reports whether the newest part of the index has commits that a forced recovery discarded.
func (x *Index) hasDivergedLocked(state *catalog.Catalog) bool {
	if x.position == x.flushedPosition {
		return len(x.runs) > 0 && hasDiverged(x.runs[len(x.runs)-1].runInfo, state)
	}
	pack, found := state.FindPack(x.openPack)
	return state.IsFinal(x.openPack) && (!found || pack.Position != x.flushedPosition || pack.GetEndPosition() < x.position)
}

// hasDiverged detects a run of commits that a forced recovery discarded. A catalog that has not sealed the run's last
// pack proves nothing, because Raft may still be replaying its log.
func hasDiverged(info runInfo, state *catalog.Catalog) bool {
	if info.end <= state.StartPosition || !state.IsFinal(info.lastPack) {
		return false
	}
	pack, found := state.FindPack(info.lastPack)
	return !found || pack.GetEndPosition() != info.end
}

// RemoveExpired deletes the files that describe only expired packs.
func (x *Index) RemoveExpired(state *catalog.Catalog) error {
	if state.StartPosition <= x.removedPosition {
		return nil
	}
	err := x.removeExpiredTables(state)
	start := strconv.AppendInt(nil, state.StartPosition, 10)
	if err := errors.Join(err, os.WriteFile(filepath.Join(x.directory, startFileName), start, 0o600)); err != nil {
		return fmt.Errorf("remove index files below position %d: %w", state.StartPosition, err)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.removedPosition = state.StartPosition
	for len(x.runs) > 0 && x.runs[0].end <= state.StartPosition {
		x.runs[0].remove()
		x.runs = x.runs[1:]
	}
	return nil
}
