package store

import (
	"encoding/binary"
	"flag"
	"fmt"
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

// BenchmarkWrite reports the CPU time of building, replicating and indexing, per trace and replica.
func BenchmarkWrite(b *testing.B) {
	for _, shape := range []struct{ traceBytes, batchSize int }{{2000, 1}, {2000, 660}, {27_000, 40}} {
		b.Run(fmt.Sprintf("trace_bytes=%d/batch=%d", shape.traceBytes, shape.batchSize), func(b *testing.B) {
			cluster := startCluster(b, Config{MaxShardBytes: 1 << 30}, useDefaultLimits)
			revisions := newTraceGenerator((shape.traceBytes - 450) / hostsPerTrace).generateTraces(shape.batchSize)
			traceCount, startCPUTime := uint64(0), getProcessCPUTime(b)
			for b.Loop() {
				for index := range revisions {
					traceCount++
					binary.BigEndian.PutUint64(revisions[index].Header.TraceID[:], traceCount)
				}
				cluster.storeSegments(shape.batchSize, revisions...)
			}
			cluster.requireStored(revisions)
			b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(3*traceCount), "cpu-ns/trace/replica")
			b.ReportMetric(float64(cluster.getLeaderShard().getCatalog().EndPosition)/float64(traceCount), "B/trace")
		})
	}
}

func BenchmarkRepair(b *testing.B) {
	cluster := startCluster(b, Config{}, useDefaultLimits)
	revisions := newTraceGenerator(4400).generateTraces(100)
	for range 400 {
		cluster.storeSegments(len(revisions), revisions...)
	}
	b.SetBytes(cluster.getLeaderShard().getCatalog().EndPosition)
	for b.Loop() {
		cluster.replicas[1].restartEmpty()
		testutil.WaitUntil(b, "the replica holds all segments", cluster.replicas[1].shard.HoldsAllSegments)
	}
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
		runLatencyBenchmark(b, fmt.Sprint("lookup/ids=", count), count, func() (int, error) {
			traces, err := shard.Lookup(b.Context(), ids[generator.random.IntN(len(ids)-count+1):][:count], true)
			return len(slices.DeleteFunc(traces, func(revisions []model.Revision) bool { return len(revisions) != 1 })), err
		})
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
