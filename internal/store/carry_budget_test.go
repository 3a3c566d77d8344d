package store

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

const carriedDataBytes = 100_000

// startClusterWithLargeTrace is startClusterWithOldRevision for a revision of carriedDataBytes.
func startClusterWithLargeTrace(t *testing.T, memoryLimitBytes int64) (*historyCluster, model.Revision) {
	cluster := &historyCluster{startCluster(t, Config{MemoryLimitBytes: memoryLimitBytes}, useSmallBlobs), new(int64), map[string]bool{}}
	first := cluster.buildRevision(historyTraceID, nil, "a", "", true)
	first.Data[0].Blocks = make([]byte, carriedDataBytes)
	_, _ = rand.Read(first.Data[0].Blocks) // It never fails.
	cluster.storeOldRevision(first)
	return cluster, first
}

func TestRepeatedTriggerCopiesATraceUpToASixteenthOfTheMemoryLimit(t *testing.T) {
	t.Parallel()
	for factor, isCopied := range map[int64]bool{17: true, 15: false} {
		t.Run(fmt.Sprint("factor=", factor), func(t *testing.T) {
			t.Parallel()
			cluster, first := startClusterWithLargeTrace(t, factor*carriedDataBytes)
			cluster.addPendingTrigger([]model.Revision{first})
			cluster.storeSegments(1, cluster.buildRevision(historyTraceID, []model.Revision{first}, "b", "", true))
			cluster.expireOldPacks()
			require.Equal(t, isCopied, cluster.getLeaderShard().getCatalog().StartPosition > 0, "the first pack has expired")
			require.ElementsMatch(t, []string{string(first.Data[0].Blocks), "b"}, listSpanNames(cluster.readRevisions(historyTraceID)))
		})
	}
}

// The size cap can expire the retained pack of a split trace that was too large to copy, and keep that of its second history.
func TestSplitTraceIsIncompleteAfterItsFirstHistoryHasExpired(t *testing.T) {
	t.Parallel()
	for _, secondRevisionCount := range []int{1, 3} {
		t.Run(fmt.Sprint("second_revision_count=", secondRevisionCount), func(t *testing.T) {
			t.Parallel()
			cluster, first := startClusterWithOldRevision(t, Config{MemoryLimitBytes: 100})
			shard := cluster.getLeaderShard()
			cluster.storeSegments(1, cluster.buildRevision(historyTraceID, []model.Revision{first}, "a", "", true))
			var second []model.Revision
			for range secondRevisionCount {
				second = append(second, cluster.buildRevision(historyTraceID, second, "b", "", true))
			}
			cluster.storeSegments(len(second), second...)
			require.NoError(t, shard.mergeIfSplit(cluster.term, historyTraceID))
			require.Regexp(t, `^complete \[a.* b\]`, cluster.describeHistory(historyTraceID))
			cluster.commit(catalog.EncodeExpire(shard.getCatalog().Sealed[0].GetEndPosition()))
			require.Regexp(t, `^incomplete \[b`, cluster.describeHistory(historyTraceID))
		})
	}
}
