package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	maxWriteAttempts  = 4
	slowCheckInterval = 50 * time.Millisecond
	// slowDelayPerByte is the part of a piece's latency that does not count toward slowness. It equals 50 MB/s.
	slowDelayPerByte = 20 * time.Nanosecond
)

var errSlowWrite = errors.New("write is slow")

// stripeBuffers holds the memory of the data and the parity of one stripe.
type stripeBuffers struct{ data, parity []byte }

var bufferPool = sync.Pool{New: func() any { return new(stripeBuffers) }}

// WriteStripe makes the bytes that appendData appends durable, and returns their location. It returns zero values if
// ctx ends or too few nodes take the data; the caller then replicates it. The caller commits every stripe that it gets,
// unless term ends first.
func (s *Shard) WriteStripe(ctx context.Context, term uint64, appendData func([]byte) []byte) (catalog.Stripe, catalog.Layout) {
	buffers := bufferPool.Get().(*stripeBuffers)
	buffers.data = appendData(buffers.data[:0])
	dataBytes := int64(len(buffers.data))
	buffers.data = append(buffers.data, make([]byte, catalog.MaxFragmentCount)...) // Pads the last piece of any layout.
	for attempt := 0; attempt < maxWriteAttempts && ctx.Err() == nil; attempt++ {
		allocated, isAllocated := s.allocateStripe(term, dataBytes)
		if !isAllocated {
			break
		}
		err := s.writePieces(ctx, &allocated, buffers.encodePieces(allocated))
		s.allocator.finishStripe(allocated, err == nil)
		if err == nil {
			// A transfer of a failed attempt may still read the memory.
			if attempt == 0 && !segment.IsOversized(buffers.data) {
				bufferPool.Put(buffers)
			}
			return catalog.Stripe{Blob: allocated.ID, Extent: allocated.extent}, allocated.Layout
		}
		buffers.parity = nil
		s.RepeatedStripes.Inc()
	}
	return catalog.Stripe{}, catalog.Layout{}
}

// encodePieces returns the body of each piece. Those with data alias b.data.
func (b *stripeBuffers) encodePieces(allocated allocation) [][]byte {
	length, dataCount, totalCount := int(allocated.extent.Length()-fragment.HeaderBytes), allocated.DataCount, len(allocated.Fragments)
	parityBytes := (totalCount - dataCount) * length
	b.parity = slices.Grow(b.parity[:0], parityBytes)[:parityBytes]
	pieces := slices.AppendSeq(make([][]byte, 0, totalCount), slices.Chunk(b.data[:dataCount*length], length))
	pieces = slices.AppendSeq(pieces, slices.Chunk(b.parity, length))
	if err := getCoder(dataCount, totalCount).Encode(pieces); err != nil {
		panic(fmt.Sprintf("encode %d pieces of %d bytes: %v", len(pieces), length, err))
	}
	return pieces
}

// writePieces returns nil once every piece is durable. Before it returns another error than that of ctx, it makes the
// cluster avoid the cause.
func (s *Shard) writePieces(ctx context.Context, allocated *allocation, pieces [][]byte) error {
	type result struct {
		index int
		err   error
	}
	transferCtx, cancel := context.WithTimeout(ctx, max(peer.GetTransferTimeout(allocated.extent.Length()), s.cluster.MinSlowDelay))
	defer cancel()
	startTime, results := time.Now(), make(chan result, len(pieces))
	for index, body := range pieces {
		s.transfers.Go(func() {
			header := fragment.Header{Key: fragment.NewKey(s.LogID, &allocated.Blob, index), Extent: allocated.extent, DurableBytes: allocated.Extents.GetEnd()}
			holder, err := s.getHolder(allocated.Fragments[index].Node)
			if err == nil {
				err = holder.Append(transferCtx, header, body)
			}
			results <- result{index, err}
		})
	}
	sizeDelay := time.Duration(allocated.extent.Length()) * slowDelayPerByte
	slowTimer := time.NewTimer(sizeDelay + slowCheckInterval)
	defer slowTimer.Stop()
	pending := slices.Clone(allocated.Fragments)
	for len(pending) > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-slowTimer.C:
			if s.cluster.avoidSlowNode(pending, time.Since(startTime)-sizeDelay) {
				return errSlowWrite
			}
			slowTimer.Reset(slowCheckInterval)
		case finished := <-results:
			stored := allocated.Fragments[finished.index]
			if finished.err != nil {
				if ctx.Err() == nil {
					s.cluster.avoidNode(stored.Node, false, finished.err)
				}
				return finished.err
			}
			s.cluster.recordLatency(stored.Node, time.Since(startTime)-sizeDelay)
			index := slices.Index(pending, stored)
			pending = slices.Delete(pending, index, index+1)
		}
	}
	return nil
}

func (s *Shard) getHolder(name string) (*fragment.Holder, error) {
	if holder := s.cluster.getNode(name).holder; holder != nil {
		return holder, nil
	}
	return nil, fmt.Errorf("coordinator %s is not a cluster member and does not answer", name)
}
