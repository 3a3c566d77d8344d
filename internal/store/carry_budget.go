package store

import (
	"context"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// These limits count span data twice. Encoding and writing it takes as much again.
const (
	// maxCarriedBytes bounds the memory for the copies in one segment.
	maxCarriedBytes = 512 << 20
	// carryLimitDivisor divides --memory-limit into a second bound.
	carryLimitDivisor = 8
)

// carryBudget accounts for the memory of the copies in one segment.
type carryBudget struct{ usedBytes int64 }

// readForCopy returns a trace with its span data, or ErrLookupTooLarge if that exceeds budget.
func (s *Shard) readForCopy(ctx context.Context, id model.TraceID, budget *carryBudget) (*tracePages, *catalog.Catalog, error) {
	limitBytes := int64(maxCarriedBytes)
	if memoryLimitBytes := s.node.config.MemoryLimitBytes; memoryLimitBytes > 0 {
		limitBytes = min(limitBytes, memoryLimitBytes/carryLimitDivisor)
	}
	return s.readWithinLimit(ctx, id, budget, limitBytes)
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
