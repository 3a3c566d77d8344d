package store

import (
	"context"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

func TestLookupDoesNotReserveRepeatedSearchTerms(t *testing.T) {
	t.Parallel()
	const revisionCount, termCount = 100, 200
	cluster, generator := startCluster(t, Config{}, func(*Node) {}), newTraceGenerator(10)
	revisions := generator.generateTraces(1)
	for range termCount {
		revisions[0].Header.Terms = model.AppendTerm(revisions[0].Header.Terms, model.TermAttribute, generator.generateBytes(model.MaxTermValueBytes))
	}
	for len(revisions) < revisionCount {
		revisions = append(revisions, generator.generateNextRevision(revisions[len(revisions)-1].Header))
	}
	cluster.storeSegments(20, revisions...)
	var reservedBytes int64
	traces, err := cluster.getLeaderShard().LookupWithin(t.Context(), listTraceIDs(revisions[:1]), func(byteCount int64) error {
		reservedBytes += byteCount
		return nil
	})
	require.NoError(t, err)
	require.Less(t, reservedBytes, int64(revisionCount*termCount*model.MaxTermValueBytes/4))
	for index := range revisionCount - 1 {
		revisions[index].Header.Terms = nil
	}
	require.True(t, reflect.DeepEqual(revisions, traces[0]))
}

// measuringPackReader records the length of the longest read.
type measuringPackReader struct {
	segment.PackReader
	maxReadBytes int
}

func (r *measuringPackReader) Read(ctx context.Context, id catalog.PackID, offset int64, buffer []byte, decode func([]byte) error) error {
	r.maxReadBytes = max(r.maxReadBytes, len(buffer))
	return r.PackReader.Read(ctx, id, offset, buffer, decode)
}

func TestHeaderOfLargePageIsReadInBoundedMemory(t *testing.T) {
	t.Parallel()
	cluster, generator := startCluster(t, Config{DisableErasureCoding: true}, func(*Node) {}), newTraceGenerator(10)
	revisions := generator.generateTraces(1)
	revisions[0].Data[2].Blocks, revisions[0].Shared = make([]byte, 2*segment.StreamBufferBytes), generator.generateBytes(500)
	cluster.storeSegments(1, revisions...)
	shard, id := cluster.getLeaderShard(), revisions[0].Header.TraceID
	requireSearch(t, shard, revisions, model.Query{})
	locations, err := shard.index.FindPages(shard.getCatalog(), []model.TraceID{id})
	require.NoError(t, err)
	packs := &measuringPackReader{PackReader: shard.backend.NewReader()}
	defer packs.Close()
	trace, err := (&pagereader.Reader{Packs: packs, State: shard.getCatalog()}).ReadTrace(t.Context(), id, locations[0])
	require.NoError(t, err)
	revisions[0].Data = nil
	require.Equal(t, revisions[0], trace.Pages[0].Revision)
	require.LessOrEqual(t, packs.maxReadBytes, segment.StreamBufferBytes)
}
