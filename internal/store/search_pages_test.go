package store

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
)

func TestSearchedTracesHaveTheSortKeyOfTheirSnapshotAndTheCurrentStatus(t *testing.T) {
	cluster, generator := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10)
	first, shard := generator.generateTraces(20), cluster.getLeaderShard()
	cluster.storeSegments(20, first...)
	endPosition, ids := shard.GetEndPosition(), listTraceIDs(first)
	var later []model.Revision
	for _, revision := range first {
		later = append(later, generator.generateNextRevision(revision.Header))
	}
	cluster.storeSegments(20, later...)
	current, err := shard.ReadSearchedTraces(t.Context(), ids, math.MaxInt64, false)
	require.NoError(t, err)
	snapshots, err := shard.ReadSearchedTraces(t.Context(), ids, endPosition, true)
	require.NoError(t, err)
	require.Len(t, snapshots, len(ids))
	for rank, revisions := range snapshots {
		header := &revisions[len(revisions)-1].Header
		require.Equal(t, first[rank].Header.GetDuration(), header.GetDuration())
		require.Equal(t, current[rank][1].Header.Status, header.Status)
		require.Equal(t, first[rank].Data, revisions[0].Data)
		require.Nil(t, revisions[len(revisions)-1].Data)
	}
}

func testReadPagesReturnsEveryPageWithItsPredecessor(t *testing.T, fixture backendFixture) {
	cluster := startCluster(t, fixture.config, func(*Node) {})
	small, large := newTraceGenerator(5000), newTraceGenerator(SearchReadBytes/hostsPerTrace)
	expected := small.generateTraces(10)
	expected = append(expected, large.generateNextRevision(expected[3].Header), small.generateNextRevision(expected[4].Header))
	cluster.storeSegments(4, expected...)
	shard, count, lazyCount := cluster.getLeaderShard(), 0, 0
	for _, pack := range shard.GetCatalog().ListPacks() {
		rows, err := shard.ListPages(t.Context(), pack)
		require.NoError(t, err)
		for len(rows) > 0 {
			pages, err := shard.ReadPages(t.Context(), pack, rows)
			require.NoError(t, err)
			for _, page := range pages {
				require.Len(t, page.Revisions, 1)
				require.Equal(t, expected[count].Header.Revision > 1, page.Predecessor != nil)
				require.Len(t, page.Revisions[0].Data, len(expected[count].Data))
				for index, data := range page.Revisions[0].Data {
					if data.LoadBlocks != nil {
						data.Blocks, err = data.LoadBlocks()
						require.NoError(t, err)
						lazyCount++
					}
					require.True(t, string(expected[count].Data[index].Blocks) == string(data.Blocks), "span data of page %d", count)
				}
				count++
			}
			rows = rows[len(pages):]
		}
	}
	require.Equal(t, len(expected), count)
	require.Positive(t, lazyCount)
}

func TestRemotePagesOfASegmentShareOneOfSeveralConcurrentRequests(t *testing.T) {
	const segmentCount = 4
	cluster := startCluster(t, Config{DisableErasureCoding: true}, func(*Node) {})
	cluster.storeSegments(10, newTraceGenerator(10).generateTraces(10*segmentCount)...)
	shard := cluster.getLeaderShard()
	state := shard.GetCatalog()
	rows, err := shard.ListPages(t.Context(), state.Open)
	require.NoError(t, err)
	var locations []index.Location
	for _, row := range rows {
		locations = append(locations, locateRow(state.Open, row))
	}
	remote := &barrierPackReader{PackReader: shard.backend.NewReader(), concurrency: segmentCount, released: make(chan struct{})}
	packs := &prefetchingReader{PackReader: remote, concurrency: segmentCount}
	defer packs.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	packs.prefetch(ctx, state, locations)
	traces, err := shard.readFirstPages(ctx, &pagereader.Reader{Packs: packs, State: state, WithData: true}, state.Open, rows)
	require.NoError(t, err)
	require.Len(t, traces, 10*segmentCount)
	require.EqualValues(t, segmentCount, remote.readCount.Load())
}
