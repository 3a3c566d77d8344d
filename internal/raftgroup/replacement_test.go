package raftgroup

import "testing"

func TestReplicaRebootsBeforeTheSuccessorOfADeadNodeJoins(t *testing.T) {
	c := startCluster(t, 4, 3)
	pair, successor := c.nodes[:2], c.nodes[3]
	stopNodes(c.nodes[2:]...)
	c.waitForPairing(pair[0], pair[1])
	c.setPlacement(pair[0], pair[1], successor)
	for _, rebooted := range pair {
		c.commitCommands(5, pair...)
		rebootNode(rebooted, nil)
		c.verifyReplicas(pair...)
		c.waitForPairing(pair[0], pair[1])
	}
	startNodes(successor)
	c.verifyReplicas(pair[0], pair[1], successor)
}
