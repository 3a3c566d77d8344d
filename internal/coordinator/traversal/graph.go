package traversal

import (
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// callGraph matches calls with visits. Its counts are updated with each edge, so closure is a constant-time test.
type callGraph struct {
	edges []edge
	index keyIndex
	// repeatedVisits holds the visits of a call other than edge.Visited, as after a proxy's retry.
	repeatedVisits map[visitKey]bool

	unmatchedCount int
	unlocatedCount int // Unmatched edges whose missing end is on an unknown host.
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
	// peer is the member that is expected to report the missing end, or nil.
	peer *member
	// isResolved says that the call was matched in an earlier revision, or by a span of a stock SDK.
	isResolved bool

	isUnmatched, isUnlocated, isIndirect, isAwaiting bool
}

// getEdge returns the edge of a call. isStored says that the breadcrumb was traversed before. Its edge then exists,
// unless an earlier revision matched it.
func (g *callGraph) getEdge(id model.CallID, isStored bool) *edge {
	index, isNew := g.index.addKey(uint64(id))
	if isNew {
		g.edges = append(g.edges, edge{isResolved: isStored})
		g.edges[index].ID = id
	}
	return &g.edges[index]
}

// recordCall adds the caller's end. callee is the member that a name key in the call refers to, or nil.
func (g *callGraph) recordCall(edge *edge, call model.Call, caller model.HostKey, callee *member) {
	edge.Call, edge.Caller, edge.Recorded, edge.peer = call, caller, true, callee
	g.updateCounts(edge)
}

// recordVisit adds the callee's end. caller is the member that the visit names, or nil.
func (g *callGraph) recordVisit(edge *edge, visit model.Visit, host model.HostKey, caller *member) {
	if !edge.Recorded {
		edge.Caller, edge.peer = visit.Caller, caller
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

// resolveCall matches a recorded call without a visit.
func (g *callGraph) resolveCall(id model.CallID) {
	if index := g.index.findKey(uint64(id)); index >= 0 && g.edges[index].Recorded {
		g.edges[index].isResolved = true
		g.updateCounts(&g.edges[index])
	}
}

func (g *callGraph) isMatched(edge *edge) bool {
	switch {
	case edge.isResolved || edge.Flags&model.CallNoCallee != 0:
		return true
	case !edge.Recorded || edge.Visited == 0:
		return false
	case edge.Callee == 0 || edge.Callee.IsAddress(): // An address may belong to a proxy.
		return true
	default:
		return edge.Visited == edge.Callee || g.repeatedVisits[visitKey{edge.ID, edge.Callee}]
	}
}

func (g *callGraph) updateCounts(edge *edge) {
	isUnmatched := !g.isMatched(edge)
	isUnproven := edge.Recorded && edge.Flags&(model.CallDirect|model.CallNoCallee) == 0
	isAwaiting := edge.Flags&model.CallAwaitingResult != 0
	setCounted(&edge.isUnmatched, isUnmatched, &g.unmatchedCount)
	setCounted(&edge.isUnlocated, isUnmatched && edge.peer == nil, &g.unlocatedCount)
	setCounted(&edge.isIndirect, isUnproven && !isAwaiting, &g.indirectCount)
	setCounted(&edge.isAwaiting, isUnproven && isAwaiting, &g.awaitingCount)
}

// appendOpenCalls appends the edges that a later traversal must not consider matched.
func (g *callGraph) appendOpenCalls(calls []manifest.OpenCall) []manifest.OpenCall {
	if g.unmatchedCount+g.awaitingCount == 0 {
		return calls
	}
	for index := range g.edges {
		if edge := &g.edges[index]; edge.isUnmatched || edge.isAwaiting && !edge.isResolved {
			calls = append(calls, edge.OpenCall)
		}
	}
	return calls
}

// followBreadcrumbs adds the breadcrumbs of a report to the call graph and pins the hosts that they name. It reports
// whether the member is an end of an indirect call.
func (e *Engine) followBreadcrumbs(t *trace, m *member, report *model.Report) (hasIndirectCall bool) {
	for index, visit := range report.Visits {
		switch {
		case visit.CallID != 0:
			caller := e.addMember(t, visit.Caller)
			edge := t.graph.getEdge(visit.CallID, index < int(m.VisitCount))
			t.graph.recordVisit(edge, visit, m.peer.key, caller)
			hasIndirectCall = hasIndirectCall || edge.isIndirect
		case visit.Flags&model.VisitRoot != 0:
			t.flags |= manifest.TraceRootFound
		case visit.Flags&model.VisitRemoteParent != 0:
			t.flags |= manifest.TraceRemoteParent
		}
	}
	for index, call := range report.Calls {
		edge := t.graph.getEdge(call.ID, index < int(m.CallCount))
		e.followCall(t, edge, call, m.peer.key)
		hasIndirectCall = hasIndirectCall || edge.isIndirect
	}
	for _, key := range report.Hints {
		e.addMember(t, key)
	}
	m.VisitCount, m.CallCount = uint32(len(report.Visits)), uint32(len(report.Calls))
	return hasIndirectCall
}

func (e *Engine) followCall(t *trace, edge *edge, call model.Call, caller model.HostKey) {
	var callee *member
	if call.Flags&model.CallNoCallee == 0 {
		callee = e.addMember(t, call.Callee)
	}
	if call.Callee.IsAddress() {
		callee = nil
	}
	t.graph.recordCall(edge, call, caller, callee)
}
