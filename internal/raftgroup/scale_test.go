package raftgroup

import "testing"

func TestTimeoutScaleLetsALeaderOutlastASilence(t *testing.T) {
	const scale = 1000 // The test must not depend on the speed of the machine.
	c := startCluster(t, 3, 3)
	for _, node := range c.nodes {
		node.process.Load().host.SetTimeoutScales(scale, 1)
	}
	leader := c.waitForLeader(c.nodes...)
	c.isolateNode(leader)
	c.requireStable("the leader stays", func() bool { return findLeader(c.nodes...) == leader })
	for _, node := range c.nodes {
		node.process.Load().host.SetTimeoutScales(1, 1)
	}
	c.waitUntil("another node leads", func() bool {
		current := findLeader(c.nodes...)
		return current != nil && current != leader
	})
}

func TestLeaderWithATimeoutScaleKeepsItsHeartbeatInterval(t *testing.T) {
	c := startCluster(t, 3, 3)
	leader := c.nodes[0].process.Load()
	leader.host.SetTimeoutScales(1000, 1)
	c.requireStable("the leader stays", func() bool { return findLeader(c.nodes...) == c.nodes[0] })
}
