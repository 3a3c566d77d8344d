package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/collector"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/store"
)

// leadership is one term in which this node leads a shard.
type leadership struct {
	*collector.Collector
	term uint64
}

// replica is this node's copy of one shard. It implements raftgroup.StateMachine.
type replica struct {
	*shard.State
	node       *Node
	shardIndex int
	group      *raftgroup.Group
	store      *store.Shard
	spans      *spanindex.Index
	stopExport func()
	leadership atomic.Pointer[leadership]
	collectors sync.WaitGroup

	fence       atomic.Pointer[fence]
	leadingTerm atomic.Uint64 // Of Raft, or zero. A fence keeps such a leader from having a collector.

	// mutex is held while the state changes, or a collector starts.
	mutex         sync.Mutex
	throughput    admission.Throughput
	timeAppliedAt time.Time // When the replica last received a shard time.
	command       shard.Command
}

func (r *replica) Apply(index, term uint64, entry []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.fence.Load()
	command, _, err := cutFence(entry)
	if command == nil && err == nil {
		err = r.command.Decode(entry)
	}
	switch {
	case err != nil:
		r.group.Halt(fmt.Errorf("entry %d: %w", index, err))
	case command != nil:
		if next := current.applyCommand(command, index, term); next != current {
			r.setFenceLocked(next)
		}
	case !current.IsActive:
		r.applyCommandLocked(index, term)
	}
}

func (r *replica) applyCommandLocked(index, term uint64) {
	triggerCount := len(r.command.Submissions)
	r.node.clock.AddItems(triggerCount)
	r.State.Apply(index, term, &r.command)
	if r.command.Time != 0 {
		r.timeAppliedAt = time.Now()
	}
	leader := r.leadership.Load()
	if leader != nil {
		leader.HandleApplied(index, &r.command)
	}
	if leader != nil || r.group.GetStatus().Ready { // A replica that is catching up applies faster than the shard ever worked.
		for index := range r.command.Submissions {
			if r.command.Submissions[index].Deferral == shard.Deferred {
				triggerCount--
			}
		}
		r.throughput.AddTriggers(time.Now(), triggerCount)
	}
	if leader != nil {
		r.node.collectedCount.Add(int64(triggerCount))
	}
}

func (r *replica) Snapshot() ([]byte, error) {
	snapshot, err := r.State.Snapshot()
	if current := r.fence.Load(); current.ShardCount > 0 {
		snapshot = append(current.encode(), snapshot...)
	}
	return snapshot, err
}

func (r *replica) Restore(snapshot []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timeAppliedAt = time.Now()
	restored, snapshot, err := cutFence(snapshot)
	if err == nil {
		err = r.State.Restore(snapshot)
	}
	if err == nil {
		r.setFenceLocked(cmp.Or(restored, new(fence)))
	}
	return err
}

func (r *replica) SetLeadership(term uint64, leading bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !leading {
		term = 0
	}
	r.leadingTerm.Store(term)
	r.updateCollectorLocked()
}

// updateCollectorLocked runs a collector while the replica leads, has no fence, and gets only the messages of its own traces.
func (r *replica) updateCollectorLocked() {
	current, term := r.fence.Load(), r.leadingTerm.Load()
	if previous := r.leadership.Load(); previous != nil && (previous.term != term || current.IsActive) {
		r.leadership.Store(nil)
		previous.Stop()
	}
	if term != 0 && current.allowsWrites(term) && r.leadership.Load() == nil && r.node.hub.UsesShardCount(current.getShardCount(r.node.cluster.GetTopology())) {
		collector.Start(collector.Options{
			Shard: r.shardIndex, Term: term, Group: r.group, State: r.State, Store: r.store, Hub: r.node.hub, Clock: &r.node.clock,
			ShardCount: replicaHost{r.node}.GetStorageTopology().ShardCount, ShardEpoch: r.timeAppliedAt.Add(-r.GetTime()),
			Throughput: r.throughput, Limiter: r.node.limits.Limiter, GetSettings: r.node.cluster.GetSettings,
			GetMemoryLoad: r.node.config.Budget.GetCollectionLoad, LeaderCount: &r.node.leaderCount, ReplayBytesPerSecond: r.node.config.BroadcastBytesPerSecond,
			MemoryLimitBytes: r.node.config.Store.MemoryLimitBytes, Metrics: r.node.metrics, Logger: r.node.logger.With("shard", r.shardIndex, "term", term),
		}, func(started *collector.Collector) { r.leadership.Store(&leadership{started, term}) }, &r.collectors)
	}
	r.node.leadershipChanged.Notify()
	r.node.collectorAwaited.Notify()
}

// storeGroup implements store.Group. A fence ends its term as leader.
type storeGroup struct {
	group *raftgroup.Group
	fence *atomic.Pointer[fence]
}

func (g storeGroup) ProposeAndWait(ctx context.Context, command []byte) error {
	before := g.fence.Load()
	if before.IsActive {
		return errFenced
	}
	err := g.group.ProposeAndWait(ctx, (&shard.Command{StoreCommand: command}).Encode())
	if g.fence.Load().Attempt != before.Attempt { // The command may have been skipped.
		return errFenced
	}
	return err
}

func (g storeGroup) IsLeading() bool { return g.GetLeadingTerm() != 0 }

func (g storeGroup) GetReplicas() (replicas []store.Replica) {
	for _, member := range g.group.GetStatus().Members {
		replicas = append(replicas, store.Replica{Name: member.Name, Address: member.Address, Voter: member.Voter})
	}
	return replicas
}

// replicaHost implements membership.ReplicaHost.
type replicaHost struct{ node *Node }

func (h replicaHost) OpenReplica(shardIndex int, directory string, group *raftgroup.Group) (raftgroup.StateMachine, error) {
	opened := &replica{node: h.node, shardIndex: shardIndex, group: group, timeAppliedAt: time.Now(), throughput: admission.NewThroughput(time.Now())}
	opened.fence.Store(new(fence))
	shardStore, err := h.node.store.OpenShard(shardIndex, directory, group.GetClusterID(), storeGroup{group, &opened.fence})
	if err != nil {
		return nil, err
	}
	opened.State, opened.store = shard.NewState(shardStore), shardStore
	if err := opened.openSpanIndex(directory); err != nil {
		shardStore.Close()
		return nil, err
	}
	opened.stopExport = h.node.export.StartShard(shardStore)
	h.node.replicas.Store(shardIndex, opened)
	return opened, nil
}

func (h replicaHost) HoldsAllData(shardIndex int) bool {
	replica := h.node.getReplica(shardIndex)
	return replica != nil && replica.store.HoldsAllSegments()
}

func (h replicaHost) AcceptDataLoss(ctx context.Context, shardIndex int) (int64, error) {
	replica := h.node.getReplica(shardIndex)
	if replica == nil {
		return 0, fmt.Errorf("this node holds no replica of shard %d", shardIndex)
	}
	return replica.store.AcceptDataLoss(ctx)
}

func (h replicaHost) CloseReplica(shardIndex int) {
	replica := h.node.getReplica(shardIndex)
	h.node.replicas.Delete(shardIndex)
	replica.SetLeadership(0, false)
	replica.collectors.Wait()
	replica.stopExport()
	replica.spans.Close()
	replica.store.Close()
}

// getReplica returns nil if the node holds no replica of the shard.
func (n *Node) getReplica(shardIndex int) *replica {
	value, _ := n.replicas.Load(shardIndex)
	found, _ := value.(*replica)
	return found
}

// getLeader returns nil unless the node leads the shard.
func (n *Node) getLeader(shardIndex int) *leadership {
	if replica := n.getReplica(shardIndex); replica != nil {
		return replica.leadership.Load()
	}
	return nil
}
