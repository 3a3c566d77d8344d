// Package spanindex tells a query which traces of a shard it has to read. See journal/span-index.md and docs/formats/span-index.md.
//
// Decoding spans is far too slow to search a day of traces, and a columnar copy of them would double the disk. So the index keeps only
// a hash of each distinct value of a page, with the page's row, and the values themselves of the keys that have few. A query gets
// candidates from it, and evaluates their spans.
//
// One replica builds the index after the commits, from whatever the log holds, and the others copy its files. The index is a list of immutable files, each for
// a range of log positions, and one builder in memory for the newest pages. Adjacent files are merged, so a lookup opens one file for
// dozens of packs.
//
// Invariants:
//   - The candidates of a query include every trace that matches it, under the acceptance time of that trace's last page. Every page
//     that no intact file covers is a candidate, so losing any file costs only time.
//   - The ranges of the files are disjoint, and precede that of the builder.
//   - Once GetRewriteCount has reached that of a catalog, no file holds a row, term or value that only its erased pages had.
package spanindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	fileSuffix     = ".spans"
	fileNameFormat = "%016x" + fileSuffix
)

// Log is the part of store.Shard that the index reads.
type Log interface {
	GetCatalog() *catalog.Catalog
	ListPages(ctx context.Context, pack catalog.Pack) ([]table.Row, error)
	ReadPages(ctx context.Context, pack catalog.Pack, rows []table.Row) ([]store.SearchPage, error)
	IsDiskLow() bool
}

// Options configures an Index.
type Options struct {
	Directory string
	Log       Log
	Peers     Peers
	// ListPrecedingPeers returns the replicas that build the index in preference to this one, in that order. They are asked every
	// FollowInterval.
	ListPrecedingPeers func() []peer.Replica
	FollowInterval     time.Duration
	// IsReady reports whether the catalog of Log has caught up. Before that it cannot show which files are obsolete.
	IsReady func() bool
	// BuilderBytes is the memory at which a builder is written to a file. An Index has up to two builders.
	BuilderBytes int
	// Scheduler and Budget are shared by the indexes of a node.
	Scheduler *Scheduler
	Budget    *budget.Budget
	Logger    *slog.Logger
}

// Index is the span index of one replica. It is safe for concurrent use.
type Index struct {
	options Options
	// files is sorted by position, and replaced as a whole.
	files        atomic.Pointer[[]*file]
	rewriteCount atomic.Int64
	// generation changes with files, also across restarts.
	generation atomic.Uint64
	// holeBytes is the size of the holes. tailStart and tailEnd are the range of the builder of the newest pages, on the replica that has it.
	holeBytes, tailStart, tailEnd atomic.Int64
	isGapless, canBuild           atomic.Bool
	demand                        wait.Signal

	// tailMutex guards the content of tail, and snapshot. Only the maintenance goroutine changes tail.
	tailMutex sync.Mutex
	tail      *pageScanner // Nil until the first round of maintenance.
	snapshot  *file        // The encoding of tail at some earlier time, or nil.

	maintenance maintenanceState
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
}

// Open loads the files of options.Directory. Start begins to maintain them.
func Open(options Options) (*Index, error) {
	x := &Index{options: options, demand: wait.NewSignal(), cancel: func() {}}
	x.generation.Store(rand.Uint64())
	x.maintenance.retryTimes = make(map[int64]time.Time)
	x.maintenance.wasDamaged = make(map[coverage]bool)
	files, err := loadFiles(options.Directory, options.Logger)
	if err != nil {
		return nil, fmt.Errorf("open span index: %w", err)
	}
	for _, listed := range files {
		var number uint64
		_, _ = fmt.Sscanf(filepath.Base(listed.path), fileNameFormat, &number) // Another name cannot collide with a new one.
		x.maintenance.lastNumber = max(x.maintenance.lastNumber, number)
	}
	x.files.Store(&files)
	return x, nil
}

// loadFiles deletes the files that are unreadable, and the inputs of a merge that a crash has left beside its output.
func loadFiles(directory string, logger *slog.Logger) (files []*file, err error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range slices.Backward(entries) { // The newest file comes first.
		path := filepath.Join(directory, entry.Name())
		loaded, loadErr := loadFile(path)
		if loadErr == nil && filepath.Ext(path) == fileSuffix {
			index, _ := slices.BinarySearchFunc(files, loaded, compareFiles)
			overlapsPrevious := index > 0 && files[index-1].Coverage.End > loaded.Coverage.Start
			overlapsNext := index < len(files) && files[index].Coverage.Start < loaded.Coverage.End
			if !overlapsPrevious && !overlapsNext {
				files = slices.Insert(files, index, loaded)
				continue
			}
		}
		logger.Info("deleting an obsolete or damaged span index file", "path", path, "error", loadErr)
		err = errors.Join(err, os.Remove(path))
	}
	return files, err
}

func compareFiles(a, b *file) int { return cmp.Compare(a.Coverage.Start, b.Coverage.Start) }

// Close stops the maintenance and waits for it.
func (x *Index) Close() {
	x.cancel()
	x.goroutines.Wait()
}

// GetRewriteCount returns the Catalog.RewriteCount up to which the index has dropped erased pages.
func (x *Index) GetRewriteCount() int64 {
	if x.rewriteCount.Load() != x.options.Log.GetCatalog().RewriteCount {
		x.demand.Notify() // A purge waits.
	}
	return x.rewriteCount.Load()
}

// IsGapless reports whether the index covers the log, apart from the newest pages, which some replica is adding.
func (x *Index) IsGapless() bool { return x.isGapless.Load() }

// CountBytes returns the size of the files, and that of the log that is not indexed yet.
func (x *Index) CountBytes() (fileBytes, unindexedBytes int64) {
	for _, listed := range *x.files.Load() {
		fileBytes += listed.size
	}
	state := x.options.Log.GetCatalog()
	return fileBytes, x.holeBytes.Load() + max(state.EndPosition-max(x.tailEnd.Load(), state.StartPosition), 0)
}

// listFiles returns the files and an encoding of the builder. That is made on demand, because most are never queried.
func (x *Index) listFiles(ctx context.Context) ([]*file, error) {
	x.tailMutex.Lock()
	defer x.tailMutex.Unlock()
	files := *x.files.Load()
	if x.tail == nil || x.tail.coverage.End == x.tail.coverage.Start {
		return files, nil
	}
	if x.snapshot == nil || x.snapshot.Coverage != x.tail.coverage {
		var content bytes.Buffer
		err := x.options.Budget.RunQueryTask(ctx, func() (err error) {
			x.snapshot, err = x.tail.encode(&content)
			return err
		})
		if err != nil {
			return nil, err
		}
		x.snapshot.content = content.Bytes()
	}
	return append(slices.Clip(files), x.snapshot), nil
}

// describes reports whether the log of state has the bytes that the range was made from, and has not expired all of them.
func (c *coverage) describes(state *catalog.Catalog) bool {
	if c.End <= state.StartPosition || c.End > state.EndPosition {
		return false
	}
	pack, _ := state.FindPackAt(c.End - 1)
	return pack.ID == c.LastPack
}

// trimDiverged drops the last files while they do not describe state. Logs that agree at one position agree at all earlier ones.
func trimDiverged(files []*file, state *catalog.Catalog) []*file {
	for len(files) > 0 && !files[len(files)-1].Coverage.describes(state) {
		files = files[:len(files)-1]
	}
	return files
}

// listHoles returns the ranges of state below end that no file covers, in ascending order.
func listHoles(files []*file, state *catalog.Catalog, end int64) (holes []catalog.Extent) {
	position := state.StartPosition
	for _, listed := range files {
		if listed.Coverage.Start > position {
			holes = append(holes, catalog.Extent{Start: position, End: listed.Coverage.Start})
		}
		position = max(position, listed.Coverage.End)
	}
	if end > position {
		holes = append(holes, catalog.Extent{Start: position, End: end})
	}
	return holes
}

// forEachPack calls visit with each pack of state that overlaps positions.
func forEachPack(state *catalog.Catalog, positions catalog.Extent, visit func(catalog.Pack)) {
	for position := max(positions.Start, state.StartPosition); position < min(positions.End, state.EndPosition); {
		pack, _ := state.FindPackAt(position)
		visit(pack)
		position = pack.GetEndPosition()
	}
}

// listRowsIn returns the pages of pack that start within positions.
func (x *Index) listRowsIn(ctx context.Context, pack catalog.Pack, positions catalog.Extent) ([]table.Row, error) {
	rows, err := x.options.Log.ListPages(ctx, pack)
	return slices.DeleteFunc(rows, func(listed table.Row) bool {
		position := pack.Position + int64(listed.PageOffset)
		return position < positions.Start || position >= positions.End
	}), err
}
