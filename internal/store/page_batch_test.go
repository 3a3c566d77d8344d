package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/s3"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

var _ pagereader.ConcurrentPackReader = (*s3.Backend)(nil)

// barrierPackReader blocks its reads until concurrency of them have started.
type barrierPackReader struct {
	segment.PackReader
	concurrency int
	readCount   atomic.Int64
	released    chan struct{}
	mutex       sync.Mutex
}

func (r *barrierPackReader) GetReadConcurrency() int { return r.concurrency }

func (r *barrierPackReader) Read(ctx context.Context, id catalog.PackID, offset int64, buffer []byte, decode func([]byte) error) error {
	if r.readCount.Add(1) == int64(r.concurrency) {
		close(r.released)
	}
	select {
	case <-r.released:
	case <-ctx.Done():
		return ctx.Err()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.PackReader.Read(ctx, id, offset, buffer, decode)
}

func TestRemotePagesOfOneTraceAreReadConcurrently(t *testing.T) {
	t.Parallel()
	const revisionCount = 42
	cluster, generator := startCluster(t, Config{DisableErasureCoding: true}, func(*Node) {}), newTraceGenerator(10)
	revisions := generator.generateTraces(1)
	for len(revisions) < revisionCount {
		revisions = append(revisions, generator.generateNextRevision(revisions[len(revisions)-1].Header))
	}
	cluster.storeSegments(5, revisions...)
	shard, id := cluster.getLeaderShard(), revisions[0].Header.TraceID
	_, err := shard.Lookup(t.Context(), []model.TraceID{id}, false) // It waits for the index.
	require.NoError(t, err)
	locations, err := shard.index.FindPages(shard.getCatalog(), []model.TraceID{id})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, withData := range []bool{true, false} {
		sequential := pagereader.Reader{Packs: shard.backend.NewReader(), State: shard.getCatalog(), WithData: withData}
		defer sequential.Packs.Close()
		concurrent := sequential
		concurrent.Packs = &barrierPackReader{PackReader: sequential.Packs, concurrency: 8, released: make(chan struct{})}
		expected, err := sequential.ReadTrace(ctx, id, locations[0])
		require.NoError(t, err)
		actual, err := concurrent.ReadTrace(ctx, id, locations[0])
		require.NoError(t, err)
		require.Len(t, actual.Pages, revisionCount)
		require.Equal(t, expected, actual)
		require.Equal(t, sequential.DecodedBytes, concurrent.DecodedBytes)
	}
}
