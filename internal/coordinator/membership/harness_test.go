package membership

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
)

const testTimeout = 45 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// counterMachine counts applied commands.
type counterMachine struct {
	group *raftgroup.Group
	count atomic.Uint64
}

func (m *counterMachine) Apply(uint64, uint64, []byte) { m.count.Add(1) }
func (m *counterMachine) SetLeadership(uint64, bool)   {}

func (m *counterMachine) Snapshot() ([]byte, error) {
	return binary.LittleEndian.AppendUint64(nil, m.count.Load()), nil
}

func (m *counterMachine) Restore(snapshot []byte) error {
	m.count.Store(binary.LittleEndian.Uint64(snapshot))
	return nil
}

// testNode is a ReplicaHost that keeps its listener and directories across restarts.
type testNode struct {
	*Cluster   // Nil while stopped.
	SplitHost  // Nil: no test here splits.
	config     Config
	mux        atomic.Pointer[http.ServeMux]
	responsive atomic.Pointer[HostRecord]
	machines   sync.Map // Shard to *counterMachine.
}

func (n *testNode) OpenReplica(shard int, _ string, group *raftgroup.Group) (raftgroup.StateMachine, error) {
	machine := &counterMachine{group: group}
	n.machines.Store(shard, machine)
	return machine, nil
}

func (n *testNode) HoldsAllData(int) bool  { return true }
func (n *testNode) CloseReplica(shard int) { n.machines.Delete(shard) }

func (n *testNode) SetRegistry([]*HostRecord, func(string) bool) {}

func (n *testNode) ListResponsiveHosts() []HostRecord {
	if host := n.responsive.Load(); host != nil {
		return []HostRecord{*host}
	}
	return nil
}

type testFleet struct {
	t     *testing.T
	nodes []*testNode
}

// startFleet starts nodeCount nodes whose peers are the first peerCount.
func startFleet(t *testing.T, nodeCount, peerCount int, hostExpiry time.Duration) *testFleet {
	t.Parallel()
	f := &testFleet{t: t}
	peers := make([]string, nodeCount)
	for i := range nodeCount {
		node := &testNode{}
		node.mux.Store(http.NewServeMux())
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { node.mux.Load().ServeHTTP(w, r) }))
		t.Cleanup(server.Close)
		peers[i] = server.Listener.Addr().String()
		node.config = Config{
			Name: fmt.Sprint("node-", i), Peers: peers[:peerCount], AdvertiseAddress: peers[i],
			DataDirectory: t.TempDir(), MarkDirectory: t.TempDir(), HostExpiry: hostExpiry,
		}
		f.nodes = append(f.nodes, node)
	}
	t.Cleanup(func() { f.stopNodes(f.nodes...) })
	f.startNodes(f.nodes...)
	return f
}

func (f *testFleet) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		network, err := transport.New(transport.Config{}, transport.RoleCoordinator)
		require.NoError(f.t, err)
		mux, logger := http.NewServeMux(), slog.New(slog.NewTextHandler(f.t.Output(), nil)).With("node", node.config.Name)
		node.Cluster, err = Open(node.config, network, mux, node, logger, nil)
		require.NoError(f.t, err)
		node.Start(node)
		node.mux.Store(mux)
	}
}

func (f *testFleet) stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		if node.Cluster != nil {
			node.mux.Store(http.NewServeMux())
			node.Close()
			node.client.CloseIdleConnections()
			node.Cluster = nil
		}
	}
}

func (f *testFleet) eraseDisks(nodes ...*testNode) {
	f.stopNodes(nodes...)
	for _, node := range nodes {
		require.NoError(f.t, os.RemoveAll(node.config.DataDirectory))
		require.NoError(f.t, os.RemoveAll(node.config.MarkDirectory))
	}
}

func (f *testFleet) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (f *testFleet) findLeader(shard int) *raftgroup.Group {
	for _, node := range f.nodes {
		if node.Cluster != nil {
			if group := node.replicas.getGroup(shard); group != nil && group.GetStatus().Leading {
				return group
			}
		}
	}
	return nil
}

// initializeCluster creates the cluster, and commits one command to each shard.
func (f *testFleet) initializeCluster(shardCount int) {
	require.NoError(f.t, f.nodes[0].Initialize(f.t.Context(), shardCount, 0))
	f.waitForPlacement(f.nodes[0])
	for shard := range f.nodes[0].GetTopology().Shards {
		require.NoError(f.t, f.findLeader(shard).ProposeAndWait(f.t.Context(), []byte{1}))
	}
	f.verifyShards(f.nodes[0])
}

// waitForPlacement waits until each group has the voters and the leader of the topology that source has.
func (f *testFleet) waitForPlacement(source *testNode) {
	f.t.Helper()
	topology := source.GetTopology()
	for index := metadataGroup; index < len(topology.Shards); index++ {
		names := topology.getGroupNodes(index)
		f.waitUntil(fmt.Sprintf("group %d is on %v", index, names), func() bool {
			group := f.findLeader(index)
			if group == nil {
				return false
			}
			status := group.GetStatus()
			return status.Leader == names[0] && len(status.Members) == len(names) &&
				!slices.ContainsFunc(status.Members, func(m raftgroup.Member) bool { return !m.Voter || !slices.Contains(names, m.Name) })
		})
	}
}

// verifyShards checks that the running members become ready, and that each of their replicas has the one command.
func (f *testFleet) verifyShards(source *testNode) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	topology := source.GetTopology()
	for _, node := range f.nodes {
		if node.Cluster == nil || !slices.Contains(topology.Nodes, node.GetSelf()) {
			continue
		}
		f.waitUntil(node.config.Name+" is ready", func() bool {
			return node.GetTopology() != nil && node.GetTopology().Version == topology.Version && node.CheckReady() == nil
		})
		for shard, value := range node.machines.Range {
			if machine := value.(*counterMachine); slices.Contains(topology.Shards[shard.(int)], node.config.Name) {
				if err := machine.group.WaitForReadIndex(ctx); err != nil || machine.count.Load() != 1 {
					f.t.Fatalf("shard %d on %s: expected 1 command, actual %d with error %v", shard, node.config.Name, machine.count.Load(), err)
				}
			}
		}
	}
}

func (f *testFleet) waitForHostCount(expected int, nodes ...*testNode) {
	f.t.Helper()
	for _, node := range nodes {
		f.waitUntil(fmt.Sprintf("%s has %d hosts", node.config.Name, expected), func() bool { return len(node.GetHosts()) == expected })
	}
}

func (n *testNode) AcceptDataLoss(context.Context, int) (int64, error) { return 0, nil }

func (n *testNode) GetLastWriteTime(int) time.Time { return time.Time{} }
