package coordinator

import (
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

	throughput    admission.Throughput
	timeAppliedAt time.Time // When the replica last received a shard time.
	command       shard.Command
}

func (r *replica) Apply(index, term uint64, entry []byte) {
	if err := r.command.Decode(entry); err != nil {
		r.group.Halt(fmt.Errorf("entry %d: %w", index, err))
		return
	}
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

func (r *replica) Restore(snapshot []byte) error {
	r.timeAppliedAt = time.Now()
	return r.State.Restore(snapshot)
}

func (r *replica) SetLeadership(term uint64, leading bool) {
	if previous := r.leadership.Swap(nil); previous != nil {
		previous.Stop()
	}
	if leading {
		collector.Start(collector.Options{
			Shard: r.shardIndex, Term: term, Group: r.group, State: r.State, Store: r.store, Hub: r.node.hub, Clock: &r.node.clock,
			ShardCount: replicaHost{r.node}.GetStorageTopology().ShardCount, ShardEpoch: r.timeAppliedAt.Add(-r.GetTime()),
			Throughput: r.throughput, Limiter: r.node.limits.Limiter, GetSettings: r.node.cluster.GetSettings,
			GetMemoryLoad: r.node.config.Budget.GetCollectionLoad, LeaderCount: &r.node.leaderCount, ReplayBytesPerSecond: r.node.config.BroadcastBytesPerSecond,
			MemoryLimitBytes: r.node.config.Store.MemoryLimitBytes, Metrics: r.node.metrics, Logger: r.node.logger.With("shard", r.shardIndex, "term", term),
		}, func(started *collector.Collector) { r.leadership.Store(&leadership{started, term}) }, &r.collectors)
	}
	r.node.leadershipChanged.Notify()
}

// storeGroup implements store.Group.
type storeGroup struct{ group *raftgroup.Group }

func (g storeGroup) ProposeAndWait(ctx context.Context, command []byte) error {
	return g.group.ProposeAndWait(ctx, (&shard.Command{StoreCommand: command}).Encode())
}

func (g storeGroup) IsLeading() bool { return g.group.GetStatus().Leading }

func (g storeGroup) GetReplicas() (replicas []store.Replica) {
	for _, member := range g.group.GetStatus().Members {
		replicas = append(replicas, store.Replica{Name: member.Name, Address: member.Address, Voter: member.Voter})
	}
	return replicas
}

// replicaHost implements membership.ReplicaHost.
type replicaHost struct{ node *Node }

func (h replicaHost) OpenReplica(shardIndex int, directory string, group *raftgroup.Group) (raftgroup.StateMachine, error) {
	shardStore, err := h.node.store.OpenShard(shardIndex, directory, group.GetClusterID(), storeGroup{group})
	if err != nil {
		return nil, err
	}
	opened := &replica{
		State: shard.NewState(shardStore), node: h.node, shardIndex: shardIndex, group: group, store: shardStore,
		timeAppliedAt: time.Now(), throughput: admission.NewThroughput(time.Now()),
	}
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
