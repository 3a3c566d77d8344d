package collect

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

func prefetchSubmissions(submissions []*submission) {
	for _, next := range submissions {
		prefetch.LoadValue(next)
	}
	traces := make([]*trace, 0, PrefetchCount)
	for _, next := range submissions {
		traces = append(traces, next.trace)
	}
	prefetchRecords(traces)
}

// prefetchRecords follows one level of pointers in each loop.
func prefetchRecords(traces []*trace) {
	for _, t := range traces {
		prefetch.LoadValue(t)
	}
	links := make([]**queueEntry, 0, PrefetchCount)
	for _, t := range traces {
		prefetch.LoadSlice(t.releases)
		prefetch.LoadSlice(t.submissions)
		links = append(links, &t.queue.last)
	}
	for len(links) > 0 {
		remaining := links[:0]
		for _, link := range links {
			if entry := *link; entry != nil {
				prefetch.LoadValue(entry)
				remaining = append(remaining, &entry.previous)
			}
		}
		links = remaining
	}
}
