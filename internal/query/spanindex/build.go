package spanindex

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

const (
	// pagesPerRead makes a read of small pages worth its requests to other nodes. store.SearchReadBytes limits that of large ones.
	pagesPerRead = 256
	// readTimeout bounds one read of pages, so that an unreachable node does not hold up a purge.
	readTimeout = 30 * time.Second
	// stepDuration is how long a piece of work keeps its turn, its processor or tailMutex.
	stepDuration = 3 * time.Millisecond
	// maxTailFailures is the count of failed rounds after which the newest pages no longer wait for an unreadable range.
	maxTailFailures = 10
	// minBackfillBytes of packs share a file, so that the small packs of a quiet shard do not get one each.
	minBackfillBytes = 32 << 20
)

// extendTail indexes up to one pack of the newest pages.
func (x *Index) extendTail(ctx context.Context, state *catalog.Catalog) (hasMore bool, err error) {
	if x.tail.isFull() {
		written, err := x.writeBuilder(ctx, x.tail)
		if err != nil {
			return false, err
		}
		return true, x.replaceFiles(nil, written, func() { x.resetTailLocked(written.Coverage.End) })
	}
	if x.tail.coverage.End == state.EndPosition {
		return false, nil
	}
	if err = x.extendBuilder(ctx, state, x.tail, state.EndPosition); err == nil {
		x.maintenance.tailFailureCount = 0
		return x.tail.isFull() || x.tail.coverage.End < state.EndPosition, nil
	}
	x.maintenance.tailFailureCount++
	if pack, isSealed := state.FindPackAt(x.tail.coverage.End); isSealed && x.maintenance.tailFailureCount >= maxTailFailures {
		x.maintenance.tailFailureCount = 0
		x.restartTail(pack.GetEndPosition())
	}
	return false, err
}

// backfillOnce indexes up to one pack of the newest hole that is not delayed.
func (x *Index) backfillOnce(ctx context.Context, state *catalog.Catalog) (hasProgressed bool, err error) {
	m := &x.maintenance
	holes := listHoles(*x.files.Load(), state, x.tail.coverage.Start)
	x.holeBytes.Store(catalog.ExtentSet(holes).CountBytes())
	if m.backfill == nil && len(holes) > 0 {
		if hasCopied, err := x.copyOnce(ctx, state, holes); hasCopied || err != nil {
			return hasCopied, err
		}
	}
	if m.backfill == nil {
		positions, found := m.selectBackfill(state, holes)
		if !found {
			return false, nil
		}
		m.backfill = newPageScanner(positions.Start, x.options.BuilderBytes)
		m.backfillEnd = positions.End
	}
	err = x.extendBuilder(ctx, state, m.backfill, m.backfillEnd)
	if err == nil && !m.backfill.isFull() && m.backfill.coverage.End < m.backfillEnd {
		return true, nil
	}
	var written *file
	if err == nil {
		written, err = x.writeBuilder(ctx, m.backfill)
	}
	m.backfill = nil
	if err != nil {
		m.retryTimes[m.backfillEnd] = time.Now().Add(retryDelay)
		return false, err
	}
	return true, x.replaceFiles(nil, written, nil)
}

// selectBackfill returns the last packs of a hole. Queries mostly concern the newest traces.
func (m *maintenanceState) selectBackfill(state *catalog.Catalog, holes []catalog.Extent) (_ catalog.Extent, found bool) {
	for _, hole := range slices.Backward(holes) {
		for end := hole.End; end > hole.Start; {
			start := end
			for byteCount := int64(0); start > hole.Start && byteCount < minBackfillBytes; {
				pack, _ := state.FindPackAt(start - 1)
				start = max(pack.Position, hole.Start)
				byteCount += pack.GetSize()
			}
			if !m.isDelayed(end) {
				return catalog.Extent{Start: start, End: end}, true
			}
			end = start
		}
	}
	return catalog.Extent{}, false
}

func (x *Index) writeBuilder(ctx context.Context, scanner *pageScanner) (*file, error) {
	return x.writeFile(func(output io.Writer) (written *file, err error) {
		err = x.options.Scheduler.runStep(ctx, func() error {
			written, err = scanner.encode(output)
			return err
		})
		return written, err
	})
}

// extendBuilder adds the pages that follow the builder's, up to end, the end of their pack, a full builder or a new purge.
func (x *Index) extendBuilder(ctx context.Context, state *catalog.Catalog, scanner *pageScanner, end int64) error {
	pack, _ := state.FindPackAt(scanner.coverage.End)
	end = min(end, pack.GetEndPosition())
	rows, err := x.listRowsIn(ctx, pack, catalog.Extent{Start: scanner.coverage.End, End: end})
	if err != nil {
		return err
	}
	// setEnd records that the builder has every page before rows.
	setEnd := func() {
		position := end
		if len(rows) > 0 {
			position = pack.Position + int64(rows[0].PageOffset)
		}
		covered := &scanner.coverage
		covered.ErasedBytes += countErasedBytes(state, covered.End, position)
		covered.End = position
		covered.LastPack = pack.ID
	}
	for len(rows) > 0 && !scanner.isFull() && x.options.Log.GetCatalog().RewriteCount == state.RewriteCount {
		err := x.readPages(ctx, pack, rows[:min(len(rows), pagesPerRead)], func(page *store.SearchPage) (isFull bool, err error) {
			if err := scanner.addPage(pack.Position+int64(rows[0].PageOffset), page); err != nil {
				return false, err
			}
			rows = rows[1:]
			setEnd()
			return scanner.isFull(), nil
		})
		if err != nil {
			return err
		}
	}
	if len(rows) == 0 {
		x.tailMutex.Lock()
		defer x.tailMutex.Unlock()
		setEnd()
	}
	return nil
}

// readPages calls add with a prefix of the pages of rows, in the scheduler's turns and under tailMutex.
func (x *Index) readPages(ctx context.Context, pack catalog.Pack, rows []table.Row, add func(*store.SearchPage) (isFull bool, err error)) error {
	if err := x.options.Scheduler.reads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer x.options.Scheduler.reads.Release(1)
	release, err := x.options.Budget.Reserve(ctx, store.SearchReadBytes)
	if err != nil {
		return err
	}
	defer release()
	readCtx, cancel := context.WithCancel(ctx) // A large page uses it after the call too.
	defer cancel()
	timer := time.AfterFunc(readTimeout, cancel)
	pages, err := x.options.Log.ReadPages(readCtx, pack, rows)
	timer.Stop()
	for err == nil && len(pages) > 0 {
		err = x.options.Scheduler.runStep(ctx, func() error {
			x.tailMutex.Lock()
			defer x.tailMutex.Unlock()
			for startTime := time.Now(); len(pages) > 0 && time.Since(startTime) < stepDuration; {
				isFull, err := add(&pages[0])
				if err != nil || isFull {
					pages = nil
					return err
				}
				pages = pages[1:]
			}
			return nil
		})
	}
	return err
}
