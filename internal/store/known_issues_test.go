package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestExpiryKeepsAPendingTraceWhileTheIndexIsStalled(t *testing.T) {
	isControl, cluster := testutil.StartKnownIssue(t), startHistoryCluster(t, new(int64))
	state, shard := cluster.storeSealedSpan("a"), cluster.getLeaderShard()
	cluster.setPendingTrigger(historyTraceID, model.Trigger{Name: "pending"})
	shard.stopTasks()
	shard.index.Close()
	if !isControl {
		shard.indexer.failure.Store(&indexFailure{startTime: time.Now().Add(-time.Minute), cause: checksum.ErrCorrupt})
	}
	require.Zero(t, shard.limitExpiry(state, state.EndPosition), testutil.KnownIssue)
}

// Such a pack expires an hour early once the third voter has returned.
func TestLeaderWithSlowClockWritesTheTimeOfTheMajorityWhileAVoterIsDown(t *testing.T) {
	isControl, cluster := testutil.StartKnownIssue(t), startHistoryCluster(t, new(int64))
	shard := cluster.getLeaderShard()
	if !isControl {
		cluster.replicas[2].stop()
	}
	isAhead := false
	for attempt := 0; attempt < 5 && !isAhead; attempt++ { // The shard's own periodic comparison can replace this one.
		shard.compareClocks(time.Now().Add(-time.Hour)) // The other clocks are an hour ahead of this one.
		cluster.storeSpan(historyTraceID, "a", "", true)
		isAhead = time.Until(shard.GetLastWriteTime()) > time.Hour-time.Minute
	}
	require.True(t, isAhead, testutil.KnownIssue)
}

func TestSearchFindsASplitHistoryThatWasCopiedIntoOnePage(t *testing.T) {
	isControl := testutil.StartKnownIssue(t)
	cluster := &historyCluster{startCluster(t, Config{}, useSmallBlobs), new(int64), map[string]bool{}}
	first, second := cluster.buildRevision(historyTraceID, nil, "a", "", true), cluster.buildRevision(historyTraceID, nil, "b", "", true)
	third := cluster.buildRevision(historyTraceID, []model.Revision{second}, "c", "", true)
	if isControl {
		for _, revision := range []model.Revision{first, second, third} {
			cluster.storeSegments(1, revision)
		}
	} else { // The page that an earlier release wrote for a third trigger is all that has not expired.
		var builder segment.Builder
		builder.AddPage(&segment.Page{Revision: third, Earlier: []model.Revision{first, second}})
		require.NoError(t, cluster.getLeaderShard().commitImport(cluster.term, &builder, catalog.PackID{}))
	}
	for _, replica := range cluster.replicas {
		replica.stop()
	}
	cluster.electLeader(0)
	for _, replica := range cluster.replicas { // The leader of an earlier release records no check.
		require.NoError(t, os.RemoveAll(filepath.Join(replica.directory, checkedPackFileName)))
		replica.start()
	}
	require.Equal(t, "complete [a b c] []", cluster.describeHistory(historyTraceID))
	query := model.Query{Terms: model.AppendTerm(model.AppendTerm(nil, model.TermService, "a"), model.TermService, "c")}
	require.Eventually(t, func() bool {
		headers, err := cluster.getLeaderShard().Search(t.Context(), query)
		return err == nil && len(headers) == 1
	}, 15*time.Second, 100*time.Millisecond, testutil.KnownIssue)
}
