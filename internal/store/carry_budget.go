package store

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
)

// These limits count span data twice. Encoding and writing it takes as much again.
const (
	// maxCarriedBytes bounds the memory for the copies in one segment.
	maxCarriedBytes = 512 << 20
	// carryLimitDivisor divides --memory-limit into a second bound.
	carryLimitDivisor = 8
	// smallCarryDivisor divides the lower bound into the memory that a segment may use without the node's permit.
	smallCarryDivisor = 32
)

// carryBudget accounts for the memory of the copies in one segment. Only one segment of a node at a time has large copies. Its owner calls
// releasePermit once the segment is written.
type carryBudget struct {
	usedBytes int64
	// The arguments of Shard.Write, or zeros for an import.
	term, sequence uint64
	heldPermit     *semaphore.Weighted
}

// acquirePermit first waits for the earlier segments of the shard, which may need the permit too and must be written first.
func (b *carryBudget) acquirePermit(ctx context.Context, s *Shard) error {
	err := s.allocator.WaitForPredecessors(ctx, b.term, b.sequence)
	if err == nil {
		err = s.node.carryPermit.Acquire(ctx, 1)
	}
	if err == nil {
		b.heldPermit = s.node.carryPermit
	}
	return err
}

func (b *carryBudget) releasePermit() {
	if b.heldPermit != nil {
		b.heldPermit.Release(1)
		b.heldPermit = nil
	}
}

// readForCopy returns a trace with its span data, or ErrLookupTooLarge if that exceeds budget. See readWithinLimit for startPosition.
func (s *Shard) readForCopy(ctx context.Context, id model.TraceID, startPosition int64, budget *carryBudget) (*pagereader.Trace, *catalog.Catalog, error) {
	limitBytes := int64(maxCarriedBytes)
	if memoryLimitBytes := s.node.config.MemoryLimitBytes; memoryLimitBytes > 0 {
		limitBytes = min(limitBytes, memoryLimitBytes/carryLimitDivisor)
	}
	if budget.heldPermit == nil {
		if trace, state, err := s.readWithinLimit(ctx, id, startPosition, budget, limitBytes/smallCarryDivisor); !errors.Is(err, ErrLookupTooLarge) {
			return trace, state, err
		}
		if err := budget.acquirePermit(ctx, s); err != nil {
			return nil, nil, err
		}
	}
	return s.readWithinLimit(ctx, id, startPosition, budget, limitBytes)
}

// readWithinLimit neither reads nor counts the pages below startPosition, which is getReplacingPosition of an earlier read.
func (s *Shard) readWithinLimit(
	ctx context.Context, id model.TraceID, startPosition int64, budget *carryBudget, limitBytes int64,
) (*pagereader.Trace, *catalog.Catalog, error) {
	traces, state, err := s.readTracesFrom(ctx, []model.TraceID{id}, startPosition, reserveUpTo(new(limitBytes-budget.usedBytes)))
	if err != nil {
		return nil, nil, err
	}
	if traces[0].GetReplacingPosition() < startPosition { // That page is lost, so the earlier ones count again.
		return s.readWithinLimit(ctx, id, 0, budget, limitBytes)
	}
	usedBytes := budget.usedBytes
	for index := range traces[0].Pages {
		usedBytes += 2 * traces[0].Pages[index].CountDecodedBytes()
	}
	if usedBytes > limitBytes {
		return nil, nil, ErrLookupTooLarge
	}
	budget.usedBytes = usedBytes
	return &traces[0], state, nil
}
