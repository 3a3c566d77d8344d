package store

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// This file is all that package query and its index read of the store.

// SearchReadBytes bounds the memory of one ReadPages or ReadSearchedTraces, apart from one part of a trace that is read lazily.
const SearchReadBytes = exportLookupBytes

// SearchPage is one page with its span data.
type SearchPage struct {
	// Revisions ends with the page's own. It has earlier ones if the page replaces their pages, and none if the page is erased or lost.
	Revisions []model.Revision
	// Predecessor is the header of the trace's previous page. It is nil if there is none, and zero if it is unreadable.
	Predecessor *model.TraceHeader
	// HasLostData says that Revisions lacks spans, which a repair may bring back.
	HasLostData bool
}

// GetCatalog returns an immutable snapshot of the catalog.
func (s *Shard) GetCatalog() *catalog.Catalog { return s.getCatalog() }

// IsDiskLow reports whether the free space of this replica's disk is below --min-free-disk.
func (s *Shard) IsDiskLow() bool { return s.capacity.disk.IsLow() }

// GetPeers returns the client of the shard's other replicas.
func (s *Shard) GetPeers() *peer.Client { return s.peers }

// SpanIndex is the part of spanindex.Index that the store uses.
type SpanIndex interface {
	// ServeHTTP answers the other replicas.
	http.Handler
	// GetRewriteCount holds up a purge until it returns the catalog's RewriteCount.
	GetRewriteCount() int64
	// SelectPacks may remove from packs those in which no page has terms.
	SelectPacks(ctx context.Context, packs []catalog.Pack, terms model.Terms) ([]catalog.Pack, error)
}

// SetSpanIndex passes the requests of the other replicas that match pattern to spans.
func (s *Shard) SetSpanIndex(spans SpanIndex, pattern string) {
	s.spanIndex.Store(&spans)
	s.mux.Handle(pattern, spans)
}

func (s *Shard) getSpanIndexRewriteCount() int64 {
	if spans := s.spanIndex.Load(); spans != nil {
		return (*spans).GetRewriteCount()
	}
	return math.MaxInt64
}

// ListPages returns the rows of the pages of pack, in the order of their offsets. It returns none if the pack has expired.
func (s *Shard) ListPages(ctx context.Context, pack catalog.Pack) (rows []table.Row, err error) {
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		rows, err = s.listPackRows(state, pack)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the pages of pack %s of shard %s: %w", pack.ID, s.label, err)
	}
	return slices.DeleteFunc(rows, func(row table.Row) bool { return pack.IsErased(int64(row.PageOffset)) }), nil
}

// ReadPages returns the pages of a prefix of rows, at least one. A large page has model.HostData.LoadBlocks, which uses ctx.
func (s *Shard) ReadPages(ctx context.Context, pack catalog.Pack, rows []table.Row) (pages []SearchPage, err error) {
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		if pack.Position < state.StartPosition {
			pages = make([]SearchPage, len(rows))
			return nil
		}
		packs := &prefetchingReader{PackReader: s.backend.NewReader(), concurrency: s.backend.GetReadConcurrency()}
		defer packs.Close()
		locations := make([]index.Location, len(rows))
		for rank, row := range rows {
			locations[rank] = locateRow(pack, row)
		}
		packs.prefetch(ctx, state, locations)
		traces, err := s.readFirstPages(ctx, &pagereader.Reader{Packs: packs, State: state, WithData: true}, pack, rows)
		if err != nil {
			return err
		}
		pages = make([]SearchPage, len(traces))
		for rank, trace := range traces {
			for _, page := range trace.Pages {
				pages[rank] = SearchPage{Revisions: append(page.Earlier, page.Revision), HasLostData: len(trace.PayloadLosses) > 0}
			}
		}
		return s.setPredecessors(ctx, packs, state, pack, rows[:len(pages)], pages)
	})
	if err != nil {
		return nil, fmt.Errorf("read pages of pack %s of shard %s: %w", pack.ID, s.label, err)
	}
	return pages, nil
}

func locateRow(pack catalog.Pack, row table.Row) index.Location {
	return index.Location{Position: pack.Position + int64(row.PageOffset), Length: row.PageLength}
}

// readFirstPages returns each page of a prefix of rows as a trace of its own, which is empty if the page is absent.
func (s *Shard) readFirstPages(ctx context.Context, reader *pagereader.Reader, pack catalog.Pack, rows []table.Row) (traces []pagereader.Trace, err error) {
	var budget lookupBudget
	for _, row := range rows {
		budget.addFrame(int64(row.PageLength))
		reader.WithData = budget.totalBytes <= SearchReadBytes
		if !reader.WithData && len(traces) > 0 {
			break
		}
		location := locateRow(pack, row)
		page, found, err := reader.ReadPage(ctx, row.TraceID, location)
		if err != nil {
			return nil, err
		}
		var trace pagereader.Trace
		if found && page.Header.Revision != pagereader.DiscardedRevision {
			trace = pagereader.Trace{Pages: []segment.Page{page}, Positions: []int64{location.Position}}
			trace.DropLostPayloads(reader.State, true)
			budget.addFrame(page.Payload.Range.Length())
		}
		if budget.totalBytes > SearchReadBytes && len(traces) > 0 {
			break
		}
		if budget.totalBytes > SearchReadBytes {
			loader := &pageLoader{shard: s, id: row.TraceID}
			err = loader.attachToTrace(ctx, &trace, []index.Location{location})
			return []pagereader.Trace{trace}, err
		}
		traces = append(traces, trace)
	}
	return traces, s.readPayloads(ctx, reader.State, traces, &lookupBudget{})
}

// setPredecessors sets SearchPage.Predecessor. pages is parallel to rows.
func (s *Shard) setPredecessors(
	ctx context.Context, packs *prefetchingReader, state *catalog.Catalog, pack catalog.Pack, rows []table.Row, pages []SearchPage,
) error {
	ids := make([]model.TraceID, len(rows))
	for rank, row := range rows {
		ids[rank] = row.TraceID
	}
	histories, err := s.index.FindPages(state, ids)
	if err != nil {
		return err
	}
	var ranks []int
	var predecessors []index.Location
	for rank, locations := range histories {
		if earlier := skipLocationsFrom(locations, locateRow(pack, rows[rank]).Position); len(earlier) > 0 {
			ranks = append(ranks, rank)
			predecessors = append(predecessors, earlier[len(earlier)-1])
		}
	}
	packs.prefetch(ctx, state, predecessors)
	reader := pagereader.Reader{Packs: packs, State: state} // That of the pages would overwrite the buffer that the last one aliases.
	for index, rank := range ranks {
		page, found, err := reader.ReadPage(ctx, ids[rank], predecessors[index])
		if err != nil {
			return err
		}
		if !found {
			page = segment.Page{}
		}
		pages[rank].Predecessor = &page.Header
	}
	return nil
}

// skipLocationsFrom returns the prefix of locations below position.
func skipLocationsFrom(locations []index.Location, position int64) []index.Location {
	return locations[:len(locations)-len(skipLocationsBelow(locations, position))]
}

// ReadSearchedTraces is Lookup for a prefix of ids, at least one, without the pages from endPosition on. A large trace has
// model.HostData.LoadBlocks, which uses ctx. The last revision has the sort key of the trace's last row, as a result of Search does.
func (s *Shard) ReadSearchedTraces(ctx context.Context, ids []model.TraceID, endPosition int64, withData bool) (revisions [][]model.Revision, err error) {
	var snapshotEnd int64
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		snapshotEnd = min(endPosition, state.EndPosition)
		locations, err := s.index.FindPages(state, ids)
		if err != nil {
			return err
		}
		for rank := range locations {
			locations[rank] = skipLocationsFrom(locations[rank], endPosition)
		}
		var traces []pagereader.Trace
		if withData {
			traces, err = s.readFirstTraces(ctx, state, ids, locations)
		} else {
			count := countFittingTraces(locations)
			traces, err = s.readPages(ctx, state, ids[:count], locations[:count], false)
		}
		revisions = make([][]model.Revision, len(traces))
		for rank := 0; rank < len(traces) && err == nil; rank++ {
			revisions[rank], err = traces[rank].ListSearchedRevisions()
		}
		return err
	})
	if err == nil {
		err = s.judgeSearchedTraces(ctx, snapshotEnd, revisions)
	}
	if err != nil {
		return nil, fmt.Errorf("read %d traces of shard %s: %w", len(ids), s.label, err)
	}
	return revisions, nil
}

// judgeSearchedTraces is judgeTraces, but a later revision supplies only the status and the gap. The conditions and the sort key of a
// search concern the snapshot, whose spans it reads.
func (s *Shard) judgeSearchedTraces(ctx context.Context, snapshotEnd int64, traces [][]model.Revision) error {
	snapshots := slices.Clone(traces)
	if err := s.judgeTraces(ctx, snapshotEnd, traces); err != nil {
		return err
	}
	for rank, revisions := range traces {
		if count := len(snapshots[rank]); count < len(revisions) {
			judged, snapshot := &revisions[count].Header, &revisions[count-1].Header
			judged.AcceptedAtUnixMicro = snapshot.AcceptedAtUnixMicro
			judged.StartUnixNano = snapshot.StartUnixNano
			judged.EndUnixNano = snapshot.EndUnixNano
			judged.Terms = snapshot.Terms
		}
	}
	return nil
}

// countFittingTraces returns the length of the prefix of traces, at least one, whose pages fit in SearchReadBytes.
func countFittingTraces(traces [][]index.Location) int {
	var byteCount int64
	for rank, locations := range traces {
		byteCount += countFrameBytes(locations)
		if byteCount > SearchReadBytes {
			return max(rank, 1)
		}
	}
	return len(traces)
}
