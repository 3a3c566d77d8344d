package store

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// countingBackend counts the readers, each of which makes at least one request to S3.
type countingBackend struct {
	backend
	readerCount int
}

func (b *countingBackend) NewReader() segment.PackReader {
	b.readerCount++
	return b.backend.NewReader()
}

func TestSmallRangesOfALargePageShareTheirReads(t *testing.T) {
	t.Parallel()
	const rangeCount, rangeBytes = 500, 20_000
	cluster := &historyCluster{startCluster(t, Config{DisableErasureCoding: true}, useSmallBlobs), new(int64), map[string]bool{}}
	stored := cluster.buildRevision(historyTraceID, nil, "a", "", true)
	for index := range rangeCount {
		stored.Data = append(stored.Data, model.HostData{Blocks: make([]byte, rangeBytes)})
		_, _ = rand.Read(stored.Data[index+1].Blocks) // It never fails.
	}
	cluster.storeSegments(1, stored)
	cluster.waitForEqualPackFiles()
	shard := cluster.getLeaderShard()
	revisions, err := shard.LookupLazily(t.Context(), historyTraceID)
	require.NoError(t, err)
	require.Equal(t, len(stored.Data), len(revisions[0].Data))
	shard.stopTasks()
	counter := &countingBackend{backend: shard.backend}
	shard.backend = counter
	requireStoredBlocks := func() {
		for index, data := range revisions[0].Data {
			blocks, err := data.LoadBlocks()
			require.NoError(t, err)
			require.True(t, bytes.Equal(stored.Data[index].Blocks, blocks), "range %d", index)
		}
	}
	requireStoredBlocks()
	require.Less(t, counter.readerCount, rangeCount/20)

	corruptFile(t, cluster.replicas[0].listFiles("packs/*.pack")[0], 0.5)
	requireStoredBlocks()
}
