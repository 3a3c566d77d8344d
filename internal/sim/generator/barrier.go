package generator

import (
	"slices"
	"sync"
)

// tickBarrier tracks how many ticks every worker has written.
type tickBarrier struct {
	advanced    *sync.Cond
	tickCounts  []int // By worker.
	commonCount int   // The minimum of tickCounts.
}

func newTickBarrier(workerCount int) *tickBarrier {
	return &tickBarrier{advanced: sync.NewCond(&sync.Mutex{}), tickCounts: make([]int, workerCount)}
}

// publishAndWait records that a worker has written tickCount ticks, waits until all have written requiredCount, and
// returns the count that all have written. requiredCount must not exceed tickCount.
func (barrier *tickBarrier) publishAndWait(workerIndex, tickCount, requiredCount int) int {
	barrier.advanced.L.Lock()
	defer barrier.advanced.L.Unlock()
	barrier.tickCounts[workerIndex] = tickCount
	if count := slices.Min(barrier.tickCounts); count > barrier.commonCount {
		barrier.commonCount = count
		barrier.advanced.Broadcast()
	}
	for barrier.commonCount < requiredCount {
		barrier.advanced.Wait()
	}
	return barrier.commonCount
}

func (barrier *tickBarrier) getCommonCount() int {
	barrier.advanced.L.Lock()
	defer barrier.advanced.L.Unlock()
	return barrier.commonCount
}
