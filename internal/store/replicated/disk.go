package replicated

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	packSuffix = ".pack"
	// completeSuffix names an empty file that says that the pack file has no holes, so a restart need not scan it.
	completeSuffix = ".complete"
)

type packState struct {
	held     catalog.ExtentSet
	incoming catalog.ExtentSet // Segments from the leader that are being received or written.
	complete bool
	// erasedBytes is the size of the Pack.Erased that is known to be applied to the file.
	erasedBytes int64
	suspect     bool // A read of held bytes failed.
}

// disk is the directory of pack files.
type disk struct {
	directory string
	logID     uint64
	syncFile  func(*os.File) error
	openFiles durable.FileCache[catalog.PackID]

	mutex sync.Mutex
	packs map[catalog.PackID]packState
	// unsettled lists every pack for which isSettled may be false. Maintenance looks at no other.
	unsettled catalog.Worklist
}

func openDisk(directory string, logID uint64) (*disk, error) {
	d := &disk{directory: directory, logID: logID, syncFile: (*os.File).Sync, packs: make(map[catalog.PackID]packState)}
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, fmt.Errorf("create pack directory: %w", err)
	}
	files, err := os.ReadDir(directory)
	if err := errors.Join(err, durable.SyncDirectory(directory)); err != nil {
		return nil, fmt.Errorf("open pack directory: %w", err)
	}
	for _, file := range files {
		if strings.HasSuffix(file.Name(), packSuffix+".tmp") { // From an interrupted erasure.
			os.Remove(filepath.Join(directory, file.Name()))
		}
		name, isPack := strings.CutSuffix(file.Name(), packSuffix)
		if id, err := catalog.ParsePackID(strings.TrimSuffix(name, completeSuffix)); err == nil {
			if err := d.recoverFile(id, isPack); err != nil {
				return nil, fmt.Errorf("recover pack %s: %w", id, err)
			}
			d.unsettled.Add(id)
		}
	}
	return d, nil
}

func (d *disk) recoverFile(id catalog.PackID, isPack bool) error {
	status, err := os.Stat(d.getPath(id, packSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return os.Remove(d.getPath(id, completeSuffix))
	}
	if err != nil || !isPack {
		return err
	}
	if _, err := os.Stat(d.getPath(id, completeSuffix)); err == nil {
		d.packs[id] = packState{held: catalog.Pack{Length: status.Size()}.GetExtents(), complete: true}
		return nil
	}
	// The process may have stopped between a write and its fsync.
	if err := d.syncPack(id); err != nil {
		return err
	}
	held, err := d.scanPack(id, nil)
	d.packs[id] = packState{held: held}
	return err
}

func (d *disk) getPath(id catalog.PackID, suffix string) string {
	return filepath.Join(d.directory, id.String()+suffix)
}

func (d *disk) syncPack(id catalog.PackID) error {
	file, err := os.Open(d.getPath(id, packSuffix))
	if err != nil {
		return err
	}
	return errors.Join(d.syncFile(file), file.Close())
}

func (d *disk) getState(id catalog.PackID) packState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.packs[id]
}

func (d *disk) updateState(id catalog.PackID, update func(*packState)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := d.packs[id]
	update(&state)
	d.packs[id] = state
	d.unsettled.Add(id)
}

// listUnsettled returns, in commit order, the packs that may need work in state. They include some that state lacks.
func (d *disk) listUnsettled(state *catalog.Catalog) []catalog.PackID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.unsettled.Peek(state)
}

// isSettled reports whether the local copy of a sealed pack needs no work.
func (local *packState) isSettled(pack catalog.Pack) bool {
	hasAllSegments := len(pack.GetExtents().Subtract(local.held)) == 0
	needsTruncation := local.complete && local.held.GetEnd() > pack.Length
	hasCorrectMarker := local.complete == local.canBeComplete(pack) && !needsTruncation
	isErased := len(pack.Erased) == 0 || local.erasedBytes == pack.Erased.CountBytes()
	return hasAllSegments && hasCorrectMarker && isErased && !local.suspect && len(local.incoming) == 0
}

// canBeComplete is false for a pack with a lost segment, unless this replica has it nevertheless.
func (local *packState) canBeComplete(pack catalog.Pack) bool {
	return len(catalog.ExtentSet{{End: pack.Length}}.Subtract(pack.Removed).Subtract(local.held)) == 0
}

// listPacks returns the packs for which include is true, in commit order.
func (d *disk) listPacks(include func(catalog.PackID, packState) bool) []catalog.PackID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var ids []catalog.PackID
	for id, state := range d.packs {
		if include(id, state) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, catalog.PackID.Compare)
	return ids
}

func (d *disk) getHeldOrIncoming(id catalog.PackID) catalog.ExtentSet {
	state := d.getState(id)
	for _, extent := range state.incoming {
		state.held = state.held.Add(extent)
	}
	return state.held
}

// markIncoming lists a segment as incoming until the returned function is called.
func (d *disk) markIncoming(header segment.Header) (unmark func()) {
	d.updateState(header.Pack, func(state *packState) { state.incoming = state.incoming.Add(header.GetExtent()) })
	return func() {
		d.updateState(header.Pack, func(state *packState) {
			state.incoming = state.incoming.Subtract(catalog.ExtentSet{header.GetExtent()})
		})
	}
}

// write makes whole, valid segments durable.
func (d *disk) write(id catalog.PackID, offset int64, data []byte) error {
	return d.writeExtent(id, catalog.Extent{Start: offset, End: offset + int64(len(data))}, func(file *os.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}

// writeExtent is write for the bytes that writeBytes puts at extent.
func (d *disk) writeExtent(id catalog.PackID, extent catalog.Extent, writeBytes func(*os.File) error) error {
	held := d.getState(id).held
	if held.Contains(extent) {
		return nil
	}
	flags := os.O_WRONLY
	if len(held) == 0 {
		flags |= os.O_CREATE
	}
	openFile := func() (*os.File, error) {
		file, err := os.OpenFile(d.getPath(id, packSuffix), flags, 0o600)
		if err != nil {
			d.markSuspect(id)
		}
		return file, err
	}
	err := d.openFiles.Write(id, openFile, func(file *os.File, _ int64) error {
		if err := writeBytes(file); err != nil {
			return err
		}
		return d.syncFile(file)
	})
	if err == nil && len(held) == 0 {
		err = durable.SyncDirectory(d.directory)
	}
	if err != nil {
		return err
	}
	d.updateState(id, func(state *packState) { state.held, state.erasedBytes = state.held.Add(extent), 0 })
	return nil
}

// readLimiter wraps a file in a reader with a limited rate.
type readLimiter func(io.ReaderAt) io.ReaderAt

// scanPack returns the valid segments of a pack file. A missing file or an I/O error means that the rest is invalid. limitRate may be nil.
func (d *disk) scanPack(id catalog.PackID, limitRate readLimiter) (valid catalog.ExtentSet, err error) {
	file, err := os.Open(d.getPath(id, packSuffix))
	if err == nil {
		defer file.Close()
		var input io.ReaderAt = file
		if limitRate != nil {
			input = limitRate(file)
		}
		valid, err = segment.ScanValidExtents(io.NewSectionReader(input, 0, segment.MaxBytes), segment.Location{LogID: d.logID, Pack: id})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	return valid, nil
}

// findCorruptExtents reads only the bytes that are not held.
func (d *disk) findCorruptExtents(id catalog.PackID) (catalog.ExtentSet, error) {
	file, err := os.Open(d.getPath(id, packSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return segment.FindCorruptExtents(io.NewSectionReader(file, 0, status.Size()), d.logID, id, d.getState(id).held)
}

func (d *disk) markSuspect(id catalog.PackID) {
	d.updateState(id, func(state *packState) { state.suspect = true })
}

// verifyPack stops holding the damaged segments of a pack, and returns them.
func (d *disk) verifyPack(id catalog.PackID, removed catalog.ExtentSet, limitRate readLimiter) (catalog.ExtentSet, error) {
	held := d.getState(id).held
	valid, err := d.scanPack(id, limitRate)
	if err != nil {
		return nil, err
	}
	damaged := held.Subtract(valid).Subtract(removed)
	if len(damaged) > 0 {
		err = d.unmarkComplete(id)
	}
	d.updateState(id, func(state *packState) { state.held, state.suspect = state.held.Subtract(damaged), false })
	return damaged, err
}

func (d *disk) unmarkComplete(id catalog.PackID) error {
	d.updateState(id, func(state *packState) { state.complete = false })
	return os.RemoveAll(d.getPath(id, completeSuffix))
}

// reconcile deletes the packs that state rules out, and updates the completeness markers of sealed packs.
func (d *disk) reconcile(state *catalog.Catalog) error {
	d.mutex.Lock()
	ids := d.unsettled.Update(state)
	d.mutex.Unlock()
	var err error
	for _, id := range ids {
		if pack, found := state.FindPack(id); found && id != state.Open.ID {
			err = errors.Join(err, d.reconcileSealedPack(pack))
		} else if state.IsGarbage(id) {
			err = errors.Join(err, d.removePack(id))
		}
	}
	return err
}

func (d *disk) removePack(id catalog.PackID) error {
	d.mutex.Lock()
	delete(d.packs, id)
	d.unsettled.Remove(id)
	d.mutex.Unlock()
	return errors.Join(os.RemoveAll(d.getPath(id, completeSuffix)), os.RemoveAll(d.getPath(id, packSuffix)))
}

func (d *disk) reconcileSealedPack(pack catalog.Pack) (err error) {
	local := d.getState(pack.ID)
	hasUncommitted := local.held.GetEnd() > pack.Length // A write can end after markComplete.
	switch holdsAll := local.canBeComplete(pack); {
	case holdsAll && (!local.complete || hasUncommitted):
		err = d.markComplete(pack)
	case !holdsAll && local.complete: // The file was truncated, possibly within a segment.
		d.markSuspect(pack.ID)
		err = d.unmarkComplete(pack.ID)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if local = d.packs[pack.ID]; local.isSettled(pack) {
		d.unsettled.Remove(pack.ID)
	}
	return err
}

// markComplete also removes the segments that a former leader wrote beyond the committed length.
func (d *disk) markComplete(pack catalog.Pack) error {
	// Before the truncation, so that held shows any write that survives it.
	d.updateState(pack.ID, func(state *packState) { state.held, state.complete = catalog.ExtentSet{{End: pack.Length}}, false })
	if status, err := os.Stat(d.getPath(pack.ID, packSuffix)); err == nil && status.Size() > pack.Length {
		if err := durable.Unshare(d.getPath(pack.ID, packSuffix)); err != nil {
			return err
		}
		if err := os.Truncate(d.getPath(pack.ID, packSuffix), pack.Length); err != nil {
			return err
		}
	}
	if err := os.WriteFile(d.getPath(pack.ID, completeSuffix), nil, 0o600); err != nil {
		return err
	}
	// Few stored traces are read, and later writes are faster into recycled pages (journal/store-packs.md).
	filesystem.DropCache(d.getPath(pack.ID, packSuffix))
	d.updateState(pack.ID, func(state *packState) { state.complete = true })
	return nil
}
