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
