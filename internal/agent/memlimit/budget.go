// Package memlimit bounds the memory that an agent uses besides its buffer file.
//
// The resident memory of an agent is at most 1.1 times its buffer size plus 32 MB. The fixed limits of connections,
// requests, triggers and pins add up to more than that, so they also share one Budget. The Budget measures the Go heap
// instead of counting objects: memory that cannot be refused, such as that of firm pins, leaves less for the rest.
// Each user keeps a small minimum that it does not ask for. See journal/agent-memory.md.
package memlimit

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
	"github.com/dalmora-pay/retrace/internal/system/tuning"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	largeSpanBytes    = 256 << 10 // Smaller spans are copied into buffers that are reused.
	minSpanLimitBytes = 1280 << 10
	// spanCopyCount is the number of copies of a span that compaction, pinning or sending it holds at once. They cannot be
	// refused. The margin of GetRuntimeLimit covers those of a first span, up to minSpanLimitBytes.
	spanCopyCount       = 4
	copyReserveDuration = time.Minute
	// queuedCopyCount further copies wait in the reassembly of producer queues and in send queues. They use the runtime's
	// non-resident bytes.
	queuedCopyCount = 3
	// garbageBytes is kept free for garbage, so that the collector does not run continuously.
	garbageBytes = 1 << 20
	// Garbage may also fill borrowedGarbageBytes of the margin for copies while no large span is copied. The runtime itself keeps
	// 1 MiB of its limit free, so garbageBytes alone would leave a full heap no room.
	borrowedGarbageBytes = 3 << 20
	// spareBytes is kept free of queued work, for the requests that carry spans.
	spareBytes = 1 << 20
	// The runtime's tables count toward its limit, but a part of them is not resident. That part grows with the processors
	// that the process has used. A measurement above the maximum includes new buffers, which will become resident.
	minNonResidentBytes, maxNonResidentBytes = 1 << 20, 4 << 20
	// nonResidentMarginBytes of that part belong to the margin of GetRuntimeLimit.
	nonResidentMarginBytes = 1536 << 10
	// A refusal follows a collection, unless the last one is this recent or collections would take over a twentieth
	// of the time.
	minCollectionInterval    = 100 * time.Millisecond
	maxCollectionInterval    = 2 * time.Second
	collectionIntervalFactor = 20
	// pageReleaseInterval limits the page faults that follow a release of the executable's pages.
	pageReleaseInterval = 500 * time.Millisecond
)

// GetRuntimeLimit returns the Go memory limit of an agent whose queues are all in use. The rest of the 32 MB is for
// the pages of the executable and a margin.
func GetRuntimeLimit(bufferBytes int64) int64 { return bufferBytes/10 + 19_000_000 }

// GetWorkingBytes returns the part of GetRuntimeLimit that an idle agent does not use. Fixed limits are shares of it.
func GetWorkingBytes(bufferBytes int64) int { return int(GetRuntimeLimit(bufferBytes)) - 9_000_000 }

// GetQueueExtensionBytes returns the part of GetWorkingBytes that producer queues may take beyond their own budget: none up to a
// buffer of 100 MB, whose other users need all of it, and 13.5 MB with 1 GB.
func GetQueueExtensionBytes(bufferBytes int64) int64 {
	return max(bufferBytes-100_000_000, 0) * 15 / 1000
}

// GetMaxSpanBytes limits a span with its resource and scope.
func GetMaxSpanBytes(bufferBytes int64) int { return max(int(bufferBytes/100), minSpanLimitBytes) }

// Budget divides the Go memory limit of the process between the heap and mappings outside it. In a process without
// that limit it refuses nothing. It is safe for concurrent use, and its mutex is acquired last.
type Budget struct {
	maxSpanBytes int

	mutex             sync.Mutex
	runtimeLimit      int64 // The initial limit minus the mapped bytes.
	collectorLimit    int64 // The current Go memory limit.
	nextCollectionAt  time.Time
	nextPageReleaseAt time.Time
	copiedAt          time.Time // The last copy of a large span, or conversion of a request that may have one.
	spanCopiedAt      time.Time // The same without conversions.
	largestSpanBytes  int       // Of the spans that were copied since the last pause of copyReserveDuration.
	cycleCount        int64
	grantedBytes      int64 // By CanAllocate since collection number cycleCount, which cannot have counted them.
	samples           []metrics.Sample
}

// NewBudget returns the Budget of the current Go memory limit.
func NewBudget(bufferBytes int64) *Budget {
	return &Budget{maxSpanBytes: GetMaxSpanBytes(bufferBytes), runtimeLimit: debug.SetMemoryLimit(-1), samples: []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}}
}

// measureLocked returns the memory that the Go runtime holds, and the part of it that a collection would not free.
func (b *Budget) measureLocked() (heldBytes, neededBytes int64) {
	metrics.Read(b.samples)
	getValue := func(index int) int64 { return int64(b.samples[index].Value.Uint64()) }
	total, released, free, objects, live := getValue(0), getValue(1), getValue(2), getValue(3), getValue(4)
	if cycleCount := getValue(5); cycleCount != b.cycleCount {
		b.cycleCount, b.grantedBytes = cycleCount, 0
	}
	return total - released, total - released - free - objects + live + b.grantedBytes
}

// CanAllocate reports whether the caller may allocate byteCount more bytes. It may wait for a garbage collection.
func (b *Budget) CanAllocate(byteCount int) bool {
	return b.grantBytes(byteCount, garbageBytes, copyReserveDuration)
}

// CanAllocateForClient is CanAllocate for memory that a client may hold indefinitely. It always reserves memory for copies.
func (b *Budget) CanAllocateForClient(byteCount int) bool {
	return b.grantBytes(byteCount, garbageBytes+spareBytes, math.MaxInt64)
}

// HasFreeMemory is CanAllocate for a small allocation that may last as long as an outage.
func (b *Budget) HasFreeMemory() bool {
	return b.grantBytes(0, garbageBytes+spareBytes, copyReserveDuration)
}

// WaitForMappingCapacity reports whether a request that has filled mappedBytes may map byteCount more. A refusal would waste
// that work, so it waits briefly for other users to free memory, keeps none free, and may use the runtime's non-resident bytes.
func (b *Budget) WaitForMappingCapacity(ctx context.Context, mappedBytes, byteCount int) bool {
	const maxAttemptCount = 5 + int(maxCollectionInterval/minCollectionInterval) // Only a collection finds freed memory.
	for attempt := 1; !b.HasMappingCapacity(mappedBytes, byteCount); attempt++ {
		if attempt == maxAttemptCount || !wait.Sleep(ctx, minCollectionInterval) {
			return false
		}
	}
	return true
}

// HasMappingCapacity is WaitForMappingCapacity without the wait.
func (b *Budget) HasMappingCapacity(mappedBytes, byteCount int) bool {
	reserveDuration, queuedBytes := b.getMappingReserve()
	return b.grantBytes(0, byteCount-max(b.measureNonResidentBytes(mappedBytes)-queuedBytes, 0), reserveDuration)
}

// getMappingReserve returns a short duration and no queued copies unless the buffer may hold a large span, which can be
// copied again at any time.
func (b *Budget) getMappingReserve() (duration time.Duration, queuedBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.spanCopiedAt) <= copyReserveDuration {
		return copyReserveDuration, queuedCopyCount * b.largestSpanBytes
	}
	return 3 * minCollectionInterval, 0
}

// measureNonResidentBytes returns the memory that the runtime holds but that is not resident, less a margin. mappedBytes
// is the resident anonymous memory outside the runtime.
func (b *Budget) measureNonResidentBytes(mappedBytes int) int {
	b.mutex.Lock()
	heldBytes, _ := b.measureLocked()
	b.mutex.Unlock()
	var totalPages, residentPages, sharedPages int
	content, _ := os.ReadFile("/proc/self/statm") // Only Linux has it. Sscan then fails.
	if _, err := fmt.Sscan(string(content), &totalPages, &residentPages, &sharedPages); err != nil {
		return minNonResidentBytes
	}
	residentBytes := (residentPages-sharedPages)*os.Getpagesize() - mappedBytes
	return min(max(int(heldBytes)-residentBytes-nonResidentMarginBytes, minNonResidentBytes), maxNonResidentBytes)
}

// grantBytes counts heapBytes as allocated if freeBytes remain after that. It also reserves memory for copies if a large span
// was copied within reserveDuration.
func (b *Budget) grantBytes(heapBytes, freeBytes int, reserveDuration time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, spanBytes := time.Now(), b.maxSpanBytes
	b.updateCollectorLimitLocked(now)
	if now.Sub(b.copiedAt) > reserveDuration {
		spanBytes -= minSpanLimitBytes
	}
	extraBytes := int64(heapBytes + freeBytes + spanCopyCount*spanBytes) // It may be negative, and runtimeLimit may be math.MaxInt64.
	_, neededBytes := b.measureLocked()
	if neededBytes+extraBytes > b.runtimeLimit && now.After(b.nextCollectionAt) {
		b.collectLocked()
		_, neededBytes = b.measureLocked()
	}
	if neededBytes+extraBytes > b.runtimeLimit {
		return false
	}
	b.grantedBytes += int64(heapBytes)
	return true
}

// AddMappedBytes accounts for resident memory outside the Go heap. byteCount is negative when it is unmapped.
func (b *Budget) AddMappedBytes(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runtimeLimit -= int64(byteCount)
	b.updateCollectorLimitLocked(time.Now())
	// The runtime would apply the lower limit only when it next allocates.
	if heldBytes, neededBytes := b.measureLocked(); byteCount > 0 && heldBytes > max(b.runtimeLimit, neededBytes+garbageBytes) {
		freeGarbage()
	}
}

func (b *Budget) updateCollectorLimitLocked(now time.Time) {
	limit := max(b.runtimeLimit, 0)
	if now.Sub(b.copiedAt) > copyReserveDuration {
		limit += min(borrowedGarbageBytes, math.MaxInt64-limit)
	}
	if limit != b.collectorLimit { // Setting it stops the world.
		b.collectorLimit = limit
		debug.SetMemoryLimit(limit)
	}
}

// PrepareToCopy frees garbage if the copies of a large span would otherwise exceed the limit. The concurrent collector
// falls behind a series of large allocations, and counts those made during a cycle as live.
func (b *Budget) PrepareToCopy(byteCount int) {
	if byteCount >= largeSpanBytes {
		b.mutex.Lock()
		if time.Since(b.spanCopiedAt) > copyReserveDuration {
			b.largestSpanBytes = 0
		}
		b.spanCopiedAt, b.largestSpanBytes = time.Now(), max(b.largestSpanBytes, byteCount)
		b.mutex.Unlock()
		b.reclaimForCopies(byteCount)
	}
}

// PrepareToConvert is PrepareToCopy for the conversion of a request whose spans have at most byteCount bytes.
func (b *Budget) PrepareToConvert(byteCount int) {
	if byteCount >= largeSpanBytes {
		b.reclaimForCopies(byteCount)
	}
}

func (b *Budget) reclaimForCopies(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.copiedAt = time.Now()
	b.updateCollectorLimitLocked(b.copiedAt)
	if heldBytes, _ := b.measureLocked(); heldBytes+int64(spanCopyCount*byteCount) <= b.runtimeLimit {
		return
	}
	freeGarbage()
	// Memory that cannot be refused, such as that of waiting triggers, may have taken the reserve for the copies.
	if heldBytes, _ := b.measureLocked(); heldBytes+int64(spanCopyCount*byteCount) > b.runtimeLimit && b.copiedAt.After(b.nextPageReleaseAt) {
		b.nextPageReleaseAt = b.copiedAt.Add(pageReleaseInterval)
		tuning.ReleaseExecutablePagesAgain()
	}
}

func (b *Budget) collectLocked() {
	start := time.Now()
	runtime.GC() // A sync.Pool keeps its content for one collection.
	freeGarbage()
	b.nextCollectionAt = start.Add(min(max(collectionIntervalFactor*time.Since(start), minCollectionInterval), maxCollectionInterval))
}

// freeGarbage returns garbage and unused buffers to the system.
func freeGarbage() {
	bufferpool.DropBuffers()
	debug.FreeOSMemory()
}
