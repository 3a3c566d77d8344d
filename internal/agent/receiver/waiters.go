package receiver

import (
	"context"
	"slices"
	"sync"
)

// minWaiterCount requests may wait for the mapping even while its holder lacks memory. Their transports hold under 0.5 MB
// over HTTP, which the largest request leaves free.
const minWaiterCount = 4

// waiterList holds the requests that wait for requestMemory.mappingSlot. The memory of a long queue would get each holder of
// the slot refused in turn, so its end is refused instead.
type waiterList struct {
	mutex       sync.Mutex
	cancelFuncs []*context.CancelFunc // Oldest first.
	isLimited   bool
}

// applyChange calls change under the mutex, and then cancels the waiters that exceed the limit.
func (list *waiterList) applyChange(change func()) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if change(); list.isLimited && len(list.cancelFuncs) > minWaiterCount {
		for _, cancel := range list.cancelFuncs[minWaiterCount:] {
			(*cancel)()
		}
		list.cancelFuncs = slices.Delete(list.cancelFuncs, minWaiterCount, len(list.cancelFuncs))
	}
}

func (m *requestMemory) acquireMappingSlot(ctx context.Context) bool {
	if m.mappingSlot.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer pollUntilStopped(ctx, m.reclaimMappingSlot)()
	list := &m.waiters
	list.applyChange(func() { list.cancelFuncs = append(list.cancelFuncs, &cancel) })
	defer list.applyChange(func() {
		list.cancelFuncs = slices.DeleteFunc(list.cancelFuncs, func(listed *context.CancelFunc) bool { return listed == &cancel })
	})
	return m.mappingSlot.Acquire(ctx, 1) == nil
}

// waitForMappingStep reports whether the holder of mappingSlot, which has filled mappedBytes, may map mappingStepBytes more.
func (m *requestMemory) waitForMappingStep(ctx context.Context, mappedBytes int) bool {
	if m.budget.HasMappingCapacity(mappedBytes, mappingStepBytes) {
		return true
	}
	m.waiters.applyChange(func() { m.waiters.isLimited = true })
	defer m.waiters.applyChange(func() { m.waiters.isLimited = false })
	defer pollUntilStopped(ctx, m.reclaimMemory)()
	return m.budget.WaitForMappingCapacity(ctx, mappedBytes, mappingStepBytes)
}
