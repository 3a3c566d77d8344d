package index

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// ErrTableDamaged is the ErrBehind of a read that needs a table file which the writer has yet to replace.
var ErrTableDamaged = fmt.Errorf("%w: a table is being rebuilt", ErrBehind)

// GetTablePath returns the file that holds the table of a sealed pack, once it is indexed.
func (x *Index) GetTablePath(id catalog.PackID) string {
	return filepath.Join(x.directory, id.String()+tableSuffix)
}

// reportIfTableDamaged schedules the replacement of a missing or invalid table. It returns any other error unchanged.
func (x *Index) reportIfTableDamaged(id catalog.PackID, err error) error {
	err = fmt.Errorf("read table of pack %s: %w", id, err)
	if !errors.Is(err, checksum.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	x.reportedTables.Store(id, err)
	return fmt.Errorf("%w: %w", ErrTableDamaged, err)
}

// TakeDamagedTables returns the packs of state whose tables readers have reported since the last call. If there is one, it adds
// the packs whose table file is missing or empty, because a search would find them one at a time and start again after each.
func (x *Index) TakeDamagedTables(state *catalog.Catalog) (packs []catalog.PackID) {
	isReported := make(map[catalog.PackID]bool)
	for key, cause := range x.reportedTables.Range {
		x.reportedTables.Delete(key)
		if id := key.(catalog.PackID); !state.IsGarbage(id) {
			isReported[id] = true
			x.logger.Warn("index file is damaged and will be rebuilt", "error", cause)
		}
	}
	if len(isReported) == 0 {
		return nil
	}
	for _, pack := range state.Sealed {
		if pack.Position >= x.flushedPosition {
			break
		}
		status, err := os.Stat(x.GetTablePath(pack.ID))
		if isReported[pack.ID] || err != nil || status.Size() == 0 {
			packs = append(packs, pack.ID)
		}
	}
	return packs
}

// WriteTable replaces the table file of a sealed pack. The rename keeps a concurrent reader from seeing a partial file.
func (x *Index) WriteTable(id catalog.PackID, encoded []byte) error {
	path := x.GetTablePath(id)
	err := os.MkdirAll(x.directory, 0o700)
	if err == nil {
		err = os.WriteFile(path+temporarySuffix, encoded, 0o600)
	}
	if err == nil {
		err = os.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		return fmt.Errorf("write table of pack %s: %w", id, err)
	}
	x.reportedTables.Delete(id)
	if x.tableState != nil {
		x.newTables = append(x.newTables, id)
	}
	return nil
}

// removeExpiredTables lists the directory only in its first call, for the packs that expired while the process was down.
func (x *Index) removeExpiredTables(state *catalog.Catalog) (err error) {
	var ids []catalog.PackID
	if x.tableState == nil {
		ids, err = x.listTables()
	} else {
		ids = append(state.ListPacksChangedSince(x.tableState), x.newTables...)
	}
	for _, id := range ids {
		if state.IsGarbage(id) {
			err = errors.Join(err, os.RemoveAll(x.GetTablePath(id)))
		}
	}
	if err == nil {
		x.tableState = state
		x.newTables = nil
	}
	return err
}

func (x *Index) listTables() (ids []catalog.PackID, err error) {
	files, err := os.ReadDir(x.directory)
	for _, file := range files {
		name, isTable := strings.CutSuffix(file.Name(), tableSuffix)
		if id, parseErr := catalog.ParsePackID(name); isTable && parseErr == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}
