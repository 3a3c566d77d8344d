package replicated

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// maxInFlightBytes bounds the segments that one slow replica keeps in the leader's memory, except that one
	// segment of any size may be in flight.
	maxInFlightBytes = 64 << 20
	// maxInFlightCount bounds the goroutines and connections that one slow replica occupies.
	maxInFlightCount = 32
)

var errDiskFull = errors.New("the remaining disk space is reserved for the Raft log")

// target is the leader's state for writing to one node.
type target struct {
	inFlight    *semaphore.Weighted
	idleStreams peer.StreamPool
}

// Write returns nil once a majority of the voters has fsynced the segment. Transfers that have started continue after
// it returns. A replica whose earlier transfers leave no room before then is skipped, and repairs itself later.
func (b *Backend) Write(ctx context.Context, written *segment.Segment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := b.Peers.ListNodes()
	results := make(chan error, len(nodes))
	voterCount, err := b.startTransfers(ctx, nodes, written, results)
	if err != nil {
		return err
	}
	requiredCount := voterCount/2 + 1
	var failures error
	for pendingCount := voterCount; pendingCount >= requiredCount; pendingCount-- {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-results:
			if failures = errors.Join(failures, err); err == nil {
				requiredCount--
			}
		}
		if requiredCount == 0 {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("segment is not durable on a majority of %d voters", voterCount), failures)
}

// startTransfers starts one goroutine per node. Those of voters send one value to results.
func (b *Backend) startTransfers(ctx context.Context, nodes []peer.Replica, written *segment.Segment, results chan<- error) (voterCount int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.ctx.Err(); err != nil {
		return 0, fmt.Errorf("back end is closed: %w", err)
	}
	weight := min(max(written.Length, maxInFlightBytes/maxInFlightCount), maxInFlightBytes)
	for _, node := range nodes {
		destination := b.targets[node.Name]
		if destination == nil {
			destination = &target{semaphore.NewWeighted(maxInFlightBytes), make(peer.StreamPool, maxInFlightCount)}
			b.targets[node.Name] = destination
		}
		if node.Voter {
			voterCount++
		}
		written.Retain()
		b.goroutines.Go(func() {
			var err error
			if !destination.inFlight.TryAcquire(weight) {
				err = destination.inFlight.Acquire(ctx, weight)
			}
			if err == nil {
				err = b.transferSegment(node, destination, written)
				destination.inFlight.Release(weight)
			}
			written.Release()
			if node.Voter {
				results <- err
			}
		})
	}
	return voterCount, nil
}

func (b *Backend) transferSegment(node peer.Replica, destination *target, written *segment.Segment) error {
	var err error
	if node.Name == b.Peers.LocalName {
		defer b.disk.markIncoming(written.Header)()
		err = b.storeSegment(&written.Header, written.Bytes())
	} else {
		err = b.sendSegment(node, destination, written.Bytes())
	}
	if err != nil {
		return fmt.Errorf("write to %s: %w", node.Name, err)
	}
	return nil
}

func (b *Backend) storeSegment(header *segment.Header, data []byte) error {
	if !b.HasSpace() {
		return errDiskFull
	}
	return b.disk.write(header.Pack, header.Offset, data)
}
