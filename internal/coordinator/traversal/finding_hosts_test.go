package traversal_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

func (c *simulatedCluster) countMessage(encoded []byte) {
	c.messageCount++
	c.byteCount += len(encoded)
}

// BenchmarkFindingHosts compares strategies on one second of 2,000 leaf triggers with the call trees of fleet.yaml.
// Run it with -benchtime 1x. Bytes exclude span data.
func BenchmarkFindingHosts(b *testing.B) {
	seed := uint64(0)
	for _, fleetSize := range []int{128, 1000, 4000} {
		for _, roundTrip := range []time.Duration{200 * time.Microsecond, 5 * time.Millisecond, 80 * time.Millisecond} {
			seed++
			for _, strategy := range []string{"traversal", "root", "broadcast"} {
				b.Run(fmt.Sprintf("%d/%v/%s", fleetSize, roundTrip, strategy), func(b *testing.B) {
					c := newSimulatedCluster(seed)
					c.fixedDelay, c.options.FollowBreadcrumbs, c.budget = roundTrip/2, strategy != "broadcast", 256<<20
					c.electLeader()
					for index := range fleetSize {
						c.addHost(fmt.Sprint("host-", index), "service")
					}
					measureStrategy(b, c, strategy == "root")
				})
			}
		}
	}
}

func measureStrategy(b *testing.B, c *simulatedCluster, hasRootHint bool) {
	const traceCount = 2000
	c.lastPinnedAt, c.onCommit = make(map[model.TraceID]time.Duration), func(model.TraceID, *committedTrace) {}
	for index := range traceCount {
		id := model.TraceID{1, byte(index), byte(index >> 8)}
		leaf := writeCallTree(c, id, hasRootHint)
		c.schedule(c.drawDuration(time.Second), func() { c.commitTrigger(id, model.Trigger{Name: "slow", Host: leaf.Name}) })
	}
	c.runFor(4 * time.Second)
	stats := c.engine.GetStats()
	if stats.CompleteTraces != traceCount || len(c.violations) > 0 {
		b.Fatalf("expected %d complete traces, actual %+v with violations %q", traceCount, stats, c.violations)
	}
	var latencies []float64
	for id, trace := range c.traces {
		latencies = append(latencies, (c.lastPinnedAt[id]-trace.triggeredAt).Seconds()*1000)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[traceCount/2], "p50-ms")
	b.ReportMetric(latencies[traceCount*99/100], "p99-ms")
	b.ReportMetric(float64(c.byteCount)/traceCount, "bytes/trace")
	b.ReportMetric(float64(c.messageCount)/traceCount, "messages/trace")
	b.ReportMetric(float64(stats.BroadcastFingerprints)*float64(len(c.hosts))/traceCount, "probes/trace")
	b.ReportMetric(c.engineTime.Seconds()*1e6/traceCount, "handler-us/trace")
}

// writeCallTree records one ended request and returns the host of a random leaf.
func writeCallTree(c *simulatedCluster, id model.TraceID, hasRootHint bool) *simulatedHost {
	drawLognormal := func(median, sigma float64, limit int) int {
		return min(max(1, int(math.Round(median*math.Exp(sigma*c.random.NormFloat64())))), limit)
	}
	count := drawLognormal(12, 1, min(300, len(c.hosts)))
	maxDepth := min(drawLognormal(4, 0.45, 12), count-1)
	parents, depths := []int{-1}, []int{0}
	for depth := range maxDepth {
		parents, depths = append(parents, depth), append(depths, depth+1)
	}
	for len(parents) < count {
		if parent := c.random.IntN(len(parents)); depths[parent] < maxDepth {
			for range min(drawLognormal(2, 0.8, 50), count-len(parents)) {
				parents, depths = append(parents, parent), append(depths, depths[parent]+1)
			}
		}
	}
	order := c.random.Perm(len(c.hosts))
	var leaves []*simulatedHost
	for index, parent := range parents {
		host, visit := c.hosts[order[index]], model.Visit{Flags: model.VisitRoot}
		if parent >= 0 {
			visit = model.Visit{CallID: model.CallID(index), Caller: c.hosts[order[parent]].Key}
			c.hosts[order[parent]].addCall(id, model.Call{ID: visit.CallID, Callee: host.Key, Flags: model.CallDirect})
		}
		host.startVisit(id, visit)()
		host.addSpan(id, simulatedSpan{id: uint64(index + 1), padding: 180}, 0)
		if hasRootHint {
			host.summaries[id].hints = []model.HostKey{c.hosts[order[0]].Key}
		}
		if !slices.Contains(parents, index) {
			leaves = append(leaves, host)
		}
	}
	return leaves[c.random.IntN(len(leaves))]
}
