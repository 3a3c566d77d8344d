package traversal

import (
	"iter"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/prefetch"
)

// PrefetchBatchLength is the count of events whose state fits in the CPU's first cache levels together.
const PrefetchBatchLength = 16

// maxPrefetchLength bounds the elements of one list that are prefetched.
const maxPrefetchLength = 64

// Access names the state that a future event reads.
type Access struct {
	TraceID model.TraceID
	Host    model.HostKey // The sender of a report, or zero for a commit.
}

// PrefetchTraces starts to load the state for up to PrefetchBatchLength events. In a storm a trace has left the cache
// between any two of its events. Each loop overlaps the misses of one level of pointers.
func (e *Engine) PrefetchTraces(accesses []Access) {
	traces := e.traces.predictTraces(accesses)
	prefetchHeaders(traces[:])
	for index, t := range traces {
		if t != nil {
			t.prefetchLists(accesses[index].Host != 0)
		}
	}
	for index, t := range traces {
		if t != nil {
			t.prefetchMembers(accesses[index].Host)
		}
	}
}

// lookUpTraces yields each ID with its active trace or nil.
func (e *Engine) lookUpTraces(ids []model.TraceID, host model.HostKey) iter.Seq2[model.TraceID, *trace] {
	return func(yield func(model.TraceID, *trace) bool) {
		for batch := range slices.Chunk(ids, PrefetchBatchLength) {
			var accesses [PrefetchBatchLength]Access
			for index, id := range batch {
				accesses[index].TraceID = id
			}
			traces := e.traces.predictTraces(accesses[:len(batch)])
			prefetchHeaders(traces[:])
			if host != 0 {
				prefetchMemberOfEach(traces[:], host)
			}
			for _, id := range batch {
				if !yield(id, e.traces.findTrace(id)) {
					return
				}
			}
		}
	}
}

func prefetchHeaders(traces []*trace) {
	for _, t := range traces {
		if t != nil {
			prefetch.LoadValue(&t.lifecycle)
			prefetch.LoadValue(&t.evidence)
		}
	}
}

func prefetchMemberOfEach(traces []*trace, host model.HostKey) {
	for _, t := range traces {
		if t != nil {
			t.prefetchLists(false)
		}
	}
	for _, t := range traces {
		if t != nil {
			t.prefetchMember(host)
		}
	}
}

func (t *trace) expectsBreadcrumbs() bool { return len(t.graph.edges) > 0 || !t.hasBroadcast }

func (t *trace) prefetchLists(isForReport bool) {
	prefetchTail(t.members, 1)
	prefetchTail(t.memberIndex.keys, 1)
	if isForReport && t.expectsBreadcrumbs() {
		prefetchTail(t.graph.edges, 2)
		prefetchTail(t.graph.index.keys, 2)
	}
	if isForReport {
		prefetchTail(t.termIndex.keys, 2)
		prefetchTail(t.terms[len(t.terms):], maxPrefetchLength)
		prefetchTail(t.chunks[len(t.chunks):], 1)
	}
}

// prefetchMembers loads the sender's member, or all members for a commit or for what may be the last report.
func (t *trace) prefetchMembers(sender model.HostKey) {
	if sender != 0 && t.expectsBreadcrumbs() {
		t.prefetchNextMember()
	}
	if sender != 0 && t.unansweredCount > 1 || len(t.members) > maxPrefetchLength {
		t.prefetchMember(sender)
		return
	}
	for _, m := range t.members {
		prefetch.LoadValue(m)
	}
}

func (t *trace) prefetchMember(host model.HostKey) {
	if m := t.findMember(host); m != nil {
		prefetch.LoadValue(m)
	} else {
		t.prefetchNextMember()
	}
}

// prefetchNextMember loads the memory that the next call of allocateMember reuses.
func (t *trace) prefetchNextMember() {
	if unused := t.members[len(t.members):cap(t.members)]; len(unused) > 0 && unused[0] != nil {
		prefetch.LoadValue(unused[0])
	}
}

// prefetchChunks loads the start of each of the first chunks.
func prefetchChunks(chunks []chunk) {
	const maxBytes = 512
	for _, held := range chunks[:min(len(chunks), maxPrefetchLength)] {
		prefetch.LoadSlice(held.blocks[:min(len(held.blocks), maxBytes)])
	}
}

// prefetchTail loads the end of a list, with space for appendCount more elements.
func prefetchTail[Element any](list []Element, appendCount int) {
	end := min(len(list)+appendCount, cap(list))
	prefetch.LoadSlice(list[max(end-maxPrefetchLength, 0):end])
}
