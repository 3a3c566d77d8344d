package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

func TestPartOfAnotherHistoryIsSkipped(t *testing.T) {
	t.Parallel()
	cluster, stored := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(100).generateTraces(1)[0]
	stored.Data = nil
	part := stored
	stored.Header.Status, stored.Manifest = model.StatusComplete, (&manifest.Manifest{Status: model.StatusComplete}).Append(nil)
	part.Header.Status, part.Manifest = model.StatusCollecting, (&manifest.Manifest{Status: model.StatusCollecting}).Append(nil)
	part.Header.AcceptedAtUnixMicro--
	cluster.storeSegments(1, stored)
	result, err := cluster.getLeaderShard().Import(t.Context(), []segment.Page{{Revision: part}}, ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, ImportResult{DamagedIDs: []model.TraceID{stored.Header.TraceID}}, result)
}
