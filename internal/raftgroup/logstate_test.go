package raftgroup

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// diskFault changes the files of a stopped node. oldLog and oldMark predate the last acknowledged commands.
type diskFault func(node *testNode, oldLog, oldMark []byte)

func listDiskFaults() map[string]diskFault {
	return map[string]diskFault{
		"empty":           func(n *testNode, _, _ []byte) { n.removeFiles(logFile, markFile) },
		"empty with mark": func(n *testNode, _, _ []byte) { n.removeFiles(logFile) },
		"old log":         func(n *testNode, oldLog, _ []byte) { n.writeFile(logFile, oldLog) },
		"old log without mark": func(n *testNode, oldLog, _ []byte) {
			n.writeFile(logFile, oldLog)
			n.removeFiles(markFile)
		},
		"corrupt log without mark": func(n *testNode, oldLog, _ []byte) {
			data := n.readFile(logFile)
			data[len(oldLog)] ^= 1
			n.writeFile(logFile, data)
			n.removeFiles(markFile)
		},
	}
}

// commitWithoutLastNode commits commands on nodes 0 and 1 only, stops all nodes, and applies fault to node 1.
// Node 0 then has the only copy.
func commitWithoutLastNode(c *testCluster, fault diskFault) {
	stopNodes(c.nodes[2])
	oldMark, oldLog := c.nodes[1].readFile(markFile), c.nodes[1].readFile(logFile)
	c.commitCommands(5, c.nodes...)
	stopNodes(c.nodes...)
	fault(c.nodes[1], oldLog, oldMark)
}

func TestDamagedReplicaDoesNotVote(t *testing.T) {
	t.Parallel()
	for name, fault := range listDiskFaults() {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3)
			commitWithoutLastNode(c, fault)
			startNodes(c.nodes[1:]...)
			c.requireNoLeader()
			if _, err := c.nodes[1].readCommands(testTimeout); !errors.Is(err, ErrNotReady) {
				t.Errorf("read on the damaged replica: expected ErrNotReady, actual %v", err)
			}
			startNodes(c.nodes[0])
			c.verifyReplicas(c.nodes...)
		})
	}
}

func TestDamagedReplicaRejoinsUnderNewID(t *testing.T) {
	t.Parallel()
	faults := listDiskFaults()
	faults["log and mark overwritten in place"] = func(n *testNode, oldLog, oldMark []byte) {
		n.writeFile(logFile, oldLog)
		n.writeFile(markFile, oldMark)
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3)
			node := c.nodes[1]
			oldID, oldMark, oldLog := node.getReplicaID(), node.readFile(markFile), node.readFile(logFile)
			c.commitCommands(5, c.nodes...)
			c.verifyReplicas(c.nodes...)
			stopNodes(node)
			fault(node, oldLog, oldMark)
			startNodes(node)
			c.waitForReady(node)
			if members := node.getStatus().Members; len(members) != 3 || slices.ContainsFunc(members, func(m Member) bool { return m.ID == oldID }) {
				t.Errorf("expected 3 members without ID %d, actual %v", oldID, members)
			}
			stopNodes(c.nodes[0])
			c.verifyReplicas(c.nodes[1:]...)
		})
	}
}

func TestMajorityWithMarksRestartsAlone(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.commitCommands(5, c.nodes...)
	stopNodes(c.nodes...)
	startNodes(c.nodes[1:]...)
	c.verifyReplicas(c.nodes[1:]...)
}

func TestLeaderVerifiesUnmarkedReplicaWhilePeerIsDown(t *testing.T) {
	c := startCluster(t, 5, 5)
	node := c.nodes[3]
	expectedID := node.getReplicaID()
	stopNodes(c.nodes[3:]...)
	c.commitCommands(5, c.nodes...)
	node.removeFiles(markFile)
	startNodes(node)
	c.verifyReplicas(c.nodes[:4]...)
	if actual := node.getReplicaID(); actual != expectedID {
		t.Errorf("an intact replica changed its ID from %x to %x", expectedID, actual)
	}
}

// The two old logs are a majority, and can compare logs with the new one but get no Raft message from it.
func TestPowerLossWithRollbackElectsOnlyNewestLog(t *testing.T) {
	c := startCluster(t, 3, 3)
	commitWithoutLastNode(c, listDiskFaults()["old log"])
	c.simulatePowerLoss()
	c.isolateNode(c.nodes[0])
	startNodes(c.nodes...)
	c.waitForReason(c.nodes[1], "which a peer holds")
	c.requireNoLeader()
	c.clearFaults()
	c.verifyReplicas(c.nodes...)
}

func TestPowerLossThenLossOfLongestLog(t *testing.T) {
	c := startCluster(t, 3, 3)
	longest := c.nodes[0]
	c.commitCommands(5, longest)
	stopNodes(c.nodes[1:]...)
	c.isolateNode(longest)
	if _, err := longest.proposeCommand(testTimeout); err == nil {
		t.Fatal("an isolated leader acknowledged a command")
	}
	c.simulatePowerLoss()
	startNodes(c.nodes...)
	c.waitForReason(c.nodes[1], "which a peer holds")
	c.waitForReason(c.nodes[2], "which a peer holds")
	stopNodes(longest)
	longest.removeFiles(logFile, markFile)
	c.clearFaults()
	startNodes(longest)
	c.verifyReplicas(c.nodes...)
}

func (c *testCluster) forceRecovery(node *testNode, acceptDataLoss bool, expected RecoveryAction) error {
	process := node.process.Load()
	var result Recovery
	var err error
	c.waitUntil("every running replica has loaded its log", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			if n.process.Load() != nil {
				_, err = n.getGroup().replica.Load().buildReport()
				return err != nil
			}
			return false
		})
	})
	if result, err = process.host.ForceRecovery(c.t.Context(), process.group.key, c.placement.Peers, nil, acceptDataLoss); result.Action != expected {
		c.t.Fatalf("expected action %q, actual %q with error %v", expected, result.Action, err)
	}
	return err
}

func TestForcedRecoveryAdoptsMajorityAfterPowerLoss(t *testing.T) {
	c := startCluster(t, 3, 3)
	require.NoError(c.t, c.forceRecovery(c.nodes[1], true, RecoveryNone))
	stopNodes(c.nodes[2])
	c.commitCommands(5, c.nodes...)
	c.simulatePowerLoss()
	survivors := c.nodes[1:]
	startNodes(survivors...)
	c.waitForReason(survivors[0], "no answer from node-0")
	c.requireNoLeader()
	require.NoError(c.t, c.forceRecovery(survivors[1], false, RecoveryAdopted))
	c.verifyReplicas(survivors...)
	stopNodes(survivors...)
	startNodes(survivors...)
	c.verifyReplicas(survivors...)
}

func TestForcedRecoveryRebuildsFromMinority(t *testing.T) {
	c := startCluster(t, 3, 3)
	survivor := c.nodes[2]
	c.commitCommands(5, c.nodes...)
	c.verifyReplicas(c.nodes...)
	stopNodes(survivor)
	require.NoError(c.t, c.nodes[0].getGroup().ProposeAndWait(t.Context(), []byte("lost")))
	stopNodes(c.nodes...)
	startNodes(survivor)
	if err := c.forceRecovery(survivor, false, ""); !errors.Is(err, ErrDataLossNotAccepted) {
		t.Fatalf("expected ErrDataLossNotAccepted, actual %v", err)
	}
	require.NoError(c.t, c.forceRecovery(survivor, true, RecoveryRebuilt))
	c.verifyReplicas(survivor)
	c.nodes[0].removeFiles(logFile, markFile)
	startNodes(c.nodes[:2]...) // Node 1 has a diverged log, which it must discard.
	c.verifyReplicas(c.nodes...)
}

func TestEmptyReplicasFormNoGroupWithoutOperator(t *testing.T) {
	c := startCluster(t, 3, 3)
	stopNodes(c.nodes...)
	for _, node := range c.nodes {
		node.removeFiles(logFile, markFile)
	}
	startNodes(c.nodes...)
	c.requireNoLeader()
	require.NoError(c.t, c.forceRecovery(c.nodes[1], true, RecoveryRecreated))
	c.verifyReplicas(c.nodes...)
}
