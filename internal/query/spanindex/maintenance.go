package spanindex

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// maintenanceInterval is how long new pages wait for the index on an idle node.
	maintenanceInterval = time.Second
	// retryDelay follows a failed read of a range, during which other ranges are indexed.
	retryDelay = 30 * time.Second
	// expiryInterval is how long the oldest file may keep the terms of expired traces.
	expiryInterval = time.Hour
	// tokenRetention keeps the token columns to a few percent of a week's disk. A search reads all of them in its range, so it could not
	// cover much more anyway.
	tokenRetention = 24 * time.Hour
	// mergeWidth files of one level become one of the next. A purge rewrites a whole file, and a merge needs 4 bytes of memory for
	// each row, so no merge exceeds maxMergedBytes or maxMergedRows. Files of 100 KB traces end at level 2, with about 40 packs.
	mergeWidth     = 8
	maxMergedBytes = 512 << 20
	maxMergedRows  = 4 << 20
	// maxMergedFileBytes includes the token columns. It is the most that a replica can copy.
	maxMergedFileBytes = segment.MaxBytes
)

// maintenanceState belongs to the maintenance goroutine, except hasDamage.
type maintenanceState struct {
	hasDamage atomic.Bool
	// backfill is the builder of a hole, or nil. It ends at backfillEnd.
	backfill    *pageScanner
	backfillEnd int64
	// retryTimes is keyed by the end position of a range that could not be read.
	retryTimes map[int64]time.Time
	// peerFiles has the files of other replicas that have not been considered since peersListedAt.
	peerFiles     []peerFile
	peersListedAt time.Time
	wasDamaged    map[coverage]bool
	// source is the latest state of the replica that this one follows, or nil.
	source                   *peerState
	sourceSeenAt, nextPollAt time.Time
	// isSettled says that there was no hole and no merge to do, and that the files have not changed since. It keeps the idle cost
	// independent of the count of files.
	isSettled bool
	expiredAt time.Time
	// lastNumber is that of the newest file.
	lastNumber       uint64
	tailFailureCount int
}

// Start begins to index the log and to maintain the files, until Close.
func (x *Index) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	x.cancel = cancel
	x.goroutines.Go(func() {
		failureLog := rate.Sometimes{Interval: time.Minute}
		for wait.ForChannelOrTimeout(ctx, x.demand, wait.GetAlignedDelay(maintenanceInterval)) {
			if err := x.CatchUp(ctx); err != nil && ctx.Err() == nil {
				failureLog.Do(func() { x.options.Logger.Warn("the span index is behind, so queries scan more traces", "error", err) })
			}
		}
	})
}

// CatchUp does all maintenance that is due. It must not run concurrently with itself or after Start.
func (x *Index) CatchUp(ctx context.Context) (err error) {
	if x.tail == nil && !x.options.IsReady() {
		if len(*x.files.Load()) == 0 { // A purge need not wait for a replica that is still joining.
			x.rewriteCount.Store(x.options.Log.GetCatalog().RewriteCount)
		}
		return nil
	}
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = x.runRound(ctx)
	}
	return err
}

// runRound does a bounded piece of each kind of work, so that neither a purge nor new pages wait for the backfill of a week.
func (x *Index) runRound(ctx context.Context) (hasMore bool, err error) {
	state := x.options.Log.GetCatalog()
	if err := errors.Join(x.removeObsoleteFiles(state), x.removeErasedPages(ctx, state)); err != nil {
		return false, err
	}
	defer func() {
		progress := x.tail.coverage
		if source := x.maintenance.source; source != nil {
			progress = coverage{Start: source.TailStart, End: source.TailEnd}
		}
		x.tailStart.Store(progress.Start)
		x.tailEnd.Store(progress.End)
		x.isGapless.Store(x.holeBytes.Load() == 0 && !x.options.Log.IsDiskLow())
	}()
	x.canBuild.Store(!x.options.Log.IsDiskLow())
	if !x.canBuild.Load() {
		return false, nil
	}
	if source := x.findSource(ctx, state); source != nil {
		return x.followOnce(ctx, state, source)
	}
	hasMore, err = x.extendTail(ctx, state)
	if x.maintenance.isSettled || ctx.Err() != nil {
		return hasMore, err
	}
	x.maintenance.isSettled = true
	hasMerged, mergeErr := x.mergeOnce(ctx, state)
	hasShortened, shortenErr := x.dropOldTokensOnce()
	hasBackfilled, backfillErr := x.backfillOnce(ctx, state)
	if mergeErr != nil || x.holeBytes.Load() > 0 {
		x.maintenance.isSettled = false
	}
	return hasMore || hasMerged || hasShortened || hasBackfilled, errors.Join(err, mergeErr, shortenErr, backfillErr)
}

// replaceFiles publishes added, which may be nil, in place of removed. It calls update, if any, in the same instant.
func (x *Index) replaceFiles(removed []*file, added *file, update func()) (err error) {
	files := slices.DeleteFunc(slices.Clone(*x.files.Load()), func(listed *file) bool { return slices.Contains(removed, listed) })
	if added != nil {
		index, _ := slices.BinarySearchFunc(files, added, compareFiles)
		files = slices.Insert(files, index, added)
	}
	x.tailMutex.Lock()
	x.files.Store(&files)
	x.generation.Add(1)
	if update != nil {
		update()
	}
	x.tailMutex.Unlock()
	x.maintenance.isSettled = false
	for _, obsolete := range removed {
		err = errors.Join(err, obsolete.remove())
	}
	if len(removed) > 0 && err == nil {
		return durable.SyncDirectory(x.options.Directory)
	}
	return err
}

// resetTailLocked drops the builder of the newest pages, and starts one at position.
func (x *Index) resetTailLocked(position int64) {
	x.tail = newPageScanner(position, x.options.BuilderBytes)
	x.snapshot = nil
	x.maintenance.isSettled = false
}

// restartTail starts the builder of the newest pages after the files, and not before position. What it skips becomes a hole.
func (x *Index) restartTail(position int64) {
	if files := *x.files.Load(); len(files) > 0 {
		position = max(position, files[len(files)-1].Coverage.End)
	}
	x.tailMutex.Lock()
	defer x.tailMutex.Unlock()
	x.resetTailLocked(position)
}

// removeObsoleteFiles drops the files and builders that have expired, are damaged, or belong to another log.
func (x *Index) removeObsoleteFiles(state *catalog.Catalog) (err error) {
	files := *x.files.Load()
	kept := trimDiverged(files, state)
	for len(kept) > 0 && kept[0].Coverage.End <= state.StartPosition {
		kept = kept[1:]
	}
	if hasDamage := x.maintenance.hasDamage.Swap(false); hasDamage || len(kept) < len(files) {
		obsolete := slices.DeleteFunc(slices.Clone(files), func(listed *file) bool {
			_, isKept := slices.BinarySearchFunc(kept, listed, compareFiles)
			if listed.isDamaged.Load() {
				x.maintenance.wasDamaged[listed.Coverage] = true
				x.options.Logger.Warn("building a damaged span index file again", "path", listed.path)
			}
			return isKept && !listed.isDamaged.Load()
		})
		err = x.replaceFiles(obsolete, nil, nil)
	}
	if x.tail == nil || !x.tail.canContinue(state) {
		x.restartTail(findLastPackPosition(state))
	}
	if backfill := x.maintenance.backfill; backfill != nil && (!backfill.canContinue(state) || x.maintenance.backfillEnd > x.tail.coverage.Start) {
		x.maintenance.backfill = nil
	}
	return err
}

func findLastPackPosition(state *catalog.Catalog) int64 {
	if state.EndPosition == state.StartPosition {
		return state.EndPosition
	}
	pack, _ := state.FindPackAt(state.EndPosition - 1)
	return pack.Position
}

// canContinue reports whether the builder's pages are in the log of state, and none has expired.
func (b *builder) canContinue(state *catalog.Catalog) bool {
	c := &b.coverage
	return c.Start >= state.StartPosition && (c.Start == c.End && c.End <= state.EndPosition || c.describes(state))
}

func countErasedBytes(state *catalog.Catalog, start, end int64) (count int64) {
	forEachPack(state, catalog.Extent{Start: start, End: end}, func(pack catalog.Pack) {
		if len(pack.Erased) > 0 {
			count += pack.Erased.Intersect(catalog.ExtentSet{{Start: start - pack.Position, End: end - pack.Position}}).CountBytes()
		}
	})
	return count
}

func (c *coverage) hasErasuresOf(state *catalog.Catalog) bool {
	return c.ErasedBytes == countErasedBytes(state, c.Start, c.End)
}

// removeErasedPages applies the purges of state, and now and then its expiry, to the files that they concern.
func (x *Index) removeErasedPages(ctx context.Context, state *catalog.Catalog) error {
	files := *x.files.Load()
	if x.rewriteCount.Load() == state.RewriteCount {
		if len(files) == 0 || files[0].Coverage.Start >= state.StartPosition || time.Since(x.maintenance.expiredAt) < expiryInterval {
			return nil
		}
		x.maintenance.expiredAt = time.Now()
		return x.rewriteFile(ctx, state, files[0])
	}
	if !x.tail.coverage.hasErasuresOf(state) {
		x.restartTail(x.tail.coverage.Start)
	}
	if backfill := x.maintenance.backfill; backfill != nil && !backfill.coverage.hasErasuresOf(state) {
		x.maintenance.backfill = nil
	}
	for _, listed := range files {
		// The count of a file that has partly expired includes packs that state lacks.
		isPartlyExpired := listed.Coverage.Start < state.StartPosition
		if !listed.Coverage.hasErasuresOf(state) || isPartlyExpired && listed.Coverage.ErasedBytes > 0 {
			if err := x.rewriteFile(ctx, state, listed); err != nil {
				return err
			}
		}
	}
	x.rewriteCount.Store(state.RewriteCount)
	return nil
}

// rewriteFile replaces a file by one without erased and expired pages. If it cannot, it deletes the file, whose range is then built again.
func (x *Index) rewriteFile(ctx context.Context, state *catalog.Catalog, old *file) error {
	content := footer{Coverage: old.Coverage, Level: old.Level}
	content.Coverage.Start = max(content.Coverage.Start, state.StartPosition)
	content.Coverage.ErasedBytes = countErasedBytes(state, content.Coverage.Start, content.Coverage.End)
	isRemoved := func(position int64) bool {
		pack, _ := state.FindPackAt(position)
		return position < state.StartPosition || pack.IsErased(position-pack.Position)
	}
	// A forced recovery can undo an erasure, and the file lacks the rows of those pages.
	lacksRows := old.Coverage.Start >= state.StartPosition && content.Coverage.ErasedBytes < old.Coverage.ErasedBytes
	if lacksRows || x.options.Log.IsDiskLow() {
		return x.replaceFiles([]*file{old}, nil, nil)
	}
	// It takes no turns, because a purge waits for it.
	rewritten, err := x.writeFile(func(output io.Writer) (*file, error) {
		return mergeFiles(output, []*file{old}, content, isRemoved, ctx.Err)
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		x.options.Logger.Warn("deleting a span index file that could not be rewritten", "error", err)
	}
	return x.replaceFiles([]*file{old}, rewritten, nil)
}

// writeFile names the file so that a later one sorts after it, whatever the clock does.
func (x *Index) writeFile(encode func(io.Writer) (*file, error)) (written *file, err error) {
	x.maintenance.lastNumber++
	path := filepath.Join(x.options.Directory, fmt.Sprintf(fileNameFormat, x.maintenance.lastNumber))
	err = durable.CreateFile(path, func(output *os.File) error {
		buffered := bufio.NewWriterSize(output, 256<<10)
		written, err = encode(buffered)
		return errors.Join(err, buffered.Flush())
	})
	if err != nil {
		return nil, fmt.Errorf("write span index file %q: %w", path, err)
	}
	written.path = path
	return written, nil
}

// findMergeInputs returns the last mergeWidth adjacent files of one level whose merge is within the limits, or nil.
func findMergeInputs(files []*file, state *catalog.Catalog) []*file {
	for end := len(files); end >= mergeWidth; end-- {
		inputs := files[end-mergeWidth : end]
		var fileBytes, coreBytes, rowCount int64
		isMergeable := inputs[0].Coverage.Start >= state.StartPosition
		for index, input := range inputs {
			fileBytes += input.size
			coreBytes += input.getCoreBytes()
			rowCount += int64(input.Postings.RowCount)
			isAdjacent := index == 0 || inputs[index-1].Coverage.End == input.Coverage.Start
			isMergeable = isMergeable && isAdjacent && input.Level == inputs[0].Level
		}
		if isMergeable && fileBytes <= maxMergedFileBytes && coreBytes <= maxMergedBytes && rowCount <= maxMergedRows {
			return inputs
		}
	}
	return nil
}

func (x *Index) mergeOnce(ctx context.Context, state *catalog.Catalog) (hasMerged bool, err error) {
	inputs := findMergeInputs(*x.files.Load(), state)
	if inputs == nil {
		return false, nil
	}
	content := footer{Coverage: inputs[len(inputs)-1].Coverage, Level: inputs[0].Level + 1}
	content.Coverage.Start = inputs[0].Coverage.Start
	for _, input := range inputs[:len(inputs)-1] {
		content.Coverage.ErasedBytes += input.Coverage.ErasedBytes
	}
	merged, err := x.writeFile(func(output io.Writer) (merged *file, err error) {
		err = x.options.Scheduler.runSteps(ctx, func(pause func() error) error {
			merged, err = mergeFiles(output, inputs, content, nil, func() error {
				if x.options.Log.GetCatalog().RewriteCount != state.RewriteCount {
					return errInterrupted
				}
				return pause()
			})
			return err
		})
		return merged, err
	})
	if errors.Is(err, errInterrupted) {
		x.maintenance.isSettled = false
		return true, nil
	}
	if slices.ContainsFunc(inputs, func(input *file) bool { return input.isDamaged.Load() }) {
		x.maintenance.hasDamage.Store(true)
		return true, nil
	}
	if err != nil {
		return false, err
	}
	return true, x.replaceFiles(inputs, merged, nil)
}

// dropOldTokensOnce shortens one file whose traces are tokenRetention older than the newest.
func (x *Index) dropOldTokensOnce() (hasDropped bool, err error) {
	files := *x.files.Load()
	index := slices.IndexFunc(files, func(listed *file) bool {
		return listed.hasTokens() && listed.Bounds.Accepted.Max+tokenRetention.Microseconds() < files[len(files)-1].Bounds.Accepted.Max
	})
	if index < 0 {
		return false, nil
	}
	old := files[index]
	shortened, err := x.writeCopy(old.Coverage, func(output io.Writer) error {
		return old.read(func(reader *fileReader) error {
			_, err := io.Copy(output, io.NewSectionReader(reader.source, 0, old.getCoreBytes()))
			return err
		})
	})
	if err != nil && !old.isDamaged.Load() && !errors.Is(err, checksum.ErrCorrupt) {
		return false, err
	}
	return true, x.replaceFiles([]*file{old}, shortened, nil) // A damaged file leaves a hole.
}

// errInterrupted ends a merge, which can take minutes in a storm, because a purge may be waiting.
var errInterrupted = errors.New("the catalog has a new rewrite")

// isDelayed reports whether the range that ends at end failed less than retryDelay ago.
func (m *maintenanceState) isDelayed(end int64) bool {
	maps.DeleteFunc(m.retryTimes, func(_ int64, retryTime time.Time) bool { return time.Now().After(retryTime) })
	_, isDelayed := m.retryTimes[end]
	return isDelayed
}
