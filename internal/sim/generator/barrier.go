package generator

import (
	"slices"
	"sync"
)

// tickBarrier tracks how many ticks every worker has written.
type tickBarrier struct {
	advanced    *sync.Cond
	tickCounts  []int // By worker.
	commonCount int   // The lowest of tickCounts.
	// finishTick is called once for each tick, when the last worker has written it.
	finishTick func()
}

func newTickBarrier(workerCount int, finishTick func()) *tickBarrier {
	return &tickBarrier{advanced: sync.NewCond(&sync.Mutex{}), tickCounts: make([]int, workerCount), finishTick: finishTick}
}

// publishAndWait records that a worker has written tickCount ticks, waits until all have written requiredCount, and
// returns the count that all have written. requiredCount must not exceed tickCount.
func (barrier *tickBarrier) publishAndWait(workerIndex, tickCount, requiredCount int) int {
	barrier.advanced.L.Lock()
	defer barrier.advanced.L.Unlock()
	barrier.tickCounts[workerIndex] = tickCount
	for range slices.Min(barrier.tickCounts) - barrier.commonCount {
		barrier.commonCount++
		barrier.finishTick()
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
