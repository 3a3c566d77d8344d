package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// This file is a shard's side of a split, which package membership runs. To everything else a fence is a time without a leader, and the
// parent and the child each continue from it as a new leader does.

const (
	// fenceTag precedes an encoded fence, as a log entry or before a snapshot. No version of package shard has this value.
	fenceTag          = 0xf0
	fencePollInterval = 10 * time.Millisecond
)

var (
	errFenced          = errors.New("the shard is being split")
	errOtherShardCount = errors.New("the shard count has changed: repeat the request")
)

// fence is the replicated state of a shard's splits, and the command that changes it. It is immutable once shared.
type fence struct {
	// ShardCount is the count among which the shard selects its traces, or zero before its first fence.
	ShardCount int    `json:"shard_count"`
	Attempt    uint64 `json:"attempt"`
	// IsActive makes the shard skip every other command, and answer no request.
	IsActive bool `json:"active"`
	// Index and Term are those of the entry that last set IsActive. Only a later term may write again.
	Index uint64 `json:"index,omitempty"`
	Term  uint64 `json:"term,omitempty"`
}

func (f *fence) encode() []byte {
	encoded, _ := json.Marshal(f) // Cannot fail for this type.
	return codec.AppendBytes([]byte{fenceTag}, encoded)
}

// cutFence returns the fence at the start of data, or nil, and the rest.
func cutFence(data []byte) (_ *fence, rest []byte, err error) {
	if len(data) == 0 || data[0] != fenceTag {
		return nil, data, nil
	}
	reader, decoded := codec.NewReader(data[1:]), new(fence)
	encoded := reader.ReadBytes()
	if err := json.Unmarshal(encoded, decoded); err != nil {
		return nil, nil, fmt.Errorf("decode fence: %w", err)
	}
	return decoded, data[len(codec.AppendBytes([]byte{fenceTag}, encoded)):], nil
}

// applyCommand returns the state after a command at index. It ignores one that is repeated or late.
func (f *fence) applyCommand(command *fence, index, term uint64) *fence {
	next := *f
	switch {
	case command.IsActive && !f.IsActive && command.Attempt > f.Attempt && command.ShardCount == cmp.Or(f.ShardCount, command.ShardCount):
		next = fence{command.ShardCount, command.Attempt, true, index, term}
	case !command.IsActive && command.Attempt == f.Attempt && command.ShardCount >= f.ShardCount && term > f.Term:
		next.ShardCount, next.IsActive = command.ShardCount, false
	default:
		return f
	}
	return &next
}

func (f *fence) allowsWrites(term uint64) bool { return !f.IsActive && term > f.Term }

func (f *fence) getShardCount(topology *membership.Topology) int {
	return cmp.Or(f.ShardCount, topology.GetOriginalShardCount())
}

// setFenceLocked publishes the fence after the changes that its readers rely on.
func (r *replica) setFenceLocked(next *fence) {
	r.store.SetShardCount(next.ShardCount)
	if partition := (catalog.Partition{Shard: r.shardIndex, ShardCount: next.ShardCount}); !next.IsActive {
		r.RetainPending(partition.Contains)
	}
	r.fence.Store(next)
	r.updateCollectorLocked()
}

// checkShardCount returns nil if the replica answers for its traces among shardCount shards. Zero stands for the node's present count.
func (r *replica) checkShardCount(shardCount int) error {
	current, topology := r.fence.Load(), r.node.cluster.GetTopology()
	if current.IsActive {
		return errFenced
	}
	if current.getShardCount(topology) != cmp.Or(shardCount, len(topology.Shards)) {
		return errOtherShardCount
	}
	return nil
}

// checkOwnership replaces checkShardCount for a request that has no count.
func (r *replica) checkOwnership(id model.TraceID) error {
	if !r.store.GetCatalog().Partition.Contains(id) {
		return errOtherShardCount
	}
	return nil
}

type shardCountKey struct{}

// PinShardCount returns the context of a request that fails if the shard count changes, because it would otherwise miss the new shards.
func (n *Node) PinShardCount(ctx context.Context) context.Context {
	return context.WithValue(ctx, shardCountKey{}, n.countShards())
}

func (n *Node) getShardCount(ctx context.Context) int {
	if count, _ := ctx.Value(shardCountKey{}).(int); count > 0 {
		return count
	}
	return n.countShards()
}

func (n *Node) countShards() int {
	if topology := n.cluster.GetTopology(); topology != nil {
		return len(topology.Shards)
	}
	return 0
}

// checkPinnedCount fails if the node's shard count is no longer that of PinShardCount.
func (n *Node) checkPinnedCount(ctx context.Context) error {
	if n.getShardCount(ctx) != n.countShards() {
		return errOtherShardCount
	}
	return nil
}

// followFences ends the fences of the shards that the node leads, until ctx ends.
func (n *Node) followFences(ctx context.Context) {
	for ctx.Err() == nil {
		changed, isWaiting := n.cluster.Changed(), false
		for _, value := range n.replicas.Range {
			if replica := value.(*replica); replica.leadingTerm.Load() != 0 && replica.leadership.Load() == nil {
				isWaiting = true
				replica.advanceFence(n.cluster.GetTopology())
			}
		}
		var retry <-chan time.Time
		if isWaiting {
			retry = time.After(retryInterval)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		case <-n.collectorAwaited:
		}
	}
}

// advanceFence takes the next step of a leader that has no collector.
func (r *replica) advanceFence(topology *membership.Topology) {
	current, term := r.fence.Load(), r.leadingTerm.Load()
	switch {
	case term == 0:
	case term <= current.Term: // A term has one collector and one sequence of segments.
		r.group.Resign(term)
	case current.IsActive && topology.Version <= current.Attempt:
		r.node.cluster.LimitSplit(current.Attempt, membership.FenceTimeout)
	case current.IsActive || current.getShardCount(topology) < len(topology.Shards): // A forced recovery may have lost the end of a fence.
		_ = r.group.Propose(term, (&fence{ShardCount: len(topology.Shards), Attempt: current.Attempt}).encode()) // The next leader repeats it.
	default:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.updateCollectorLocked()
	}
}

// FenceReplica and the next four methods implement membership.SplitHost.
func (h replicaHost) FenceReplica(ctx context.Context, shardIndex int, attempt uint64) error {
	command := (&fence{ShardCount: h.node.countShards(), Attempt: attempt, IsActive: true}).encode()
	for {
		r := h.node.getReplica(shardIndex)
		if r == nil {
			return fmt.Errorf("the replica of shard %d is not open", shardIndex)
		}
		if current := r.fence.Load(); current.IsActive && current.Attempt == attempt {
			return nil
		}
		_ = r.group.ProposeAndWait(ctx, command) // Fails at once on a follower.
		if !wait.Sleep(ctx, fencePollInterval) {
			return fmt.Errorf("the replica of shard %d has not applied the fence: %w", shardIndex, ctx.Err())
		}
	}
}

func (h replicaHost) ForkReplica(ctx context.Context, shardIndex int, attempt uint64) (raftgroup.Fork, error) {
	r := h.node.getReplica(shardIndex)
	if r == nil {
		return raftgroup.Fork{}, fmt.Errorf("the replica of shard %d is not open", shardIndex)
	}
	r.mutex.Lock()
	current := r.fence.Load()
	state, err := r.Snapshot()
	r.mutex.Unlock()
	if err != nil || !current.IsActive || current.Attempt != attempt {
		return raftgroup.Fork{}, cmp.Or(err, fmt.Errorf("the replica of shard %d is not fenced", shardIndex))
	}
	for r.store.CountMissingBytes() > 0 {
		if !wait.Sleep(ctx, fencePollInterval) {
			return raftgroup.Fork{}, fmt.Errorf("the replica of shard %d lacks segments: %w", shardIndex, ctx.Err())
		}
	}
	return raftgroup.Fork{Index: current.Index, Term: current.Term, State: state}, nil
}

func (h replicaHost) LinkReplica(shardIndex int, directory string) error {
	r := h.node.getReplica(shardIndex)
	if r == nil {
		return fmt.Errorf("the replica of shard %d is not open", shardIndex)
	}
	return r.store.LinkReplica(directory)
}

func (h replicaHost) LinkFragments(parent, child int) error {
	err := h.node.store.LinkFragments(h.node.cluster.GetTopology().ClusterID, parent, child)
	if errors.Is(err, store.ErrSplitUnsupported) {
		return fmt.Errorf("%w: %w", peerrpc.ErrInvalidRequest, err)
	}
	return err
}

func (h replicaHost) RemoveFragments(child int) error {
	return h.node.store.RemoveFragments(h.node.cluster.GetTopology().ClusterID, child)
}
