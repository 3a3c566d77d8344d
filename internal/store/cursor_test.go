package store

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func testExportResumesAfterFailover(t *testing.T, fixture backendFixture) {
	fixture.config.Retention, fixture.config.RetainUnexported = 50*time.Millisecond, true
	cluster, generator := startCluster(t, fixture.config, useSmallLimits), newTraceGenerator(exportLookupBytes/75)
	stored := generator.generateTraces(30)
	stored = append(stored, generator.reviseTraces(stored)...)
	cluster.storeSegments(5, stored...)
	var expected [][]model.Revision
	histories := make(map[model.TraceID][]model.Revision)
	for _, revision := range stored {
		id := revision.Header.TraceID
		if histories[id] = append(histories[id], revision); revision.Header.Status != model.StatusCollecting {
			expected = append(expected, slices.Clone(histories[id]))
		}
	}

	testutil.WaitUntil(t, "all packs are sealed", func() bool { return cluster.getLeaderShard().getCatalog().Open.Length == 0 })
	time.Sleep(4 * fixture.config.Retention)
	var actual [][]model.Revision
	for segmentIndex := 0; cluster.getLeaderShard().GetExportPosition() < cluster.getLeaderShard().getCatalog().EndPosition; segmentIndex++ {
		cluster.electLeader((segmentIndex + 1) % 3)
		leader := cluster.getLeaderShard()
		position, err := leader.visitSegment(t.Context(), leader.GetExportPosition(), func(trace FinishedTrace) error {
			actual = append(actual, trace.Revisions)
			return nil
		})
		require.NoError(t, err)
		require.Greater(t, position, leader.GetExportPosition())
		require.NoError(t, leader.CommitExportPosition(t.Context(), position))
	}
	require.True(t, reflect.DeepEqual(expected, actual), "the %d exported traces differ from the %d expected", len(actual), len(expected))
	fixture.waitForCatalogSize(cluster, 0)
}

// visitSegment visits the finished traces of the segment at position, and returns its end.
func (s *Shard) visitSegment(ctx context.Context, position int64, visit func(FinishedTrace) error) (int64, error) {
	ids, positions, err := s.ListFinished(ctx, position)
	if err != nil {
		return position, err
	}
	return positions.End, s.ReadFinished(ctx, ids, positions, manifest.MaxTime, visit)
}
