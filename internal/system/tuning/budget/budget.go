// Package budget divides a coordinator's memory and processors between collection and the work that can wait: reads,
// searches and export. Collection reserves nothing and never waits here. Its use is measured as the live heap that no
// reservation explains, and the other work gets what remains. See journal/read-budget.md.
package budget

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// pollInterval is how soon a waiting reservation notices that collection uses less memory.
	pollInterval = 100 * time.Millisecond
	// largeBytes is the smallest reservation that changes the pacing of the garbage collector.
	largeBytes = 32 << 20
	// processorsPerTask leaves three quarters of the processors to collection.
	processorsPerTask = 4
)

// ErrExhausted says that a reservation did not fit.
var ErrExhausted = errors.New("not enough memory for this read")

// Budget is safe for concurrent use. A nil *Budget limits nothing.
type Budget struct {
	limitBytes    int64
	taskSlots     chan struct{}
	readLiveBytes func() int64
	// waitingReadCount counts the calls of Reserve that have not returned.
	waitingReadCount atomic.Int64
	isSaturated      atomic.Bool
	queryLimiter     *rate.Limiter

	mutex           sync.Mutex
	released        chan struct{} // Closed at the next release. Nil while nothing waits.
	reservedBytes   int64
	exportBytes     int64 // The part of reservedBytes from ReserveForExport.
	peakBytes       int64 // The highest reservedBytes since liveBytes changed.
	liveBytes       int64 // The live heap at the last garbage collection.
	collectionBytes int64
	pacer           pacer
}

// New returns the budget of a process that may use limitBytes.
func New(limitBytes int64) *Budget {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	return &Budget{
		limitBytes:   limitBytes,
		taskSlots:    make(chan struct{}, max(1, processorCount/processorsPerTask)),
		queryLimiter: newQueryLimiter(),
		readLiveBytes: func() int64 {
			metrics.Read(samples)
			return int64(samples[0].Value.Uint64())
		},
	}
}

// Reserve waits until byteCount bytes are available. The caller drops its references to that memory and then calls
// release, which is idempotent. The error wraps ErrExhausted if ctx ends first, or if byteCount can never fit.
// A small reservation does not wait behind a large one.
func (b *Budget) Reserve(ctx context.Context, byteCount int64) (release func(), err error) {
	return b.reserveBytes(ctx, byteCount, 0)
}

// ReserveForExport is Reserve for memory that stays in use throughout an outage of the destination. Such reservations
// share a quarter of the limit, and never take the sixteenth that remains for reads.
func (b *Budget) ReserveForExport(ctx context.Context, byteCount int64) (release func(), err error) {
	return b.reserveBytes(ctx, byteCount, byteCount)
}

// reserveBytes takes an exportBytes that is byteCount or zero.
func (b *Budget) reserveBytes(ctx context.Context, byteCount, exportBytes int64) (release func(), err error) {
	if b == nil {
		return func() {}, nil
	}
	if byteCount > b.getHeapLimit() {
		return nil, fmt.Errorf("%w: it needs %d bytes, which --memory-limit=%s never allows", ErrExhausted, byteCount, formatBytes(b.limitBytes))
	}
	if exportBytes == 0 {
		b.waitingReadCount.Add(1)
		defer b.waitingReadCount.Add(-1)
	}
	for {
		released := b.tryReserve(byteCount, exportBytes)
		if released == nil {
			return sync.OnceFunc(func() { b.releaseBytes(byteCount, exportBytes) }), nil
		}
		select {
		case <-released:
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: it needs %d bytes, and collection and other reads are using --memory-limit=%s",
				ErrExhausted, byteCount, formatBytes(b.limitBytes))
		}
	}
}

// getHeapLimit leaves a quarter of the limit for stacks, runtime metadata and garbage.
func (b *Budget) getHeapLimit() int64 { return b.limitBytes / 4 * 3 }

// tryReserve returns nil on success, and otherwise a channel that the next release closes.
func (b *Budget) tryReserve(byteCount, exportBytes int64) <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.measureLocked()
	// Collection keeps room to double. A sixteenth always remains, so that traces stay readable in a storm.
	capacity := max(b.getHeapLimit()-2*b.collectionBytes, b.limitBytes/16)
	if b.pacer.largeBytes > 0 || byteCount < largeBytes {
		capacity = min(capacity, max(b.limitBytes/2, b.pacer.largeBytes+b.limitBytes/16))
	}
	if exportBytes == 0 {
		capacity = max(capacity, b.exportBytes+b.limitBytes/16)
	}
	if b.reservedBytes+byteCount > capacity || exportBytes > 0 && b.exportBytes > 0 && b.exportBytes+exportBytes > b.limitBytes/4 {
		if b.released == nil {
			b.released = make(chan struct{})
		}
		return b.released
	}
	b.reservedBytes += byteCount
	b.exportBytes += exportBytes
	b.peakBytes = max(b.peakBytes, b.reservedBytes)
	if byteCount >= largeBytes {
		b.pacer.addLargeBytes(byteCount, b.collectionBytes)
	}
	return nil
}

func (b *Budget) releaseBytes(byteCount, exportBytes int64) {
	// The next reader would otherwise allocate beside this one's garbage. A cycle costs time in the heap of collection.
	if byteCount >= largeBytes && byteCount >= b.GetUsage().CollectionBytes/2 {
		runtime.GC()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.measureLocked()
	b.reservedBytes -= byteCount
	b.exportBytes -= exportBytes
	if byteCount >= largeBytes {
		b.pacer.addLargeBytes(-byteCount, b.collectionBytes)
	}
	if b.released != nil {
		close(b.released)
		b.released = nil
	}
}

func (b *Budget) measureLocked() {
	liveBytes := b.readLiveBytes()
	if liveBytes == b.liveBytes {
		return
	}
	// Reservations explain between 0 and peakBytes of the heap. Within that range the last estimate stands.
	b.collectionBytes = min(max(b.collectionBytes, liveBytes-b.peakBytes), liveBytes)
	b.liveBytes, b.peakBytes = liveBytes, b.reservedBytes
	b.pacer.addLargeBytes(0, b.collectionBytes)
}

// Usage is the state of a Budget.
type Usage struct{ LimitBytes, CollectionBytes, ReservedBytes int64 }

// GetUsage returns the current state. CollectionBytes is as of the last garbage collection.
func (b *Budget) GetUsage() Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.measureLocked()
	return Usage{b.limitBytes, b.collectionBytes, b.reservedBytes}
}

// GetCollectionLoad returns the memory of collection as a load for admission: 1 at 40% of the limit.
func (b *Budget) GetCollectionLoad() float64 {
	if b == nil {
		return 0
	}
	return float64(b.GetUsage().CollectionBytes) / (0.4 * float64(b.limitBytes))
}

// RunTask calls task once a processor of the readers' share is free, in order of arrival. task should compute for
// a few milliseconds, and must not wait for the network or call RunTask.
func (b *Budget) RunTask(ctx context.Context, task func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if b == nil {
		return task()
	}
	select {
	case b.taskSlots <- struct{}{}:
		defer func() { <-b.taskSlots }()
		announceTasks(len(b.taskSlots))
		return task()
	case <-ctx.Done():
		return ctx.Err()
	}
}
