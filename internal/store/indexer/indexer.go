// Package indexer keeps one replica's index in step with its catalog, and makes readers wait for it or go elsewhere.
//
// One goroutine calls Advance, on a timer and when a reader needs it, but not after each commit: a follower's copy of a segment
// may still be on its way then.
//
// Invariant: Read returns a result only from an index that covers the catalog which the result belongs to.
package indexer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/peer"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	tableFetchTimeout = 2 * time.Second
	// maxRoundTime bounds the work on old tables between two passes, because readers wait for the same goroutine.
	maxRoundTime = 50 * time.Millisecond
)

// Options configures an Indexer.
type Options struct {
	Shard      int
	LogID      uint64
	Index      *index.Index
	Peers      *peer.Client
	GetCatalog func() *catalog.Catalog
	NewReader  func() segment.PackReader
}

// Indexer is safe for concurrent use, except that calls of Advance must not overlap.
type Indexer struct {
	Options
	ctx context.Context // Ends when the shard closes.
	// Demand says that a reader waits for Advance.
	Demand   wait.Signal
	advanced wait.Notifier
	// rewriteCount is the result of GetRewriteCount.
	rewriteCount atomic.Int64
	// failure concerns the index's position, and tableFailure the elements of damagedTables.
	failure, tableFailure atomic.Pointer[Failure]
	// behindSince is the start of the first pass since the last one that reached the end of its catalog, or nil.
	behindSince atomic.Pointer[time.Time]

	// Only the goroutine uses the fields below.
	damagedTables []catalog.PackID
	// unerasedTables lists the packs whose table may have rows of Pack.Erased.
	unerasedTables catalog.Worklist
}

// New registers the handler for peers on mux.
func New(ctx context.Context, options Options, mux *http.ServeMux) *Indexer {
	x := &Indexer{Options: options, ctx: ctx, Demand: wait.NewSignal()}
	mux.HandleFunc("GET /tables/{pack}", x.serveTable)
	return x
}

// GetRewriteCount returns the catalog.Catalog.RewriteCount up to which the tables have no row of an erased page.
func (x *Indexer) GetRewriteCount() int64 { return x.rewriteCount.Load() }

// Read calls read with the current catalog, and repeats it until the index covers that catalog. See also WithFailover.
func (x *Indexer) Read(ctx context.Context, read func(*catalog.Catalog) error) error {
	state := x.GetCatalog()
	for {
		advanced := x.advanced.GetChannel()
		err := read(state)
		// Files that expired or were rewritten during the read may be gone.
		if latest := x.GetCatalog(); err != nil && ctx.Err() == nil && (latest.StartPosition != state.StartPosition || latest.RewriteCount != state.RewriteCount) {
			state = latest
			continue
		}
		if !errors.Is(err, index.ErrBehind) {
			return err
		}
		x.Demand.Notify()
		if err := x.waitForAdvance(ctx, state, advanced, err); err != nil {
			return err
		}
	}
}

// waitForAdvance returns nil if a read of state that has failed with readErr, an index.ErrBehind, should be repeated.
func (x *Indexer) waitForAdvance(ctx context.Context, state *catalog.Catalog, advanced <-chan struct{}, readErr error) error {
	isTableDamaged := errors.Is(readErr, index.ErrTableDamaged)
	var lagCheckDue <-chan time.Time
	if canFailOver(ctx) {
		if isTableDamaged {
			return fmt.Errorf("shard %d: %w", x.Shard, readErr)
		}
		if err := x.CheckLag(); err != nil {
			return err
		}
		lagCheckDue = time.After(maxLag / 4) // The indexer may be blocked.
	}
	select {
	case <-lagCheckDue:
		return nil
	case <-advanced:
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", readErr, ctx.Err())
	case <-x.ctx.Done():
		return fmt.Errorf("store of shard %d is closed", x.Shard)
	}
	if err := x.CheckProgress(); err != nil && !x.isFailureObsolete(state) {
		return err
	}
	if isTableDamaged {
		return x.checkFailure(x.tableFailure.Load())
	}
	return nil
}

// isFailureObsolete reports whether the next attempt skips the position of the last failure, because state no longer has its segment.
func (x *Indexer) isFailureObsolete(state *catalog.Catalog) bool {
	failure := x.failure.Load()
	if failure == nil {
		return true
	}
	pack, _ := state.FindPackAt(failure.Position)
	_, isAbsent := pack.FindAbsentSegments(failure.Position - pack.Position)
	return isAbsent && !errors.Is(failure.Cause, ErrWrite)
}

// Advance indexes the log up to the end of the current catalog.
func (x *Indexer) Advance() error {
	state := x.GetCatalog()
	x.behindSince.CompareAndSwap(nil, new(time.Now()))
	x.Index.Reconcile(state)
	reader := x.NewReader()
	defer reader.Close()
	for x.ctx.Err() == nil {
		position, flushedPosition := x.Index.GetPositions()
		pack, isSealed := state.FindPackAt(flushedPosition)
		var err error
		switch {
		case isSealed && position == pack.GetEndPosition():
			x.scheduleRowErasure(pack)
			if err = x.Index.FlushPack(pack); err != nil {
				err = fmt.Errorf("%w: %w", ErrWrite, err)
			}
		case position >= state.EndPosition:
			x.behindSince.Store(nil)
			x.RecordResult(time.Now(), position, nil)
			return errors.Join(x.Index.RemoveExpired(state), x.repairTables(state), x.eraseRows(state))
		case isSealed && position == pack.Position && x.indexWholePack(pack) == nil:
		default:
			err = x.indexSegment(reader, pack, position-pack.Position)
		}
		if x.RecordResult(time.Now(), position, err); err != nil {
			return err
		}
	}
	return nil
}

// scheduleRowErasure precedes each write of a pack's table, whose rows may come from a copy that is not erased yet.
func (x *Indexer) scheduleRowErasure(pack catalog.Pack) {
	if len(pack.Erased) > 0 {
		x.unerasedTables.Add(pack.ID)
		x.rewriteCount.Store(0)
	}
}

// eraseRows applies Pack.Erased to the tables of state, which must be indexed.
func (x *Indexer) eraseRows(state *catalog.Catalog) error {
	if x.rewriteCount.Load() == state.RewriteCount {
		return nil
	}
	startTime := time.Now()
	for _, id := range x.unerasedTables.Update(state) {
		if pack, _ := state.FindPack(id); len(pack.Erased) > 0 {
			if time.Since(startTime) > maxRoundTime {
				return nil
			}
			if err := x.Index.EraseRows(pack); err != nil {
				return err
			}
		}
		x.unerasedTables.Remove(id)
	}
	x.rewriteCount.Store(state.RewriteCount)
	return nil
}

// indexWholePack uses an existing table of the pack, so that a new replica serves reads long before it has
// fetched the segments.
func (x *Indexer) indexWholePack(pack catalog.Pack) error {
	addTable := func(rows table.Decoded) { x.Index.AddTable(pack, catalog.Extent{End: pack.Length}, rows) }
	if encoded, err := os.ReadFile(x.Index.GetTablePath(pack.ID)); err == nil && useTable(encoded, addTable) == nil {
		return nil
	}
	return x.fetchTable(pack.ID, addTable)
}

// fetchTable calls use with the first valid table of a pack that a peer sends.
func (x *Indexer) fetchTable(id catalog.PackID, use func(table.Decoded)) error {
	return x.Peers.FetchFromAny(x.ctx, "/tables/"+id.String(), tableFetchTimeout, func(encoded []byte) error { return useTable(encoded, use) })
}

func useTable(encoded []byte, use func(table.Decoded)) error {
	rows, err := table.Decode(encoded)
	if err == nil {
		use(rows)
	}
	return err
}

func (x *Indexer) serveTable(writer http.ResponseWriter, request *http.Request) {
	id, err := catalog.ParsePackID(request.PathValue("pack"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	http.ServeFile(writer, request, x.Index.GetTablePath(id))
}

func (x *Indexer) indexSegment(reader segment.PackReader, pack catalog.Pack, offset int64) error {
	if absent, isAbsent := pack.FindAbsentSegments(offset); isAbsent {
		x.Index.Skip(pack, absent)
		return nil
	}
	return x.ReadFooter(x.ctx, reader, pack.ID, offset, func(extent catalog.Extent, rows table.Decoded) { x.Index.AddTable(pack, extent, rows) })
}
