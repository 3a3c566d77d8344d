package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

var benchmarkTraceCount = flag.Int("traces", 1_000_000, "number of traces that BenchmarkRead stores")

func useDefaultLimits(*Node) {}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// forEachLayout runs one benchmark for each way to store span data.
func forEachLayout(b *testing.B, run func(*testing.B, *testCluster)) {
	for _, layout := range []struct {
		name      string
		nodeCount int
		config    Config
	}{
		{"copies=3", 3, Config{DisableErasureCoding: true}},
		{"code=2+1", 3, oneParity},
		{"code=3+1", 4, oneParity},
		{"code=2+2", 4, Config{}},
		{"code=4+2", 6, Config{}},
	} {
		b.Run(layout.name, func(b *testing.B) {
			layout.config.MaxShardBytes = 2 << 30
			run(b, startClusterInZones(b, layout.config, useDefaultLimits, make([]string, layout.nodeCount)...))
		})
	}
}

// generateSizedTraces returns traces whose header and manifest take about 1 KB at most. Smaller ones are status
// revisions, which have no span data.
func generateSizedTraces(traceBytes, count int) []model.Revision {
	generator := newTraceGenerator((traceBytes - 450) / hostsPerTrace)
	revisions := generator.generateTraces(count)
	for index := range revisions {
		if traceBytes < 1000 {
			revisions[index].Manifest, revisions[index].Data = generator.generateBytes(300), nil
		}
		revisions[index].Manifest = revisions[index].Manifest[:min(len(revisions[index].Manifest), 600)]
	}
	return revisions
}

// storeAsNewTraces gives revisions new IDs, and stores them in one segment.
func (c *testCluster) storeAsNewTraces(revisions []model.Revision) {
	for index := range revisions {
		binary.BigEndian.PutUint64(revisions[index].Header.TraceID[:], c.sequence)
	}
	c.storeSegments(len(revisions), revisions...)
}

// BenchmarkWrite reports the costs of building, distributing and indexing, summed over all nodes.
func BenchmarkWrite(b *testing.B) {
	for _, shape := range []struct{ traceBytes, batchSize int }{{600, 660}, {2000, 660}, {22_500, 1}, {22_500, 40}} {
		b.Run(fmt.Sprintf("trace_bytes=%d/batch=%d", shape.traceBytes, shape.batchSize), func(b *testing.B) {
			forEachLayout(b, func(b *testing.B, cluster *testCluster) {
				revisions, startCPUTime := generateSizedTraces(shape.traceBytes, shape.batchSize), getProcessCPUTime(b)
				for b.Loop() {
					cluster.storeAsNewTraces(revisions)
				}
				traceCount, state := float64(b.N*shape.batchSize), cluster.getLeaderShard().getCatalog()
				b.ReportMetric(float64(cluster.sentBytes.Load())/traceCount, "sent-B/trace")
				cluster.requireStored(revisions)
				b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/traceCount, "cpu-ns/trace")
				retainedCount := traceCount * float64(state.EndPosition-state.StartPosition) / float64(state.EndPosition)
				b.ReportMetric(float64(cluster.measureFiles(fragmentPattern)+cluster.measureFiles("packs/*"))/retainedCount, "disk-B/trace")
			})
		})
	}
}

// storeFullSizeTraces stores about 450 MB.
func (c *testCluster) storeFullSizeTraces() (ids []model.TraceID) {
	revisions := generateSizedTraces(22_500, 40)
	for range 500 {
		c.storeAsNewTraces(revisions)
		ids = append(ids, listTraceIDs(revisions)...)
	}
	return ids
}

// BenchmarkRepair reports the rate, in stored bytes without redundancy, at which a lost disk is made up for.
func BenchmarkRepair(b *testing.B) {
	forEachLayout(b, func(b *testing.B, cluster *testCluster) {
		cluster.storeFullSizeTraces()
		size, replica := cluster.getLeaderShard().getCatalog().GetSize(), cluster.replicas[1]
		b.SetBytes(size)
		cluster.sentBytes.Store(0)
		for b.Loop() {
			replica.restartEmpty()
			testutil.WaitUntil(b, "the replica holds all segments", replica.shard.HoldsAllSegments)
			testutil.WaitForSuccess(b, replica.node.holders.CheckReady)
		}
		b.ReportMetric(float64(cluster.sentBytes.Load())/float64(int64(b.N)*size), "sent-B/B")
	})
}

func BenchmarkFullSizeLookup(b *testing.B) {
	forEachLayout(b, func(b *testing.B, cluster *testCluster) {
		ids, shard := cluster.storeFullSizeTraces(), cluster.getLeaderShard()
		runLookupBenchmark(b, "without_data", shard, ids, 1, false)
		for _, condition := range []string{"intact", "one_node_down"} {
			runLookupBenchmark(b, condition, shard, ids, 1, true)
			runLookupBenchmark(b, condition, shard, ids, 100, true)
			cluster.replicas[1].stop()
		}
	})
}

func runLookupBenchmark(b *testing.B, name string, shard *Shard, ids []model.TraceID, count int, withData bool) {
	runLatencyBenchmark(b, fmt.Sprint(name, "/ids=", count), count, func() (int, error) {
		traces, err := shard.Lookup(b.Context(), ids[rand.IntN(len(ids)-count+1):][:count], withData)
		return len(slices.DeleteFunc(traces, func(revisions []model.Revision) bool { return len(revisions) != 1 })), err
	})
}

func runLatencyBenchmark(b *testing.B, name string, expectedCount int, operation func() (resultCount int, err error)) {
	b.Run(name, func(b *testing.B) {
		var latencies []time.Duration
		for b.Loop() {
			startTime := time.Now()
			if actualCount, err := operation(); err != nil || actualCount != expectedCount {
				b.Fatalf("%d results, expected %d: %v", actualCount, expectedCount, err)
			}
			latencies = append(latencies, time.Since(startTime))
		}
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	})
}

// BenchmarkRead puts all traces in one shard, which is the worst case for search.
func BenchmarkRead(b *testing.B) {
	const batchSize, pageSize = 1000, 100
	cluster, generator := startCluster(b, Config{}, useDefaultLimits), newTraceGenerator(16)
	cluster.replicas[2].stop()
	var ids []model.TraceID
	for len(ids) < *benchmarkTraceCount {
		revisions := generator.generateTraces(batchSize)
		cluster.storeSegments(batchSize, revisions...)
		ids = append(ids, listTraceIDs(revisions)...)
	}
	shard := cluster.getLeaderShard()
	for _, count := range []int{1, batchSize} {
		runLookupBenchmark(b, "lookup", shard, ids, count, true)
	}
	var commonTerms model.Terms
	for index := range hostsPerTrace + 1 {
		commonTerms = model.AppendTerm(commonTerms, model.TermService, fmt.Sprint("service-", index))
	}
	for _, search := range []struct {
		name          string
		expectedCount int
		query         model.Query
	}{
		{"newest", pageSize, model.Query{}},
		{"service_and_status", pageSize, model.Query{Terms: model.AppendTerm(nil, model.TermService, "service-3"), Status: model.StatusIncomplete}},
		{"payment_id", 1, model.Query{Terms: makePaymentTerm(7)}},
		{"duration_without_match", 0, model.Query{MinDuration: time.Hour}},
		{"seven_common_terms_without_match", 0, model.Query{Terms: commonTerms}},
	} {
		search.query.Limit = pageSize
		runLatencyBenchmark(b, "search/"+search.name, search.expectedCount, func() (int, error) {
			headers, err := shard.Search(b.Context(), search.query)
			return len(headers), err
		})
	}
}
