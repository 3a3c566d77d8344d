package store

import (
	"context"
	"crypto/rand"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/backup"
)

// limitedCluster refuses a segment above 8 MiB.
type limitedCluster struct{ *historyCluster }

func (c limitedCluster) RestoreSegment(ctx context.Context, data []byte) (client.RestoreResult, error) {
	if len(data) > 8<<20 {
		return client.RestoreResult{}, &client.Error{StatusCode: http.StatusRequestEntityTooLarge, Message: "too large"}
	}
	return c.historyCluster.RestoreSegment(ctx, data)
}

func TestRestoreContinuesAfterATraceThatIsTooLarge(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	large := source.buildRevision(historyTraceID, nil, "large", "", true)
	large.Data[0].Blocks = make([]byte, 9<<20)
	_, _ = rand.Read(large.Data[0].Blocks) // It never fails.
	source.storeSpan(model.TraceID{2}, "before", "", true)
	source.storeSegments(1, large)
	source.storeSpan(model.TraceID{3}, "after", "", true)
	result, err := backup.Restore(t.Context(), limitedCluster{target}, source.createBackup(), new(backup.Progress))
	require.ErrorContains(t, err, "trace "+historyTraceID.String()+" was not restored")
	require.Equal(t, 2, result.AddedTraces)
	require.Equal(t, "complete [after] []", target.describeHistory(model.TraceID{3}))
}

func TestRestoreStoresNoPartOfATraceWithARefusedRevision(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	var revisions []model.Revision
	for index, dataBytes := range []int{3 << 20, 9 << 20, 1} {
		revision := source.buildRevision(historyTraceID, revisions, "large", "", index == 2)
		revision.Data[0].Blocks = make([]byte, dataBytes)
		source.storeSegments(1, revision)
		revisions = append(revisions, revision)
	}
	directory := source.createBackup()
	result, err := backup.Restore(t.Context(), limitedCluster{target}, directory, new(backup.Progress))
	require.ErrorContains(t, err, "trace "+historyTraceID.String()+" was not restored")
	require.Zero(t, result.AddedTraces)
	require.Zero(t, target.getLeaderShard().getCatalog().EndPosition)

	result, err = backup.Restore(t.Context(), target, directory, new(backup.Progress))
	require.NoError(t, err)
	require.Equal(t, 1, result.AddedTraces)
	require.Len(t, target.readRevisions(historyTraceID), len(revisions))
	found, err := target.getLeaderShard().listPackRows(target.getLeaderShard().getCatalog(), target.getLeaderShard().getCatalog().Open)
	require.NoError(t, err)
	for _, row := range found {
		require.Equal(t, historyTraceID, row.TraceID, "the size probe is not stored")
	}
}
