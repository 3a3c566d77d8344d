package query_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/querytest"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
)

// orderStore is one shard of orders. Each has an error in the gateway, and every hundredth also in the service orders.
type orderStore struct {
	*querytest.Shard
	t         *testing.T
	directory string
	cluster   *querytest.Cluster
	readCount atomic.Int64
}

func newOrderStore(t *testing.T) *orderStore {
	s := &orderStore{t: t, directory: t.TempDir()}
	s.Shard = querytest.NewShard(t, s.directory, smallBuilderBytes)
	s.BeforeRead = func(model.TraceID) { s.readCount.Add(1) }
	s.cluster = &querytest.Cluster{Shards: []*querytest.Shard{s.Shard}, Engine: query.NewEngine(nil)}
	return s
}

// addOrders adds the traces from first up to last, in packs of 50.
func (s *orderStore) addOrders(first, last int) {
	for number := first; number <= last; number++ {
		start := baseTime.Add(time.Duration(number) * time.Second)
		trace := newTestTrace(number, start)
		root := createMessage("POST /order", start, time.Hour, true, otlptest.NewAttribute("customer", fmt.Sprintf("customer-%d@example.test", number)))
		child := createMessage("insert", start, time.Duration(number%500)*time.Millisecond, number%100 == 0, otlptest.NewAttribute("amount", number))
		s.AddRevision(trace.createRevision(fmt.Sprint("trigger-", number/10),
			trace.createSpan(otlptest.NewSource("gateway"), "h1", 1, 0, root), trace.createSpan(otlptest.NewSource("orders"), "h2", 2, 1, child)))
		if number%50 == 0 {
			s.SealPack()
		}
	}
}

func (s *orderStore) catchUp() { require.NoError(s.t, s.Index.CatchUp(s.t.Context())) }

// search returns the count of matches, and that of the traces whose spans were read.
func (s *orderStore) search(text string, traces model.Query) (matchCount, readCount int) {
	request := query.SearchRequest{Filter: query.Filter{Queries: []string{text}, Traces: traces}, UsesSpanDuration: true, Timeout: noTimeout}
	s.readCount.Store(0)
	result, err := query.Search(s.t.Context(), s.cluster, request)
	require.NoError(s.t, err)
	return len(result.Matches), int(s.readCount.Load())
}

// readFiles returns the content of the index files, followed by everything in them that decompresses.
func (s *orderStore) readFiles() (content string, fileCount int) {
	paths, err := filepath.Glob(filepath.Join(s.directory, "*"))
	require.NoError(s.t, err)
	decoder, err := zstd.NewReader(nil)
	require.NoError(s.t, err)
	defer decoder.Close()
	var all []byte
	for _, path := range paths {
		encoded, err := os.ReadFile(path)
		require.NoError(s.t, err)
		all = append(all, encoded...)
		const frameMagic = "\x28\xb5\x2f\xfd"
		for _, frame := range bytes.Split(encoded, []byte(frameMagic))[1:] {
			decoded, _ := decoder.DecodeAll(append([]byte(frameMagic), frame...), nil) // The bytes after the frame are an error.
			all = append(all, decoded...)
		}
	}
	return string(all), len(paths)
}

func TestIndexRulesOutTracesOfOldPacks(t *testing.T) {
	s := newOrderStore(t)
	s.addOrders(1, 1010)
	_, readCount := s.search(`{ .amount = 7 }`, model.Query{Limit: 100})
	require.Equal(t, 1010, readCount, "nothing is indexed yet")
	_, unindexedBytes := s.Index.CountBytes()
	require.EqualValues(t, 1010, unindexedBytes)

	s.catchUp()
	_, unindexedBytes = s.Index.CountBytes()
	require.Zero(t, unindexedBytes)
	_, fileCount := s.readFiles()
	require.Less(t, fileCount, 16, "about 80 files have been merged")
	for text, expected := range map[string]int{
		`{ .amount = 7 }`: 1, `{ .amount = 1009 }`: 1, `{ .amount = 5000 }`: 0, `{ .amount > 1000 }`: 10, `{ .absent != nil }`: 0,
		`{ .customer =~ ".*-12.@.*" }`: 10, `{ .service.name = "orders" && status = error }`: 10, `{ .service.name = "gateway" && name = "insert" }`: 0,
		`{ .service.name = "orders" && duration > 1s }`: 0, `{ .retrace.trigger = "trigger-5" }`: 10, `{ .amount < 5 } << { .customer =~ ".*3@.*" }`: 1,
	} {
		matchCount, readCount := s.search(text, model.Query{Limit: 100})
		assert.Equal(t, [2]int{expected, expected}, [2]int{matchCount, readCount}, "matches and reads of %s", text)
	}
	matchCount, readCount := s.search(`{ .service.name = "orders" }`, model.Query{Limit: 5, SlowestFirst: true})
	assert.Equal(t, 5, matchCount)
	assert.Less(t, readCount, 200, "only the spans within a quarter of the longest need to be read")
}

func TestIndexRulesOutPacksOfAHeaderSearch(t *testing.T) {
	s := newOrderStore(t)
	trace := newTestTrace(5000, baseTime)
	trace.header.Terms = model.AppendTerm(nil, model.TermService, "without spans")
	s.AddRevision(trace.createRevision("rare"))
	s.addOrders(1, 1000)
	s.AddRevision(trace.createRevision("rare")) // It adds nothing, so the index has no row of it.
	s.catchUp()
	for terms, expected := range map[string]int{
		string(model.AppendTerm(nil, model.TermService, "absent")): 0, string(model.AppendTerm(nil, model.TermError, "")): 21,
	} {
		packs, err := s.Index.SelectPacks(t.Context(), s.GetCatalog().ListPacks(), model.Terms(terms))
		require.NoError(t, err)
		assert.Len(t, packs, expected)
	}
	packs, err := s.Index.SelectPacks(t.Context(), s.GetCatalog().ListPacks(), trace.header.Terms)
	require.NoError(t, err)
	assert.Less(t, len(packs), 13, "a chunk has 512 rows")
	assert.Equal(t, s.GetCatalog().Open, packs[len(packs)-1])
}

func TestPurgeAndExpiryRemoveValuesFromTheFiles(t *testing.T) {
	s := newOrderStore(t)
	s.addOrders(1, 1000)
	s.catchUp()
	hasOrder := func(number int) bool {
		content, _ := s.readFiles()
		id := otlptest.NewTraceID(number)
		hasValue := strings.Contains(content, fmt.Sprintf("customer-%d@", number))
		require.Equal(t, hasValue, strings.Contains(content, string(id[:])), "order %d", number)
		return hasValue
	}
	require.True(t, hasOrder(777))
	s.Purge(otlptest.NewTraceID(777))
	require.Less(t, s.Index.GetRewriteCount(), s.GetCatalog().RewriteCount)
	s.OpenIndex(t, s.directory, smallBuilderBytes) // The node was down during the purge.
	s.catchUp()
	require.Equal(t, s.GetCatalog().RewriteCount, s.Index.GetRewriteCount())
	require.False(t, hasOrder(777))
	require.True(t, hasOrder(778))
	matchCount, readCount := s.search(`{ .customer =~ "customer-77.@.*" }`, model.Query{Limit: 100})
	require.Equal(t, [2]int{9, 9}, [2]int{matchCount, readCount})

	for range 6 {
		s.ExpirePack()
	}
	s.catchUp()
	require.False(t, hasOrder(299))
	require.True(t, hasOrder(301))
}

func TestIndexOfAnotherLogIsNotUsed(t *testing.T) {
	s := newOrderStore(t)
	s.addOrders(1, 100)
	s.catchUp()
	s.DropLastPack()
	s.addOrders(1001, 1100)
	for range 2 {
		matchCount, _ := s.search(`{ .amount = 1003 }`, model.Query{Limit: 100})
		require.Equal(t, 1, matchCount)
		s.catchUp()
	}
	_, readCount := s.search(`{ .amount = 1003 }`, model.Query{Limit: 100})
	require.Equal(t, 1, readCount)
}

func TestDamagedFilesAreBuiltAgain(t *testing.T) {
	s := newOrderStore(t)
	s.addOrders(1, 200)
	s.catchUp()
	paths, err := filepath.Glob(filepath.Join(s.directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 10))
	}
	matchCount, readCount := s.search(`{ .amount = 3 }`, model.Query{Limit: 100})
	require.Equal(t, 1, matchCount)
	require.Greater(t, readCount, 150)
	s.catchUp()
	matchCount, readCount = s.search(`{ .amount = 3 }`, model.Query{Limit: 100})
	require.Equal(t, [2]int{1, 1}, [2]int{matchCount, readCount})
}

func TestEmptyReplicaCopiesFilesExceptThoseWithPurgedTraces(t *testing.T) {
	s := newOrderStore(t)
	s.addOrders(1, 1000)
	s.catchUp()
	s.Purge(otlptest.NewTraceID(940)) // The other replica has not applied this.
	s.Peer = s.Index
	s.directory = t.TempDir()
	s.OpenIndex(t, s.directory, smallBuilderBytes)
	s.PageReadCount = 0
	require.False(t, s.Index.IsGapless())
	s.catchUp()
	require.True(t, s.Index.IsGapless())
	require.Less(t, s.PageReadCount, 250)
	content, _ := s.readFiles()
	require.True(t, strings.Contains(content, "customer-941@") && !strings.Contains(content, "customer-940@"))
	matchCount, readCount := s.search(`{ .customer =~ "customer-.4.@.*" }`, model.Query{Limit: 100})
	require.Equal(t, [2]int{89, 89}, [2]int{matchCount, readCount})
}

func TestQueryOutlastsAMergeOfItsFiles(t *testing.T) {
	s := newOrderStore(t)
	s.addOrders(1, 49)
	s.catchUp()
	selection := &spanindex.Selection{Bounds: spanindex.Bounds{Accepted: spanindex.AllTimes, SpanStart: spanindex.AllTimes}}
	selection.Queries = append(selection.Queries, parseQuery(t, `{ .amount = 3 }`))
	parts, err := s.ListParts(t.Context(), selection)
	require.NoError(t, err)
	s.addOrders(50, 300)
	s.catchUp()
	var ids []model.TraceID
	for ; len(parts) > 0; parts = parts[1:] {
		inner, candidates, err := parts[0].Load(t.Context())
		require.NoError(t, err)
		parts = append(parts, inner...)
		for _, candidate := range candidates {
			ids = append(ids, candidate.TraceID)
		}
	}
	require.Equal(t, []model.TraceID{otlptest.NewTraceID(3)}, ids)
}

func TestSlowestPagesIgnoreLaterRevisions(t *testing.T) {
	s := newOrderStore(t)
	trace := newTestTrace(1, baseTime)
	for number, duration := range []time.Duration{time.Second, time.Minute} {
		s.AddRevision(trace.createRevision("slow", trace.createSpan(otlptest.NewSource("orders"), "h", number+1, 0, createMessage("insert", baseTime, duration, false))))
	}
	s.catchUp()
	request := query.SearchRequest{UsesSpanDuration: true, Timeout: noTimeout}
	request.Filter = query.Filter{Queries: []string{"{}"}, Traces: model.Query{SlowestFirst: true, EndPositions: []int64{1}, Limit: 1}}
	result, err := query.Search(t.Context(), s.cluster, request)
	require.NoError(t, err)
	require.Equal(t, time.Second, result.Matches[0].Cursor.Duration)
}
