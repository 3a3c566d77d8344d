package traversal

import (
	"iter"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// PrefetchBatchLength is the count of events whose state fits in the CPU's first cache levels together.
const PrefetchBatchLength = 16

// PrefetchTraces starts to load the state for up to PrefetchBatchLength reports. In a storm a trace has left the cache
// between any two of its events.
func (e *Engine) PrefetchTraces(ids []model.TraceID) {
	traces := e.traces.predictTraces(ids)
	prefetchTraces(traces[:len(ids)])
	for _, t := range traces[:len(ids)] {
		if t != nil && t.collection != nil {
			prefetch.LoadTail(t.chunks[len(t.chunks):], 1)
			t.evidence.PrefetchRecords()
		}
	}
}

// lookUpTraces yields each ID with its trace or nil.
func (table *traceTable) lookUpTraces(ids []model.TraceID) iter.Seq2[model.TraceID, *trace] {
	return func(yield func(model.TraceID, *trace) bool) {
		for batch := range slices.Chunk(ids, PrefetchBatchLength) {
			traces := table.predictTraces(batch)
			prefetchTraces(traces[:len(batch)])
			for _, id := range batch {
				if !yield(id, table.findTrace(id)) {
					return
				}
			}
		}
	}
}

// prefetchTraces ignores nil elements. Each loop overlaps the misses of one level of pointers.
func prefetchTraces(traces []*trace) {
	for _, t := range traces {
		if t != nil {
			prefetch.LoadValue(t)
		}
	}
	for _, t := range traces {
		if t != nil && t.collection != nil {
			prefetch.LoadValue(&t.collectionState)
			t.evidence.PrefetchState()
		} else if t != nil && t.parked != nil {
			prefetch.LoadValue(t.parked)
		}
	}
	for _, t := range traces {
		if t != nil && t.collection != nil {
			prefetch.LoadTail(t.members, 1)
			t.evidence.PrefetchHostKeys()
		}
	}
}

// prefetchChunks loads the start of each of the first chunks.
func prefetchChunks(chunks []chunk) {
	const maxChunkCount, maxBytes = 64, 512
	for _, held := range chunks[:min(len(chunks), maxChunkCount)] {
		prefetch.LoadSlice(held.blocks[:min(len(held.blocks), maxBytes)])
	}
}
