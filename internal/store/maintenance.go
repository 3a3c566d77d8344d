package store

import (
	"context"
	"errors"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const proposalTimeout = 5 * time.Second

var errNotLeading = errors.New("this node does not lead the shard")

// startMaintenance runs each task on its own goroutine, so that one that waits for a peer delays no other.
func (s *Shard) startMaintenance() {
	_ = s.checkLocalDisk() // HasCapacity is valid from the start. The periodic check logs a failure.
	retention := retentionEnforcer{shard: s}
	previousState := s.getCatalog()
	samples := []*catalog.Catalog{previousState, previousState, previousState}
	s.delayedCatalog.Store(previousState)
	s.startTask("advance index", s.indexer.Demand, s.indexer.Advance)
	s.startTask("limit index memory", nil, s.limitIndexMemory)
	s.startTask("compact index", nil, s.compactIndex)
	s.startTask("check local disk", nil, s.checkLocalDisk)
	s.startTask("check voter disks", nil, s.checkVoterDisks)
	s.startTask("compare clocks", nil, func() error {
		s.clock.CompareIfDue(s.ctx)
		return nil
	})
	s.startTask("enforce retention", nil, func() error { return retention.enforce(time.Now()) })
	s.startTask("merge split histories", nil, s.mergeSplitHistories)
	s.startTask("log dropped tombstones", nil, s.logDroppedTombstones)
	s.startTask("sample catalog", nil, func() error {
		s.delayedCatalog.Store(samples[0])
		samples = append(samples[1:], s.getCatalog())
		s.updateGauges()
		return nil
	})
	s.startTask("maintain back end", nil, func() error {
		// A catalog from the previous round does not list the segments that are still arriving from the leader.
		err := s.maintainBackend(previousState)
		previousState = s.getCatalog()
		return err
	})
	if s.node.bucket != nil {
		s.startTask("inspect bucket damage", nil, s.inspectBucketDamage)
	}
	s.startTask("close blobs", nil, func() error { return s.blobs.CloseBlobs(s.ctx) })
	s.startTask("audit blobs", nil, func() error { return s.blobs.Audit(s.ctx) })
	s.startTask("scrub blobs", nil, func() error { return s.blobs.Scrub(s.ctx) })
	s.startPeriodicTask("purge deleted traces", purgeCheckInterval, s.purger.demand, func() error { return s.purgeIfDue(time.Now()) })
}

func (s *Shard) maintainBackend(state *catalog.Catalog) error {
	term := s.group.GetLeadingTerm()
	if err := s.salvageSegments(term); err != nil {
		return err
	}
	isLeading := term != 0 && s.group.GetLeadingTerm() == term
	maintainErr := s.backend.Maintain(s.ctx, state, isLeading)
	isErased, err := s.backend.ErasePages(s.ctx, state, isLeading)
	if isErased {
		s.purger.packRewriteCount.Store(state.RewriteCount)
	} else {
		s.purger.packRewriteCount.Store(0)
	}
	return errors.Join(maintainErr, err)
}

func (s *Shard) startTask(name string, demand <-chan struct{}, run func() error) {
	s.startPeriodicTask(name, s.node.maintenanceInterval, demand, run)
}

// limitIndexMemory seals the open pack once its index, which every replica holds in the heap, exceeds this shard's share of
// a tenth of the memory limit. Admission counts that heap as load, and refusing triggers frees none of it.
func (s *Shard) limitIndexMemory() error {
	term, open := s.group.GetLeadingTerm(), s.getCatalog().Open
	if term == 0 || open.Length == 0 || s.node.config.MemoryLimitBytes == 0 {
		return nil
	}
	shardCount := max(s.node.coordinator.GetStorageTopology().ShardCount, 1)
	if s.index.EstimateOpenBytes(open.ID) <= s.node.config.MemoryLimitBytes/10/int64(shardCount) {
		return nil
	}
	return s.sealPack(s.ctx, term, open)
}

// CountDegradedBytes returns the size of the fragments that are unreachable, damaged or yet to be added, which only a leader knows, or of the
// segments that were found damaged in a bucket.
func (s *Shard) CountDegradedBytes() int64 {
	return s.blobs.CountDegradedBytes() + s.countBucketDamage(s.getCatalog())
}

// compactIndex pauses on a full disk, because a merge needs space for a second copy of its runs.
func (s *Shard) compactIndex() error {
	if s.capacity.disk.IsLow() {
		return nil
	}
	return s.index.Compact(s.ctx, s.getCatalog().StartPosition)
}

func (s *Shard) propose(ctx context.Context, command []byte) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return s.group.ProposeAndWait(ctx, command)
}

// waitInTerm polls condition until it is true. It fails if this node does not lead in term, or the shard closes.
func (s *Shard) waitInTerm(ctx context.Context, term uint64, condition func() bool) error {
	for delay := time.Millisecond; term != 0 && s.group.GetLeadingTerm() == term && s.ctx.Err() == nil; delay = min(delay+delay/2, s.node.maintenanceInterval) {
		if condition() {
			return nil
		}
		if !wait.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
	return errNotLeading
}

func (s *Shard) updateGauges() {
	state, gauges := s.getCatalog(), s.node.metrics
	var full int64
	if !s.HasCapacity() {
		full = 1
	}
	gauges.storedBytes.WithLabelValues(s.label).Set(float64(state.GetSize()))
	gauges.degradedBytes.WithLabelValues(s.label).Set(float64(s.blobs.CountDegradedBytes()))
	gauges.unreadableBytes.WithLabelValues(s.label).Set(float64(s.blobs.CountUnreadableBytes()))
	gauges.missingBytes.WithLabelValues(s.label).Set(float64(s.backend.CountMissingBytes(state) + s.countBucketDamage(state)))
	gauges.lostBytes.WithLabelValues(s.label).Set(float64(state.CountLostBytes()))
	gauges.full.WithLabelValues(s.label).Set(float64(full))
	if s.node.config.RetainUnexported {
		gauges.unexportedBytes.WithLabelValues(s.label).Set(float64(state.EndPosition - max(state.ExportPosition, state.StartPosition)))
	}
}
