package store

import (
	"context"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

const proposalTimeout = 5 * time.Second

// startMaintenance runs each task on its own goroutine, so that one that waits for a peer delays no other.
func (s *Shard) startMaintenance() {
	_ = s.checkLocalDisk() // HasCapacity is valid from the start. The periodic check logs a failure.
	retention := retentionEnforcer{shard: s}
	previousState := s.getCatalog()
	samples := []*catalog.Catalog{previousState, previousState, previousState}
	s.delayedCatalog.Store(previousState)
	s.startTask("advance index", s.indexer.demand, s.advanceIndex)
	s.startTask("compact index", nil, s.compactIndex)
	s.startTask("check local disk", nil, s.checkLocalDisk)
	s.startTask("check voter disks", nil, s.checkVoterDisks)
	s.startTask("enforce retention", nil, func() error { return retention.enforce(time.Now()) })
	s.startTask("sample catalog", nil, func() error {
		s.delayedCatalog.Store(samples[0])
		samples = append(samples[1:], s.getCatalog())
		s.updateGauges()
		return nil
	})
	s.startTask("maintain back end", nil, func() error {
		// A catalog from the previous round does not list the segments that are still arriving from the leader.
		err := s.backend.Maintain(s.ctx, previousState, s.group.IsLeading())
		previousState = s.getCatalog()
		return err
	})
}

func (s *Shard) startTask(name string, demand <-chan struct{}, run func() error) {
	s.startPeriodicTask(name, s.node.maintenanceInterval, demand, run)
}

// compactIndex pauses on a full disk, because a merge needs space for a second copy of its runs.
func (s *Shard) compactIndex() error {
	if s.capacity.diskLow.Load() {
		return nil
	}
	return s.index.Compact(s.ctx, s.getCatalog().StartPosition)
}

func (s *Shard) propose(ctx context.Context, command []byte) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return s.group.ProposeAndWait(ctx, command)
}

func (s *Shard) updateGauges() {
	state, gauges := s.getCatalog(), s.node.metrics
	var lostBytes, full int64
	for _, pack := range state.ListPacks() {
		for _, extent := range pack.GetLostExtents() {
			lostBytes += extent.Length()
		}
	}
	if !s.HasCapacity() {
		full = 1
	}
	gauges.storedBytes.WithLabelValues(s.label).Set(float64(state.EndPosition - state.StartPosition))
	gauges.missingBytes.WithLabelValues(s.label).Set(float64(s.backend.CountMissingBytes(state)))
	gauges.lostBytes.WithLabelValues(s.label).Set(float64(lostBytes))
	gauges.full.WithLabelValues(s.label).Set(float64(full))
	if s.node.config.RetainUnexported {
		gauges.unexportedBytes.WithLabelValues(s.label).Set(float64(state.EndPosition - max(state.ExportPosition, state.StartPosition)))
	}
}
