package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	maxWriteAttempts  = 4
	slowCheckInterval = 10 * time.Millisecond
	// slowDelayPerByte is the part of a piece's latency that does not count toward slowness. It equals 50 MB/s.
	slowDelayPerByte = 20 * time.Nanosecond
)

var errSlowWrite = errors.New("write is slow")

// WriteStripe makes data durable and returns its location. It returns zero values if ctx ends or too few nodes take the
// data; the caller then replicates it. The caller commits every stripe that it gets, unless term ends first. It must not use
// data again, which WriteStripe passes to bufferpool.Bytes.
func (s *Shard) WriteStripe(ctx context.Context, term uint64, data []byte) (catalog.Stripe, catalog.Layout) {
	dataBytes := int64(len(data))
	data = append(bufferpool.Bytes.Grow(data, catalog.MaxFragmentCount), make([]byte, catalog.MaxFragmentCount)...) // Pads the last piece of any layout.
	for attempt := 0; attempt < maxWriteAttempts && ctx.Err() == nil; attempt++ {
		allocated, isAllocated := s.allocateStripe(term, dataBytes)
		if !isAllocated {
			break
		}
		pieces, parity := encodePieces(allocated, data)
		err := s.writePieces(ctx, &allocated, pieces)
		s.allocator.finishStripe(allocated, err == nil)
		if err == nil {
			if bufferpool.Bytes.Put(parity); attempt == 0 { // A transfer of a failed attempt may still read data.
				bufferpool.Bytes.Put(data)
			}
			return catalog.Stripe{Blob: allocated.ID, Extent: allocated.extent}, allocated.Layout
		}
		s.RepeatedStripes.Inc()
	}
	return catalog.Stripe{}, catalog.Layout{}
}

// encodePieces returns the body of each piece. They alias data and parity.
func encodePieces(allocated allocation, data []byte) (pieces [][]byte, parity []byte) {
	length, dataCount, totalCount := int(allocated.extent.Length()-fragment.HeaderBytes), allocated.DataCount, len(allocated.Fragments)
	parityBytes := (totalCount - dataCount) * length
	parity = bufferpool.Bytes.Get(parityBytes)[:parityBytes]
	return encodeParity(data[:dataCount*length], parity, length), parity
}

// encodeParity fills parity, and returns the pieces of data followed by those of parity.
func encodeParity(data, parity []byte, pieceBytes int) [][]byte {
	pieces := slices.AppendSeq(make([][]byte, 0, (len(data)+len(parity))/pieceBytes), slices.Chunk(data, pieceBytes))
	pieces = slices.AppendSeq(pieces, slices.Chunk(parity, pieceBytes))
	if err := getCoder(len(data)/pieceBytes, len(pieces)).Encode(pieces); err != nil {
		panic(fmt.Sprintf("encode %d pieces of %d bytes: %v", len(pieces), pieceBytes, err))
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
	slowTimer := time.NewTimer(sizeDelay + s.cluster.MinSlowDelay/minEarlyDelayDivisor)
	defer slowTimer.Stop()
	pending := slices.Clone(allocated.Fragments)
	latencies := make([]pieceLatency, 0, len(pending))
	for len(pending) > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-slowTimer.C:
			if s.cluster.shouldRepeatWrite(allocated, pending, time.Since(startTime)-sizeDelay) {
				for _, stored := range pending {
					latencies = append(latencies, pieceLatency{stored.Node, time.Since(startTime)})
				}
				s.cluster.shares.recordStripe(time.Now(), latencies)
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
			latencies = append(latencies, pieceLatency{stored.Node, time.Since(startTime)})
			index := slices.Index(pending, stored)
			pending = slices.Delete(pending, index, index+1)
		}
	}
	s.cluster.shares.recordStripe(time.Now(), latencies)
	return nil
}

func (s *Shard) getHolder(name string) (*fragment.Holder, error) {
	if holder := s.cluster.getNode(name).holder; holder != nil {
		return holder, nil
	}
	return nil, fmt.Errorf("coordinator %s is not a cluster member and does not answer", name)
}
