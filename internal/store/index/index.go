// Package index is one replica's index of a shard's log. It is derived from segment footers and can be rebuilt.
//
// Lookup by trace ID uses sorted runs of (hash, page location): one per sealed pack, merged in the background.
// Search uses one table (package table) per sealed pack. The pack that is being indexed is in memory, and is indexed
// again after a restart. A general key-value store was rejected for its cost per trace: see journal/store-index.md.
//
// Invariant: the runs cover consecutive positions up to flushedPosition, and memory covers the rest up to position.
// A reader that finds a damaged file gets ErrBehind. For a run, the next Reconcile rewinds position to before that file.
// A table is replaced alone.
//
// One goroutine, the writer, calls Reconcile, AddTable, Skip, FlushPack, TakeDamagedTables, WriteTable and RemoveExpired.
// Any may read.
package index

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

const (
	temporarySuffix = ".tmp"
	tableSuffix     = ".table"
	// startFileName holds the position below which runs were deleted on purpose, in decimal.
	startFileName = "start"
	noDamage      = math.MaxInt64
)

// ErrBehind says that the index does not cover the catalog yet. The read can be repeated after the writer advances.
var ErrBehind = errors.New("index is behind the catalog")

// Index is described in the package comment.
type Index struct {
	directory string
	logger    *slog.Logger
	// damagedPosition is a position in the oldest damaged file that expires together with that file, or noDamage.
	damagedPosition atomic.Int64
	reportedTables  sync.Map // Maps the catalog.PackID of each damaged table to the error of its read.

	// Only the writer uses these. Every table file is in newTables, or belongs to a pack of tableState, unless that is nil.
	tableState *catalog.Catalog
	newTables  []catalog.PackID

	// mutex guards runs, and the writer's changes to the fields after it.
	mutex           sync.RWMutex
	runs            []*run
	removedPosition int64 // The catalog's start at the last RemoveExpired.
	flushedPosition int64
	position        int64
	openPack        catalog.PackID
	openEntries     memtable
	openTable       table.Builder
}

// Open loads the index in directory, which it creates if necessary. It reads no entries.
func Open(directory string, logger *slog.Logger) (*Index, error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, fmt.Errorf("open index: %w", err)
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("open index: %w", err)
	}
	x := &Index{directory: directory, logger: logger}
	x.damagedPosition.Store(noDamage)
	// Without a readable start file the position is zero, which is safe: it only causes a rebuild.
	startText, _ := os.ReadFile(filepath.Join(directory, startFileName))
	if start, err := strconv.ParseInt(string(startText), 10, 64); err == nil {
		x.flushedPosition, x.removedPosition = start, start
	}
	var infos []runInfo
	for _, file := range files {
		switch filepath.Ext(file.Name()) {
		case temporarySuffix:
			os.Remove(filepath.Join(directory, file.Name()))
		case runSuffix:
			if info, err := parseRunName(file.Name()); err == nil {
				infos = append(infos, info)
			}
		}
	}
	x.loadRuns(infos)
	x.position = x.flushedPosition
	return x, nil
}

// loadRuns opens the longest runs that cover consecutive positions, and deletes the others.
func (x *Index) loadRuns(infos []runInfo) {
	slices.SortFunc(infos, func(a, b runInfo) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end)) })
	for _, info := range infos {
		follows := info.start == x.flushedPosition || len(x.runs) == 0 && info.start < x.flushedPosition
		if follows && info.end > x.flushedPosition {
			opened, err := openRun(x.directory, info)
			if err == nil {
				x.runs, x.flushedPosition = append(x.runs, opened), info.end
				continue
			}
			x.logger.Warn("index run is unreadable and will be rebuilt", "error", err)
		}
		os.Remove(filepath.Join(x.directory, info.getFileName()))
	}
}

// GetPositions returns the position below which the log is indexed, and the one below which that index is in files.
func (x *Index) GetPositions() (position, flushedPosition int64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.position, x.flushedPosition
}

// reportCorruption schedules a rebuild of the files that cover position and of all newer ones, and returns ErrBehind.
func (x *Index) reportCorruption(position int64, cause error) error {
	for known := x.damagedPosition.Load(); position < known; known = x.damagedPosition.Load() {
		if x.damagedPosition.CompareAndSwap(known, position) {
			x.logger.Warn("index file is damaged and will be rebuilt", "position", position, "error", cause)
			break
		}
	}
	return fmt.Errorf("%w: %w", ErrBehind, cause)
}

// reportIfDamaged is reportCorruption for a missing or invalid file. It returns any other error unchanged.
func (x *Index) reportIfDamaged(position int64, err error) error {
	if errors.Is(err, checksum.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return x.reportCorruption(position, err)
	}
	return err
}

// Close unmaps the runs. Later reads return ErrBehind.
func (x *Index) Close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, mapped := range x.runs {
		mapped.unmap()
	}
	x.runs = nil
	x.restartAtLocked(0)
}
