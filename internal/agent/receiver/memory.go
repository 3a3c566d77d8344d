package receiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	// MaxRequestBytes limits a request after decompression. A buffer under about 226 MB lowers the limit.
	MaxRequestBytes = 32 << 20
	// minBodyBytes is all that a request holds until it has sent that much, so stalled clients displace no others.
	minBodyBytes = 16 << 10
	growthFactor = 2
	// minPoolBytes keeps batches of about 1 MB out of mappings, whatever the buffer size.
	minPoolBytes = 4 << 20
	// minUnsizedBytes lets one batch of usual size and unknown length use the pool, whatever the buffer size.
	minUnsizedBytes = 512 << 10
	// mappingStepBytes is the unit in which a mapping is charged to the budget. The first step is never refused, so
	// batches of usual size are accepted whatever else holds the memory.
	mappingStepBytes = 512 << 10
	// connectionBytes estimates the goroutine and the transport's buffers of one request.
	connectionBytes = 32 << 10
	// admissionTimeout limits the wait for the memory that other requests hold.
	admissionTimeout = 8 * time.Second
)

var (
	errTooLarge  = errors.New("request is too large")
	errBusy      = errors.New("too many requests are in progress: retry later")
	errNotStored = errors.New("the spans did not reach the buffer: retry later")
)

func isRetryable(err error) bool {
	return errors.Is(err, errBusy) || errors.Is(err, errNotStored) || errors.Is(err, errStalled)
}

// freeBodies is indexed by the logarithm of the capacity.
var freeBodies = bufferpool.NewFreeLists(bits.Len(MaxRequestBytes))

// requestMemory bounds the memory of all requests in progress. Bodies of usual size share pooled heap buffers. One body
// at a time that does not fit there gets an anonymous mapping, which returns to the system with the response.
//
// The requests that wait for the mapping must not hold the memory that it needs. A request with a length learns from its
// first minBodyBytes that it must wait. One without may learn that at any time, so its growth counts as waiting memory.
type requestMemory struct {
	budget          *memlimit.Budget
	backlog         *Backlog
	maxRequestBytes int
	maxPooledBytes  int
	// windowBytes is what a gRPC client may send before its request is read. A request below a quarter of it causes
	// no window update, which would cost a write.
	windowBytes int
	pooledBytes *semaphore.Weighted
	// largeBytes is the part of pooledBytes that bodies above mappingStepBytes may hold, so they leave some to batches of usual size.
	largeBytes  *semaphore.Weighted
	mappingSlot *semaphore.Weighted
	// waitingBytes is the memory of the transports that wait for mappingSlot, plus the growth of the unfinished pooled
	// bodies of unknown length. A request may wait up to maxWaitingBytes, but grow only up to maxUnsizedBytes.
	waitingBytes                     atomic.Int64
	maxWaitingBytes, maxUnsizedBytes int64
	waiters                          waiterList
	uploads                          uploadList
}

func newRequestMemory(bufferBytes int64, budget *memlimit.Budget, backlog *Backlog) *requestMemory {
	pooledBytes := min(max(bufferBytes/60, minPoolBytes), 16<<20)
	maxRequestBytes := min(bufferBytes/4+2_200_000, bufferBytes/10+11_000_000, MaxRequestBytes)
	maxWaitingBytes := max(bufferBytes/24, 4<<20)
	return &requestMemory{
		budget:          budget,
		backlog:         backlog,
		uploads:         uploadList{epoch: time.Now(), uploads: map[*upload]struct{}{}},
		maxRequestBytes: int(maxRequestBytes),
		maxPooledBytes:  int(max(pooledBytes/4, minPoolBytes/2)),
		windowBytes:     int(min(max(bufferBytes/768, 64<<10), 2<<20)),
		pooledBytes:     semaphore.NewWeighted(pooledBytes),
		largeBytes:      semaphore.NewWeighted(pooledBytes * 3 / 4),
		mappingSlot:     semaphore.NewWeighted(1),
		maxWaitingBytes: maxWaitingBytes,
		maxUnsizedBytes: max(int64(memlimit.GetWorkingBytes(bufferBytes))-maxRequestBytes-maxWaitingBytes, minUnsizedBytes),
	}
}

// addWaitingBytes adds byteCount to waitingBytes, unless the sum would exceed limit.
func (m *requestMemory) addWaitingBytes(byteCount, limit int64) bool {
	if m.waitingBytes.Add(byteCount) > limit {
		m.waitingBytes.Add(-byteCount)
		return false
	}
	return true
}

// acquirePooledBytes reports whether the pool has space for a buffer of this capacity.
func (m *requestMemory) acquirePooledBytes(capacity int) bool {
	if !m.pooledBytes.TryAcquire(int64(capacity)) {
		return false
	}
	if capacity > mappingStepBytes && !m.largeBytes.TryAcquire(int64(capacity)) {
		m.pooledBytes.Release(int64(capacity))
		return false
	}
	return true
}

func (m *requestMemory) releasePooledBytes(capacity int) {
	m.pooledBytes.Release(int64(capacity))
	if capacity > mappingStepBytes {
		m.largeBytes.Release(int64(capacity))
	}
}

// body is the decompressed content of one request. It must be released.
type body struct {
	memory  *requestMemory
	upload  upload
	data    []byte
	pooled  *bufferpool.Buffer // At most one of pooled and mapping is set.
	mapping []byte             // The capacity of data is the part of it that is charged to the budget.

	isUnsized    bool  // The request has no length.
	unsizedBytes int64 // The part of pooled that counts in waitingBytes.
}

// sizeEstimator is a source of unknown size that extrapolates its total size from the readBytes it has returned.
type sizeEstimator interface {
	estimateTotalBytes(readBytes int) int64
}

// readFrom reads source to its end. After an error, data holds a prefix. expectedBytes is negative if it is unknown.
// heldBytes is the memory that source holds while it is not read.
func (b *body) readFrom(ctx context.Context, source io.Reader, expectedBytes int64, heldBytes int) error {
	defer b.releaseUnsizedBytes()
	limit := b.memory.maxRequestBytes
	estimator, hasEstimate := source.(sizeEstimator)
	for {
		if len(b.data) == cap(b.data) {
			capacity := max(growthFactor*len(b.data), minBodyBytes)
			if len(b.data) > 0 && expectedBytes >= int64(len(b.data)) && expectedBytes <= int64(limit) {
				capacity = int(expectedBytes) + 1 // The last read needs space to return io.EOF.
			}
			// A body that will exceed the pool must not fill it first: it would hold that memory while it waits for
			// mappingSlot, and the budget would refuse it to the request that has the slot.
			exceedsPool := hasEstimate && estimator.estimateTotalBytes(len(b.data)) > int64(b.memory.maxPooledBytes)
			if b.mapping != nil || exceedsPool || !b.reserveUnsizedBytes(capacity) || !b.growInPool(capacity) {
				if expectedBytes > int64(limit) && len(b.data) > 0 {
					break
				}
				if err := b.growInMapping(ctx, int64(connectionBytes+heldBytes)); err != nil {
					return err
				}
			}
			if cap(b.data) > minBodyBytes {
				b.upload.holdsMemory.Store(true)
			}
		}
		count, err := source.Read(b.data[len(b.data):cap(b.data)])
		if b.data = b.data[:len(b.data)+count]; len(b.data) > limit {
			break
		} else if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
	return b.memory.newTooLargeError()
}

func (m *requestMemory) newTooLargeError() error {
	return fmt.Errorf("%w: it exceeds %d bytes after decompression: send smaller batches", errTooLarge, m.maxRequestBytes)
}

// reserveUnsizedBytes reports whether maxUnsizedBytes allows the body to grow to capacity.
func (b *body) reserveUnsizedBytes(capacity int) bool {
	if !b.isUnsized || capacity == minBodyBytes {
		return true
	}
	growth := int64(capacity - cap(b.data))
	if !b.memory.addWaitingBytes(growth, b.memory.maxUnsizedBytes) {
		return false
	}
	b.unsizedBytes += growth
	return true
}

func (b *body) releaseUnsizedBytes() {
	b.memory.waitingBytes.Add(-b.unsizedBytes)
	b.unsizedBytes = 0
}

func (b *body) growInPool(capacity int) bool {
	sizeClass := bits.Len(uint(capacity - 1))
	if capacity = 1 << sizeClass; capacity > b.memory.maxPooledBytes || !b.memory.acquirePooledBytes(capacity) {
		return false
	}
	pooled := freeBodies[sizeClass].Get()
	if pooled == nil {
		if capacity > minBodyBytes && !b.memory.budget.CanAllocate(capacity) {
			b.memory.releasePooledBytes(capacity)
			return false
		}
		pooled = &bufferpool.Buffer{Bytes: make([]byte, 0, capacity)}
	}
	data := append(pooled.Bytes, b.data...)
	b.releaseBuffer()
	b.data, b.pooled = data, pooled
	return true
}

func (b *body) growInMapping(ctx context.Context, heldBytes int64) error {
	defer b.memory.backlog.startWait(ctx)()
	if !b.upload.holdsSlot.Load() {
		if err := b.acquireSlot(ctx, heldBytes); err != nil {
			return err
		}
	}
	if b.mapping == nil {
		if err := b.moveToMapping(); err != nil {
			return err
		}
	} else if !b.memory.waitForMappingStep(ctx, len(b.data)) {
		return errBusy
	}
	capacity := min(cap(b.data)+mappingStepBytes, len(b.mapping))
	b.memory.budget.AddMappedBytes(capacity - cap(b.data))
	b.data = b.mapping[:len(b.data):capacity]
	return nil
}

func (b *body) acquireSlot(ctx context.Context, heldBytes int64) error {
	if !b.memory.addWaitingBytes(heldBytes, b.memory.maxWaitingBytes) {
		return errBusy
	}
	defer b.memory.waitingBytes.Add(-heldBytes)
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if !b.memory.acquireMappingSlot(ctx) {
		return errBusy
	}
	b.upload.holdsSlot.Store(true)
	return nil
}

func (b *body) moveToMapping() error {
	mapping, err := unix.Mmap(-1, 0, b.memory.maxRequestBytes+1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return fmt.Errorf("%w: map memory: %w", errBusy, err)
	}
	b.memory.budget.AddMappedBytes(len(b.data))
	data := slices.Clip(append(mapping[:0], b.data...))
	b.releaseBuffer()
	b.releaseUnsizedBytes()
	b.data, b.mapping = data, mapping
	return nil
}

func (b *body) release() {
	b.releaseBuffer()
	if b.upload.holdsSlot.Swap(false) {
		b.memory.mappingSlot.Release(1)
	}
}

func (b *body) releaseBuffer() {
	if b.pooled != nil {
		capacity := cap(b.pooled.Bytes)
		freeBodies[bits.Len(uint(capacity-1))].Put(b.pooled)
		b.memory.releasePooledBytes(capacity)
	} else if b.mapping != nil {
		_ = unix.Munmap(b.mapping) // It fails only for a range that is not mapped.
		b.memory.budget.AddMappedBytes(-cap(b.data))
	}
	b.data, b.pooled, b.mapping = nil, nil, nil
}
