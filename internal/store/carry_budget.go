package store

import (
	"context"
	"errors"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// These limits count span data twice. Encoding and writing it takes as much again.
const (
	// maxCarriedBytes bounds the memory for the copies in one segment.
	maxCarriedBytes = 512 << 20
	// carryLimitDivisor divides --memory-limit into a second bound. The segment that holds Node.largeCarrySlot has largeCarryLimitDivisor.
	carryLimitDivisor, largeCarryLimitDivisor = 8, 3
)

func (config *Config) getCarryLimit(divisor int64) int64 {
	if config.MemoryLimitBytes == 0 {
		return maxCarriedBytes
	}
	return min(maxCarriedBytes, config.MemoryLimitBytes/divisor)
}

// carryBudget accounts for the memory of the copies in one segment. The zero value is ready for use, and needs resetCarryBudget afterwards.
type carryBudget struct {
	usedBytes int64
	hasSlot   bool
}

// readForCopy returns a trace with its span data, or ErrLookupTooLarge if that exceeds budget. It may wait for Node.largeCarrySlot.
func (s *Shard) readForCopy(ctx context.Context, id model.TraceID, budget *carryBudget) (*tracePages, *catalog.Catalog, error) {
	smallLimit, largeLimit := s.node.config.getCarryLimit(carryLimitDivisor), s.node.config.getCarryLimit(largeCarryLimitDivisor)
	if !budget.hasSlot {
		trace, state, err := s.readWithinLimit(ctx, id, budget, smallLimit)
		if !errors.Is(err, ErrLookupTooLarge) || smallLimit == largeLimit {
			return trace, state, err
		}
		select {
		case s.node.largeCarrySlot <- struct{}{}:
			budget.hasSlot = true
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
	return s.readWithinLimit(ctx, id, budget, largeLimit)
}

func (s *Shard) readWithinLimit(ctx context.Context, id model.TraceID, budget *carryBudget, limitBytes int64) (*tracePages, *catalog.Catalog, error) {
	traces, state, err := s.readCurrentTraces(ctx, []model.TraceID{id}, reserveUpTo(new(limitBytes-budget.usedBytes)))
	if err != nil {
		return nil, nil, err
	}
	usedBytes := budget.usedBytes
	for index := range traces[0].pages {
		usedBytes += 2 * traces[0].pages[index].CountDecodedBytes()
	}
	if usedBytes > limitBytes {
		return nil, nil, ErrLookupTooLarge
	}
	budget.usedBytes = usedBytes
	return &traces[0], state, nil
}

func (s *Shard) resetCarryBudget(budget *carryBudget) {
	if budget.hasSlot {
		<-s.node.largeCarrySlot
	}
	*budget = carryBudget{}
}
