package store

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/bytesize"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

const (
	defaultReserveDivisor = 5
	maxDefaultReserve     = 4 * bytesize.GB
	// logReserveDivisor gives the part of the reserve that segments may not use, because Raft and the index need it.
	logReserveDivisor = 2
	maxLogReserve     = 256 * bytesize.MB
)

// capacity holds the latest results of the background checks.
type capacity struct {
	diskLow       atomic.Bool // Free space is below the reserve, which is for the triggers already accepted.
	diskExhausted atomic.Bool // This replica takes no more segments.
	voterDiskLow  atomic.Bool // diskLow of another voter.
	overSizeCap   atomic.Bool
}

// HasCapacity reports whether the leader may accept triggers: the back end is usable, no reachable voter is low on disk
// space, and the shard is within its size cap or can delete enough.
func (s *Shard) HasCapacity() bool {
	return !s.capacity.diskLow.Load() && !s.capacity.voterDiskLow.Load() && !s.capacity.overSizeCap.Load() && s.CheckBackend() == nil
}

func (s *Shard) checkLocalDisk() error {
	usage, err := s.node.measureDisk(s.directory)
	if err != nil {
		return err
	}
	reserve := cmp.Or(s.node.config.MinFreeDiskBytes, min(usage.TotalBytes/defaultReserveDivisor, maxDefaultReserve))
	isLow := usage.FreeBytes < reserve
	if wasLow := s.capacity.diskLow.Swap(isLow); isLow && !wasLow {
		s.logger.Warn("free disk space is below --min-free-disk, so the shard refuses triggers", "free_bytes", usage.FreeBytes, "min_free_bytes", reserve)
	} else if wasLow && !isLow {
		s.logger.Info("free disk space is above --min-free-disk again", "free_bytes", usage.FreeBytes)
	}
	s.capacity.diskExhausted.Store(usage.FreeBytes < min(reserve/logReserveDivisor, maxLogReserve))
	return nil
}

func (s *Shard) checkVoterDisks() error {
	anyLow := false
	if s.group.IsLeading() {
		for replica, isLow := range peer.QueryAll[bool](s.ctx, s.peers, s.peers.ListPeers(), "/disk-low", struct{}{}) {
			anyLow = anyLow || isLow && replica.Voter
		}
	}
	s.capacity.voterDiskLow.Store(anyLow)
	return nil
}

func (s *Shard) serveDiskLow(context.Context, struct{}) (bool, error) {
	return s.capacity.diskLow.Load(), nil
}
