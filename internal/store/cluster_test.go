package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const testDiskBytes = 1 << 40

// testCluster is three replicas of one shard on real sockets and files. An in-memory log takes the role of Raft.
type testCluster struct {
	t         testing.TB
	config    Config
	configure func(*Node)
	replicas  [3]*testReplica
	// nodes starts with replicas. The others only hold fragments.
	nodes     []*testReplica
	leader    atomic.Pointer[testReplica]
	builder   segment.Builder
	sequence  uint64
	sentBytes atomic.Int64 // Between nodes, in both directions.

	isLocationDisputed atomic.Bool

	beforeProposal atomic.Pointer[func()] // Optional.
	// deferredExpiries is optional. It receives the expiry commands, which then stay uncommitted beyond the timeout of their proposal.
	deferredExpiries atomic.Pointer[chan []byte]

	mutex           sync.Mutex // Guards the fields below, and each replica's address, isRemoved and shard.
	term            uint64
	log             [][]byte
	pendingTriggers map[model.TraceID][]model.Trigger
	coverage        *coverage.Log
}

// testReplica implements Group and Coordinator.
type testReplica struct {
	cluster     *testCluster
	name        string
	directory   string
	address     string
	freeBytes   atomic.Int64
	server      *http.Server
	zone        string
	isRemoved   bool
	pause       sync.RWMutex // While it is locked, the node answers nothing.
	answerDelay atomic.Int64 // A time.Duration that precedes each write to a connection that the node has accepted.
	node        *Node        // Nil while stopped.
	shard       *Shard       // Nil while stopped.
}

func useSmallLimits(node *Node) {
	node.packBytes = min(node.packBytes, 32<<10)
	node.maintenanceInterval = 10 * time.Millisecond
}

func startCluster(t testing.TB, config Config, configure func(*Node)) *testCluster {
	return startClusterInZones(t, config, configure, "", "", "")
}

// startClusterInZones starts one node for each element of zones.
func startClusterInZones(t testing.TB, config Config, configure func(*Node), zones ...string) *testCluster {
	c := &testCluster{t: t, config: config, configure: configure, pendingTriggers: make(map[model.TraceID][]model.Trigger)}
	for index, zone := range zones {
		c.nodes = append(c.nodes, &testReplica{cluster: c, name: fmt.Sprint("node-", index), zone: zone, directory: t.TempDir(), address: "127.0.0.1:0"})
		c.nodes[index].freeBytes.Store(testDiskBytes)
	}
	copy(c.replicas[:], c.nodes)
	for _, replica := range c.nodes {
		replica.start()
		t.Cleanup(replica.stop)
	}
	c.electLeader(0)
	c.waitForConnections()
	return c
}

// waitForConnections waits until each running node can write to all running members.
func (c *testCluster) waitForConnections() {
	running := slices.DeleteFunc(slices.Clone(c.nodes), func(r *testReplica) bool { return r.node == nil || r.isRemoved })
	for _, replica := range running {
		testutil.WaitUntil(c.t, replica.name+" reaches all nodes", func() bool {
			if c.config.Backend == BackendS3 {
				return replica.node.CheckBackend() == nil
			}
			replica.node.holders.Poll(replica.node.ctx) // Otherwise the count can include the previous address of a restarted node.
			return replica.node.holders.CountWritable() == len(running)
		})
	}
}

// start opens the replica on a new port and replays the whole log.
func (r *testReplica) start() { r.startWithReplayDelay(0) }

func (r *testReplica) startWithReplayDelay(delay time.Duration) {
	c, mux := r.cluster, http.NewServeMux()
	network, err := transport.New(transport.Config{}, transport.RoleCoordinator)
	require.NoError(c.t, err)
	node, err := NewNode(c.config, r.name, network, mux, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	require.NoError(c.t, err)
	node.measureDisk = func(string) (filesystem.Usage, error) {
		return filesystem.Usage{TotalBytes: testDiskBytes, FreeBytes: r.freeBytes.Load()}, nil
	}
	c.configure(node)
	require.NoError(c.t, os.MkdirAll(r.directory, 0o700))
	node.Start(filepath.Join(r.directory, "fragments"), r)
	var shard *Shard
	if r.node = node; slices.Contains(c.replicas[:], r) {
		shard, err = node.OpenShard(0, r.directory, c.replicas[0].directory, r)
		require.NoError(c.t, err)
	}
	server, listener := network.NewServer(mux), r.listen()
	r.server = server
	go func() { _ = server.Serve(testListener{listener, r}) }()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := 0; index < len(c.log) && shard != nil; index++ {
		shard.Apply(uint64(index), c.term, c.log[index])
		c.mutex.Unlock()
		time.Sleep(delay)
		c.mutex.Lock()
	}
	r.shard = shard
}

type testListener struct {
	net.Listener
	replica *testReplica
}

func (l testListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return testConn{connection, l.replica}, err
}

// testConn implements testReplica.pause and testCluster.sentBytes.
type testConn struct {
	net.Conn
	replica *testReplica
}

func (c testConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.replica.cluster.sentBytes.Add(int64(count))
	return count, err
}

func (c testConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(c.replica.answerDelay.Load()))
	c.replica.pause.RLock()
	defer c.replica.pause.RUnlock()
	c.replica.cluster.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

// listen gives the replica a new address. Without a server on the listener, the replica behaves as a paused process.
func (r *testReplica) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(r.cluster.t, err)
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	r.address = listener.Addr().String()
	return listener
}

func (r *testReplica) stop() {
	r.cluster.mutex.Lock()
	shard := r.shard
	r.shard, r.address = nil, "127.0.0.1:0"
	r.cluster.mutex.Unlock()
	if r.node == nil {
		return
	}
	if r.server.Close(); shard != nil {
		shard.Close()
	}
	r.node.Close()
	r.node.network.Close()
	r.node = nil
}

func (r *testReplica) restartEmpty() {
	r.stop()
	require.NoError(r.cluster.t, os.RemoveAll(r.directory))
	r.start()
}

func (r *testReplica) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(r.directory, pattern))
	require.NoError(r.cluster.t, err)
	return paths
}

func (r *testReplica) IsLeading() bool { return r.cluster.leader.Load() == r }

func (r *testReplica) ProposeAndWait(_ context.Context, command []byte) error {
	if !r.IsLeading() {
		return errors.New("not the leader")
	}
	if r.cluster.deferExpiry(command) {
		return context.DeadlineExceeded
	}
	r.cluster.commitProposal(command)
	return nil
}

func (c *testCluster) deferExpiry(command []byte) (isDeferred bool) {
	deferred := c.deferredExpiries.Load()
	if isDeferred = deferred != nil && bytes.HasPrefix(command, catalog.EncodeExpire(0)[:2]); isDeferred {
		*deferred <- command
	}
	return isDeferred
}

func (c *testCluster) commitProposal(command []byte) {
	if hook := c.beforeProposal.Swap(nil); hook != nil {
		(*hook)()
	}
	c.commit(command)
}

func (r *testReplica) GetLeadingTerm() uint64 {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	if !r.IsLeading() || r.shard == nil {
		return 0
	}
	return r.cluster.term
}

func (r *testReplica) ProposeInTerm(term uint64, command []byte) error {
	if term != r.GetLeadingTerm() {
		return errors.New("not the leader of this term")
	}
	if !r.cluster.deferExpiry(command) {
		r.cluster.commitProposal(command)
	}
	return nil
}

func (r *testReplica) GetWorkShare(string) float64 { return 1 }

func (r *testReplica) GetStorageTopology() Topology {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	topology := Topology{LocalAddress: r.address, ShardCount: 1, ReplicaCount: len(r.cluster.replicas)}
	for _, node := range r.cluster.nodes {
		if !node.isRemoved {
			topology.Members = append(topology.Members, Member{Name: node.name, Zone: node.zone, Address: node.address})
		}
	}
	return topology
}

func (r *testReplica) GetTraceState(_ int, id model.TraceID) status.State {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	return status.State{Log: cmp.Or(r.cluster.coverage, new(coverage.Log)), Triggers: r.cluster.pendingTriggers[id], PendingSince: manifest.MaxTime}
}

func (r *testReplica) ListPendingTraces(int) []model.TraceID {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	return slices.Collect(maps.Keys(r.cluster.pendingTriggers))
}

func (*testReplica) LogTombstones([]catalog.Tombstone) error { return nil }

func (r *testReplica) ConfirmStoreLocation(context.Context) bool {
	return !r.cluster.isLocationDisputed.Load()
}

func (*testReplica) PollStoreLocation(context.Context) (LocationPoll, error) {
	return LocationPoll{IsRecorded: true}, nil
}

func (*testReplica) WaitForAnyCatalog(context.Context) error { return nil }

func (r *testReplica) FetchTombstones(ctx context.Context) ([]catalog.Tombstone, error) {
	return r.node.ListDeletionsInBucket(ctx, "test")
}

func (r *testReplica) GetReplicas() (replicas []Replica) {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	for _, replica := range r.cluster.replicas {
		replicas = append(replicas, Replica{Name: replica.name, Address: replica.address, Voter: true})
	}
	return replicas
}

func (c *testCluster) electLeader(index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leader.Store(c.replicas[index])
	c.term, c.sequence = c.term+1, 0
}

func (c *testCluster) getLeaderShard() *Shard { return c.leader.Load().shard }

func (c *testCluster) commit(command []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.log = append(c.log, command)
	for _, replica := range c.replicas {
		if replica.shard != nil {
			replica.shard.Apply(uint64(len(c.log)), c.term, command)
		}
	}
}

// write makes the first attempt to write the next segment.
func (c *testCluster) write(revisions ...model.Revision) ([]byte, error) {
	c.builder.Reset()
	for index := range revisions {
		c.builder.Add(&revisions[index])
	}
	c.sequence++
	return c.retryWrite()
}

func (c *testCluster) retryWrite() ([]byte, error) {
	return c.getLeaderShard().Write(c.t.Context(), c.term, c.sequence, &c.builder)
}

// storeSegments writes and commits revisions, batchSize to a segment.
func (c *testCluster) storeSegments(batchSize int, revisions ...model.Revision) {
	c.t.Helper()
	for start := 0; start < len(revisions); start += batchSize {
		command, err := c.write(revisions[start:min(start+batchSize, len(revisions))]...)
		require.NoError(c.t, err)
		c.commit(command)
	}
}

func (c *testCluster) listRunningReplicas() (running []*testReplica) {
	for _, replica := range c.replicas {
		if replica.shard != nil {
			running = append(running, replica)
		}
	}
	return running
}

// commitAfterRetries repeats the failed write until it succeeds, and commits it.
func (c *testCluster) commitAfterRetries() {
	c.t.Helper()
	testutil.WaitForSuccess(c.t, func() error {
		command, err := c.retryWrite()
		if err == nil {
			c.commit(command)
		}
		return err
	})
}
