package membership

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// A split doubles the shard count in a two-phase commit (journal/shard-count.md). Its attempt is the version of the topology that it starts
// from, and the next topology decides it: it is committed if that lists it in Splits, and otherwise aborted. So any node can abort it.
//
//  1. Every node links the files of each shard s, as those of its child s+count. This only shortens step 3.
//  2. Each shard commits a fence, after which its state is constant until the attempt is decided.
//  3. Every node links the files again, and writes the Raft logs of its children, which stay closed.
//  4. The topology is committed. The nodes open the children, and each leader ends the fence.

const (
	splitPath = pathPrefix + "split"
	// FenceTimeout is the time after which the leader of a fenced shard aborts the split. An agent's trigger outlasts it.
	FenceTimeout = 5 * time.Second
	linkTimeout  = time.Minute
	// abandonmentInterval is the period of the check for a split that has exceeded its time.
	abandonmentInterval = 500 * time.Millisecond
)

type splitStep uint8

const (
	stepLink splitStep = iota
	stepFence
	stepFork
)

type splitRequest struct {
	ClusterID string    `json:"cluster_id"`
	Attempt   uint64    `json:"attempt"`
	Step      splitStep `json:"step"`
}

// SplitHost is the part of a ReplicaHost that a split needs. Its methods are called concurrently.
type SplitHost interface {
	// FenceReplica returns once the replica has applied the fence of attempt, which it proposes if it leads.
	FenceReplica(ctx context.Context, shard int, attempt uint64) error
	// ForkReplica returns the state at that fence, once the replica holds all data of it.
	ForkReplica(ctx context.Context, shard int, attempt uint64) (raftgroup.Fork, error)
	// LinkReplica makes directory a replica with the present files of the shard's.
	LinkReplica(shard int, directory string) error
	// LinkFragments gives child the fragments of parent on this node, and RemoveFragments undoes that.
	LinkFragments(parent, child int) error
	RemoveFragments(child int) error
}

// splitRecord says that the node has files of the children of an undecided split. It is stored before them.
type splitRecord struct {
	Attempt    uint64 `json:"attempt"` // Zero if there is no split.
	ShardCount int    `json:"shard_count"`
	IsForked   bool   `json:"forked"`
}

// splitDeadline is the earliest limit of the latest attempt.
type splitDeadline struct {
	mutex    sync.Mutex
	attempt  uint64
	deadline time.Time
}

// SplitShards doubles the shard count to shardCount, and succeeds at once if that is the count. Every node must be ready.
func (c *Cluster) SplitShards(ctx context.Context, shardCount int) error {
	if c.GetTopology() == nil {
		return errNotInitialized
	}
	if err := c.commitChange(ctx, changeRequest{}); err != nil { // Gives every node the current topology.
		return err
	}
	topology := c.GetTopology()
	if len(topology.Shards) == shardCount {
		return nil
	}
	if shardCount != 2*len(topology.Shards) || shardCount > maxShardCount {
		return fmt.Errorf("%w: shard count is %d, expected twice the present %d and at most %d", ErrInvalidRequest, shardCount, len(topology.Shards), maxShardCount)
	}
	runStep := func(ctx context.Context, step splitStep, timeout time.Duration) error {
		_, err := callNodes[struct{}](ctx, timeout, c, topology.listAddresses(), splitPath, splitRequest{topology.ClusterID, topology.Version, step})
		return err
	}
	next, err := topology.splitShards()
	if err == nil {
		err = runStep(ctx, stepLink, linkTimeout)
	}
	// From here on, a caller that disconnects must not prolong the fence.
	fenceCtx, cancel := context.WithTimeout(c.ctx, FenceTimeout)
	defer cancel()
	for _, step := range []splitStep{stepFence, stepFork} {
		if err == nil {
			err = runStep(fenceCtx, step, FenceTimeout)
		}
	}
	if err == nil {
		err = c.commitChange(c.ctx, changeRequest{Command: command{Topology: next}})
	}
	if abortErr := c.abortSplit(c.ctx, topology); abortErr != nil {
		return fmt.Errorf("the outcome of the split is unknown; repeat the command: %w", errors.Join(err, abortErr))
	}
	switch {
	case slices.Contains(c.GetTopology().Splits, topology.Version):
		return nil
	case err == nil:
		err = errors.New("it took too long, or the coordinators changed meanwhile")
	case errors.Is(err, ErrInvalidRequest):
		return err
	}
	return fmt.Errorf("%w: the split is undone, because every coordinator must be running and ready: %w", ErrUnavailable, err)
}

// LimitSplit makes this node abort a split that is still undecided after timeout, because the node that runs it may have failed.
func (c *Cluster) LimitSplit(attempt uint64, timeout time.Duration) {
	c.splitDeadline.mutex.Lock()
	defer c.splitDeadline.mutex.Unlock()
	if limit, deadline := &c.splitDeadline, time.Now().Add(timeout); attempt > limit.attempt || attempt == limit.attempt && deadline.Before(limit.deadline) {
		limit.attempt, limit.deadline = attempt, deadline
	}
}

// abortLateSplits runs until the cluster closes.
func (c *Cluster) abortLateSplits() {
	for wait.SleepAligned(c.ctx, abandonmentInterval) {
		c.splitDeadline.mutex.Lock()
		attempt, deadline := c.splitDeadline.attempt, c.splitDeadline.deadline
		c.splitDeadline.mutex.Unlock()
		if topology := c.GetTopology(); topology != nil && topology.Version == attempt && time.Now().After(deadline) {
			c.logger.Warn("aborted a split that had not finished", "error", c.abortSplit(c.ctx, topology))
		}
	}
}

// abortSplit decides the split that starts from topology, unless it is decided.
func (c *Cluster) abortSplit(ctx context.Context, topology *Topology) error {
	if c.GetTopology().Version > topology.Version {
		return nil
	}
	next := *topology
	next.Version++
	if err := c.commitChange(ctx, changeRequest{Command: command{Topology: &next}}); err != nil || c.GetTopology().Version > topology.Version {
		return err
	}
	return fmt.Errorf("%w: the metadata leader did not supply the topology", ErrUnavailable)
}

// splitShards returns the topology in which each shard has a child.
func (t *Topology) splitShards() (*Topology, error) {
	next := &Topology{
		ClusterID: t.ClusterID, Version: t.Version + 1, Nodes: slices.Clone(t.Nodes), MetadataNodes: slices.Clone(t.MetadataNodes),
		Splits: append(slices.Clone(t.Splits), t.Version),
	}
	for _, names := range slices.Concat(t.Shards, t.Shards) {
		next.Shards = append(next.Shards, slices.Clone(names))
	}
	return next, next.placeGroups(len(t.Shards[0]))
}

func (c *Cluster) serveSplit(ctx context.Context, request splitRequest) (_ struct{}, err error) {
	s := c.replicas
	s.splitMutex.Lock()
	defer s.splitMutex.Unlock()
	topology := c.GetTopology()
	if topology == nil || topology.ClusterID != request.ClusterID || topology.Version != request.Attempt {
		return struct{}{}, fmt.Errorf("coordinator %s does not have version %d of the topology", c.config.Name, request.Attempt)
	}
	// Once it is forked the split may be committed, and the files of the parents may change.
	if err := s.finishSplitLocked(topology); err != nil || s.split.IsForked {
		return struct{}{}, err
	}
	c.LimitSplit(request.Attempt, linkTimeout+FenceTimeout) // The links keep the bytes that a purge or the retention removes.
	if err := s.runSplitStepLocked(ctx, topology, request.Step); err != nil {
		return struct{}{}, fmt.Errorf("coordinator %s: %w", c.config.Name, err)
	}
	return struct{}{}, nil
}

func (s *replicaSet) runSplitStepLocked(ctx context.Context, topology *Topology, step splitStep) error {
	record := splitRecord{Attempt: topology.Version, ShardCount: len(topology.Shards)}
	if step == stepLink {
		if err := s.checkReady(topology); err != nil {
			return err
		}
	}
	if err := s.storeSplitLocked(record); err != nil {
		return err
	}
	shards, ctx := errgroup.WithContext(ctx)
	for shard := range topology.Shards {
		shards.Go(func() error { return s.splitShard(ctx, topology, shard, step) })
	}
	if err := shards.Wait(); err != nil {
		return err
	}
	record.IsForked = step == stepFork
	return s.storeSplitLocked(record)
}

func (s *replicaSet) splitShard(ctx context.Context, topology *Topology, shard int, step splitStep) (err error) {
	child, isPlaced := shard+len(topology.Shards), slices.Contains(topology.Shards[shard], s.cluster.config.Name)
	if step == stepFence {
		if isPlaced {
			return s.host.FenceReplica(ctx, shard, topology.Version)
		}
		return nil
	}
	if err := s.host.LinkFragments(shard, child); err != nil || !isPlaced {
		return err
	}
	if step == stepLink {
		return s.host.LinkReplica(shard, s.getDirectory(child))
	}
	fork, err := s.host.ForkReplica(ctx, shard, topology.Version)
	if err == nil {
		err = s.host.LinkReplica(shard, s.getDirectory(child))
	}
	if err != nil {
		return err
	}
	return s.cluster.raftHost.CreateForkedLog(topology.getGroupKey(child), topology.getPlacement(shard), fork)
}

func (s *replicaSet) getSplitPath() string {
	return filepath.Join(s.cluster.config.DataDirectory, "split")
}

func (s *replicaSet) storeSplitLocked(record splitRecord) error {
	if record == *s.split {
		return nil
	}
	if err := storeFile(s.getSplitPath(), &record); err != nil {
		return err
	}
	*s.split = record
	return nil
}

// finishSplit must precede the opening of a child.
func (s *replicaSet) finishSplit(topology *Topology) error {
	for !s.splitMutex.TryLock() { // A step of an undecided split must not delay the other replicas.
		if len(topology.Shards) == s.scannedShardCount {
			return nil
		}
		if !wait.Sleep(s.cluster.ctx, retryInterval/10) {
			return s.cluster.ctx.Err()
		}
	}
	defer s.splitMutex.Unlock()
	return s.finishSplitLocked(topology)
}

// finishSplitLocked removes the record of a split that topology has decided, and the files of its children if it was aborted.
func (s *replicaSet) finishSplitLocked(topology *Topology) error {
	record := s.split
	if record.Attempt == 0 || record.Attempt >= topology.Version {
		return nil
	}
	// A restart with the earlier topology would accept the steps again.
	if err := s.cluster.cache.persist(); err != nil {
		return err
	}
	for child := record.ShardCount; child < 2*record.ShardCount && !slices.Contains(topology.Splits, record.Attempt); child++ {
		if err := errors.Join(s.cluster.raftHost.RemoveLog(formatGroupName(child)), os.RemoveAll(s.getDirectory(child)), s.host.RemoveFragments(child)); err != nil {
			return err
		}
	}
	if err := errors.Join(os.RemoveAll(s.getSplitPath()), durable.SyncDirectory(s.cluster.config.DataDirectory)); err != nil {
		return err
	}
	*record = splitRecord{}
	return nil
}
