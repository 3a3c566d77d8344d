package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestSearchFindsASplitHistoryThatWasCopiedIntoOnePage(t *testing.T) {
	t.Parallel()
	cluster := startHistoryCluster(t, new(int64))
	first, second := cluster.buildRevision(historyTraceID, nil, "a", "", true), cluster.buildRevision(historyTraceID, nil, "b", "", true)
	third := cluster.buildRevision(historyTraceID, []model.Revision{second}, "c", "", true)
	// The page that an earlier release wrote for a third trigger is all that has not expired.
	var builder segment.Builder
	builder.AddPage(&segment.Page{Revision: third, Earlier: []model.Revision{first, second}})
	require.NoError(t, cluster.getLeaderShard().commitImport(cluster.term, &builder, catalog.PackID{}))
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
	testutil.WaitUntil(t, "a search by the terms of both histories finds the trace", func() bool {
		headers, err := cluster.getLeaderShard().Search(t.Context(), query)
		return err == nil && len(headers) == 1
	})
}
