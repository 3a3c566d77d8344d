package store

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	defaultReserveDivisor = 5
	maxDefaultReserve     = 4 * bytesize.GB
	// logReserveDivisor gives the part of the reserve that segments may not use, because Raft and the index need it.
	logReserveDivisor = 2
	maxLogReserve     = 256 * bytesize.MB
)

// diskState describes the file system of one directory.
type diskState struct {
	freeBytes   atomic.Int64
	isLow       atomic.Bool // Free space is below the reserve, which is for the triggers already accepted.
	isExhausted atomic.Bool // It takes no more span data.
	// pendingBytes is the size of the fragment files that reserveFileSpace has admitted and that are still being written.
	pendingBytes atomic.Int64
}

func (d *diskState) hasSpace() bool { return !d.isExhausted.Load() }

// capacity holds the latest results of the background checks.
type capacity struct {
	disk         diskState
	voterDiskLow atomic.Bool // disk.isLow of another voter.
	overSizeCap  atomic.Bool

	// Only checkVoterDisks uses these.
	polledPosition   int64 // The catalog's end at the last poll.
	skippedPollCount int
}

// HasCapacity reports whether the leader may accept triggers: the back end is usable, no reachable voter is low on disk
// space, and the shard is within its size cap or can delete enough.
func (s *Shard) HasCapacity() bool {
	return !s.capacity.disk.isLow.Load() && !s.capacity.voterDiskLow.Load() && !s.capacity.overSizeCap.Load() && s.CheckBackend() == nil
}

func (node *Node) getReserves(usage filesystem.Usage) (reserve, logReserve int64) {
	reserve = cmp.Or(node.config.MinFreeDiskBytes, min(usage.TotalBytes/defaultReserveDivisor, maxDefaultReserve))
	return reserve, min(reserve/logReserveDivisor, maxLogReserve)
}

// reserveFileSpace fails unless the log reserve remains after a write of byteCount and the concurrent ones. It measures the disk
// itself, because several shards can write whole fragments between two periodic checks.
func (node *Node) reserveFileSpace(directory string, byteCount int64) (release func(), err error) {
	// The addition precedes the measurement, so each earlier write is in pendingBytes, in usage, or in both.
	pendingBytes := node.disk.pendingBytes.Add(byteCount)
	release = func() { node.disk.pendingBytes.Add(-byteCount) }
	usage, err := node.measureDisk(directory)
	if _, logReserve := node.getReserves(usage); err == nil && usage.FreeBytes-pendingBytes < logReserve {
		err = fmt.Errorf("the disk has %d free bytes, of which %d are reserved for the Raft log, and fragments need %d: free disk space",
			usage.FreeBytes, logReserve, pendingBytes)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (node *Node) measureFreeSpace(directory string, state *diskState) error {
	usage, err := node.measureDisk(directory)
	if err == nil {
		reserve, logReserve := node.getReserves(usage)
		state.freeBytes.Store(usage.FreeBytes)
		state.isLow.Store(usage.FreeBytes < reserve)
		state.isExhausted.Store(usage.FreeBytes < logReserve)
	}
	return err
}

func (s *Shard) checkLocalDisk() error {
	disk := &s.capacity.disk
	wasLow, err := disk.isLow.Load(), s.node.measureFreeSpace(s.directory, disk)
	if isLow := disk.isLow.Load(); isLow && !wasLow {
		s.logger.Warn("free disk space is below --min-free-disk, so the shard refuses triggers", "free_bytes", disk.freeBytes.Load())
	} else if wasLow && !isLow {
		s.logger.Info("free disk space is above --min-free-disk again", "free_bytes", disk.freeBytes.Load())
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
	return s.capacity.disk.isLow.Load(), nil
}
