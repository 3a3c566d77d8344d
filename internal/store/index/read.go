package index

import (
	"fmt"
	"os"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// FindPages returns, for each ID, the pages in state that may hold its revisions, in commit order. Two IDs with the
// same 64-bit hash share their pages.
func (x *Index) FindPages(state *catalog.Catalog, ids []model.TraceID) (pages [][]Location, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if err := x.checkCoverageLocked(state, state.EndPosition); err != nil {
		return nil, err
	}
	err = x.readRuns(x.runs, func() (err error) {
		pages, err = x.findPagesLocked(state, ids)
		return err
	})
	return pages, err
}

// checkCoverageLocked returns ErrBehind unless the index describes state up to endPosition.
func (x *Index) checkCoverageLocked(state *catalog.Catalog, endPosition int64) error {
	// Raft may still be replaying its log when Reconcile runs, so only the catalog of a reader shows a wrong start.
	if start := x.getStartLocked(); start > state.StartPosition && state.EndPosition > state.StartPosition {
		return x.reportCorruption(state.StartPosition, fmt.Errorf("index starts at position %d, expected at most %d", start, state.StartPosition))
	}
	if x.position < endPosition || x.hasDivergedLocked(state) {
		return ErrBehind
	}
	return nil
}

// getStartLocked returns the position below which entries may have been dropped.
func (x *Index) getStartLocked() int64 {
	if len(x.runs) > 0 {
		return max(x.removedPosition, x.runs[0].start)
	}
	return x.flushedPosition
}

func (x *Index) findPagesLocked(state *catalog.Catalog, ids []model.TraceID) ([][]Location, error) {
	isOutside := func(page Location) bool {
		return page.Position < state.StartPosition || page.Position >= state.EndPosition
	}
	hashes, estimates := make([]uint64, len(ids)), make([]int, len(x.runs)*len(ids))
	for index, id := range ids {
		hashes[index] = id.Hash()
	}
	for runIndex, searched := range x.runs {
		searched.estimateIndexes(hashes, estimates[runIndex*len(ids):])
	}
	result := make([][]Location, len(ids))
	pages := make([]Location, 0, len(ids))
	for index, hash := range hashes {
		first := len(pages)
		for runIndex, searched := range x.runs {
			var err error
			if pages, err = searched.appendLocations(pages, hash, estimates[runIndex*len(ids)+index]); err != nil {
				return nil, x.reportCorruption(searched.end-1, err)
			}
		}
		pages = x.openEntries.appendLocations(pages, hash)
		result[index] = slices.DeleteFunc(pages[first:], isOutside)
	}
	return result, nil
}

// ReadTable calls read with the table of a pack of state. The table may have rows beyond pack.Length. read may hold up
// the writer, so it must not block or use the Index. It is not called for a pack that has expired in state.
func (x *Index) ReadTable(state *catalog.Catalog, pack catalog.Pack, read func(*table.Reader) error) error {
	if pack.Position < state.StartPosition { // Its missing table is no damage, and no rebuild would restore it.
		return nil
	}
	if isSealed, err := x.readTableIfOpen(state, pack, read); !isSealed {
		return err
	}
	if err := readTableFile(x.GetTablePath(pack.ID), read); err != nil {
		return x.reportIfTableDamaged(pack.ID, err)
	}
	return nil
}

func (x *Index) readTableIfOpen(state *catalog.Catalog, pack catalog.Pack, read func(*table.Reader) error) (isSealed bool, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if err := x.checkCoverageLocked(state, pack.GetEndPosition()); err != nil {
		return false, err
	}
	if pack.Position < x.flushedPosition {
		return true, nil
	}
	return false, read(x.openTable.NewReader())
}

func readTableFile(path string, read func(*table.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	reader, err := table.NewReader(file, status.Size())
	if err != nil {
		return err
	}
	return read(reader)
}
