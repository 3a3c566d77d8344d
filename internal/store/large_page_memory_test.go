package store

import (
	"bytes"
	"crypto/rand"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const largePageBytes = 48 << 20

// storeLargePage commits one segment with a small trace, a trace of largePageBytes with two revisions, and another small trace.
func storeLargePage(t *testing.T, config Config) (*historyCluster, []segment.Page) {
	config.MemoryLimitBytes = 128 << 20
	cluster := &historyCluster{startCluster(t, config, useSmallBlobs), new(int64), map[string]bool{}}
	var revisions []model.Revision
	for range 2 {
		revision := cluster.buildRevision(historyTraceID, revisions, "large", "", true)
		revision.Shared = bytes.Repeat([]byte("shared"), 20)
		for index := range largePageBytes / 2 >> 20 {
			blocks := make([]byte, 1<<20)
			_, _ = rand.Read(blocks) // It never fails.
			revision.Data = append(revision.Data, model.HostData{HostIndex: uint32(index), Blocks: blocks})
		}
		revisions = append(revisions, revision)
	}
	pages := []segment.Page{
		{Revision: cluster.buildRevision(model.TraceID{2}, nil, "secret", "", true)},
		{Revision: revisions[1], Earlier: revisions[:1]},
		{Revision: cluster.buildRevision(model.TraceID{3}, nil, "small", "", true)},
	}
	var builder segment.Builder
	for index := range pages {
		builder.AddPage(&pages[index])
	}
	require.NoError(t, cluster.getLeaderShard().commitImport(cluster.term, &builder, catalog.PackID{}))
	builder.Reset()
	cluster.waitForEqualPackFiles()
	return cluster, pages
}

// requireNoLargeAllocation fails if run allocates an object of half of largePageBytes. The heap profile records every object of that size.
func requireNoLargeAllocation(t *testing.T, run func()) {
	countLargeAllocations := func() (count int64) {
		for range 3 { // The profile lags by up to two collections.
			runtime.GC()
		}
		recordCount, _ := runtime.MemProfile(nil, true)
		records := make([]runtime.MemProfileRecord, 2*recordCount+100)
		recordCount, isComplete := runtime.MemProfile(records, true)
		require.True(t, isComplete)
		for _, record := range records[:recordCount] {
			if record.AllocObjects > 0 && record.AllocBytes/record.AllocObjects >= largePageBytes/2 {
				count += record.AllocObjects
			}
		}
		return count
	}
	expected := countLargeAllocations()
	run()
	require.Equal(t, expected, countLargeAllocations(), "count of large allocations")
}

// The test is not parallel, because it measures the heap.
func TestBackupStreamsALargePage(t *testing.T) {
	for name, config := range map[string]Config{"replicated": {}, "erasure-coded": oneParity} {
		t.Run(name, func(t *testing.T) {
			cluster, pages := storeLargePage(t, config)
			shard := cluster.getLeaderShard()
			require.NoError(t, shard.Delete(t.Context(), []model.TraceID{{2}}))
			pack := shard.getCatalog().ListPacks()[0]
			selected := BackupRange{Pack: pack.ID, Extent: catalog.Extent{End: pack.Length}}
			output := bytes.NewBuffer(make([]byte, 0, largePageBytes+1<<20))
			var chunk BackupChunk
			requireNoLargeAllocation(t, func() {
				var err error
				chunk, err = shard.StreamBackupChunk(t.Context(), selected)
				require.NoError(t, err)
				require.Positive(t, chunk.StreamBytes)
				require.NoError(t, chunk.WriteStream(output))
			})
			require.Equal(t, []int64{pack.Length, int64(output.Len())}, []int64{chunk.End, chunk.StreamBytes})
			actual, err := segment.DecodePages(output.Bytes())
			require.NoError(t, err)
			require.True(t, bytes.Equal(segment.EncodePages(pages[1:], false), segment.EncodePages(actual, false)))

			require.NoError(t, shard.Delete(t.Context(), []model.TraceID{historyTraceID}))
			_, err = shard.Purge(t.Context())
			require.NoError(t, err)
			require.ErrorIs(t, chunk.WriteStream(output), errPageRemoved)
		})
	}
}

// The test is not parallel, because it measures the heap.
func TestPurgeAndRepairStreamALargePack(t *testing.T) {
	cluster, _ := storeLargePage(t, Config{})
	shard := cluster.getLeaderShard()
	requireNoLargeAllocation(t, func() {
		require.NoError(t, shard.Delete(t.Context(), []model.TraceID{{2}}))
		_, err := shard.Purge(t.Context())
		require.NoError(t, err)
	})
	requireNoLargeAllocation(t, func() {
		cluster.replicas[2].restartEmpty()
		testutil.WaitUntil(t, "the replica holds the pack", cluster.replicas[2].shard.HoldsAllSegments)
	})
	cluster.waitForEqualPackFiles()
	content, err := os.ReadFile(cluster.replicas[2].listFiles("packs/*.pack")[0])
	require.NoError(t, err)
	require.False(t, bytes.Contains(content, []byte("secret")))
	pages, err := segment.DecodePages(content)
	require.NoError(t, err)
	require.Len(t, pages, 2)
}
