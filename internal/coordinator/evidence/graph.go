package evidence

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// callGraph matches calls with visits by ID. Its counts are updated with each edge, so closure is a constant-time test.
type callGraph struct {
	edges []edge
	index keyIndex
	// repeatedVisits holds the visits of a call other than edge.Visited, as after a proxy's retry.
	repeatedVisits map[visitKey]bool
	// storedMatches is manifest.Progress.MatchedCalls of the restored revision, sorted.
	storedMatches []uint32
	resolvedSpans map[uint64]bool

	unmatchedCount int
	indirectCount  int
	awaitingCount  int // Edges that the caller's transport will describe again.
}

type visitKey struct {
	call model.CallID
	host model.HostKey
}

// edge is what both ends have reported about one call.
type edge struct {
	manifest.OpenCall
	wasMatched                          bool // In an earlier revision.
	isUnmatched, isIndirect, isAwaiting bool
}

func (g *callGraph) getEdge(id model.CallID, wasMatched bool) *edge {
	index, isNew := g.index.addKey(uint64(id))
	if isNew {
		_, isListed := slices.BinarySearch(g.storedMatches, uint32(id))
		g.edges = append(g.edges, edge{wasMatched: wasMatched || isListed})
		g.edges[index].ID = id
	}
	return &g.edges[index]
}

func (g *callGraph) recordCall(edge *edge, call model.Call, caller model.HostKey) {
	edge.Call, edge.Caller, edge.Recorded = call, caller, true
	g.updateCounts(edge)
}

// recordVisit adds the callee's end. caller is zero if the visit does not prove that the call was recorded.
func (g *callGraph) recordVisit(edge *edge, caller, host model.HostKey) {
	if !edge.Recorded && caller != 0 {
		edge.Caller = caller
	}
	if edge.Visited == 0 {
		edge.Visited = host
	} else if edge.Visited != host {
		if g.repeatedVisits == nil {
			g.repeatedVisits = make(map[visitKey]bool)
		}
		g.repeatedVisits[visitKey{edge.ID, host}] = true
	}
	g.updateCounts(edge)
}

func (g *callGraph) resolveSpan(id [8]byte) {
	if g.resolvedSpans == nil {
		g.resolvedSpans = map[uint64]bool{}
	}
	if id != [8]byte{} {
		g.resolvedSpans[binary.BigEndian.Uint64(id[:])] = true
	}
}

// getNamedCallee returns the host that the call is known to have reached, or zero. An address may belong to a proxy.
func (e *edge) getNamedCallee() model.HostKey {
	if e.Callee.IsAddress() {
		return 0
	}
	return e.Callee
}

func (g *callGraph) isMatched(edge *edge) bool {
	switch callee := edge.getNamedCallee(); {
	case edge.wasMatched || edge.Flags&model.CallNoCallee != 0:
		return true
	case !edge.Recorded:
		return edge.Caller == 0
	case callee == 0:
		return edge.Visited != 0
	default:
		return edge.Visited == callee || g.repeatedVisits[visitKey{edge.ID, callee}]
	}
}

func (g *callGraph) updateCounts(edge *edge) {
	setCounted(&edge.isUnmatched, !g.isMatched(edge), &g.unmatchedCount)
	setCounted(&edge.isIndirect, edge.Recorded && edge.Flags&(model.CallDirect|model.CallNoCallee) == 0, &g.indirectCount)
	setCounted(&edge.isAwaiting, edge.isIndirect && edge.Flags&model.CallAwaitingResult != 0, &g.awaitingCount)
}

// ListExpectedHosts yields the hosts that should hold the absent end of a call.
func (t *Trace) ListExpectedHosts(yield func(model.HostKey) bool) {
	for index := 0; t.graph.unmatchedCount > 0 && index < len(t.graph.edges); index++ {
		edge := &t.graph.edges[index]
		key := edge.Caller
		if edge.Recorded {
			key = edge.getNamedCallee()
		}
		if edge.isUnmatched && key != 0 && !yield(key) {
			return
		}
	}
}

func (g *callGraph) describeCalls(progress *manifest.Progress) {
	progress.OpenCalls, progress.MatchedCalls = progress.OpenCalls[:0], append(progress.MatchedCalls[:0], g.storedMatches...)
	openSpans := map[[8]byte]bool{} // Their matched calls stay open too, so that no callee stands for two calls.
	for index := 0; g.unmatchedCount > 0 && index < len(g.edges); index++ {
		if edge := &g.edges[index]; edge.isUnmatched && edge.SpanID != [8]byte{} {
			openSpans[edge.SpanID] = true
		}
	}
	isOpen := func(edge *edge) bool {
		return !edge.wasMatched && (edge.isUnmatched || edge.isAwaiting || !edge.Recorded || openSpans[edge.SpanID])
	}
	for index := range g.edges {
		if edge := &g.edges[index]; isOpen(edge) {
			progress.OpenCalls = append(progress.OpenCalls, edge.OpenCall)
		} else if !edge.wasMatched {
			progress.MatchedCalls = append(progress.MatchedCalls, uint32(edge.ID))
		}
	}
	for visit := range g.repeatedVisits {
		if edge := g.getEdge(visit.call, false); isOpen(edge) {
			progress.OpenCalls = append(progress.OpenCalls, manifest.OpenCall{Call: model.Call{ID: visit.call}, Visited: visit.host})
		}
	}
	progress.ResolvedSpans = nil
	if len(g.resolvedSpans) > 0 {
		for _, id := range slices.Sorted(maps.Keys(g.resolvedSpans)) {
			progress.ResolvedSpans = append(progress.ResolvedSpans, encodeSpanID(id))
		}
	}
}

func (g *callGraph) restoreCalls(progress *manifest.Progress) {
	for _, call := range progress.OpenCalls {
		edge := g.getEdge(call.ID, false)
		if call.Recorded {
			g.recordCall(edge, call.Call, call.Caller)
		}
		if call.Visited != 0 {
			g.recordVisit(edge, call.Caller, call.Visited)
		}
	}
	g.storedMatches = progress.MatchedCalls
	slices.Sort(g.storedMatches)
	for _, id := range progress.ResolvedSpans {
		g.resolveSpan(id)
	}
}

func encodeSpanID(id uint64) (encoded [8]byte) {
	binary.BigEndian.PutUint64(encoded[:], id)
	return encoded
}
