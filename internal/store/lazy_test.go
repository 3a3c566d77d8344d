package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func testLargeTraceIsExportedPageByPage(t *testing.T, fixture backendFixture) {
	cluster, generator := startCluster(t, fixture.config, useSmallLimits), newTraceGenerator(exportLookupBytes/10/hostsPerTrace)
	stored := generator.generateTraces(1)
	for index := range 11 {
		stored[index].Header.Status = model.StatusCollecting
		stored = append(stored, generator.generateNextRevision(stored[index].Header))
	}
	stored[len(stored)-1].Header.Status = model.StatusComplete
	cluster.storeSegments(1, stored...)

	leader := cluster.getLeaderShard()
	resent, err := leader.LookupLazily(t.Context(), stored[0].Header.TraceID)
	require.NoError(t, err)
	traces := [][]model.Revision{resent}
	for position := int64(0); position < leader.getCatalog().EndPosition; {
		position, err = leader.visitSegment(t.Context(), position, func(trace FinishedTrace) error {
			traces = append(traces, trace.Revisions)
			return nil
		})
		require.NoError(t, err)
	}
	require.Equal(t, 2, len(traces))
	for _, revisions := range traces {
		require.Equal(t, len(stored), len(revisions))
		for revisionIndex, revision := range stored {
			for dataIndex, expected := range revision.Data {
				actual := revisions[revisionIndex].Data[dataIndex]
				require.Zero(t, len(actual.Blocks), "bytes of span data in memory")
				require.Equal(t, expected.HostIndex, actual.HostIndex)
				blocks, err := actual.LoadBlocks()
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected.Blocks, blocks), "revision %d, host %d", revisionIndex, dataIndex)
			}
		}
	}
}

func TestLargeErasureCodedTraceIsExportedPageByPage(t *testing.T) {
	t.Parallel()
	testLargeTraceIsExportedPageByPage(t, backendFixture{config: oneParity})
}
