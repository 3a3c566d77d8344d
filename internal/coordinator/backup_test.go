package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/test/inprocess"
)

func readBackupPages(t *testing.T, node *coordinator.Node) (clusterID string, pages []segment.Page) {
	clusterID, logs, err := node.ListBackupPacks(t.Context())
	require.NoError(t, err)
	for shard, log := range logs {
		for _, pack := range log.Packs {
			for start := int64(0); start < pack.Length; {
				chunk, err := node.ReadBackupChunk(t.Context(), shard, store.BackupRange{Pack: pack.ID, Extent: catalog.Extent{Start: start, End: pack.Length}})
				require.NoError(t, err)
				require.Greater(t, chunk.End, start)
				if start = chunk.End; len(chunk.Segment) > 0 {
					decoded, err := segment.DecodePages(chunk.Segment)
					require.NoError(t, err)
					pages = append(pages, decoded...)
				}
			}
		}
	}
	_, err = node.ReadBackupChunk(t.Context(), len(logs), store.BackupRange{})
	require.ErrorIs(t, err, peerrpc.ErrInvalidRequest)
	return clusterID, pages
}

func TestEveryNodeImportsABackupThatLacksThePurgedTraces(t *testing.T) {
	t.Parallel()
	const purgedNumber = 3
	source, target := inprocess.StartCluster(t, 1), inprocess.StartCluster(t, 3)
	host := source.AddHost("checkout")
	for traceNumber := 1; traceNumber <= purgedNumber; traceNumber++ {
		host.ExportSpan(inprocess.NewSpan(traceNumber, "root", 1, 0))
		host.SubmitTrigger(traceNumber)
		source.WaitForTrace(traceNumber, "complete [root] []")
	}
	require.NoError(t, source.Nodes[0].DeleteTraces(t.Context(), []model.TraceID{otlptest.NewTraceID(purgedNumber)}))
	silentNodes, err := source.Nodes[0].PurgeDeletedTraces(t.Context())
	require.NoError(t, err)
	require.Empty(t, silentNodes)

	clusterID, pages := readBackupPages(t, source.Nodes[0])
	for index, node := range target.Nodes {
		var result store.ImportResult
		testutil.WaitForSuccess(t, func() (err error) { // A leader may move to balance the new cluster.
			result, err = node.ImportPages(t.Context(), pages, clusterID, store.ImportOptions{})
			return err
		})
		if index > 0 {
			require.Zero(t, result.AddedCount, "a repeated import through node %d", index)
		}
		target.WaitForTrace(1, "complete [root] []")
		target.WaitForTrace(2, "complete [root] []")
		target.WaitForTrace(purgedNumber, "unfinished")
	}
}
