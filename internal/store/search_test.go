package store

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/tablesearch"
)

func TestRepeatedSearchSkipsTablesWithoutAMatch(t *testing.T) {
	cluster := startCluster(t, Config{PackBytes: 1}, useSmallLimits)
	stored := newTraceGenerator(10).generateTraces(40)
	cluster.storeSegments(1, stored...)
	shard := cluster.getLeaderShard()
	slowest, err := shard.Search(t.Context(), model.Query{SlowestFirst: true, Limit: 1})
	require.NoError(t, err)
	require.NotEmpty(t, shard.getCatalog().Sealed)
	for _, pack := range shard.getCatalog().Sealed {
		search := shard.newSearcher(tablesearch.Request{Query: model.Query{MinDuration: slowest[0].GetDuration() + 1}}, pagereader.Reader{State: shard.getCatalog()})
		require.False(t, search.MayHaveMatch(pack))
	}
	for _, query := range []model.Query{{MinDuration: slowest[0].GetDuration()}, {Status: model.StatusIncomplete}, {ConfirmedLoss: new(true)}} {
		actual, err := shard.Search(t.Context(), query)
		require.NoError(t, err)
		require.NotEmpty(t, actual)
		require.Equal(t, searchReference(stored, query), actual)
	}
}

func TestSlowestFirstPagesFollowTheLatestRevisions(t *testing.T) {
	cluster, generator := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10)
	stored := generator.generateTraces(300)
	stored = append(stored, generator.reviseTraces(stored)...)
	cluster.storeSegments(20, stored...)
	for _, query := range []model.Query{{}, {Status: model.StatusCollecting}, {ConfirmedLoss: new(true)}} {
		expected := searchReference(stored, query)
		slices.SortStableFunc(expected, func(a, b model.TraceHeader) int { return cmp.Compare(b.GetDuration(), a.GetDuration()) })
		var actual []model.TraceHeader
		for query.SlowestFirst, query.Limit = true, 2; ; {
			page, err := cluster.replicas[2].shard.Search(t.Context(), query)
			require.NoError(t, err)
			if actual = append(actual, page...); len(page) < query.Limit {
				break
			}
			query.After = new(query.GetCursor(&page[len(page)-1]))
		}
		require.NotEmpty(t, expected)
		require.Equal(t, expected, actual)
	}
}
