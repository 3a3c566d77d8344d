package store

import (
	"bytes"
	"crypto/rand"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the heap.
func TestLargePageIsLoadedInRanges(t *testing.T) {
	const revisionCount, rangeCount, rangeBytes = 3, 6, 1 << 20
	for name, config := range map[string]Config{"replicated": {}, "erasure-coded": oneParity} {
		t.Run(name, func(t *testing.T) {
			cluster := &historyCluster{startCluster(t, config, useSmallBlobs), new(int64), map[string]bool{}}
			var stored []model.Revision
			for range revisionCount {
				revision := cluster.buildRevision(historyTraceID, stored, "a", "", true)
				for index := range rangeCount {
					revision.Data = append(revision.Data, model.HostData{HostIndex: uint32(index), Blocks: make([]byte, rangeBytes)})
					_, _ = rand.Read(revision.Data[index+1].Blocks) // It never fails.
				}
				stored = append(stored, revision)
			}
			shard := cluster.getLeaderShard()
			var builder segment.Builder
			builder.AddPage(&segment.Page{Revision: stored[revisionCount-1], Earlier: stored[:revisionCount-1]})
			require.NoError(t, shard.commitImport(cluster.term, &builder, catalog.PackID{}))
			builder.Reset()
			cluster.waitForEqualPackFiles()
			lookUp := func() []model.Revision {
				revisions, err := shard.LookupLazily(t.Context(), historyTraceID)
				require.NoError(t, err)
				return revisions
			}
			requireStoredBlocks := func(revisions []model.Revision) {
				require.Equal(t, revisionCount, len(revisions))
				for revisionIndex, revision := range stored {
					require.Equal(t, len(revision.Data), len(revisions[revisionIndex].Data))
					for index, actual := range revisions[revisionIndex].Data {
						blocks, err := actual.LoadBlocks()
						require.NoError(t, err)
						require.Equal(t, revision.Data[index].HostIndex, actual.HostIndex)
						require.True(t, bytes.Equal(revision.Data[index].Blocks, blocks), "revision %d, range %d", revisionIndex, index)
					}
				}
			}
			requireBoundedLookup := func() []model.Revision {
				initialBytes := measureLiveBytes()
				revisions := lookUp()
				requireStoredBlocks(revisions)
				require.Less(t, measureLiveBytes()-initialBytes, int64(revisionCount*rangeCount*rangeBytes/2))
				return revisions
			}
			located := requireBoundedLookup()

			damagedFiles, stopped := cluster.replicas[0].listFiles("packs/*.pack"), cluster.replicas[1]
			if blobs := shard.getCatalog().ListBlobs(); len(blobs) > 0 {
				damagedFiles = []string{cluster.getFragmentPath(blobs[0], 0)}
				if stopped = cluster.findHolder(blobs[0], 0); stopped == cluster.replicas[0] {
					stopped = cluster.findHolder(blobs[0], 1)
				}
			}
			stopped.stop()
			requireBoundedLookup()
			stopped.start()
			cluster.waitForConnections()

			corruptFile(t, damagedFiles[0], 0.5)
			requireStoredBlocks(located)
			requireStoredBlocks(lookUp())
		})
	}
}
