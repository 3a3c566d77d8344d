package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

func TestSizeLimitOfAMergeOmitsReplacedPages(t *testing.T) {
	t.Parallel()
	const mergeCount = 6
	cluster, first := startClusterWithLargeTrace(t, 8*carriedDataBytes)
	expected := listSpanNames([]model.Revision{first})
	for range mergeCount {
		other := cluster.buildRevision(historyTraceID, nil, string(rune('a'+len(expected))), "", true)
		result, err := cluster.getLeaderShard().Import(t.Context(), []segment.Page{{Revision: other}}, ImportOptions{IsRepair: true})
		require.NoError(t, err)
		require.Equal(t, ImportResult{RepairedCount: 1}, result)
		expected = append(expected, listSpanNames([]model.Revision{other})...)
	}
	require.ElementsMatch(t, expected, listSpanNames(cluster.readRevisions(historyTraceID)))
}

func TestSizeLimitOfACopyOmitsReplacedPages(t *testing.T) {
	t.Parallel()
	cluster, first := startClusterWithLargeTrace(t, 20*carriedDataBytes)
	stored := []model.Revision{first, cluster.buildRevision(historyTraceID, []model.Revision{first}, "b", "", true)}
	cluster.addPendingTrigger(stored)
	cluster.storeOldRevision(stored[1]) // Its page has a copy of the first revision.
	cluster.storeSegments(1, cluster.buildRevision(historyTraceID, stored, "c", "", true))
	require.Zero(t, cluster.builder.GetEncoded().Commit.RetainedPack, "the trace is copied")
	cluster.expireOldPacks()
	require.ElementsMatch(t, []string{string(first.Data[0].Blocks), "b", "c"}, listSpanNames(cluster.readRevisions(historyTraceID)))
}

func TestReadDoesNotReserveReplacedPages(t *testing.T) {
	t.Parallel()
	const copyCount = 30
	cluster, first := startClusterWithLargeTrace(t, 0)
	shard, stored := cluster.getLeaderShard(), []model.Revision{first}
	for range copyCount {
		next := cluster.buildRevision(historyTraceID, stored, "b", "", true)
		var builder segment.Builder
		builder.AddPage(&segment.Page{Revision: next, Earlier: stored})
		require.NoError(t, shard.commitImport(cluster.term, &builder, catalog.PackID{}))
		stored = append(stored, next)
	}
	traces, err := shard.LookupUpTo(t.Context(), []model.TraceID{historyTraceID}, 6*carriedDataBytes)
	require.NoError(t, err)
	require.Equal(t, listSpanNames(stored), listSpanNames(traces[0]))
}
