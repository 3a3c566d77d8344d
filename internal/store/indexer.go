package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	tableFetchTimeout = 2 * time.Second
	// maxIndexerRoundTime bounds the work on old tables between two passes, because readers wait for the same goroutine.
	maxIndexerRoundTime = 50 * time.Millisecond
)

// indexer coordinates readers with the goroutine that writes the index. That goroutine runs on a timer and when a
// reader needs it, but not after each commit: a follower's copy of a segment may still be on its way then.
type indexer struct {
	demand   wait.Signal
	advanced notifier
	// failure concerns the index's position, and tableFailure the elements of damagedTables.
	failure, tableFailure atomic.Pointer[indexFailure]
	// behindSince is the start of the first pass since the last one that reached the end of its catalog, or nil.
	behindSince atomic.Pointer[time.Time]

	// Only the goroutine uses the fields below.
	damagedTables []catalog.PackID
	// unerasedTables lists the packs whose table may have rows of Pack.Erased.
	unerasedTables catalog.Worklist
}

// readIndexed calls read with the current catalog, and repeats it until the index covers that catalog. See also WithFailover.
func (s *Shard) readIndexed(ctx context.Context, read func(*catalog.Catalog) error) error {
	state := s.getCatalog()
	for {
		advanced := s.indexer.advanced.getChannel()
		err := read(state)
		// Files that expired or were rewritten during the read may be gone.
		if latest := s.getCatalog(); err != nil && ctx.Err() == nil && (latest.StartPosition != state.StartPosition || latest.RewriteCount != state.RewriteCount) {
			state = latest
			continue
		}
		if !errors.Is(err, index.ErrBehind) {
			return err
		}
		s.indexer.demand.Notify()
		if err := s.waitForIndexer(ctx, state, advanced, err); err != nil {
			return err
		}
	}
}

// waitForIndexer returns nil if a read of state that has failed with readErr, an index.ErrBehind, should be repeated.
func (s *Shard) waitForIndexer(ctx context.Context, state *catalog.Catalog, advanced <-chan struct{}, readErr error) error {
	isTableDamaged := errors.Is(readErr, index.ErrTableDamaged)
	var lagCheckDue <-chan time.Time
	if canFailOver(ctx) {
		if isTableDamaged {
			return fmt.Errorf("shard %s: %w", s.label, readErr)
		}
		if err := s.CheckIndexLag(); err != nil {
			return err
		}
		lagCheckDue = time.After(maxIndexLag / 4) // The indexer may be blocked.
	}
	select {
	case <-lagCheckDue:
		return nil
	case <-advanced:
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", readErr, ctx.Err())
	case <-s.ctx.Done():
		return fmt.Errorf("store of shard %s is closed", s.label)
	}
	if err := s.checkIndexProgress(); err != nil && !s.isIndexFailureObsolete(state) {
		return err
	}
	if isTableDamaged {
		return s.checkFailure(s.indexer.tableFailure.Load())
	}
	return nil
}

// isIndexFailureObsolete reports whether the next attempt skips the position of the last failure, because state no longer has its segment.
func (s *Shard) isIndexFailureObsolete(state *catalog.Catalog) bool {
	failure := s.indexer.failure.Load()
	if failure == nil {
		return true
	}
	pack, _ := state.FindPackAt(failure.position)
	_, isAbsent := pack.FindAbsentSegments(failure.position - pack.Position)
	return isAbsent && !errors.Is(failure.cause, ErrIndexWrite)
}

// advanceIndex indexes the log up to the end of the current catalog.
func (s *Shard) advanceIndex() error {
	state := s.getCatalog()
	s.indexer.behindSince.CompareAndSwap(nil, new(time.Now()))
	s.index.Reconcile(state)
	reader := s.backend.NewReader()
	defer reader.Close()
	for s.ctx.Err() == nil {
		position, flushedPosition := s.index.GetPositions()
		pack, isSealed := state.FindPackAt(flushedPosition)
		var err error
		switch {
		case isSealed && position == pack.GetEndPosition():
			s.scheduleRowErasure(pack)
			if err = s.index.FlushPack(pack); err != nil {
				err = fmt.Errorf("%w: %w", ErrIndexWrite, err)
			}
		case position >= state.EndPosition:
			s.indexer.behindSince.Store(nil)
			s.recordIndexResult(position, nil)
			return errors.Join(s.index.RemoveExpired(state), s.repairTables(state), s.eraseRows(state))
		case isSealed && position == pack.Position && s.indexWholePack(pack) == nil:
		default:
			err = s.indexSegment(reader, pack, position-pack.Position)
		}
		if s.recordIndexResult(position, err); err != nil {
			return err
		}
	}
	return nil
}

// scheduleRowErasure precedes each write of a pack's table, whose rows may come from a copy that is not erased yet.
func (s *Shard) scheduleRowErasure(pack catalog.Pack) {
	if len(pack.Erased) > 0 {
		s.indexer.unerasedTables.Add(pack.ID)
		s.purger.tableRewriteCount.Store(0)
	}
}

// eraseRows applies Pack.Erased to the tables of state, which must be indexed.
func (s *Shard) eraseRows(state *catalog.Catalog) error {
	if s.purger.tableRewriteCount.Load() == state.RewriteCount {
		return nil
	}
	startTime := time.Now()
	for _, id := range s.indexer.unerasedTables.Update(state) {
		if pack, _ := state.FindPack(id); len(pack.Erased) > 0 {
			if time.Since(startTime) > maxIndexerRoundTime {
				return nil
			}
			if err := s.index.EraseRows(pack); err != nil {
				return err
			}
		}
		s.indexer.unerasedTables.Remove(id)
	}
	s.purger.tableRewriteCount.Store(state.RewriteCount)
	return nil
}

// indexWholePack uses an existing table of the pack, so that a new replica serves reads long before it has
// fetched the segments.
func (s *Shard) indexWholePack(pack catalog.Pack) error {
	addTable := func(rows table.Decoded) { s.index.AddTable(pack, catalog.Extent{End: pack.Length}, rows) }
	if encoded, err := os.ReadFile(s.index.GetTablePath(pack.ID)); err == nil && useTable(encoded, addTable) == nil {
		return nil
	}
	return s.fetchTable(pack.ID, addTable)
}

// fetchTable calls use with the first valid table of a pack that a peer sends.
func (s *Shard) fetchTable(id catalog.PackID, use func(table.Decoded)) error {
	return s.peers.FetchFromAny(s.ctx, "/tables/"+id.String(), tableFetchTimeout, func(encoded []byte) error { return useTable(encoded, use) })
}

func useTable(encoded []byte, use func(table.Decoded)) error {
	rows, err := table.Decode(encoded)
	if err == nil {
		use(rows)
	}
	return err
}

func (s *Shard) serveTable(writer http.ResponseWriter, request *http.Request) {
	id, err := catalog.ParsePackID(request.PathValue("pack"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	http.ServeFile(writer, request, s.index.GetTablePath(id))
}

func (s *Shard) indexSegment(reader segment.PackReader, pack catalog.Pack, offset int64) error {
	if absent, isAbsent := pack.FindAbsentSegments(offset); isAbsent {
		s.index.Skip(pack, absent)
		return nil
	}
	return s.readFooter(s.ctx, reader, pack.ID, offset, func(extent catalog.Extent, rows table.Decoded) { s.index.AddTable(pack, extent, rows) })
}

func (s *Shard) readSegmentHeader(ctx context.Context, reader segment.PackReader, id catalog.PackID, offset int64) (header segment.Header, err error) {
	err = reader.Read(ctx, id, offset, make([]byte, segment.HeaderBytes), func(data []byte) (err error) {
		expected := segment.Location{LogID: s.logID, Pack: id, Offset: offset}
		if header, err = segment.DecodeHeader(data); err == nil && header.Location != expected {
			return fmt.Errorf("%w: segment has location %v, expected %v", checksum.ErrCorrupt, header.Location, expected)
		}
		return err
	})
	return header, err
}

// readFooter calls use with the extent and the footer of the segment that starts at offset. The footer is valid during the call.
func (s *Shard) readFooter(ctx context.Context, reader segment.PackReader, id catalog.PackID, offset int64, use func(catalog.Extent, table.Decoded)) error {
	header, err := s.readSegmentHeader(ctx, reader, id, offset)
	if err != nil {
		return err
	}
	var rows table.Decoded
	buffer := bufferpool.Bytes.Get(int(header.FooterLength))[:header.FooterLength]
	defer bufferpool.Bytes.Put(buffer)
	err = reader.Read(ctx, id, header.GetExtent().End-header.FooterLength, buffer, func(data []byte) (err error) {
		rows, err = table.Decode(data)
		return err
	})
	if err == nil {
		use(header.GetExtent(), rows)
	}
	return err
}
