package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/tablesearch"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

// Search returns the latest header of each trace whose latest revision matches, in the order of model.Query.After.
func (s *Shard) Search(ctx context.Context, query model.Query) ([]model.TraceHeader, error) {
	return s.runSearch(ctx, tablesearch.Request{Query: query, SelectTerms: slices.Clip[model.Terms]})
}

// SearchWithin is Search with the processors and the memory of limits. Its headers have only the terms of selectSummaryTerms.
// Unless pending is nil, it supplies the status that the query selects and that the headers have.
func (s *Shard) SearchWithin(ctx context.Context, query model.Query, limits *budget.Budget, pending tablesearch.PendingTraces) ([]model.TraceHeader, error) {
	return s.runSearch(ctx, tablesearch.Request{Query: query, Limits: limits, Pending: pending, SelectTerms: selectSummaryTerms})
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

func (s *Shard) runSearch(ctx context.Context, request tablesearch.Request) (headers []model.TraceHeader, err error) {
	err = s.readIndexed(ctx, func(state *catalog.Catalog) (err error) {
		reader := pagereader.Reader{Packs: s.backend.NewReader(), State: state}
		defer reader.Packs.Close()
		headers, err = s.newSearcher(request, reader).FindTraces(ctx)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("search shard %s: %w", s.label, err)
	}
	return headers, nil
}

func (s *Shard) newSearcher(request tablesearch.Request, reader pagereader.Reader) *tablesearch.Searcher {
	searched := tablesearch.Shard{
		Number: s.number, Index: s.index, Summaries: &s.summaries, Coverage: s.GetCoverage(), HasRemotePacks: s.backend.GetReadConcurrency() > 1,
		GetTraceState: func(id model.TraceID) status.State { return s.node.coordinator.GetTraceState(s.number, id) }, JudgeTraces: s.judgeTraces,
	}
	if spans := s.spanIndex.Load(); spans != nil {
		searched.SelectPacks = (*spans).SelectPacks
	}
	return tablesearch.NewSearcher(searched, request, reader)
}
