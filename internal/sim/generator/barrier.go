package generator

import (
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// tickBarrier tracks how many ticks every worker has written.
type tickBarrier struct {
	advanced   *sync.Cond
	tickCounts []int // By worker.
	getTime    func() time.Duration
	// completionTimes has, for each tick that all workers have written, the time at which the last one had.
	completionTimes []time.Duration
}

func newTickBarrier(workerCount int, getTime func() time.Duration) *tickBarrier {
	return &tickBarrier{advanced: sync.NewCond(&sync.Mutex{}), tickCounts: make([]int, workerCount), getTime: getTime}
}

// publishAndWait records that a worker has written tickCount ticks, waits until all have written requiredCount, and
// returns the count that all have written. requiredCount must not exceed tickCount.
func (barrier *tickBarrier) publishAndWait(workerIndex, tickCount, requiredCount int) int {
	barrier.advanced.L.Lock()
	defer barrier.advanced.L.Unlock()
	barrier.tickCounts[workerIndex] = tickCount
	for range slices.Min(barrier.tickCounts) - len(barrier.completionTimes) {
		barrier.completionTimes = append(barrier.completionTimes, barrier.getTime())
		barrier.advanced.Broadcast()
	}
	for len(barrier.completionTimes) < requiredCount {
		barrier.advanced.Wait()
	}
	return len(barrier.completionTimes)
}

func (barrier *tickBarrier) getCommonCount() int {
	barrier.advanced.L.Lock()
	defer barrier.advanced.L.Unlock()
	return len(barrier.completionTimes)
}

func (barrier *tickBarrier) getCompletionTime(tick int) time.Duration {
	barrier.advanced.L.Lock()
	defer barrier.advanced.L.Unlock()
	if tick >= len(barrier.completionTimes) {
		return workload.Never
	}
	return barrier.completionTimes[tick]
}
