package traversal

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// PrefetchCount is the number of traces whose cache misses overlap.
const PrefetchCount = 32

// PrefetchTraces loads what queuing a report needs of up to PrefetchCount traces into the CPU cache. It changes nothing.
func (e *Engine) PrefetchTraces(ids []model.TraceID) {
	for _, id := range ids {
		if t := e.traces[id]; t != nil {
			prefetch.LoadValue(&t.queue)
		}
	}
}

// prefetchRecords follows one level of pointers in each loop.
func prefetchRecords(traces []*trace) {
	for _, t := range traces {
		prefetch.LoadValue(t)
	}
	links := make([]**queuedReport, 0, PrefetchCount)
	for _, t := range traces {
		prefetch.LoadSlice(t.releases)
		prefetch.LoadSlice(t.acceptances)
		prefetch.LoadSlice(t.triggers)
		prefetch.LoadSlice(t.origins)
		if links = append(links, &t.queue.last); t.state == stateWaiting {
			prefetch.LoadSlice(t.parked[:min(len(t.parked), maxPrefetchBytes)])
		}
	}
	for len(links) > 0 {
		remaining := links[:0]
		for _, link := range links {
			if queued := *link; queued != nil {
				prefetch.LoadValue(queued)
				remaining = append(remaining, &queued.previous)
			}
		}
		links = remaining
	}
}
