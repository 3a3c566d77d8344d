package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) waitForPairing(first, second *testNode) {
	c.t.Helper()
	for holder, witnessed := range map[*testNode]*testNode{first: second, second: first} {
		c.waitUntil(holder.peer.Name+" holds a witness", func() bool {
			own, err := holder.getGroup().replica.Load().buildReport()
			return err == nil && own.Witness.ReplicaID == witnessed.getReplicaID()
		})
	}
}

// startPairedCluster stops node 2, and returns the log that node 1 had once it was paired with node 0.
func startPairedCluster(t *testing.T) (c *testCluster, oldLog []byte) {
	c = startCluster(t, 3, 3)
	stopNodes(c.nodes[2])
	c.waitForPairing(c.nodes[0], c.nodes[1])
	oldLog = c.nodes[1].readFile(logFile)
	c.commitCommands(5, c.nodes...)
	return c, oldLog
}

// rebootNode also restores oldLog, unless it is nil.
func rebootNode(node *testNode, oldLog []byte) {
	stopNodes(node)
	if node.removeFiles(markFile, ".partner"); oldLog != nil {
		node.writeFile(logFile, oldLog)
	}
	startNodes(node)
}

func TestPairRebootsInTurnWhileThirdReplicaIsDown(t *testing.T) {
	c, oldLog := startPairedCluster(t)
	for index, restoredLog := range [][]byte{nil, nil, nil, oldLog} {
		rebootNode(c.nodes[index%2], restoredLog)
		if restoredLog == nil {
			c.verifyReplicas(c.nodes[:2]...)
			c.waitForPairing(c.nodes[0], c.nodes[1])
		}
	}
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
}

func TestRolledBackLeaderOfPairGetsEveryCommandFromItsPartner(t *testing.T) {
	c, _ := startPairedCluster(t)
	oldLog := c.nodes[0].readFile(logFile)
	c.commitCommands(5, c.nodes...)
	c.isolateNode(c.nodes[1])
	rebootNode(c.nodes[0], oldLog)
	c.waitForReason(c.nodes[0], "which a peer holds")
	c.clearFaults()
	c.verifyReplicas(c.nodes[:2]...)
}

func TestPairedReplicaCommitsNothingWithoutPartnerThatMayBeRunning(t *testing.T) {
	c, _ := startPairedCluster(t)
	stopNodes(c.nodes[:2]...) // The listener of node 0 stays open.
	startNodes(c.nodes[1:]...)
	c.waitUntil("recovery is advised", func() bool { return c.nodes[1].getStatus().RecoveryAdvice != "" })
	require.Contains(t, c.nodes[1].getStatus().Reason, "force-recovery")
	c.requireNoLeader()
	require.NoError(t, c.forceRecovery(c.nodes[2], false, RecoveryAdopted))
	c.verifyReplicas(c.nodes[1:]...)
}

func TestReturningReplicaReplacesPartnerWhoseProcessHasEnded(t *testing.T) {
	c, _ := startPairedCluster(t)
	stopNodes(c.nodes[0])
	c.nodes[0].server.Close()
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes[1:]...)
}

// Node 0 keeps running and never hears node 2, which has the only copy of the last commands.
func TestFormerPartnerDoesNotVerifyRolledBackReplica(t *testing.T) {
	c, oldLog := startPairedCluster(t)
	c.isolateNode(c.nodes[0])
	startNodes(c.nodes[2])
	c.commitCommands(5, c.nodes[1:]...)
	stopNodes(c.nodes[1:]...)
	c.clearFaults()
	rebootNode(c.nodes[1], oldLog)
	c.waitForReason(c.nodes[1], "force-recovery")
	c.requireStable("the rolled-back replica is not ready", func() bool { return !c.nodes[1].getStatus().Ready })
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
}

func TestMessageOfAThirdReplicaEndsAWitness(t *testing.T) {
	state := pairing{witness: witness{ReplicaID: 2, requestTick: 10}, heardTicks: map[uint64]uint64{2: 20, 3: 9}}
	require.Equal(t, state.witness, state.getWitness())
	state.heardTicks[3] = 10
	require.Zero(t, state.getWitness())
}

func TestMajorityWaitsForItsPartnerAndResumesWhenItReturns(t *testing.T) {
	c, _ := startPairedCluster(t)
	stopNodes(c.nodes[:2]...) // The listener of node 0 stays open.
	startNodes(c.nodes[1:]...)
	c.waitForReason(c.nodes[1], "last ran with "+c.nodes[0].peer.Name+" alone")
	c.requireNoLeader()
	startNodes(c.nodes[0])
	c.verifyReplicas(c.nodes...)
}
