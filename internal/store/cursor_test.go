package store

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

type recordingSink struct {
	pending, delivered [][]model.Revision
	flushErr           error
}

func (s *recordingSink) AddTrace(_ context.Context, revisions []model.Revision) error {
	s.pending = append(s.pending, revisions)
	return nil
}

func (s *recordingSink) Flush(context.Context) error {
	if s.flushErr == nil {
		s.delivered = append(s.delivered, s.pending...)
	}
	s.pending = nil
	return s.flushErr
}

func testExportResumesAfterFailover(t *testing.T, fixture backendFixture) {
	fixture.config.Retention, fixture.config.RetainUnexported = 50*time.Millisecond, true
	cluster, generator := startCluster(t, fixture.config, useSmallLimits), newTraceGenerator(maxExportBatchBytes/150)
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

	sink := &recordingSink{flushErr: errors.New("outage")}
	if _, err := cluster.getLeaderShard().ExportBatch(t.Context(), sink); !errors.Is(err, sink.flushErr) {
		t.Fatalf("export returned %v, expected the error of the sink", err)
	}
	testutil.WaitUntil(t, "all packs are sealed", func() bool { return cluster.getLeaderShard().getCatalog().Open.Length == 0 })
	time.Sleep(4 * fixture.config.Retention)
	sink.flushErr = nil
	batchCount := 0
	for hasMore := true; hasMore; batchCount++ {
		cluster.electLeader((batchCount + 1) % 3)
		var err error
		hasMore, err = cluster.getLeaderShard().ExportBatch(t.Context(), sink)
		require.NoError(t, err)
	}
	if batchCount != 2 || !reflect.DeepEqual(sink.delivered, expected) {
		t.Errorf("%d batches delivered %d traces that differ from the %d expected in 2 batches", batchCount, len(sink.delivered), len(expected))
	}
	fixture.waitForCatalogSize(cluster, 0)
}
