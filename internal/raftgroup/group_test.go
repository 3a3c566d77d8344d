package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProposeKeepsOrderAndChecksTerm(t *testing.T) {
	c := startCluster(t, 3, 3)
	leader, term := c.nodes[0].getGroup(), c.nodes[0].getStatus().Term
	for name, err := range map[string]error{
		"old term": leader.Propose(term-1, []byte("refused")),
		"follower": c.nodes[1].getGroup().Propose(term, []byte("refused")),
	} {
		if !errors.Is(err, ErrNotLeader) {
			t.Errorf("%s: expected ErrNotLeader, actual %v", name, err)
		}
	}
	if leader.Propose(term, nil) == nil || leader.Propose(term, make([]byte, MaxCommandBytes+1)) == nil {
		t.Error("a command outside the size limits was accepted")
	}
	var expected []string
	var reusedBuffer []byte
	for i := range 500 {
		expected = append(expected, fmt.Sprint("command-", i))
		reusedBuffer = append(reusedBuffer[:0], expected[i]...)
		require.NoError(c.t, leader.Propose(term, reusedBuffer))
	}
	for _, node := range c.nodes {
		c.waitUntil("all commands are applied in order", func() bool { return slices.Equal(expected, node.process.Load().machine.getCommands()) })
	}
}

func TestLogIsTruncatedAndLaggingFollowerGetsSnapshot(t *testing.T) {
	c := startCluster(t, 3, 3)
	expectedID := c.nodes[2].getReplicaID()
	stopNodes(c.nodes[2])
	const commandBytes, commandCount = 256 << 10, 40
	for i := range commandCount {
		require.NoError(c.t, c.waitForLeader(c.nodes...).getGroup().ProposeAndWait(t.Context(), fmt.Appendf(nil, "large-%-*d", commandBytes, i)))
	}
	c.waitUntil("the log is truncated", func() bool {
		c.commitCommands(20, c.nodes...)
		return len(c.nodes[0].readFile(logFile)) < commandBytes
	})
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.verifyReplicas(c.nodes...)
	if actual := c.nodes[2].getReplicaID(); actual != expectedID {
		t.Errorf("an intact replica changed its ID from %x to %x", expectedID, actual)
	}
}

func TestLeadershipReturnsOnlyToNodeWithAllData(t *testing.T) {
	c := startCluster(t, 3, 3)
	preferred := c.nodes[0]
	stopNodes(preferred)
	c.commitCommands(5, c.nodes...)
	preferred.lacksData.Store(true)
	startNodes(preferred)
	c.waitForReady(preferred)
	c.requireStable("a node that lacks data does not lead", func() bool { return !preferred.getStatus().Leading })
	preferred.lacksData.Store(false)
	c.waitForLeader(preferred)
	c.verifyReplicas(c.nodes...)
}

func TestFailedTransferEndsTerm(t *testing.T) {
	c := startCluster(t, 3, 3)
	before := c.nodes[0].getStatus()
	stopNodes(c.nodes[2])
	c.nodes[0].getGroup().replica.Load().transferLeadership(before.Members[2])
	if actual := c.waitForLeader(c.nodes...).getStatus().Term; actual == before.Term {
		t.Errorf("term %d accepts proposals after it refused them", actual)
	}
}

func TestPausedLeaderIsFenced(t *testing.T) {
	c := startCluster(t, 3, 3)
	paused := c.nodes[0]
	func() {
		r := paused.getGroup().replica.Load()
		r.mutex.Lock() // Stops ticks and messages, as SIGSTOP does.
		defer r.mutex.Unlock()
		c.isolateNode(paused)
		c.commitCommands(3, c.nodes[1:]...)
	}()
	proposalResult := make(chan error)
	go func() {
		_, err := paused.proposeCommand(testTimeout)
		proposalResult <- err
	}()
	if commands, err := paused.readCommands(time.Second); err == nil {
		t.Errorf("the deposed leader answered a read with %v", commands)
	}
	if err := <-proposalResult; !errors.Is(err, ErrLeadershipLost) && !errors.Is(err, ErrNotLeader) {
		t.Errorf("proposal on the deposed leader: expected a leadership error, actual %v", err)
	}
	c.clearFaults()
	c.verifyReplicas(c.nodes...)
}

func TestOneWayPartitionOfLeader(t *testing.T) {
	t.Parallel()
	for name, partition := range map[string]func(*testCluster){
		"cannot send":    func(c *testCluster) { c.dropMessages(c.nodes[:1], c.nodes) },
		"cannot receive": func(c *testCluster) { c.dropMessages(c.nodes, c.nodes[:1]) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3)
			partition(c)
			c.commitCommands(3, c.nodes[1:]...)
			c.clearFaults()
			c.verifyReplicas(c.nodes...)
		})
	}
}

func TestFaultCausesNoElection(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testCluster){
		"follower cannot hear the leader": func(c *testCluster) { c.dropMessages(c.nodes[:1], c.nodes[1:2]) },
		"follower loses its stream": func(c *testCluster) {
			c.nodes[1].getGroup().replica.Load().handleDisconnect(c.nodes[0].getReplicaID())
		},
		"fsync exceeds the election timeout": func(c *testCluster) {
			for _, node := range c.nodes {
				node.syncDelay.Store(int64(3 * electionTicks * tickInterval))
				node.lacksData.Store(true) // Rules out a deliberate transfer.
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3)
			term := c.nodes[0].getStatus().Term
			injectFault(c)
			require.NoError(c.t, c.nodes[0].getGroup().Propose(term, []byte("command")))
			c.requireStable("the term is unchanged", func() bool { return c.nodes[0].getStatus().Term == term })
		})
	}
}

func TestFailedSyncIsNotAcknowledged(t *testing.T) {
	c := startCluster(t, 3, 3)
	reserveExists := func() bool {
		_, err := os.Stat(c.nodes[1].process.Load().host.reserve.getPath())
		return err == nil
	}
	c.waitUntil("the reserve is allocated", reserveExists)
	c.nodes[1].failSync.Store(true)
	c.nodes[2].failSync.Store(true)
	if _, err := c.nodes[0].proposeCommand(time.Second); err == nil {
		t.Fatal("a command was acknowledged although fsync failed on a majority")
	}
	c.waitForReason(c.nodes[1], "no space left")
	c.waitUntil("the reserve is released", func() bool { return !reserveExists() })
	c.clearFaults()
	c.verifyReplicas(c.nodes...)
	stopNodes(c.nodes...)
	startNodes(c.nodes[1:]...)
	c.verifyReplicas(c.nodes[1:]...)
}

func TestLeaderWithFailingDiskTransfersLeadership(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.nodes[0].failSync.Store(true)
	// The followers may commit it first.
	if _, err := c.nodes[0].proposeCommand(testTimeout); err != nil && !errors.Is(err, ErrLeadershipLost) {
		t.Fatalf("expected nil or ErrLeadershipLost, actual %v", err)
	}
	c.commitCommands(3, c.nodes[1:]...)
	c.clearFaults()
	c.verifyReplicas(c.nodes...)
}

func TestLeaderWithSlowDiskTransfersLeadership(t *testing.T) {
	c := startCluster(t, 3, 3)
	defer c.startWorkload()()
	c.nodes[0].syncDelay.Store(int64(5 * slowWriteLatency))
	c.waitForLeader(c.nodes[1:]...)
	c.clearFaults()
	c.waitForLeader(c.nodes[0])
}

func TestShortDiskStallKeepsTheLeader(t *testing.T) {
	c := startCluster(t, 3, 3)
	leader := c.nodes[0]
	replica := leader.getGroup().replica.Load()
	getTickCount := func() uint64 {
		replica.mutex.Lock()
		defer replica.mutex.Unlock()
		return replica.tickCount
	}
	leader.diskStall.Lock()
	endTick := getTickCount() + uint64(1500*time.Millisecond/tickInterval)
	result := make(chan error, 1)
	go func() {
		_, err := leader.proposeCommand(testTimeout)
		result <- err
	}()
	c.waitUntil("the stall has lasted 1.5 s", func() bool { return getTickCount() >= endTick })
	leader.diskStall.Unlock()
	require.NoError(t, <-result)
	c.requireStable("the leader stays", func() bool { return leader.getStatus().Leading })
}

func TestLeaderAppliesWhatItsFollowersHaveWhileItsDiskStalls(t *testing.T) {
	c := startCluster(t, 3, 3)
	leader := c.nodes[0]
	for _, follower := range c.nodes[1:] {
		follower.lacksData.Store(true) // Rules out a transfer.
	}
	leader.diskStall.Lock()
	endStall := sync.OnceFunc(leader.diskStall.Unlock)
	defer endStall()
	for range 30 { // Enough bytes for several checkpoints.
		require.NoError(t, leader.getGroup().Propose(leader.getStatus().Term, fmt.Appendf(nil, "%-1000s", "padding")))
		_, err := leader.proposeCommand(testTimeout)
		require.NoError(t, err)
	}

	c.nodes[1].failSync.Store(true)
	_, err := leader.proposeCommand(time.Second)
	require.ErrorIs(t, err, context.DeadlineExceeded, "only one disk has the command")

	// The leader crashes with none of those entries in its log.
	c.clearFaults()
	leader.failSync.Store(true)
	endStall()
	stopNodes(leader)
	c.clearFaults()
	for _, follower := range c.nodes[1:] {
		follower.lacksData.Store(false)
	}
	startNodes(leader)
	c.verifyReplicas(c.nodes...)
}

func TestLeaderWithStuckDiskTransfersLeadership(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.nodes[0].diskStall.Lock()
	endStall := sync.OnceFunc(c.nodes[0].diskStall.Unlock)
	defer endStall()
	c.commitCommands(1, c.nodes...)
	c.commitCommands(3, c.nodes[1:]...)
	c.requireStable("the node with the stuck disk does not lead", func() bool { return !c.nodes[0].getStatus().Leading })
	endStall()
	c.waitForLeader(c.nodes[0])
	c.verifyReplicas(c.nodes...)
}

func TestSingleVoterReadsAllCommandsAfterRestart(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitCommands(3, c.nodes...)
	c.simulatePowerLoss()
	c.nodes[0].syncDelay.Store(int64(200 * time.Millisecond))
	startNodes(c.nodes...)
	c.waitUntil("a read succeeds", func() bool {
		commands, err := c.nodes[0].readCommands(testTimeout)
		if err == nil && len(commands) != 3 {
			t.Errorf("expected 3 commands, actual %v", commands)
		}
		return err == nil
	})
}

func TestReplicaMoveWaitsForData(t *testing.T) {
	c := startCluster(t, 5, 3)
	stopWorkload := c.startWorkload()
	defer stopWorkload()
	incoming := c.nodes[3]
	incoming.lacksData.Store(true)
	c.setPlacement(c.nodes[2:]...)
	c.waitForReady(incoming)
	time.Sleep(time.Duration(removalDelayTicks) * tickInterval)
	c.requireStable("one member is added and none removed", func() bool { return len(incoming.getStatus().Members) == 4 })
	incoming.lacksData.Store(false)
	for _, node := range c.nodes[:2] {
		c.waitUntil(node.peer.Name+" is removed", func() bool {
			if members := incoming.getStatus().Members; len(members) < 3 || len(members) > 4 {
				t.Fatalf("expected 3 or 4 members, actual %v", members)
			}
			return node.getGroup().IsRemoved()
		})
		stopNodes(node)
	}
	stopWorkload()
	c.verifyReplicas(c.nodes[2:]...)
}

func TestMajorityResumesWhenLastEntryIsMembershipChange(t *testing.T) {
	// A running node is removed from four voters, of which the two that restart are no majority. A stopped one may be removed from three.
	for _, test := range []struct{ isRemovedRunning, isStaggered bool }{{false, false}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startCluster(t, 4, 3)
			removed, remaining := c.nodes[2], c.nodes[:2]
			if !test.isRemovedRunning {
				stopNodes(removed)
			}
			c.setPlacement(c.nodes[0], c.nodes[1], c.nodes[3])
			for _, node := range remaining {
				r := node.getGroup().replica.Load()
				c.waitUntil("the removal is applied and no write is pending", func() bool {
					r.mutex.Lock()
					defer r.mutex.Unlock()
					_, isMember := r.config.findMemberByName(removed.peer.Name)
					return !isMember && r.disk.pendingCount == 0
				})
			}
			if test.isStaggered {
				stopNodes(c.nodes[3]) // If it stopped last, it could become the partner that a remaining node waits for.
				stopNodes(remaining...)
			} else {
				stopNodesTogether(c.nodes...)
			}
			startNodes(remaining...)
			c.verifyReplicas(remaining...)
		})
	}
}

// stopNodesTogether ends all replicas before it closes a connection, so that none reacts to the stop of another.
func stopNodesTogether(nodes ...*testNode) {
	for _, node := range nodes {
		if process := node.process.Load(); process != nil {
			process.group.cancel()
			process.group.supervisor.Wait()
		}
	}
	stopNodes(nodes...)
}

func TestShedLeadershipMovesToALoadedNodeOnlyIfThatIsFaster(t *testing.T) {
	c := startCluster(t, 3, 3)
	setCondition := func(index int, condition Condition) { c.nodes[index].process.Load().host.SetCondition(condition) }
	setCondition(1, Condition{Loaded: true, SpareRate: 90})
	setCondition(2, Condition{Loaded: true, SpareRate: 110})
	setCondition(0, Condition{ShedGroups: []string{"another"}, Rate: 100})
	c.requireStable("only another group is shed", func() bool { return c.nodes[0].getStatus().Leading })
	setCondition(1, Condition{ShedGroups: []string{testGroupName}})
	setCondition(0, Condition{ShedGroups: []string{testGroupName}, Rate: 120})
	c.requireStable("no other node is faster", func() bool { return c.nodes[0].getStatus().Leading })
	setCondition(0, Condition{ShedGroups: []string{testGroupName}, Rate: 100})
	c.waitForLeader(c.nodes[2])
	c.requireStable("a shed group does not return", func() bool { return c.nodes[2].getStatus().Leading })
	setCondition(0, Condition{})
	c.waitForLeader(c.nodes[0])
}

func TestLeadershipLeavesASlowNetworkOnlyForANodeWithCapacity(t *testing.T) {
	c := startCluster(t, 3, 3)
	setCondition := func(index int, condition Condition) { c.nodes[index].process.Load().host.SetCondition(condition) }
	setCondition(2, Condition{Loaded: true})
	setCondition(1, Condition{SlowNetwork: true})
	setCondition(0, Condition{SlowNetwork: true})
	c.requireStable("no other node can lead", func() bool { return c.nodes[0].getStatus().Leading })
	setCondition(2, Condition{})
	c.waitForLeader(c.nodes[2])
	c.requireStable("a slow node does not lead", func() bool { return c.nodes[2].getStatus().Leading })
	setCondition(0, Condition{})
	c.waitForLeader(c.nodes[0])
}
