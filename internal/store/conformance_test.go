package store

import (
	"bytes"
	"cmp"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// backendFixture adapts the conformance suite to one back end.
type backendFixture struct {
	config Config
	// measureStorage returns the count and the size of the files or objects that hold one copy of the segments.
	measureStorage func(*testReplica) (count int, size int64)
}

func runConformanceSuite(t *testing.T, fixture backendFixture) {
	for name, test := range map[string]func(*testing.T, backendFixture){
		"LookupAcrossTermsAndRestarts":      testLookupAcrossTermsAndRestarts,
		"ExportResumesAfterFailover":        testExportResumesAfterFailover,
		"LargeTraceIsExportedPageByPage":    testLargeTraceIsExportedPageByPage,
		"ConcurrentWrites":                  testConcurrentWrites,
		"UncommittedSegmentsAreDeleted":     testUncommittedSegmentsAreDeleted,
		"SlowLogReplayDeletesNothing":       testSlowLogReplayDeletesNothing,
		"SmallWritesLeaveFewFiles":          testSmallWritesLeaveFewFiles,
		"ReadPagesReturnsEveryPage":         testReadPagesReturnsEveryPageWithItsPredecessor,
		"SearchMatchesReference":            testSearchMatchesReference,
		"RetentionDeletesEverythingByAge":   testRetentionDeletesEverythingByAge,
		"SizeCapExpiresTracesAsAWhole":      testSizeCapExpiresTracesAsAWhole,
		"SizeCapRefusesWithinMinRetention":  testSizeCapRefusesWithinMinRetention,
		"DamagedIndexFilesAreRebuiltOnRead": testDamagedIndexFilesAreRebuiltOnRead,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, fixture)
		})
	}
}

func testLookupAcrossTermsAndRestarts(t *testing.T, fixture backendFixture) {
	cluster, generator := startCluster(t, fixture.config, useSmallLimits), newTraceGenerator(200)
	first := generator.generateTraces(90)
	second := generator.reviseTraces(first)
	third := generator.reviseTraces(second)
	for index, revisions := range [][]model.Revision{first, second, third} {
		cluster.electLeader(index)
		cluster.storeSegments(7, revisions...)
	}
	stored := slices.Concat(first, second, third)
	cluster.requireStored(stored)
	cluster.requireAbsent(generator.generateTraces(20))

	cluster.replicas[0].stop()
	cluster.replicas[0].start()
	cluster.replicas[1].restartEmpty()
	snapshot, err := cluster.getLeaderShard().Snapshot()
	require.NoError(t, err)
	require.NoError(t, cluster.replicas[1].shard.Restore(snapshot))
	cluster.requireStored(stored)

	actual, err := cluster.getLeaderShard().Lookup(t.Context(), listTraceIDs(first[1:3]), false)
	require.NoError(t, err)
	first[1].Data, first[2].Data = nil, nil
	if expected := [][]model.Revision{first[1:2], first[2:3]}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("lookup without data returned %v, expected %v", actual, expected)
	}
}

func testConcurrentWrites(t *testing.T, fixture backendFixture) {
	cluster := startCluster(t, fixture.config, useSmallLimits)
	revisions := newTraceGenerator(500).generateTraces(40)
	commands := make([][]byte, len(revisions))
	var writes errgroup.Group
	for index := range slices.Backward(revisions) {
		writes.Go(func() (err error) {
			var builder segment.Builder
			builder.Add(&revisions[index])
			commands[index], err = cluster.getLeaderShard().Write(t.Context(), cluster.term, uint64(index+1), &builder)
			return err
		})
	}
	require.NoError(t, writes.Wait())
	cluster.requireAbsent(revisions)
	for _, command := range commands {
		cluster.commit(command)
	}
	cluster.requireStored(revisions)
}

// waitForCatalogSize waits until the stored bytes equal those of the catalog, in at most maxCount files or objects.
func (fixture backendFixture) waitForCatalogSize(cluster *testCluster, maxCount int) {
	cluster.t.Helper()
	for _, replica := range cluster.listRunningReplicas() {
		testutil.WaitUntil(cluster.t, replica.name+" stores exactly the catalog", func() bool {
			state := replica.shard.getCatalog()
			count, size := fixture.measureStorage(replica)
			return count <= maxCount && size == state.EndPosition-state.StartPosition
		})
	}
}

func testUncommittedSegmentsAreDeleted(t *testing.T, fixture backendFixture) {
	cluster, generator := startCluster(t, fixture.config, useSmallLimits), newTraceGenerator(100)
	committed, abandoned := generator.generateTraces(2), generator.generateTraces(2)
	cluster.storeSegments(1, committed[0])
	for index, revision := range abandoned {
		_, err := cluster.write(revision)
		require.NoError(t, err)
		if fixture.config.Backend == BackendReplicated {
			cluster.waitForEqualPackFiles()
		}
		cluster.electLeader(index + 1)
	}
	cluster.storeSegments(1, committed[1])
	fixture.waitForCatalogSize(cluster, 2)
	cluster.requireStored(committed)
	cluster.requireAbsent(abandoned)
}

func testSlowLogReplayDeletesNothing(t *testing.T, fixture backendFixture) {
	cluster := startCluster(t, fixture.config, useSmallLimits)
	revisions := newTraceGenerator(3000).generateTraces(8)
	cluster.storeSegments(1, revisions[:4]...)
	cluster.electLeader(0)
	cluster.storeSegments(1, revisions[4:]...)
	fixture.waitForCatalogSize(cluster, len(revisions))
	for _, replica := range cluster.replicas {
		replica.stop()
	}
	cluster.replicas[0].startWithReplayDelay(40 * time.Millisecond)
	cluster.requireStored(revisions)
}

func testSmallWritesLeaveFewFiles(t *testing.T, fixture backendFixture) {
	cluster := startCluster(t, fixture.config, func(node *Node) { node.maintenanceInterval = 10 * time.Millisecond })
	revisions := newTraceGenerator(20).generateTraces(100)
	cluster.storeSegments(1, revisions[:99]...)
	cluster.requireStored(revisions[:99])
	cluster.electLeader(1)
	cluster.storeSegments(1, revisions[99])
	fixture.waitForCatalogSize(cluster, 2)
	cluster.requireStored(revisions)
	if snapshot, _ := cluster.getLeaderShard().Snapshot(); len(snapshot) > 100 {
		t.Errorf("snapshot of two packs has %d bytes, expected at most 100", len(snapshot))
	}
}

// searchReference evaluates a query without its limit, by a scan.
func searchReference(stored []model.Revision, query model.Query) (headers []model.TraceHeader) {
	latest := make(map[model.TraceID]model.TraceHeader)
	for _, revision := range stored {
		latest[revision.Header.TraceID] = revision.Header
	}
	for _, header := range latest {
		acceptedAt, duration := time.UnixMicro(header.AcceptedAtUnixMicro), time.Duration(header.EndUnixNano-header.StartUnixNano)
		matches := !acceptedAt.Before(query.From) && (query.To.IsZero() || acceptedAt.Before(query.To)) &&
			(query.Status == 0 || query.Status == header.Status) && (query.ConfirmedLoss == nil || *query.ConfirmedLoss == header.ConfirmedLoss) &&
			duration >= query.MinDuration && (query.MaxDuration == 0 || duration <= query.MaxDuration)
		for kind, value := range query.Terms.All() {
			matches = matches && header.Terms.Contains(kind, value)
		}
		if matches {
			headers = append(headers, header)
		}
	}
	slices.SortFunc(headers, func(a, b model.TraceHeader) int {
		return -cmp.Or(cmp.Compare(a.AcceptedAtUnixMicro, b.AcceptedAtUnixMicro), bytes.Compare(a.TraceID[:], b.TraceID[:]))
	})
	return headers
}

// requireSearch pages through the results of query.
func requireSearch(t *testing.T, shard *Shard, stored []model.Revision, query model.Query) {
	t.Helper()
	var actual []model.TraceHeader
	for query.Limit = 17; ; {
		page, err := shard.Search(t.Context(), query)
		require.NoError(t, err)
		if actual = append(actual, page...); len(page) != query.Limit {
			break
		}
		query.After = new(page[len(page)-1].GetCursor())
	}
	if expected := searchReference(stored, query); !reflect.DeepEqual(actual, expected) {
		t.Errorf("query %+v returned %d traces that differ from the %d expected", query, len(actual), len(expected))
	}
}

func testSearchMatchesReference(t *testing.T, fixture backendFixture) {
	cluster, generator := startCluster(t, fixture.config, useSmallLimits), newTraceGenerator(10)
	stored := generator.generateTraces(300)
	stored = append(stored, generator.reviseTraces(stored)...)
	cluster.storeSegments(20, stored...)
	shard, service := cluster.replicas[2].shard, model.AppendTerm(nil, model.TermService, "service-3")
	for _, query := range []model.Query{
		{},
		{From: time.UnixMicro(firstAcceptedAt + 30), To: time.UnixMicro(firstAcceptedAt + 60)},
		{Terms: service},
		{Terms: model.AppendTerm(slices.Clip(service), model.TermTrigger, "trigger-1"), Status: model.StatusComplete},
		{Terms: makePaymentTerm(4)},
		{Terms: model.AppendTerm(nil, model.TermTrigger, "service-3")},
		{Status: model.StatusCollecting},
		{ConfirmedLoss: new(true)},
		{ConfirmedLoss: new(false), MinDuration: 300 * time.Millisecond, MaxDuration: 500 * time.Millisecond},
	} {
		requireSearch(t, shard, stored, query)
	}
	actual, err := shard.ListTerms(t.Context(), model.TermOperation, "service-1"+model.TermSeparator, nil)
	require.NoError(t, err)
	if expected := []string{"service-1" + model.TermSeparator + "POST /charge"}; !slices.Equal(actual.Values, expected) {
		t.Errorf("operations are %q, expected %q", actual.Values, expected)
	}
}

func testRetentionDeletesEverythingByAge(t *testing.T, fixture backendFixture) {
	fixture.config.Retention = 300 * time.Millisecond
	cluster, generator := startCluster(t, fixture.config, useSmallLimits), newTraceGenerator(500)
	// The second round writes in the same term, after the leader's open pack was sealed and deleted.
	for range 2 {
		revisions := generator.generateTraces(30)
		cluster.storeSegments(4, revisions...)
		fixture.waitForCatalogSize(cluster, 0)
		cluster.requireAbsent(revisions)
		testutil.WaitUntil(t, "no run or table remains", func() bool { return len(cluster.replicas[1].listFiles("index/*.*")) == 0 })
	}
}

func testSizeCapExpiresTracesAsAWhole(t *testing.T, fixture backendFixture) {
	fixture.config.MaxShardBytes = 200_000
	cluster, generator := startCluster(t, fixture.config, useSmallLimits), newTraceGenerator(500)
	oldest := generator.generateTraces(9)
	newest := generator.generateTraces(9)
	cluster.storeSegments(3, slices.Concat(oldest, generator.generateTraces(90), generator.reviseTraces(oldest), newest)...)
	shard := cluster.getLeaderShard()
	testutil.WaitUntil(t, "the shard is within its size cap", func() bool {
		state := shard.getCatalog()
		return state.EndPosition-state.StartPosition <= fixture.config.MaxShardBytes && shard.HasCapacity()
	})
	fixture.waitForCatalogSize(cluster, 20)
	cluster.replicas[1].stop()
	cluster.replicas[1].start()
	cluster.replicas[2].restartEmpty()
	cluster.requireAbsent(oldest)
	cluster.requireStored(newest)
	requireSearch(t, shard, nil, model.Query{Terms: makePaymentTerm(1)})
}

func testSizeCapRefusesWithinMinRetention(t *testing.T, fixture backendFixture) {
	fixture.config.MaxShardBytes, fixture.config.MinRetention = 50_000, time.Hour
	cluster := startCluster(t, fixture.config, useSmallLimits)
	revisions := newTraceGenerator(500).generateTraces(30)
	cluster.storeSegments(3, revisions...)
	testutil.WaitUntil(t, "the shard has no capacity", func() bool { return !cluster.getLeaderShard().HasCapacity() })
	cluster.requireStored(revisions)
}

// corruptFile inverts the byte at this fraction of the file's size.
func corruptFile(t *testing.T, path string, fraction float64) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	offset := int(fraction * float64(len(data)-1))
	_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
	require.NoError(t, err)
}

func testDamagedIndexFilesAreRebuiltOnRead(t *testing.T, fixture backendFixture) {
	cluster := startCluster(t, fixture.config, useSmallLimits)
	revisions := newTraceGenerator(500).generateTraces(60)
	cluster.storeSegments(4, revisions...)
	cluster.requireStored(revisions)
	replica := cluster.replicas[1]
	for _, pattern := range []string{"index/*.run", "index/*.table"} {
		for _, damage := range []func(string){
			func(path string) { corruptFile(t, path, 0.1) },
			func(path string) { require.NoError(t, os.Truncate(path, 0)) },
			func(path string) { require.NoError(t, os.Remove(path)) },
		} {
			replica.stop()
			damage(replica.listFiles(pattern)[0])
			replica.start()
			requireSearch(t, replica.shard, revisions, model.Query{})
		}
	}
}
