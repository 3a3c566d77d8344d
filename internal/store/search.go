package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const (
	// MaxSearchLimit is the largest page of Search, and the page size of a query without a limit.
	MaxSearchLimit = 10_000
	// maxUnreservedBytes is the memory that a search may use for the pages of a trace without a reservation.
	maxUnreservedBytes = 1 << 20
	candidatesPerTask  = 64
)

// scratchPool lets only the searches that have a processor hold the columns of a table.
var scratchPool = sync.Pool{New: func() any { return new(table.Scratch) }}

// Search returns the latest header of each trace whose latest revision matches, in the order of model.Query.After.
func (s *Shard) Search(ctx context.Context, query model.Query) ([]model.TraceHeader, error) {
	return s.runSearch(ctx, query, nil, nil, slices.Clip)
}

// SearchWithin is Search with the processors and the memory of limits. Its headers have only the terms of selectSummaryTerms.
// Unless pending is nil, it supplies the status that the query selects and that the headers have.
func (s *Shard) SearchWithin(ctx context.Context, query model.Query, limits *budget.Budget, pending PendingTraces) ([]model.TraceHeader, error) {
	return s.runSearch(ctx, query, limits, pending, selectSummaryTerms)
}

// selectSummaryTerms returns a copy without attributes and operations, of which one trace may have megabytes.
func selectSummaryTerms(terms model.Terms) (selected model.Terms) {
	for kind, value := range terms.All() {
		if kind != model.TermAttribute && kind != model.TermOperation {
			selected = model.AppendTerm(selected, kind, value)
		}
	}
	return selected
}

// GetStartPosition returns the position below which every revision has expired.
func (s *Shard) GetStartPosition() int64 { return s.getCatalog().StartPosition }

// GetEndPosition returns this shard's element of model.Query.EndPositions.
func (s *Shard) GetEndPosition() int64 { return s.getCatalog().EndPosition }

func (s *Shard) runSearch(
	ctx context.Context, query model.Query, limits *budget.Budget, pending PendingTraces, selectTerms func(model.Terms) model.Terms,
) ([]model.TraceHeader, error) {
	if query.Limit <= 0 || query.Limit > MaxSearchLimit {
		query.Limit = MaxSearchLimit
	}
	search := searcher{shard: s, query: &query, limits: limits, pending: pending, selectTerms: selectTerms, minAcceptedAt: math.MinInt64, maxAcceptedAt: math.MaxInt64}
	if !query.From.IsZero() {
		search.minAcceptedAt = query.From.UnixMicro()
	}
	if !query.To.IsZero() {
		search.maxAcceptedAt = query.To.UnixMicro() - 1
	}
	if query.After != nil && !query.SlowestFirst {
		search.maxAcceptedAt = min(search.maxAcceptedAt, query.After.AcceptedAtUnixMicro)
	}
	err := s.readIndexed(ctx, func(state *catalog.Catalog) error {
		search.results, search.found, search.hasLoss, search.reader = nil, nil, state.HasLoss(), pagereader.Reader{Packs: s.backend.NewReader(), State: state}
		defer search.reader.Packs.Close()
		if search.endPosition = state.EndPosition; len(query.EndPositions) > 0 {
			search.endPosition = query.EndPositions[s.number%len(query.EndPositions)]
		}
		search.uncertain = listUncertainRanges(s.GetCoverage(), &query)
		if err := search.searchPending(ctx); err != nil {
			return err
		}
		return search.searchPacks(ctx, state.ListPacks())
	})
	if err != nil {
		return nil, fmt.Errorf("search shard %s: %w", s.label, err)
	}
	return search.results, nil
}

// searcher is the state of one Search.
type searcher struct {
	shard                        *Shard
	query                        *model.Query
	limits                       *budget.Budget
	pending                      PendingTraces   // May be nil.
	minAcceptedAt, maxAcceptedAt int64           // Both are inclusive.
	hasLoss                      bool            // See catalog.Catalog.HasLoss.
	uncertain                    coverage.Ranges // See listUncertainRanges.
	found                        []foundTrace    // Those that have not been judged yet.
	reader                       pagereader.Reader
	selectTerms                  func(model.Terms) model.Terms
	endPosition                  int64               // See model.Query.EndPositions.
	results                      []model.TraceHeader // The best so far, sorted.
}

// candidate is a revision that matches, but may not be the latest of its trace.
type candidate struct {
	cursor   model.Cursor
	position int64
}

// fitsPage reports whether a trace with this cursor ranks high enough to be a result.
func (s *searcher) fitsPage(cursor model.Cursor) bool {
	return len(s.results) < s.query.Limit || cursor.Compare(s.query.GetCursor(&s.results[len(s.results)-1])) < 0
}

func (s *searcher) searchPacks(ctx context.Context, packs []catalog.Pack) error {
	highestID := model.TraceID(bytes.Repeat([]byte{0xff}, len(model.TraceID{})))
	packs = slices.DeleteFunc(packs, func(pack catalog.Pack) bool {
		return pack.MinAcceptedAt > s.maxAcceptedAt || pack.MaxAcceptedAt < s.minAcceptedAt
	})
	slices.SortFunc(packs, func(a, b catalog.Pack) int { return cmp.Compare(b.MaxAcceptedAt, a.MaxAcceptedAt) })
	for index := 0; index < len(packs); index++ {
		pack := packs[index]
		if !s.query.SlowestFirst && !s.fitsPage(model.Cursor{AcceptedAtUnixMicro: pack.MaxAcceptedAt, TraceID: highestID}) {
			break
		}
		if index == packsBeforeSpanIndex {
			selected, err := s.selectPacksWithTerms(ctx, packs[index+1:])
			if err != nil {
				return err
			}
			packs = append(packs[:index+1], selected...)
		}
		if !s.mayHaveMatch(pack) {
			continue
		}
		if err := s.searchPack(ctx, pack); err != nil {
			return err
		}
	}
	return nil
}

// searchPack scans the pack's table again, for more candidates, only if most of them were superseded.
func (s *searcher) searchPack(ctx context.Context, pack catalog.Pack) error {
	after := s.query.After
	for maxCount := 2 * s.query.Limit; ; maxCount *= 4 {
		var candidates []candidate
		err := s.limits.RunTask(ctx, func() error {
			return s.shard.index.ReadTable(s.reader.State, pack, func(reader *table.Reader) (err error) {
				candidates, err = s.selectCandidates(reader, pack, after, maxCount)
				return err
			})
		})
		for index := 0; err == nil && index < len(candidates); index += candidatesPerTask {
			if !s.fitsPage(candidates[index].cursor) {
				return nil
			}
			err = s.addCandidates(ctx, candidates[index:min(len(candidates), index+candidatesPerTask)])
		}
		if err != nil || len(candidates) < maxCount {
			return err
		}
		after = &candidates[maxCount-1].cursor
	}
}

// selectCandidates returns the first maxCount matches with distinct cursors that follow after, which may be nil.
func (s *searcher) selectCandidates(reader *table.Reader, pack catalog.Pack, after *model.Cursor, maxCount int) (best []candidate, err error) {
	isFull := false // The first maxCount elements of best are sorted.
	keepBest := func() {
		slices.SortFunc(best, func(a, b candidate) int {
			return cmp.Or(a.cursor.Compare(b.cursor), cmp.Compare(b.position, a.position))
		})
		best = slices.CompactFunc(best, func(a, b candidate) bool { return a.cursor == b.cursor })
		best, isFull = best[:min(len(best), maxCount)], len(best) >= maxCount
	}
	query := s.buildTableQuery()
	scratch := scratchPool.Get().(*table.Scratch)
	defer scratchPool.Put(scratch)
	reader.Scratch = *scratch
	if err := s.summarizeTable(reader, pack); err != nil {
		return nil, err
	}
	addRow := func(row table.Row, cursor model.Cursor) {
		if isFull && cursor.Compare(best[maxCount-1].cursor) > 0 || after != nil && cursor.Compare(*after) <= 0 {
			return
		}
		if int64(row.PageOffset) < min(pack.Length, s.endPosition-pack.Position) && row.AcceptedAtUnixMicro >= s.minAcceptedAt && row.AcceptedAtUnixMicro <= s.maxAcceptedAt {
			if best = append(best, candidate{cursor, pack.Position + int64(row.PageOffset)}); len(best) == 2*maxCount {
				keepBest()
			}
		}
	}
	err = reader.ForEachMatch(&query, addRow)
	if err == nil && query.Status != 0 && s.uncertain.Overlaps(pack.Position, pack.GetEndPosition()) {
		query.Status = 0
		err = reader.ForEachMatch(&query, func(row table.Row, cursor model.Cursor) {
			if position := pack.Position + int64(row.PageOffset); s.uncertain.Overlaps(position, position+1) {
				addRow(row, cursor)
			}
		})
	}
	*scratch = reader.Scratch
	keepBest()
	return best, err
}

// addCandidates adds those of the sorted candidates that are not superseded.
func (s *searcher) addCandidates(ctx context.Context, candidates []candidate) error {
	ids := make([]model.TraceID, len(candidates))
	for index, match := range candidates {
		ids[index] = match.cursor.TraceID
	}
	pages, err := s.shard.index.FindPages(s.reader.State, ids)
	if err != nil {
		return err
	}
	for index, match := range candidates {
		pages[index] = slices.DeleteFunc(pages[index], s.isBeyondEnd)
		if count := len(pages[index]); count > 0 && pages[index][count-1].Position != match.position && !s.isLost(pages[index][count-1]) && !s.matchesEarlierHeads() {
			pages[index] = nil
		}
	}
	return s.runReadTask(ctx, pages, func() (err error) {
		for index := 0; err == nil && index < len(candidates) && s.fitsPage(candidates[index].cursor); index++ {
			if len(pages[index]) > 0 {
				err = s.addCandidate(ctx, candidates[index], pages[index])
			}
		}
		return err
	})
}

// runReadTask calls read with the memory for the largest element of pages, each of which has the pages of one trace.
func (s *searcher) runReadTask(ctx context.Context, pages [][]index.Location, read func() error) error {
	var largestBytes int64
	for _, locations := range pages {
		largestBytes = max(largestBytes, pagereader.CountWorkingBytes(locations))
	}
	if largestBytes > maxUnreservedBytes {
		release, err := s.limits.Reserve(ctx, largestBytes)
		if err != nil {
			return err
		}
		defer func() {
			s.reader.Buffer = nil
			release()
		}()
	}
	limits := s.limits
	if s.shard.backend.GetReadConcurrency() > 1 { // The pages are remote, so reading them takes no processor.
		limits = nil
	}
	if err := limits.RunTask(ctx, read); err != nil {
		return err
	}
	return s.addFoundTraces(ctx)
}

func (s *searcher) isBeyondEnd(location index.Location) bool {
	return location.Position >= s.endPosition
}

func (s *searcher) isLost(location index.Location) bool {
	if !s.hasLoss {
		return false
	}
	pack, _ := s.reader.State.FindPackAt(location.Position)
	_, isLost := pack.GetLostExtents().Find(location.Position - pack.Position)
	return isLost
}

// matchesEarlierHeads reports whether the query has only conditions that a revision inherits from its predecessor. The last
// row of a trace can then fail them only if it was written independently of the others. See package history.
func (s *searcher) matchesEarlierHeads() bool {
	query := s.query
	return len(query.Terms) > 0 && query.Status != model.StatusCollecting && query.MaxDuration == 0 && !query.SlowestFirst
}

// addCandidate adds a trace if match has the sort key of its last readable page with the terms of the query.
func (s *searcher) addCandidate(ctx context.Context, match candidate, locations []index.Location) error {
	trace, err := s.reader.ReadTrace(ctx, match.cursor.TraceID, locations)
	if trace.LostRevision != nil && err == nil {
		s.addLostTrace(match, trace.LostRevision.Header)
		return nil
	}
	if row := s.findLastRow(&trace); row != nil && s.query.GetCursor(row) == match.cursor {
		return s.addTrace(&trace, row)
	}
	return err
}

// findLastRow returns the header of the last page of trace that has the terms of the query, or nil.
func (s *searcher) findLastRow(trace *pagereader.Trace) *model.TraceHeader {
	for index := len(trace.Pages) - 1; index >= 0; index-- {
		if row := &trace.Pages[index].Header; row.Terms.ContainsAll(s.query.Terms) {
			return row
		}
	}
	return nil
}

// foundTrace is a trace with the row that gives its sort key.
type foundTrace struct {
	revisions []model.Revision
	row       model.TraceHeader
}

// addTrace adds trace to s.found.
func (s *searcher) addTrace(trace *pagereader.Trace, row *model.TraceHeader) error {
	found := foundTrace{row: *row}
	revisions, err := trace.ListRevisions()
	if err != nil {
		return err
	}
	found.revisions, found.row.Terms = revisions[len(revisions)-1:], nil
	if header := &found.revisions[0].Header; header.Terms.ContainsAll(s.query.Terms) {
		header.Terms = s.selectTerms(header.Terms)
		s.found = append(s.found, found)
	}
	return nil
}

// addFoundTraces judges s.found, and adds those that match.
func (s *searcher) addFoundTraces(ctx context.Context) error {
	found, traces := s.found, make([][]model.Revision, len(s.found))
	for rank := range found {
		traces[rank] = found[rank].revisions
	}
	s.found = nil
	if err := s.shard.judgeTraces(ctx, min(s.endPosition, s.reader.State.EndPosition), traces); err != nil {
		return err
	}
	for rank, revisions := range traces {
		header, judged, row := &revisions[0].Header, &revisions[len(revisions)-1].Header, &found[rank].row
		header.Status, header.ConfirmedLoss, header.Gap = judged.Status, judged.ConfirmedLoss, judged.Gap
		// Paging requires the sort key of the row, which differs for a history with several heads.
		header.AcceptedAtUnixMicro, header.StartUnixNano, header.EndUnixNano = row.AcceptedAtUnixMicro, row.StartUnixNano, row.EndUnixNano
		s.addIfMatching(header)
	}
	return nil
}

// addLostTrace adds a trace of which only the row of match is left. That row has the hashes of the query's terms.
func (s *searcher) addLostTrace(match candidate, header model.TraceHeader) {
	header.AcceptedAtUnixMicro, header.Terms = match.cursor.AcceptedAtUnixMicro, slices.Clone(s.query.Terms)
	if s.query.GetCursor(&header) == match.cursor {
		header.Terms = s.selectTerms(header.Terms)
		s.addIfMatching(&header)
	}
}

// addIfMatching checks what the table cannot: the status and the gap follow from more than the row.
func (s *searcher) addIfMatching(header *model.TraceHeader) {
	if hasGap := s.query.Gap == model.GapUnknown || header.Gap == s.query.Gap; !hasGap || !table.MatchesHeader(header, s.query) {
		return
	}
	rank, isListed := slices.BinarySearchFunc(s.results, s.query.GetCursor(header), func(result model.TraceHeader, cursor model.Cursor) int {
		return s.query.GetCursor(&result).Compare(cursor)
	})
	if isListed {
		return
	}
	s.results = slices.Insert(s.results, rank, *header)
	s.results = s.results[:min(len(s.results), s.query.Limit)]
}
