package erasure

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

const (
	maxIdleStreamCount = 64
	// maxConcurrentRebuilds bounds the memory of a node's repairs, each of which holds one blob.
	maxConcurrentRebuilds = 2
	// smallBlobsPerRebuild is how many small blobs share the memory of a full one. Their rebuilds mostly wait for round trips.
	smallBlobsPerRebuild = 16
	// minMemoryPerRebuild allows for the copies of a full blob, and for the fragments that other leaders send meanwhile.
	minMemoryPerRebuild = 512 << 20
)

// Topology describes the cluster. It has no members until the node knows one.
type Topology struct {
	LocalAddress string
	Members      []Member
	ShardCount   int
	ReplicaCount int // Of each shard.
	// OriginalShardCount is the count before the first split, or zero if that is unknown.
	OriginalShardCount int
}

// ClusterOptions configures a Cluster.
type ClusterOptions struct {
	LocalName   string
	Disk        *fragment.Disk
	Network     *transport.Network
	GetTopology func() Topology
	// GetWorkShare returns the highest fraction of its blobs that a node asks for. It may be nil.
	GetWorkShare func(name string) float64
	// MinParity is the number of nodes whose loss a blob survives, if that exceeds a minority of a shard's replicas.
	MinParity int
	// MinSlowDelay is the latency from which a write is repeated at any cost in space. No poll or write times out before it.
	MinSlowDelay time.Duration
	// MemoryLimitBytes is that of the process, or zero.
	MemoryLimitBytes int64
	// FullBlobBytes is the size of the data in a full blob.
	FullBlobBytes int64
	// IsDiskLow reports whether this node should get no new blobs.
	IsDiskLow func() bool
	Logger    *slog.Logger
}

// nodeState is what one node knows of another.
type nodeState struct {
	holder     *fragment.Holder
	status     nodeStatus // The latest answer.
	isUp       bool
	isPolled   bool // A poll has ended, with or without an answer.
	isPolling  bool
	lastSeenAt time.Time

	isSlow       bool // The reason for avoidedUntil is a slow write, not a failed one.
	avoidance    time.Duration
	avoidedUntil time.Time
}

func (n *nodeState) isResponsive(now time.Time) bool { return n.isUp && now.After(n.avoidedUntil) }

// Cluster is one node's view of all nodes that hold fragments. Its shards share it. It is safe for concurrent use.
type Cluster struct {
	ClusterOptions
	incarnation      uint64
	rebuilds         *semaphore.Weighted
	latencies        latencyTracker
	shares           shareTracker
	earlyRepetitions *rate.Limiter
	repeatedBytes    *rate.Limiter
	polls            sync.WaitGroup

	mutex     sync.Mutex
	members   []Member
	placement *placement
	// nodes holds the members, and the former members that still send polls.
	nodes map[string]*nodeState
	// version increases whenever an audit might have another result.
	version         uint64
	shards          map[*Shard]bool
	confirmedShards map[int]bool
	pollRound       int
}

// NewCluster returns a view without members. Poll fills it.
func NewCluster(options ClusterOptions) *Cluster {
	rebuildCount := int64(maxConcurrentRebuilds)
	if options.MemoryLimitBytes > 0 {
		rebuildCount = min(rebuildCount, max(1, options.MemoryLimitBytes/minMemoryPerRebuild))
	}
	return &Cluster{
		ClusterOptions: options, incarnation: rand.Uint64(), rebuilds: semaphore.NewWeighted(rebuildCount * smallBlobsPerRebuild),
		shares: shareTracker{slack: options.MinSlowDelay / shareSlackDivisor, getLimit: options.GetWorkShare}, earlyRepetitions: rate.NewLimiter(rate.Every(earlyRepetitionInterval), earlyRepetitionBurst),
		repeatedBytes: rate.NewLimiter(repeatedBytesPerSecond, repeatedBurstBytes),
		placement:     &placement{}, nodes: make(map[string]*nodeState), shards: make(map[*Shard]bool), confirmedShards: make(map[int]bool),
	}
}

func getDataBytes(blob *catalog.Blob) int64 { return blob.Extents.GetEnd() * int64(blob.DataCount) }

// reserveRebuild waits until the node has the memory to hold the fragments of blob.
func (c *Cluster) reserveRebuild(ctx context.Context, blob *catalog.Blob) (release func(), err error) {
	weight := min(1+getDataBytes(blob)*smallBlobsPerRebuild/c.FullBlobBytes, smallBlobsPerRebuild)
	if err := c.rebuilds.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { c.rebuilds.Release(weight) }, nil
}

// Close waits for the polls, whose context must have ended, and closes the idle connections.
func (c *Cluster) Close() {
	c.polls.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		node.holder.Streams.CloseAll()
	}
}

func (c *Cluster) addNodeLocked(name, address string) *nodeState {
	node := c.nodes[name]
	if node != nil && node.holder.Address == address {
		return node
	}
	if node != nil {
		node.holder.Streams.CloseAll()
	}
	node = &nodeState{lastSeenAt: time.Now(), holder: &fragment.Holder{
		Name: name, Address: address, Network: c.Network, Streams: make(peer.StreamPool, maxIdleStreamCount),
		InFlight: semaphore.NewWeighted(fragment.MaxInFlightBytes),
	}}
	if name == c.LocalName {
		node.holder.Local = c.Disk
	}
	c.nodes[name] = node
	return node
}

// getNode returns a copy of the state of a node. Its holder is nil if the node is unknown.
func (c *Cluster) getNode(name string) nodeState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if node := c.nodes[name]; node != nil {
		return *node
	}
	return nodeState{}
}

// clusterView is a copy of the state of a Cluster.
type clusterView struct {
	*placement
	nodes   map[string]nodeState
	version uint64
}

func (c *Cluster) getView() clusterView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := clusterView{c.placement, make(map[string]nodeState, len(c.nodes)), c.version}
	for name, node := range c.nodes {
		view.nodes[name] = *node
	}
	return view
}

// listWritable returns the placement, and the members that should get new fragments, in the order of its ring.
func (c *Cluster) listWritable() (*placement, []string) {
	return c.listResponsive(func(status nodeStatus) bool { return status.IsDiskLow })
}

// listResponsive is listWritable with another condition on the disk.
func (c *Cluster) listResponsive(isExcluded func(nodeStatus) bool) (*placement, []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	return c.placement, slices.DeleteFunc(slices.Clone(c.placement.ring), func(name string) bool {
		return !c.nodes[name].isResponsive(now) || isExcluded(c.nodes[name].status)
	})
}

// listUnresponsive returns the nodes that a read should ask last.
func (c *Cluster) listUnresponsive(now time.Time) (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, node := range c.nodes {
		if !node.isResponsive(now) || name != c.LocalName && c.shares.getShare(name) < minShare {
			names = append(names, name)
		}
	}
	return names
}

func (c *Cluster) getAuditInputs(term uint64, repairDelay time.Duration) auditInputs {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	inputs := auditInputs{term: term, clusterVersion: c.version}
	for _, node := range c.nodes {
		if !node.isUp && time.Since(node.lastSeenAt) >= repairDelay {
			inputs.overdueNodeCount++
		}
	}
	return inputs
}

// ListRunningNodes returns the other nodes that answer, including former members.
func (c *Cluster) ListRunningNodes() (running []peer.Replica) {
	for name, node := range c.getView().nodes {
		if node.isUp && name != c.LocalName {
			running = append(running, peer.Replica{Name: name, Address: node.holder.Address})
		}
	}
	return running
}

// CountWritable returns the number of members that get new fragments.
func (c *Cluster) CountWritable() int {
	_, writable := c.listWritable()
	return len(writable)
}
