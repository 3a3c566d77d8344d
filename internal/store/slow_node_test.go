package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func (r *testReplica) isPartOf(layout catalog.Layout) bool {
	return slices.ContainsFunc(layout.Fragments, func(stored catalog.Fragment) bool { return stored.Node == r.name })
}

func TestNodeThatStaysSlowGetsFewerBlobs(t *testing.T) {
	t.Parallel()
	cluster := startClusterInZones(t, Config{PackBytes: 1}, func(node *Node) {
		useSmallBlobs(node)
		node.minSlowDelay = 10 * time.Second // No write is repeated before 2 s.
	}, make([]string, 7)...)
	slow, generator := cluster.nodes[4], newTraceGenerator(largeBlockBytes)
	slow.answerDelay.Store(int64(700 * time.Millisecond))
	for _, expected := range []bool{true, false, true} {
		testutil.WaitUntil(t, "the slow node joins or leaves the blobs", func() bool {
			cluster.storeSegments(2, generator.generateTraces(2)...)
			layout := cluster.builder.GetEncoded().Commit.Layout
			require.Equal(t, 4, layout.DataCount)
			return slow.isPartOf(layout) == expected
		})
	}
	slow.answerDelay.Store(0)
}

// BenchmarkWriteWithSlowNode writes 400 KB every 20 ms to 9 nodes. Each takes 10 ms to answer, except one. Use -benchtime=1000x.
func BenchmarkWriteWithSlowNode(b *testing.B) {
	const writeInterval, normalDelay = 20 * time.Millisecond, 10 * time.Millisecond
	for name, getDelay := range map[string]func(writeIndex int) time.Duration{
		"60ms":  func(int) time.Duration { return 60 * time.Millisecond },
		"200ms": func(int) time.Duration { return 200 * time.Millisecond },
		"stalls": func(writeIndex int) time.Duration {
			return normalDelay + time.Duration(writeIndex%500/499)*1500*time.Millisecond
		},
	} {
		b.Run(name, func(b *testing.B) {
			cluster := startClusterInZones(b, Config{PackBytes: 8 << 20, MaxShardBytes: 256 << 20}, useDefaultLimits, make([]string, 9)...)
			for _, node := range cluster.nodes {
				node.answerDelay.Store(int64(normalDelay))
			}
			slow, revisions := cluster.nodes[4], generateSizedTraces(22_500, 18)
			var latencies []time.Duration
			includedCount := 0
			for b.Loop() {
				slow.answerDelay.Store(int64(getDelay(len(latencies))))
				startTime := time.Now()
				cluster.storeAsNewTraces(revisions)
				latencies = append(latencies, time.Since(startTime))
				if slow.isPartOf(cluster.builder.GetEncoded().Commit.Layout) {
					includedCount++
				}
				time.Sleep(time.Until(startTime.Add(writeInterval)))
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(includedCount)/float64(b.N), "share")
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[b.N-1].Seconds()*1000, "max-ms")
		})
	}
}
