package store

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// maxPackRevisionCount bounds the part of the index that is in memory.
const maxPackRevisionCount = 1 << 16

// Write makes the builder's revisions durable, and returns the command that commits them.
//
// Sequences count from 1 in each term, without gaps. Writes may run concurrently. The caller retries a failed Write
// with the same arguments, and commits the commands in sequence order and only in that term. The builder must not be
// empty, and may be reset once Write has returned.
func (s *Shard) Write(ctx context.Context, term, sequence uint64, builder *segment.Builder) ([]byte, error) {
	startTime := time.Now()
	sealed := builder.GetSealed()
	if sealed == nil {
		sealed = builder.Seal(!s.node.config.DisableCompression)
	}
	err := s.allocator.assignLocation(ctx, s.logID, term, sequence, sealed)
	if err == nil {
		err = s.backend.Write(ctx, sealed)
	}
	if err != nil {
		s.node.metrics.writeFailures.Inc()
		s.node.access.isDue.Store(true)
		return nil, fmt.Errorf("write segment %d of term %d in shard %s: %w", sequence, term, s.label, err)
	}
	s.node.metrics.writtenBytes.Add(float64(sealed.Length))
	s.node.metrics.writeSeconds.Observe(time.Since(startTime).Seconds())
	sealed.Commit.Pack, sealed.Commit.Extent, sealed.Commit.WrittenAtUnixMicro = sealed.Pack, sealed.GetExtent(), time.Now().UnixMicro()
	return catalog.EncodeAppend(sealed.Commit), nil
}

// allocator assigns consecutive locations to a leader's segments, in sequence order.
type allocator struct {
	packBytes int64
	advanced  notifier

	mutex         sync.Mutex
	lastSequence  uint64
	pack          catalog.PackID
	offset        int64
	revisionCount int
	isPackOpen    bool
}

func (a *allocator) assignLocation(ctx context.Context, logID, term, sequence uint64, sealed *segment.Segment) error {
	if sealed.Length > segment.MaxBytes {
		return fmt.Errorf("segment has %d bytes, expected at most %d", sealed.Length, segment.MaxBytes)
	}
	for {
		advanced := a.advanced.getChannel()
		if assigned, err := a.tryAssign(logID, term, sequence, sealed); assigned || err != nil {
			a.advanced.notifyAll()
			return err
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("wait for the write of the previous sequence: %w", ctx.Err())
		}
	}
}

func (a *allocator) tryAssign(logID, term, sequence uint64, sealed *segment.Segment) (bool, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if term > a.pack.Term {
		a.pack, a.lastSequence, a.isPackOpen = catalog.PackID{Term: term}, 0, false
	}
	switch {
	case term < a.pack.Term:
		return false, fmt.Errorf("term %d has begun", a.pack.Term)
	case sealed.Pack.Term == term: // A retry.
		return true, nil
	case sequence <= a.lastSequence:
		return false, fmt.Errorf("new segment has sequence %d, expected more than %d", sequence, a.lastSequence)
	case sequence > a.lastSequence+1:
		return false, nil
	}
	if !a.isPackOpen || a.offset+sealed.Length > a.packBytes || a.revisionCount >= maxPackRevisionCount {
		a.pack.Number++
		a.offset, a.revisionCount, a.isPackOpen = 0, 0, true
	}
	sealed.SetLocation(segment.Location{LogID: logID, Pack: a.pack, Offset: a.offset})
	a.lastSequence = sequence
	a.offset += sealed.Length
	a.revisionCount += sealed.RevisionCount
	return true, nil
}

// closePack stops assigning locations in pack, and reports whether no commit to it can follow.
func (a *allocator) closePack(pack catalog.Pack) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pack == pack.ID {
		a.isPackOpen = false
		return a.offset == pack.Length
	}
	return a.pack.Term != pack.ID.Term
}
