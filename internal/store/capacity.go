package store

import (
	"context"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/store/diskspace"

	"github.com/dalmora-pay/retrace/internal/store/peer"
)

// capacity holds the latest results of the background checks.
type capacity struct {
	disk         *diskspace.Monitor
	voterDiskLow atomic.Bool // disk.isLow of another voter.
	overSizeCap  atomic.Bool

	// Only checkVoterDisks uses these.
	polledPosition   int64 // The catalog's end at the last poll.
	skippedPollCount int
}

// HasCapacity reports whether the leader may accept triggers: the back end is usable, no reachable voter is low on disk
// space, and the shard is within its size cap or can delete enough.
func (s *Shard) HasCapacity() bool {
	return !s.capacity.disk.IsLow() && !s.capacity.voterDiskLow.Load() && !s.capacity.overSizeCap.Load() && s.CheckBackend() == nil
}

func (node *Node) newDiskMonitor(directory string) *diskspace.Monitor {
	return &diskspace.Monitor{Directory: directory, ReserveBytes: node.config.MinFreeDiskBytes, Measure: node.measureDisk}
}

func (s *Shard) checkLocalDisk() error {
	disk := s.capacity.disk
	wasLow := disk.IsLow()
	err := disk.Refresh()
	if isLow := disk.IsLow(); isLow && !wasLow {
		s.logger.Warn("free disk space is below --min-free-disk, so the shard refuses triggers", "free_bytes", disk.GetFreeBytes())
	} else if wasLow && !isLow {
		s.logger.Info("free disk space is above --min-free-disk again", "free_bytes", disk.GetFreeBytes())
	}
	return err
}

// checkVoterDisks polls less often while the shard is idle, because these requests were most of an idle shard's cost.
func (s *Shard) checkVoterDisks() error {
	const maxSkippedPollCount = 9
	if !s.group.IsLeading() {
		s.capacity.voterDiskLow.Store(false)
		s.capacity.skippedPollCount = maxSkippedPollCount
		return nil
	}
	position := s.getCatalog().EndPosition
	isIdle := position == s.capacity.polledPosition && !s.capacity.voterDiskLow.Load()
	if isIdle && s.capacity.skippedPollCount < maxSkippedPollCount {
		s.capacity.skippedPollCount++
		return nil
	}
	s.capacity.polledPosition = position
	s.capacity.skippedPollCount = 0
	anyLow := false
	for replica, isLow := range peer.QueryAll[bool](s.ctx, peer.PollTimeout, s.peers, s.peers.ListPeers(), "/disk-low", struct{}{}) {
		anyLow = anyLow || isLow && replica.Voter
	}
	s.capacity.voterDiskLow.Store(anyLow)
	return nil
}

func (s *Shard) serveDiskLow(context.Context, struct{}) (bool, error) {
	return s.capacity.disk.IsLow(), nil
}
