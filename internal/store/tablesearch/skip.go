package tablesearch

import (
	"context"
	"maps"
	"sync"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// A search with few matches would open the table of every pack. The span index rules out packs by trigger name and service, and the
// summaries of earlier searches by status, loss and duration. Neither knows what a loss has changed, so both are off while there is one.

// packsBeforeSpanIndex is the count of tables after which a search asks the span index. Most have filled their page by then.
const packsBeforeSpanIndex = 16

// summaryKey identifies the rows of a sealed pack.
type summaryKey struct {
	id                    catalog.PackID
	position, erasedBytes int64
}

func getSummaryKey(pack catalog.Pack) summaryKey {
	return summaryKey{pack.ID, pack.Position, pack.Erased.CountBytes()}
}

// SummaryCache is safe for concurrent use, and its zero value is empty.
type SummaryCache struct {
	mutex     sync.RWMutex
	summaries map[summaryKey]*table.Summary
}

// getSummary returns nil if no search has read the pack's filter column.
func (c *SummaryCache) getSummary(pack catalog.Pack) *table.Summary {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.summaries[getSummaryKey(pack)]
}

// addSummary drops the obsolete summaries once they are half of all.
func (c *SummaryCache) addSummary(state *catalog.Catalog, pack catalog.Pack, summary *table.Summary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.summaries == nil {
		c.summaries = make(map[summaryKey]*table.Summary)
	}
	if len(c.summaries) > 2*len(state.Sealed) {
		maps.DeleteFunc(c.summaries, func(key summaryKey, _ *table.Summary) bool {
			if key.position < state.StartPosition || key.position >= state.EndPosition {
				return true
			}
			current, _ := state.FindPackAt(key.position)
			return getSummaryKey(current) != key
		})
	}
	c.summaries[getSummaryKey(pack)] = summary
}

// summarizeTable keeps the summary of a table whose filter column the search needs anyway.
func (s *Searcher) summarizeTable(reader *table.Reader, pack catalog.Pack) error {
	isOpen := pack.Position == s.reader.State.Open.Position && s.reader.State.Open.Length > 0
	if isOpen || s.hasLoss || !table.ReadsFilters(s.query) || s.shard.Summaries.getSummary(pack) != nil {
		return nil
	}
	summary, err := reader.Summarize()
	if err == nil {
		s.shard.Summaries.addSummary(s.reader.State, pack, &summary)
	}
	return err
}

// MayHaveMatch reports false if the summary of pack rules out a result.
func (s *Searcher) MayHaveMatch(pack catalog.Pack) bool {
	summary := s.shard.Summaries.getSummary(pack)
	if summary == nil || s.hasLoss {
		return true
	}
	query := s.buildTableQuery()
	if s.uncertain.Overlaps(pack.Position, pack.GetEndPosition()) {
		query.Status = 0
	}
	return summary.MayMatch(&query)
}

// buildTableQuery returns the conditions on the row of a result.
func (s *Searcher) buildTableQuery() model.Query {
	query := *s.query
	if query.SlowestFirst && len(s.results) == query.Limit {
		query.MinDuration = s.results[query.Limit-1].GetDuration()
	}
	if s.hasLoss { // A lost segment or fragment changes the status of a trace, but not its row.
		if query.Status == model.StatusIncomplete {
			query.Status = 0
		}
		if query.ConfirmedLoss != nil && *query.ConfirmedLoss {
			query.ConfirmedLoss = nil
		}
	}
	return query
}

// selectPacksWithTerms removes from packs those in which the span index rules out the terms of the query.
func (s *Searcher) selectPacksWithTerms(ctx context.Context, packs []catalog.Pack) ([]catalog.Pack, error) {
	if s.shard.SelectPacks == nil || s.hasLoss || len(s.query.Terms) == 0 {
		return packs, nil
	}
	return s.shard.SelectPacks(ctx, packs, s.query.Terms)
}
