package traversal

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// PrefetchCount is the number of traces whose cache misses overlap.
const PrefetchCount = 32

// PrefetchTraces loads up to PrefetchCount traces into the CPU cache before their events are handled. It changes nothing.
func (e *Engine) PrefetchTraces(ids []model.TraceID) {
	var traces [PrefetchCount]*trace
	for index, id := range ids {
		traces[index] = e.traces[id]
	}
	prefetchTraces(traces[:len(ids)])
}

// prefetchTraces follows one level of pointers in each loop. Elements may be nil.
func prefetchTraces(traces []*trace) {
	for _, t := range traces {
		if t != nil {
			prefetch.LoadValue(t)
		}
	}
	for _, t := range traces {
		if t != nil && t.queue != nil {
			prefetch.LoadValue(t.queue)
		} else if t != nil && t.parked != nil {
			prefetch.LoadSlice(t.parked[:min(len(t.parked), maxPrefetchBytes)])
			prefetch.LoadSlice(t.releases)
		}
	}
	for _, t := range traces {
		if t != nil && t.queue != nil {
			prefetch.LoadTail(t.queue.reports, 1)
		}
	}
}
