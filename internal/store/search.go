package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

const (
	// MaxSearchLimit is the largest page of Search, and the page size of a query without a limit.
	MaxSearchLimit = 10_000
	// MaxListedTerms bounds the result of ListTerms.
	MaxListedTerms = 10_000
	// maxListedPacks is the number of recent packs that ListTerms reads.
	maxListedPacks = 512
)

// Search returns the latest header of each trace whose latest revision matches, in the order of model.Query.After.
func (s *Shard) Search(ctx context.Context, query model.Query) ([]model.TraceHeader, error) {
	if query.Limit <= 0 || query.Limit > MaxSearchLimit {
		query.Limit = MaxSearchLimit
	}
	search := searcher{shard: s, query: &query, minAcceptedAt: math.MinInt64, after: model.Cursor{AcceptedAtUnixMicro: math.MaxInt64}}
	if !query.From.IsZero() {
		search.minAcceptedAt = query.From.UnixMicro()
	}
	if !query.To.IsZero() {
		search.after.AcceptedAtUnixMicro = query.To.UnixMicro()
	}
	if query.After != nil && search.after.Compare(*query.After) < 0 {
		search.after = *query.After
	}
	err := s.readIndexed(ctx, func(state *catalog.Catalog) error {
		search.results, search.reader = nil, traceReader{packs: s.backend.NewReader(), state: state}
		defer search.reader.packs.Close()
		return search.searchPacks(ctx, state.ListPacks())
	})
	if err != nil {
		return nil, fmt.Errorf("search shard %s: %w", s.label, err)
	}
	return search.results, nil
}

func getRowCursor(row table.Row) model.Cursor {
	return model.Cursor{AcceptedAtUnixMicro: row.AcceptedAtUnixMicro, TraceID: row.TraceID}
}

// searcher is the state of one Search.
type searcher struct {
	shard         *Shard
	query         *model.Query
	minAcceptedAt int64
	after         model.Cursor // Every result sorts after it.
	reader        traceReader
	scratch       []byte
	results       []model.TraceHeader // The best so far, sorted.
}

// fitsPage reports whether a trace with this cursor is recent enough to be a result.
func (s *searcher) fitsPage(cursor model.Cursor) bool {
	return cursor.AcceptedAtUnixMicro >= s.minAcceptedAt &&
		(len(s.results) < s.query.Limit || cursor.Compare(s.results[len(s.results)-1].GetCursor()) < 0)
}

func (s *searcher) searchPacks(ctx context.Context, packs []catalog.Pack) error {
	highestID := model.TraceID(bytes.Repeat([]byte{0xff}, len(model.TraceID{})))
	slices.SortFunc(packs, func(a, b catalog.Pack) int { return cmp.Compare(b.MaxAcceptedAt, a.MaxAcceptedAt) })
	for _, pack := range packs {
		if !s.fitsPage(model.Cursor{AcceptedAtUnixMicro: pack.MaxAcceptedAt, TraceID: highestID}) {
			break
		}
		if pack.MinAcceptedAt > s.after.AcceptedAtUnixMicro {
			continue
		}
		if err := cmp.Or(s.searchPack(ctx, pack), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (s *searcher) searchPack(ctx context.Context, pack catalog.Pack) error {
	var rows []table.Row
	err := s.shard.index.ReadTable(s.reader.state, pack, func(reader *table.Reader) (err error) {
		reader.Scratch = s.scratch
		rows, err = reader.Match(s.query)
		s.scratch = reader.Scratch
		return err
	})
	if err != nil {
		return err
	}
	rows = slices.DeleteFunc(rows, func(row table.Row) bool {
		return int64(row.PageOffset) >= pack.Length || getRowCursor(row).Compare(s.after) <= 0 || !s.fitsPage(getRowCursor(row))
	})
	slices.SortFunc(rows, func(a, b table.Row) int { return getRowCursor(a).Compare(getRowCursor(b)) })
	for _, row := range rows {
		if !s.fitsPage(getRowCursor(row)) {
			break
		}
		if err := s.addIfLatest(ctx, row.TraceID, pack.Position+int64(row.PageOffset)); err != nil {
			return err
		}
	}
	return nil
}

// addIfLatest adds the revision at position to the results, unless it is superseded or its trace has expired.
func (s *searcher) addIfLatest(ctx context.Context, id model.TraceID, position int64) error {
	found, err := s.shard.index.FindPages(s.reader.state, []model.TraceID{id})
	if err != nil {
		return err
	}
	pages := found[0]
	if len(pages) == 0 || pages[len(pages)-1].Position != position {
		return nil
	}
	revisions, err := s.reader.readRevisions(ctx, id, pages)
	if err != nil || len(revisions) == 0 {
		return err
	}
	header := revisions[len(revisions)-1].Header
	if !table.MatchesHeader(&header, s.query) { // A lost segment changes the status.
		return nil
	}
	for kind, value := range s.query.Terms.All() {
		if !header.Terms.Contains(kind, value) {
			return nil
		}
	}
	rank, _ := slices.BinarySearchFunc(s.results, header.GetCursor(), func(result model.TraceHeader, cursor model.Cursor) int {
		return result.GetCursor().Compare(cursor)
	})
	s.results = slices.Insert(s.results, rank, header)
	s.results = s.results[:min(len(s.results), s.query.Limit)]
	return nil
}

// ListTerms returns the sorted, distinct values with this kind and prefix in recent traces. It returns no values of
// kind model.TermAttribute.
func (s *Shard) ListTerms(ctx context.Context, kind model.TermKind, prefix string) ([]string, error) {
	values := make(map[string]bool)
	addValues := func(reader *table.Reader) error {
		names, err := reader.ReadNames()
		for listedKind, value := range names.All() {
			if listedKind == kind && bytes.HasPrefix(value, []byte(prefix)) && !values[string(value)] && len(values) < MaxListedTerms {
				values[string(value)] = true
			}
		}
		return err
	}
	err := s.readIndexed(ctx, func(state *catalog.Catalog) error {
		packs := state.ListPacks()
		for _, pack := range slices.Backward(packs[max(0, len(packs)-maxListedPacks):]) {
			if err := s.index.ReadTable(state, pack, addValues); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list terms of kind %d in shard %s: %w", kind, s.label, err)
	}
	return slices.Sorted(maps.Keys(values)), nil
}
