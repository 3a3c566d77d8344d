package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestIdleShardWritesALargeIndexToDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{MemoryLimitBytes: 10 << 20}, func(node *Node) {
		useSmallLimits(node)
		node.packBytes = defaultPackBytes
	})
	stored, shard := newTraceGenerator(10).generateTraces(2), cluster.getLeaderShard()
	cluster.storeSegments(1, stored[0])
	cluster.requireStored(stored[:1])
	require.NoError(t, shard.limitIndexMemory())
	require.Empty(t, shard.getCatalog().Sealed)

	for number := range 20_000 {
		stored[1].Header.Terms = append(stored[1].Header.Terms, makePaymentTerm(number)...)
	}
	cluster.storeSegments(1, stored[1])
	for _, replica := range cluster.replicas {
		testutil.WaitUntil(t, "the whole index is in files", func() bool {
			_, flushedPosition := replica.shard.index.GetPositions()
			return flushedPosition == shard.GetEndPosition()
		})
		requireSearch(t, replica.shard, stored, model.Query{Terms: makePaymentTerm(19_999)})
	}
}
