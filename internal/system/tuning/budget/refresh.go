package budget

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// A cycle of the garbage collector is overdue after minCycleInterval, or cycleCostFactor times the CPU time of the last one.
	minCycleInterval = 3 * time.Second
	cycleCostFactor  = 50
	// maxReadCycleInterval applies while a read waits for memory. On a busy machine, the CPU time of a cycle includes its waits.
	maxReadCycleInterval = 10 * time.Second
	// A smaller live heap is not worth a cycle.
	minRefreshedBytes = 16 << 20
)

// getCycleInterval returns the time after which the successor of a cycle with the CPU time cycleCost is overdue.
func (b *Budget) getCycleInterval(cycleCost time.Duration) time.Duration {
	interval := max(minCycleInterval, cycleCostFactor*cycleCost)
	if b.waitingReadCount.Load() > 0 {
		return min(interval, maxReadCycleInterval)
	}
	return interval
}

// refreshLiveHeap starts each overdue cycle of the garbage collector, until ctx ends.
//
// The runtime schedules a cycle by allocated bytes, in proportion to the last live heap, so its longest interval follows a burst.
// Meanwhile admission and reservations count the burst's heap, and buffer pools, which shrink with each cycle, keep its buffers.
// See journal/soak.md.
func (b *Budget) refreshLiveHeap(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/gc/pause:cpu-seconds"},
	}
	var lastCycleCount uint64
	var lastCPUSeconds float64
	var lastCycleAt time.Time
	var cycleCost time.Duration
	for wait.SleepAligned(ctx, time.Second) {
		metrics.Read(samples)
		cycleCount, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if cycleCount != lastCycleCount {
			cpuSeconds := samples[2].Value.Float64() - samples[3].Value.Float64() // A pause counts idle processors too.
			cycleCost = time.Duration((cpuSeconds - lastCPUSeconds) / float64(cycleCount-lastCycleCount) * float64(time.Second))
			lastCycleCount, lastCPUSeconds, lastCycleAt = cycleCount, cpuSeconds, time.Now()
		} else if liveBytes >= minRefreshedBytes && time.Since(lastCycleAt) > b.getCycleInterval(cycleCost) {
			runtime.GC()
		}
	}
}
