package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestSlowestFirstPagesListEachTraceOnceWhileDurationsChange(t *testing.T) {
	cluster, generator := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10)
	latest, shard := generator.generateTraces(40), cluster.getLeaderShard()
	cluster.storeSegments(20, latest...)
	expected := searchReference(latest, model.Query{})
	query := model.Query{SlowestFirst: true, Limit: 7, EndPositions: []int64{shard.GetEndPosition()}}
	var actual []model.TraceHeader
	for {
		page, err := shard.Search(t.Context(), query)
		require.NoError(t, err)
		for _, found := range page { // The status is the current one, and the other fields are those of the snapshot.
			hasSameID := func(header model.TraceHeader) bool { return header.TraceID == found.TraceID }
			current := searchReference(latest, model.Query{})
			source, target := &current[slices.IndexFunc(current, hasSameID)], &expected[slices.IndexFunc(expected, hasSameID)]
			target.Status, target.ConfirmedLoss = source.Status, source.ConfirmedLoss
		}
		if actual = append(actual, page...); len(page) < query.Limit {
			break
		}
		query.After = new(query.GetCursor(&page[len(page)-1]))
		for index := range latest {
			latest[index] = generator.generateNextRevision(latest[index].Header)
		}
		cluster.storeSegments(20, latest...)
	}
	require.ElementsMatch(t, expected, actual)
}

func TestSearchResultsHoldNoAttributeTerms(t *testing.T) {
	cluster, stored := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10).generateTraces(1)
	header := &stored[0].Header
	for number := range 2000 {
		header.Terms = append(header.Terms, makePaymentTerm(number)...)
	}
	cluster.storeSegments(1, stored...)
	results, err := cluster.getLeaderShard().SearchWithin(t.Context(), model.Query{Terms: makePaymentTerm(1999)}, nil, nil)
	require.NoError(t, err)
	require.Len(t, results, 1)
	require.Less(t, cap(results[0].Terms), 1024)
	for _, kind := range []model.TermKind{model.TermService, model.TermTrigger} {
		require.Equal(t, header.Terms.ListValues(kind), results[0].Terms.ListValues(kind))
	}
}
