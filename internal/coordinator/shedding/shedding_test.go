package shedding

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testShardCount = 4
	offeredRate    = 1000
)

// testNode does a fifth of its usual work whatever its share. A peer needs peerUtilization of its processors for the offered rate.
type testNode struct {
	Controller
	random                    *rand.Rand
	peerUtilization           float64
	changeCount, shedderCount int
}

func newTestNode(peerUtilization float64) *testNode {
	return &testNode{random: rand.New(rand.NewPCG(1, 2)), peerUtilization: peerUtilization}
}

func (n *testNode) buildSample(speed, share float64) Sample {
	demand := n.peerUtilization * (0.2 + 0.8*share) / speed
	noise := 0.9 + 0.2*n.random.Float64()
	return Sample{
		ShardRate: noise * offeredRate / max(demand, 1), Utilization: min(demand, 1.25), IsBehind: demand > 1,
		LedCount: CountKeptShards(share, testShardCount), PreferredCount: testShardCount,
	}
}

// advanceTime returns the share after duration at speed.
func (n *testNode) advanceTime(duration time.Duration, speed float64) float64 {
	for range duration / Interval {
		share := n.GetShare()
		n.Update(n.buildSample(speed, share), []Sample{n.buildSample(1, 1), n.buildSample(1, 1), n.buildSample(1, 1), {}}, n.shedderCount, 10)
		if n.GetShare() != share {
			n.changeCount++
		}
	}
	return n.GetShare()
}

func TestSlowNodeShedsInProportionToItsRateAndStaysThere(t *testing.T) {
	for speed, expected := range map[float64]float64{0.5: 0.5, 1.0 / 3: 0.28, 0.2: 0.23} {
		node := newTestNode(0.6)
		require.InDelta(t, expected, node.advanceTime(3*confirmationCount*Interval, speed), 0.03)
		node.advanceTime(time.Minute, speed)
		node.changeCount = 0
		node.advanceTime(time.Hour, speed)
		require.Zero(t, node.changeCount, "at speed %g", speed)
	}
}

func TestNodeKeepsItsWork(t *testing.T) {
	require.Equal(t, 1.0, newTestNode(0.2).advanceTime(time.Hour, 1.0/3), "it keeps up")
	require.Equal(t, 1.0, newTestNode(3).advanceTime(time.Hour, 0.9), "all nodes are overloaded")
	node := newTestNode(0.6)
	for range 100 {
		node.advanceTime(3*time.Second, 0.01)
		require.Equal(t, 1.0, node.advanceTime(time.Second, 1), "it only stalls")
	}
}

func TestFewTriggersProveNothing(t *testing.T) {
	var controller Controller
	for range 100 {
		controller.Update(Sample{IsBehind: true, Utilization: 1, LedCount: testShardCount}, []Sample{{ShardRate: 2, LedCount: testShardCount}}, 0, 3)
	}
	require.Equal(t, 1.0, controller.GetShare())
}

func TestLowRateWithIdleProcessorsIsNotTheNodesFault(t *testing.T) {
	var controller Controller
	peers := []Sample{{ShardRate: offeredRate, Utilization: 0.5, LedCount: testShardCount}}
	for range 100 {
		controller.Update(Sample{ShardRate: offeredRate / 10, Utilization: 0.8, IsBehind: true, LedCount: 8, PreferredCount: testShardCount}, peers, 0, 9)
	}
	require.Equal(t, 1.0, controller.GetShare())
}

func TestOnlyAFifthOfTheNodesShed(t *testing.T) {
	node := newTestNode(0.6)
	node.shedderCount = 2
	require.Equal(t, 1.0, node.advanceTime(time.Minute, 0.2))
	node.shedderCount = 1
	require.Less(t, node.advanceTime(time.Minute, 0.2), 1.0)
}

func TestRecoveredNodeTakesItsWorkBackInSteps(t *testing.T) {
	node := newTestNode(0.6)
	share := node.advanceTime(confirmationCount*Interval, 1.0/3)
	require.Equal(t, share, node.advanceTime(minHoldTime-Interval, 1))
	require.InDelta(t, share+recoveryStep, node.advanceTime(Interval, 1), 0.001)
	require.Equal(t, 1.0, node.advanceTime(2*recoveryStepInterval, 1))
}

// The utilization of a node under a CPU quota does not predict that it will wait for a processor again.
func TestRelapsesBecomeRare(t *testing.T) {
	var controller Controller
	peers, shedCount := []Sample{{ShardRate: offeredRate, LedCount: testShardCount}}, 0
	for range time.Hour / Interval {
		share := controller.GetShare()
		own := Sample{IsBehind: share > 0.5, LedCount: CountKeptShards(share, testShardCount), PreferredCount: testShardCount}
		if own.IsBehind {
			own.Utilization = 1.25
		}
		if controller.Update(own, peers, 0, 3); controller.GetShare() < share {
			shedCount++
		}
	}
	require.Equal(t, 6, shedCount) // At the start, and after a further 2, 4, 8, 16 and 16 minutes.
}
