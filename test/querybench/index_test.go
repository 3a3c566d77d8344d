package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/querytest"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// tracesPerPack of 100 KB fill 64 MiB.
const tracesPerPack = 2800

// generateRevisions returns the traces of a scenario, and the size of their span data.
func generateRevisions(b *testing.B, scenarioName string, count int) (revisions []model.Revision, dataBytes int) {
	loaded, err := scenario.Load("../../scenarios/"+scenarioName+".yaml", nil)
	require.NoError(b, err)
	load := workload.New(loaded)
	traces := newGenerator(load, time.Now())
	for cursor := load.Streams[0].NewCursor(); len(revisions) < count; cursor.Advance() {
		traces.spans.Reset()
		revisions = append(revisions, traces.buildPage(cursor.Arrival).Revision)
		for _, data := range revisions[len(revisions)-1].Data {
			dataBytes += len(data.Blocks)
		}
	}
	return revisions, dataBytes
}

func getProcessTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // The clock exists on every supported system.
	return time.Duration(now.Nano())
}

// reportCPU reports the processor time since startTime, which other programs on the machine disturb less than the wall time.
func reportCPU(b *testing.B, startTime time.Duration, traceCount int) {
	b.ReportMetric(float64((getProcessTime()-startTime).Microseconds())/float64(b.N*traceCount), "cpu-µs/trace")
}

// BenchmarkBuild includes one level of merges.
func BenchmarkBuild(b *testing.B) {
	for name, traceCount := range map[string]int{"full-size-traces": 4 * tracesPerPack, "storm": 160_000} {
		b.Run(name, func(b *testing.B) {
			revisions, dataBytes := generateRevisions(b, name, traceCount)
			startTime := getProcessTime()
			for b.Loop() {
				shard := querytest.NewShard(b, b.TempDir(), 16<<20)
				for _, revision := range revisions {
					shard.AddRevision(revision)
				}
				shard.SealPack()
				shard.AddRevision(model.Revision{}) // The sealed pack is then written whole.
				require.NoError(b, shard.Index.CatchUp(b.Context()))
				fileBytes, _ := shard.Index.CountBytes()
				b.ReportMetric(float64(fileBytes)/float64(traceCount), "index-B/trace")
			}
			b.ReportMetric(float64(dataBytes)/float64(traceCount), "data-B/trace")
			reportCPU(b, startTime, traceCount)
		})
	}
}

// BenchmarkScan reads traces that have no index.
func BenchmarkScan(b *testing.B) {
	revisions, _ := generateRevisions(b, "full-size-traces", 500)
	cluster := querytest.NewCluster(b, 1, 0)
	for _, revision := range revisions {
		cluster.Shards[0].AddRevision(revision)
	}
	filter := query.Filter{SpanFrom: time.Now().Add(-time.Hour), SpanTo: time.Now().Add(time.Hour)}
	for name, run := range map[string]func() error{
		"search": func() error {
			request := query.SearchRequest{Timeout: time.Hour}
			request.Queries = []string{`{ span.url.query =~ ".*abcdef01234.*" }`}
			request.Traces.Limit = 1
			_, err := query.Search(b.Context(), cluster, request)
			return err
		},
		"metrics": func() error {
			filter.Queries = []string{"{ status = error } | rate() by (resource.service.name)"}
			_, err := query.ComputeMetrics(b.Context(), cluster, query.MetricsRequest{Filter: filter, Step: time.Minute, Timeout: time.Hour})
			return err
		},
		"compare": func() error {
			filter.Queries = []string{"{ status = error }"}
			_, err := query.Compare(b.Context(), cluster, query.CompareRequest{Filter: filter, Limit: 10, Timeout: time.Hour})
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			startTime := getProcessTime()
			for b.Loop() {
				require.NoError(b, run())
			}
			reportCPU(b, startTime, len(revisions))
		})
	}
}
