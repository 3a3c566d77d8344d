package store

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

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
