package health

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testCluster is nodes in sites that are 80 ms apart. A path's round trip is its distance plus both nodes' extra delays.
type testCluster struct {
	monitors    []Monitor
	paths       map[[2]int]*Path
	extraDelays []time.Duration
	ownDelays   []time.Duration // The parts of extraDelays that arise inside each node.
	isSaturated bool
	tick        time.Duration
}

func newTestCluster(nodeCount int) *testCluster {
	c := &testCluster{make([]Monitor, nodeCount), map[[2]int]*Path{}, make([]time.Duration, nodeCount), make([]time.Duration, nodeCount), false, 0}
	c.advanceTime(time.Second)
	return c
}

// advanceTime returns the nodes that are slow afterwards.
func (c *testCluster) advanceTime(duration time.Duration) (slowNodes []int) {
	for range duration / Interval {
		slowNodes = nil
		for node := range c.monitors {
			var paths []*Path
			for peer := range c.monitors {
				if key := [2]int{node, peer}; peer != node {
					c.paths[key] = cmp.Or(c.paths[key], new(Path))
					c.paths[key].AddSample(time.Duration(min(node%3^peer%3, 1))*80*time.Millisecond+c.extraDelays[node]+c.extraDelays[peer], c.ownDelays[node])
					c.paths[key].IsPeerSlow = c.monitors[peer].IsSlow()
					c.paths[key].PeerDelay, paths = c.monitors[peer].GetDelay(), append(paths, c.paths[key])
				}
			}
			if c.monitors[node].Update(paths, c.isSaturated, c.tick); c.monitors[node].IsSlow() {
				slowNodes = append(slowNodes, node)
			}
		}
	}
	return slowNodes
}

func TestOnlyTheSlowNodeIsDetectedWithinASecondAndRecovers(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 42} {
		c := newTestCluster(nodeCount)
		require.Empty(t, c.advanceTime(time.Second))
		c.extraDelays[1] = 60 * time.Millisecond
		require.Equal(t, []int{1}, c.advanceTime(time.Second))
		require.Equal(t, []int{1}, c.advanceTime(25*time.Second))
		c.extraDelays[1] = 0
		require.Empty(t, c.advanceTime(recoveryTime))
	}
}

func TestBurstAndOverloadOfAllNodesMoveNothing(t *testing.T) {
	c := newTestCluster(6)
	c.extraDelays[0] = time.Second
	require.Empty(t, c.advanceTime(400*time.Millisecond))
	c.extraDelays[0] = 0
	require.Empty(t, c.advanceTime(time.Second))
	for node := range c.extraDelays {
		c.extraDelays[node] = time.Duration(40+10*node) * time.Millisecond
	}
	require.Empty(t, c.advanceTime(2*time.Second))
}

func TestNodeThatIsSlowOnlyUnderLoadGetsItsWorkBackLessAndLessOften(t *testing.T) {
	c, returnCount, wasSlow := newTestCluster(6), 0, false
	for range 10 * time.Minute / Interval {
		if c.extraDelays[0] = 0; !wasSlow {
			c.extraDelays[0] = 200 * time.Millisecond
		}
		isSlow := len(c.advanceTime(Interval)) > 0
		if wasSlow && !isSlow {
			returnCount++
		}
		wasSlow = isSlow
	}
	require.Equal(t, 2, returnCount) // After 2 minutes, and 4 more.
}

func TestSaturatedNodeIsNotSlow(t *testing.T) {
	c := newTestCluster(3)
	c.extraDelays[0], c.isSaturated = 90*time.Millisecond, true
	require.Empty(t, c.advanceTime(time.Minute))
}

func TestSaturatedNodeWithACongestedNetworkIsSlow(t *testing.T) {
	c := newTestCluster(3)
	c.extraDelays[0], c.isSaturated = 400*time.Millisecond, true
	require.Equal(t, []int{0}, c.advanceTime(time.Second))
}

func TestShedWorkMakesNoSecondNodeOfThreeSlow(t *testing.T) {
	c := newTestCluster(3)
	for round := range 12 {
		clear(c.extraDelays)
		c.extraDelays[round%3] = 90 * time.Millisecond
		require.Equal(t, []int{0}, c.advanceTime(6*time.Second))
	}
}

func TestDelayInsideBusyNodesMakesNoNodeSlow(t *testing.T) {
	for _, busyCount := range []int{1, 5} {
		c := newTestCluster(6)
		for node := range busyCount {
			c.extraDelays[node], c.ownDelays[node] = 200*time.Millisecond, 300*time.Millisecond
		}
		require.Empty(t, c.advanceTime(time.Minute), "%d busy nodes", busyCount)
		clear(c.extraDelays)
		clear(c.ownDelays)
		require.Empty(t, c.advanceTime(time.Minute), "after %d nodes were busy", busyCount)
	}
}

func TestBusyNodeWithASlowNetworkIsSlow(t *testing.T) {
	c := newTestCluster(6)
	c.extraDelays[0], c.ownDelays[0] = 200*time.Millisecond, 100*time.Millisecond
	require.Equal(t, []int{0}, c.advanceTime(time.Second))
}

func TestOnlyTheSlowestFifthOfNodesThatDegradeAtOnceIsSlow(t *testing.T) {
	c := newTestCluster(21)
	for node := range 7 {
		c.extraDelays[node] = time.Duration(350-40*node) * time.Millisecond
	}
	require.Equal(t, []int{0, 1, 2, 3}, c.advanceTime(2*time.Second))
}

func TestBusyNodeIsSlowOnlyAfterALongOrPersistentDelay(t *testing.T) {
	for delay, detectionTime := range map[time.Duration]time.Duration{60 * time.Millisecond: 8 * time.Second, time.Second: time.Second} {
		c := newTestCluster(21)
		c.tick, c.extraDelays[0] = 40*time.Millisecond, 200*time.Millisecond
		require.Empty(t, c.advanceTime(2*time.Second))
		c.extraDelays[0] = 0
		require.Empty(t, c.advanceTime(time.Second))
		c.extraDelays[0] = delay
		require.Equal(t, []int{0}, c.advanceTime(detectionTime))
	}
}

// partitionNode delays the probes of node until its links end after 2 s, and then leaves it without links.
func (c *testCluster) partitionNode(node int, disconnectedTime time.Duration) {
	for c.extraDelays[node] < 2*time.Second {
		c.extraDelays[node] += Interval
		c.advanceTime(Interval)
	}
	for range disconnectedTime / Interval {
		c.monitors[node].Update(nil, c.isSaturated, c.tick)
	}
	c.extraDelays[node] = 0
}

func TestNodeIsNotSlowAfterAPartition(t *testing.T) {
	c := newTestCluster(3)
	for range 3 {
		c.partitionNode(0, 6*time.Second)
		require.Empty(t, c.advanceTime(time.Second))
	}
	c.partitionNode(0, 500*time.Millisecond) // Congestion can also end links, which then reconnect at once.
	require.Equal(t, []int{0}, c.advanceTime(minHoldTime-time.Second))
	require.Empty(t, c.advanceTime(2*time.Second), "the partitions must not count as relapses")
}

func TestPartitionDoesNotEndAnEarlierVerdict(t *testing.T) {
	c := newTestCluster(3)
	c.extraDelays[0] = 200 * time.Millisecond
	require.Equal(t, []int{0}, c.advanceTime(3*time.Second))
	c.partitionNode(0, 6*time.Second)
	require.Equal(t, []int{0}, c.advanceTime(time.Minute))
}
