package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReturnDelayDoublesWhileANodeKeepsLosingLeadership(t *testing.T) {
	var history lossHistory
	now := time.Now()
	for _, seconds := range []time.Duration{0, 10, 20, 40, 80, 160, 160} {
		history.recordLoss(now)
		history.recordLoss(now.Add(time.Second)) // In another group.
		require.Equal(t, seconds*time.Second, history.returnDelay)
		require.Equal(t, seconds > 0, history.isUnstable(now))
		now = now.Add(history.returnDelay + 5*time.Second)
		require.False(t, history.isUnstable(now))
	}
	history.recordLoss(now.Add(relapseWindow))
	require.Zero(t, history.returnDelay)
}

func TestLeadershipDoesNotReturnToANodeThatKeepsLosingIt(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.waitForLeader(c.nodes[0])
	losses := &c.nodes[0].process.Load().host.losses
	for age := 6; age > 0; age-- {
		losses.recordLoss(time.Now().Add(-time.Duration(age) * maxReturnDelay / 4))
	}
	c.isolateNode(c.nodes[0])
	c.waitForLeader(c.nodes[1:]...)
	c.waitUntil("the old leader has stepped down", func() bool { return !c.nodes[0].getStatus().Leading })
	c.clearFaults()
	c.waitForReady(c.nodes...)
	for deadline := time.Now().Add(2 * transferDelay); time.Now().Before(deadline); {
		c.requireStable("the unstable node does not lead", func() bool { return !c.nodes[0].getStatus().Leading })
	}
}
