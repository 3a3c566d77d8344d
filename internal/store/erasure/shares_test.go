package erasure

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

func newTestCluster(nodeCount int) *Cluster {
	topology := Topology{ShardCount: 1, ReplicaCount: 3}
	for index := range nodeCount {
		topology.Members = append(topology.Members, Member{Name: fmt.Sprint("node-", index)})
	}
	c := NewCluster(ClusterOptions{
		LocalName: "node-0", MinParity: 2, MinSlowDelay: 250 * time.Millisecond, GetTopology: func() Topology { return topology }, Logger: slog.New(slog.DiscardHandler),
	})
	c.updateMembers()
	for _, node := range c.nodes {
		node.isUp = true
	}
	return c
}

// simulateStorm writes 4 blobs at a time, each for 3 s, and returns the fraction of them that node-1 was part of in each half minute.
// getSlowdown receives the current value of that fraction. Latencies are exponentially distributed.
func simulateStorm(c *Cluster, duration time.Duration, getSlowdown func(elapsed time.Duration, load float64) float64) (shares []float64) {
	const stripeInterval, stripesPerBlob, stepsPerResult = 20 * time.Millisecond, 150, 1500
	random, startTime := rand.New(rand.NewPCG(1, 1)), time.Now()
	placement, writable := c.listWritable()
	best, _ := placement.chooseLayout(writable)
	layouts := []catalog.Layout{best, best, best, best}
	var loadSum float64
	for step := range int(duration / stripeInterval) {
		var load float64
		for index := range layouts {
			if (step+index*stripesPerBlob/len(layouts))%stripesPerBlob == 0 {
				layouts[index] = c.shedSlowNodes(placement, writable, best)
			}
			if slices.Contains(layouts[index].Fragments, catalog.Fragment{Node: "node-1"}) {
				load += 1 / float64(len(layouts))
			}
		}
		elapsed := time.Duration(step) * stripeInterval
		for index, layout := range layouts {
			var pieces []pieceLatency
			for _, stored := range layout.Fragments {
				mean := float64(30 * time.Millisecond)
				if stored.Node == "node-1" {
					mean *= getSlowdown(elapsed, load)
				}
				pieces = append(pieces, pieceLatency{stored.Node, time.Duration(mean * random.ExpFloat64())})
			}
			slices.SortFunc(pieces, func(a, b pieceLatency) int { return cmp.Compare(a.latency, b.latency) })
			c.shares.recordStripe(startTime.Add(elapsed+time.Duration(index)*stripeInterval/4), pieces)
		}
		if loadSum += load; (step+1)%stepsPerResult == 0 {
			shares = append(shares, loadSum/stepsPerResult)
			loadSum = 0
		}
	}
	return shares
}

func TestShareOfASlowNodeSettlesInProportionToItsRate(t *testing.T) {
	for _, test := range []struct {
		name        string
		nodeCount   int
		getSlowdown func(time.Duration, float64) float64
		expected    float64
	}{
		{"as fast as the others", 9, func(time.Duration, float64) float64 { return 1 }, 1},
		{"3 times slower", 9, func(time.Duration, float64) float64 { return 3 }, 0.6},
		{"8 times slower", 9, func(time.Duration, float64) float64 { return 8 }, 0.25},
		{"saturated at a third of the load", 9, func(_ time.Duration, load float64) float64 { return max(1, 27*load*load) }, 0.38},
		{"the code is narrowed", 6, func(time.Duration, float64) float64 { return 8 }, 0.25},
		{"a narrower code costs too much", 5, func(time.Duration, float64) float64 { return 8 }, 1},
	} {
		shares := simulateStorm(newTestCluster(test.nodeCount), 4*time.Minute, test.getSlowdown)
		t.Logf("%s: %.2f", test.name, shares)
		for _, share := range shares[1:] {
			require.InDelta(t, test.expected, share, 0.1, test.name)
		}
	}
}

func TestNodeGetsNoMoreThanTheShareThatItAsksFor(t *testing.T) {
	for _, expected := range []float64{0, 0.3} {
		c := newTestCluster(9)
		c.shares.getLimit = func(name string) float64 { return map[bool]float64{true: expected, false: 1}[name == "node-1"] }
		require.InDelta(t, expected, simulateStorm(c, time.Minute, func(time.Duration, float64) float64 { return 1 })[1], 0.05)
		require.Equal(t, expected == 0, slices.Contains(c.listUnresponsive(time.Now()), "node-1"))
	}
}

func TestNodeGetsItsFullShareBackAfterItRecovers(t *testing.T) {
	shares := simulateStorm(newTestCluster(9), 3*time.Minute, func(elapsed time.Duration, _ float64) float64 {
		if elapsed < time.Minute {
			return 30
		}
		return 1
	})
	t.Logf("%.2f", shares)
	require.Less(t, shares[1], 0.15)
	require.Equal(t, 1.0, shares[len(shares)-1])
}

func TestUnusuallySlowWriteIsRepeatedEarlyWithinABudget(t *testing.T) {
	isRepeated := func(c *Cluster, name string, waited time.Duration) bool {
		for other := range c.nodes {
			c.recordLatency(other, 10*time.Millisecond)
		}
		defer func() { c.nodes[name].avoidedUntil = time.Time{} }()
		return c.avoidSlowNode([]catalog.Fragment{{Node: name}}, waited)
	}
	c := newTestCluster(9)
	require.False(t, isRepeated(c, "node-1", 40*time.Millisecond))
	for range earlyRepetitionBurst {
		require.True(t, isRepeated(c, "node-1", 60*time.Millisecond))
	}
	require.False(t, isRepeated(c, "node-1", 60*time.Millisecond), "the budget is used up")
	require.True(t, isRepeated(c, "node-1", 300*time.Millisecond))
	require.False(t, isRepeated(newTestCluster(4), "node-1", 60*time.Millisecond), "only whole copies are safe on 3 nodes")

	c = newTestCluster(9)
	c.shares.recordStripe(time.Now(), []pieceLatency{{"node-1", 40 * time.Millisecond}})
	require.False(t, isRepeated(c, "node-1", 60*time.Millisecond), "that latency is usual for the node")
}
