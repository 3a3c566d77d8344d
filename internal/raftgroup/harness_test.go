package raftgroup

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"

	"github.com/dalmora-pay/retrace/internal/network/transport"
)

const (
	testTimeout = 30 * time.Second
	// electionWindow is how long a test observes a group to show that it elects no leader.
	electionWindow = 4 * electionTicks * tickInterval
	testGroupName  = "group"
)

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "10") // The tests mostly wait for timeouts. The command line overrides this.
	goleak.VerifyTestMain(m)
}

// listMachine records commands, and checks the order of calls that StateMachine promises.
type listMachine struct {
	t           *testing.T
	mutex       sync.Mutex
	commands    []string
	lastIndex   uint64
	leadingTerm uint64
}

func (m *listMachine) Apply(index, term uint64, command []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index <= m.lastIndex || m.leadingTerm != 0 && term != m.leadingTerm {
		m.t.Errorf("Apply(index=%d, term=%d) after index %d while leading term %d", index, term, m.lastIndex, m.leadingTerm)
	}
	m.commands, m.lastIndex = append(m.commands, strings.Clone(strings.TrimRight(string(command), " "))), index
}

func (m *listMachine) Snapshot() ([]byte, error) { return json.Marshal(m.getCommands()) }

func (m *listMachine) Restore(snapshot []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commands, m.lastIndex = nil, 0
	return json.Unmarshal(snapshot, &m.commands)
}

func (m *listMachine) SetLeadership(term uint64, leading bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if leading && m.leadingTerm != 0 || !leading && m.leadingTerm != term {
		m.t.Errorf("SetLeadership(%d, %t) while leading term %d", term, leading, m.leadingTerm)
	}
	if m.leadingTerm = 0; leading {
		m.leadingTerm = term
	}
}

func (m *listMachine) getCommands() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.commands)
}

// testProcess is one run of a testNode.
type testProcess struct {
	host    *Host
	group   *Group
	machine *listMachine
	handler http.Handler
}

// testNode keeps its listener and directories across restarts.
type testNode struct {
	cluster     *testCluster
	peer        Peer
	server      *httptest.Server
	directory   string
	process     atomic.Pointer[testProcess] // Nil while stopped.
	failSync    atomic.Bool
	syncDelay   atomic.Int64
	lacksData   atomic.Bool
	diskStall   sync.RWMutex // Each fsync waits while it is locked.
	dropSenders sync.Map     // Set of *testNode.
}

type testCluster struct {
	t            *testing.T
	nodes        []*testNode
	placement    Placement
	commandCount atomic.Int64
	acknowledged sync.Map // Set of commands.
}

// startCluster starts nodeCount nodes, and creates the group on the first voterCount. Node 0 is its leader.
func startCluster(t *testing.T, nodeCount, voterCount int) *testCluster {
	t.Parallel()
	c := &testCluster{t: t}
	for i := range nodeCount {
		node := &testNode{cluster: c, directory: t.TempDir()}
		node.server = httptest.NewServer(node)
		t.Cleanup(node.server.Close)
		node.peer = Peer{Name: fmt.Sprint("node-", i), Address: node.server.Listener.Addr().String()}
		c.nodes = append(c.nodes, node)
	}
	t.Cleanup(func() { stopNodes(c.nodes...) })
	c.setPlacement(c.nodes[:voterCount]...)
	startNodes(c.nodes...)
	first := c.nodes[0].process.Load()
	require.NoError(c.t, first.host.Bootstrap(t.Context(), first.group.key, c.placement.Peers))
	c.waitForReady(c.nodes[:voterCount]...)
	c.waitForLeader(c.nodes[0])
	return c
}

func (n *testNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if process := n.process.Load(); process != nil {
		process.handler.ServeHTTP(w, r)
	} else {
		http.Error(w, "node is stopped", http.StatusServiceUnavailable)
	}
}

func startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		c := n.cluster
		network, err := transport.New(transport.Config{}, transport.RoleCoordinator)
		require.NoError(c.t, err)
		host, err := NewHost(HostOptions{
			NodeName: n.peer.Name, LogDirectory: n.directory, MarkDirectory: n.directory, Network: network,
			Logger:       slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.peer.Name),
			reserveBytes: 4096, checkpointBytes: 10 << 10, syncFile: n.syncFile, filterMessage: n.filterMessage,
		})
		require.NoError(c.t, err)
		group := host.NewGroup(GroupKey{"cluster", testGroupName}, c.placement, func() bool { return !n.lacksData.Load() })
		process := &testProcess{host, group, &listMachine{t: c.t}, host.NewHandler()}
		require.NoError(c.t, group.Start(process.machine))
		n.process.Store(process)
	}
}

// stopNodes is equivalent to a crash, because Close writes nothing.
func stopNodes(nodes ...*testNode) {
	for _, n := range nodes {
		if process := n.process.Swap(nil); process != nil {
			process.group.Close()
			process.host.Close()
			process.host.options.Network.Close()
		}
	}
}

func (n *testNode) syncFile(file *os.File) error {
	time.Sleep(time.Duration(n.syncDelay.Load()))
	n.diskStall.RLock()
	defer n.diskStall.RUnlock()
	if n.failSync.Load() {
		return syscall.ENOSPC
	}
	return file.Sync()
}

func (n *testNode) filterMessage(message *raftpb.Message) bool {
	for sender := range n.dropSenders.Range {
		if sender.(*testNode).getReplicaID() == message.GetFrom() {
			return false
		}
	}
	return true
}

func (c *testCluster) dropMessages(senders, receivers []*testNode) {
	for _, receiver := range receivers {
		for _, sender := range senders {
			receiver.dropSenders.Store(sender, true)
		}
	}
}

func (c *testCluster) isolateNode(node *testNode) {
	c.dropMessages([]*testNode{node}, c.nodes)
	c.dropMessages(c.nodes, []*testNode{node})
}

func (c *testCluster) clearFaults() {
	for _, node := range c.nodes {
		node.dropSenders.Clear()
		node.failSync.Store(false)
		node.syncDelay.Store(0)
	}
}

func (n *testNode) getReplicaID() uint64 {
	if process := n.process.Load(); process != nil {
		return process.group.replica.Load().id
	}
	return 0
}

func (n *testNode) getGroup() *Group { return n.process.Load().group }

func (n *testNode) getStatus() Status {
	if process := n.process.Load(); process != nil {
		return process.group.GetStatus()
	}
	return Status{}
}

// The extensions of a replica's files.
const (
	logFile  = ".log"
	markFile = ".mark"
)

func (n *testNode) getPath(extension string) string {
	return filepath.Join(n.directory, testGroupName+extension)
}

func (n *testNode) readFile(extension string) []byte {
	data, err := os.ReadFile(n.getPath(extension))
	require.NoError(n.cluster.t, err)
	return data
}

func (n *testNode) writeFile(extension string, data []byte) {
	require.NoError(n.cluster.t, os.WriteFile(n.getPath(extension), data, 0o600))
}

func (n *testNode) removeFiles(extensions ...string) {
	for _, extension := range extensions {
		require.NoError(n.cluster.t, os.RemoveAll(n.getPath(extension)))
	}
}

func (c *testCluster) simulatePowerLoss() {
	stopNodes(c.nodes...)
	for _, node := range c.nodes {
		node.removeFiles(markFile)
	}
}

func (c *testCluster) setPlacement(nodes ...*testNode) {
	c.placement = Placement{Version: c.placement.Version + 1}
	for _, node := range nodes {
		c.placement.Peers = append(c.placement.Peers, node.peer)
	}
	for _, node := range c.nodes {
		if process := node.process.Load(); process != nil {
			process.group.SetPlacement(c.placement)
		}
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, node := range c.nodes {
				c.t.Logf("%s: %+v", node.peer.Name, node.getStatus())
			}
			c.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// requireStable checks that condition holds for electionWindow.
func (c *testCluster) requireStable(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(electionWindow); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if !condition() {
			c.t.Fatalf("violated: %s", description)
		}
	}
}

func findLeader(nodes ...*testNode) *testNode {
	if index := slices.IndexFunc(nodes, func(n *testNode) bool { return n.getStatus().Leading }); index >= 0 {
		return nodes[index]
	}
	return nil
}

func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	c.requireStable("no leader is elected", func() bool { return findLeader(c.nodes...) == nil })
}

func (c *testCluster) waitForLeader(candidates ...*testNode) (leader *testNode) {
	c.t.Helper()
	c.waitUntil("a candidate leads", func() bool { leader = findLeader(candidates...); return leader != nil })
	return leader
}

func (c *testCluster) waitForReady(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitUntil(node.peer.Name+" is ready", func() bool { return node.getStatus().Ready })
	}
}

func (c *testCluster) waitForReason(node *testNode, substring string) {
	c.t.Helper()
	c.waitUntil("the reason contains "+substring, func() bool { return strings.Contains(node.getStatus().Reason, substring) })
}

// proposeCommand proposes a unique command, and records it if it is acknowledged.
func (n *testNode) proposeCommand(timeout time.Duration) (string, error) {
	process := n.process.Load()
	if process == nil {
		return "", ErrNotLeader
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := fmt.Sprint(n.cluster.commandCount.Add(1))
	err := process.group.ProposeAndWait(ctx, []byte(command))
	if err == nil {
		n.cluster.acknowledged.Store(command, true)
	}
	return command, err
}

// readCommands is a linearizable read.
func (n *testNode) readCommands(timeout time.Duration) ([]string, error) {
	process := n.process.Load()
	if process == nil {
		return nil, ErrNotReady
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	err := process.group.WaitForReadIndex(ctx)
	return process.machine.getCommands(), err
}

// commitCommands commits count commands through whichever of nodes leads.
func (c *testCluster) commitCommands(count int, nodes ...*testNode) {
	c.t.Helper()
	for range count {
		c.waitUntil("a command commits", func() bool {
			_, err := c.waitForLeader(nodes...).proposeCommand(testTimeout)
			return err == nil
		})
	}
}

// verifyReplicas checks that nodes become ready, and hold the same commands with each acknowledged one exactly once.
func (c *testCluster) verifyReplicas(nodes ...*testNode) {
	c.t.Helper()
	c.waitForReady(nodes...)
	c.commitCommands(1, nodes...) // Decides every proposal that timed out.
	var expected []string
	for i, node := range nodes {
		var actual []string
		c.waitUntil("a read succeeds", func() bool {
			var err error
			actual, err = node.readCommands(time.Second)
			return err == nil
		})
		if i == 0 {
			expected = actual
		} else if !slices.Equal(expected, actual) {
			c.t.Fatalf("%s diverged: it has %d commands, %s has %d", node.peer.Name, len(actual), nodes[0].peer.Name, len(expected))
		}
	}
	counts := map[any]int{}
	for _, command := range expected {
		counts[command]++
	}
	for command := range c.acknowledged.Range {
		if counts[command] != 1 {
			c.t.Fatalf("acknowledged command %s was applied %d times", command, counts[command])
		}
	}
}
