// Package tablesearch searches one shard's traces by their headers, through the tables of its index. A row is only a candidate: the
// trace's last revision and the coverage log decide.
package tablesearch

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const (
	// MaxLimit is the largest page of a search, and the page size of a query without a limit.
	MaxLimit = 10_000
	// maxUnreservedBytes is the memory that a search may use for the pages of a trace without a reservation.
	maxUnreservedBytes = 1 << 20
	candidatesPerTask  = 64
)

// scratchPool lets only the searches that have a processor hold the columns of a table.
var scratchPool = sync.Pool{New: func() any { return new(table.Scratch) }}

// Shard is what a search reads of a replica.
type Shard struct {
	Number    int
	Index     *index.Index
	Summaries *SummaryCache
	Coverage  *coverage.Log
	// HasRemotePacks says that reading a page takes no processor.
	HasRemotePacks bool
	GetTraceState  func(model.TraceID) status.State
	// JudgeTraces gives traces from a snapshot that ends at endPosition the status that a read has now.
	JudgeTraces func(ctx context.Context, endPosition int64, traces [][]model.Revision) error
	// SelectPacks, unless it is nil, may remove from packs those in which no page has terms.
	SelectPacks func(ctx context.Context, packs []catalog.Pack, terms model.Terms) ([]catalog.Pack, error)
}

// Request describes one search.
type Request struct {
	Query  model.Query
	Limits *budget.Budget // May be nil.
	// Pending, unless it is nil, supplies the status that Query selects and that the results have.
	Pending PendingTraces
	// SelectTerms returns the terms that a result keeps.
	SelectTerms func(model.Terms) model.Terms
}

// Searcher is the state of one search in one version of the catalog.
type Searcher struct {
	shard                        Shard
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

// NewSearcher returns a Searcher of reader.State.
func NewSearcher(shard Shard, request Request, reader pagereader.Reader) *Searcher {
	query := &request.Query
	if query.Limit <= 0 || query.Limit > MaxLimit {
		query.Limit = MaxLimit
	}
	s := &Searcher{
		shard: shard, query: query, limits: request.Limits, pending: request.Pending, selectTerms: request.SelectTerms, reader: reader,
		minAcceptedAt: math.MinInt64, maxAcceptedAt: math.MaxInt64, endPosition: reader.State.EndPosition,
		hasLoss: reader.State.HasLoss(), uncertain: listUncertainRanges(shard.Coverage, query),
	}
	if !query.From.IsZero() {
		s.minAcceptedAt = query.From.UnixMicro()
	}
	if !query.To.IsZero() {
		s.maxAcceptedAt = query.To.UnixMicro() - 1
	}
	if query.After != nil && !query.SlowestFirst {
		s.maxAcceptedAt = min(s.maxAcceptedAt, query.After.AcceptedAtUnixMicro)
	}
	if len(query.EndPositions) > 0 {
		s.endPosition = query.EndPositions[shard.Number%len(query.EndPositions)]
	}
	return s
}

// FindTraces returns the latest header of each trace whose latest revision matches, in the order of model.Query.After.
func (s *Searcher) FindTraces(ctx context.Context) ([]model.TraceHeader, error) {
	if err := s.searchPending(ctx); err != nil {
		return nil, err
	}
	err := s.searchPacks(ctx, s.reader.State.ListPacks())
	return s.results, err
}

// candidate is a revision that matches, but may not be the latest of its trace.
type candidate struct {
	cursor   model.Cursor
	position int64
}

// fitsPage reports whether a trace with this cursor ranks high enough to be a result.
func (s *Searcher) fitsPage(cursor model.Cursor) bool {
	return len(s.results) < s.query.Limit || cursor.Compare(s.query.GetCursor(&s.results[len(s.results)-1])) < 0
}

func (s *Searcher) searchPacks(ctx context.Context, packs []catalog.Pack) error {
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
		if !s.MayHaveMatch(pack) {
			continue
		}
		if err := s.searchPack(ctx, pack); err != nil {
			return err
		}
	}
	return nil
}

// searchPack scans the pack's table again, for more candidates, only if most of them were superseded.
func (s *Searcher) searchPack(ctx context.Context, pack catalog.Pack) error {
	after := s.query.After
	for maxCount := 2 * s.query.Limit; ; maxCount *= 4 {
		var candidates []candidate
		err := s.limits.RunTask(ctx, func() error {
			return s.shard.Index.ReadTable(s.reader.State, pack, func(reader *table.Reader) (err error) {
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
func (s *Searcher) selectCandidates(reader *table.Reader, pack catalog.Pack, after *model.Cursor, maxCount int) (best []candidate, err error) {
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
func (s *Searcher) addCandidates(ctx context.Context, candidates []candidate) error {
	ids := make([]model.TraceID, len(candidates))
	for index, match := range candidates {
		ids[index] = match.cursor.TraceID
	}
	pages, err := s.shard.Index.FindPages(s.reader.State, ids)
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
func (s *Searcher) runReadTask(ctx context.Context, pages [][]index.Location, read func() error) error {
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
	if s.shard.HasRemotePacks {
		limits = nil
	}
	if err := limits.RunTask(ctx, read); err != nil {
		return err
	}
	return s.addFoundTraces(ctx)
}

func (s *Searcher) isBeyondEnd(location index.Location) bool {
	return location.Position >= s.endPosition
}

func (s *Searcher) isLost(location index.Location) bool {
	if !s.hasLoss {
		return false
	}
	pack, _ := s.reader.State.FindPackAt(location.Position)
	_, isLost := pack.GetLostExtents().Find(location.Position - pack.Position)
	return isLost
}

// matchesEarlierHeads reports whether the query has only conditions that a revision inherits from its predecessor. The last
// row of a trace can then fail them only if it was written independently of the others. See package history.
func (s *Searcher) matchesEarlierHeads() bool {
	query := s.query
	return len(query.Terms) > 0 && query.Status != model.StatusCollecting && query.MaxDuration == 0 && !query.SlowestFirst
}

// addCandidate adds a trace if match has the sort key of its last readable page with the terms of the query.
func (s *Searcher) addCandidate(ctx context.Context, match candidate, locations []index.Location) error {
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
func (s *Searcher) findLastRow(trace *pagereader.Trace) *model.TraceHeader {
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
func (s *Searcher) addTrace(trace *pagereader.Trace, row *model.TraceHeader) error {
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
func (s *Searcher) addFoundTraces(ctx context.Context) error {
	found, traces := s.found, make([][]model.Revision, len(s.found))
	for rank := range found {
		traces[rank] = found[rank].revisions
	}
	s.found = nil
	if err := s.shard.JudgeTraces(ctx, min(s.endPosition, s.reader.State.EndPosition), traces); err != nil {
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
func (s *Searcher) addLostTrace(match candidate, header model.TraceHeader) {
	header.AcceptedAtUnixMicro, header.Terms = match.cursor.AcceptedAtUnixMicro, slices.Clone(s.query.Terms)
	if s.query.GetCursor(&header) == match.cursor {
		header.Terms = s.selectTerms(header.Terms)
		s.addIfMatching(&header)
	}
}

// addIfMatching checks what the table cannot: the status and the gap follow from more than the row.
func (s *Searcher) addIfMatching(header *model.TraceHeader) {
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
