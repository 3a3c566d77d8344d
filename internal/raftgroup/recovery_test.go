package raftgroup

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func restartWithEmptyDisks(nodes ...*testNode) {
	stopNodes(nodes...)
	for _, node := range nodes {
		node.removeFiles(logFile, markFile)
	}
	startNodes(nodes...)
}

func TestForcedRecoveryWaitsForAReplicaThatIsNotOpen(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.verifyReplicas(c.nodes...)
	restartWithEmptyDisks(c.nodes[1:]...)
	survivor := c.nodes[0].process.Load()
	survivor.group.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	result, err := survivor.host.ForceRecovery(ctx, survivor.group.key, c.placement.Peers, nil, true)
	require.Error(t, err)
	require.Empty(t, result.Action)
	stopNodes(c.nodes[0])
	startNodes(c.nodes[0])
	require.NoError(t, c.forceRecovery(c.nodes[1], true, RecoveryRebuilt))
	c.verifyReplicas(c.nodes...)
}

func TestForcedRecoveryFindsAReplicaOutsideThePlacement(t *testing.T) {
	for name, isMember := range map[string]bool{"member": true, "removed node": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 6, 3)
			c.verifyReplicas(c.nodes[:3]...)
			stopNodes(c.nodes[1:3]...)
			c.waitUntil("no node leads", func() bool { return findLeader(c.nodes...) == nil })
			c.setPlacement(c.nodes[3:]...)
			caller := c.nodes[3].process.Load()
			var running []Peer
			if isMember {
				running = caller.host.ListRunningNodes(t.Context(), []Peer{c.nodes[0].peer})
			} else {
				c.waitUntil("the replica has announced itself", func() bool { return len(caller.group.listUnplacedPeers()) > 0 })
			}
			result, err := caller.host.ForceRecovery(t.Context(), caller.group.key, c.placement.Peers, running, true)
			require.NoError(t, err)
			require.Equal(t, RecoveryRebuilt, result.Action)
			c.waitUntil("the survivor has left", c.nodes[0].getGroup().IsRemoved)
			c.verifyReplicas(c.nodes[3:]...)
		})
	}
}

func TestRecreatedGroupRepeatsNoTerm(t *testing.T) {
	c := startCluster(t, 3, 3)
	for range 2 {
		c.verifyReplicas(c.nodes...)
		previousTerm := c.waitForLeader(c.nodes...).getStatus().Term
		restartWithEmptyDisks(c.nodes...)
		c.acknowledged.Clear()
		c.requireNoLeader()
		require.NoError(t, c.forceRecovery(c.nodes[0], true, RecoveryRecreated))
		require.Greater(t, c.waitForLeader(c.nodes...).getStatus().Term, previousTerm+100)
	}
}

func TestReplicaFollowsALeaderWhoseAddressChangeItMissed(t *testing.T) {
	c := startCluster(t, 5, 5)
	moved, absent := c.nodes[0], c.nodes[4]
	stopNodes(moved, absent)
	moved.server.Close()
	moved.server = httptest.NewServer(moved)
	t.Cleanup(func() {
		stopNodes(c.nodes...)
		moved.server.Close()
	})
	moved.peer.Address = moved.server.Listener.Addr().String()
	c.setPlacement(c.nodes...)
	startNodes(moved)
	c.waitUntil("the moved node leads at its new address", func() bool {
		status := moved.getStatus()
		member, _ := (&configuration{Members: status.Members}).findMemberByName(moved.peer.Name)
		return status.Leading && member.Address == moved.peer.Address
	})
	startNodes(absent)
	c.verifyReplicas(c.nodes...)
}

func TestReplicaRebootsWhileADeadNodeIsReplaced(t *testing.T) {
	c := startCluster(t, 4, 3)
	rebooted, dead, successor := c.nodes[1], c.nodes[2], c.nodes[3]
	stopNodes(dead)
	c.waitUntil("the dead node is silent", func() bool {
		view := c.nodes[0].getGroup().replica.Load().getLeaderView()
		return view != nil && !view.responsive[view.config.Members[2].ID]
	})
	successor.lacksData.Store(true)
	c.setPlacement(c.nodes[0], rebooted, successor)
	c.verifyReplicas(c.nodes[0], rebooted, successor)
	stopNodes(rebooted)
	rebooted.removeFiles(markFile)
	startNodes(rebooted)
	c.verifyReplicas(c.nodes[0], rebooted, successor)

	startNodes(dead)
	c.requireStable("a node that returns keeps its copy", func() bool { return !dead.getGroup().IsRemoved() })
	successor.lacksData.Store(false)
	c.waitUntil("the copy is no longer needed", dead.getGroup().IsRemoved)
}

func TestNodeWithAFailedStoreYieldsLeadership(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.nodes[0].process.Load().host.SetCondition(Condition{FailedStore: true})
	c.waitForLeader(c.nodes[1:]...)
}

func TestFormerReplicaIsRemovedWhileAPlacedOneIsDown(t *testing.T) {
	c := startCluster(t, 4, 3)
	former := c.nodes[2]
	stopNodes(former)
	c.setPlacement(c.nodes[0], c.nodes[1], c.nodes[3])
	c.waitForReady(c.nodes[3])
	c.waitUntil("the move has ended", func() bool { return len(c.nodes[3].getStatus().Members) == 3 })
	stopNodes(c.nodes[1])
	startNodes(former)
	c.waitUntil("the former replica is removed", former.getGroup().IsRemoved)
}
