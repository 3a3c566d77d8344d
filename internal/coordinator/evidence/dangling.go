package evidence

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// maxInternalDepth limits the internal spans between a call and its nested client span, whose parents may form a cycle.
const maxInternalDepth = 16

// gapSearch is the memory for finding the gaps of one trace, in time proportional to its spans and calls.
type gapSearch struct {
	trace      *Trace
	links      []spanLink
	linkIndex  keyIndex
	hasSkipped bool
	// balances is parallel to links: the span's entry children that can stand for a call, less its unmatched calls.
	balances     []int32
	gaps         []Gap
	matchedLinks []int // Indexes of links.
	// credits counts the children in balances by parent and part.
	credits map[creditKey]int
	// requestBalances has the ID of each span with request markers: its distinct entry children, less those markers.
	requestBalances map[uint64]int
}

type creditKey struct {
	parentID  uint64
	partIndex int
}

// FindGaps returns the records that refer to something absent. It requires that t.NeedsStoredSpans is false. The result is
// valid until the next call of any method.
//
// Decoding spans is the leader's highest cost. The spans of a part with no flag are counted and linked by breadcrumbs, so
// they can close a gap but cannot be one. They are decoded only if the search finds a gap without them.
func (s *Scanner) FindGaps(t *Trace) []Gap {
	if t.isClosed() {
		return nil
	}
	isGapExpected := s.expectsGap(t)
	if s.searchWithout(t, func(part *Part) bool { return part.isSkipped && !isGapExpected }) {
		return s.search.gaps
	}
	for _, gap := range s.search.gaps { // The spans beside a dangling record usually resolve it.
		t.Parts[gap.PartIndex].isSkipped = false
	}
	if !s.searchWithout(t, func(part *Part) bool { return part.isSkipped }) {
		s.searchWithout(t, func(*Part) bool { return false })
	}
	return s.search.gaps
}

// expectsGap estimates whether FindGaps would find a gap, without a search. It decodes the parts that FindGaps cannot skip, and has the
// same precondition. A wrong estimate costs only time.
func (s *Scanner) expectsGap(t *Trace) bool {
	if t.IsRunning() || t.isClosed() {
		return t.IsRunning()
	}
	s.scanChunks(t, func(part *Part) bool { return part.Flags == 0 && !part.mayNameAbsentSpan })
	if !t.hasSurplusCalls() {
		return false
	}
	for index := range t.graph.edges { // The caller's span says whether the destination is external.
		if edge := &t.graph.edges[index]; edge.isUnmatched && edge.Recorded {
			if callerIndex := t.FindPart(edge.Caller); callerIndex >= 0 {
				t.Parts[callerIndex].isSkipped = false
			}
		}
	}
	s.scanChunks(t, func(part *Part) bool { return part.isSkipped })
	return t.hasSurplusCalls()
}

// hasSurplusCalls reports whether the unmatched calls outnumber the decoded spans that could resolve one.
func (t *Trace) hasSurplusCalls() bool {
	surplusCount := t.graph.unmatchedCount
	for index := 0; surplusCount > 0 && index < len(t.structure.links); index++ {
		link := &t.structure.links[index]
		isUnlinkedEntry := link.flags&(linkEntry|linkHasCallID) == linkEntry && t.Parts[link.partIndex].Flags&manifest.HostUncounted != 0
		if isUnlinkedEntry || link.flags&(linkExempt|linkMayBeUnsent) != 0 {
			surplusCount--
		}
	}
	return surplusCount > 0
}

// searchWithout sets s.search.gaps, and reports whether the spans of the skipped parts cannot change them.
func (s *Scanner) searchWithout(t *Trace, maySkip func(*Part) bool) (isFinal bool) {
	s.search.findGaps(t, s.scanChunks(t, maySkip))
	return !s.search.hasSkipped || len(s.search.gaps) == 0
}

func (s *gapSearch) findGaps(t *Trace, hasSkipped bool) {
	s.trace, s.hasSkipped, s.gaps = t, hasSkipped, s.gaps[:0]
	if s.countRequestMarkers(); !t.structure.isPartial {
		s.indexLinks()
		s.exemptUnsentCalls()
		s.findAbsentParents()
	}
	if t.needsStructure() {
		s.findAbsentCallees()
	}
	if t.flags&manifest.TraceRootFound == 0 && len(s.gaps) == 0 {
		for index := range t.Parts { // The lowest name makes the entry independent of the order of reports.
			if part := &t.Parts[index]; part.SummaryTag != 0 && (len(s.gaps) == 0 || part.Name < t.Parts[s.gaps[0].PartIndex].Name) {
				s.gaps = append(s.gaps[:0], Gap{Kind: GapRoot, PartIndex: index})
			}
		}
	} else if len(s.gaps) == 0 {
		t.flags |= manifest.TraceClosed
	}
	for index := range t.Parts {
		if t.Parts[index].Flags&manifest.HostRunning != 0 {
			s.gaps = append(s.gaps, Gap{Kind: GapVisitEnd, PartIndex: index})
		}
	}
}

// countRequestMarkers resets s.requestBalances, to which recordChild adds the callees.
func (s *gapSearch) countRequestMarkers() {
	graph := &s.trace.graph
	s.requestBalances = nil
	for index := 0; graph.unmatchedCount > 0 && index < len(graph.edges); index++ {
		if edge := &graph.edges[index]; edge.IsRequestMarker() {
			if s.requestBalances == nil {
				s.requestBalances = map[uint64]int{}
			}
			s.requestBalances[binary.BigEndian.Uint64(edge.SpanID[:])]--
		}
	}
}

// indexLinks also counts the spans that an exporter sent more than once. A call record of a skipped part stands for its span.
func (s *gapSearch) indexLinks() {
	t, duplicateCount := s.trace, 0
	s.links, s.linkIndex = t.structure.links, s.linkIndex.reuseMemory()
	s.linkIndex.reserveSlots(len(s.links) + len(t.graph.edges))
	for index := range t.Parts {
		if !t.Parts[index].isSkipped {
			duplicateCount += int(t.Parts[index].SpanCount)
		}
	}
	for index := range s.links {
		link := &s.links[index]
		link.flags &^= linkHasCallee | linkDuplicate | linkHasUnmatchedCall
		first := &s.links[s.linkIndex.appendKey(link.id)]
		if first != link && first.digest == link.digest {
			link.flags |= linkDuplicate
		} else if !t.Parts[link.partIndex].isSkipped {
			duplicateCount--
		}
		if (first.flags^link.flags)&(linkCall|linkEntry) == linkCall|linkEntry {
			first.flags |= linkHasCallee // Zipkin gives both ends of a call one span ID.
		}
	}
	t.search.duplicateCount = uint32(max(duplicateCount, 0))
	for index := 0; s.hasSkipped && index < len(t.graph.edges); index++ {
		edge := &t.graph.edges[index]
		if callerIndex := t.FindPart(edge.Caller); edge.Recorded && callerIndex >= 0 && t.Parts[callerIndex].isSkipped {
			s.links = append(s.links, spanLink{id: binary.BigEndian.Uint64(edge.SpanID[:]), partIndex: int32(callerIndex)})
			s.linkIndex.appendKey(s.links[len(s.links)-1].id)
		}
	}
	t.structure.links = s.links[:len(t.structure.links)] // It keeps the capacity.
	s.balances, s.credits = append(s.balances[:0], make([]int32, len(s.links))...), nil
}

// findLink returns the index of the first span with this ID, or -1.
func (s *gapSearch) findLink(id uint64) int { return s.linkIndex.findKey(id) }

// findAbsentParents also marks the spans that have a callee.
func (s *gapSearch) findAbsentParents() {
	t := s.trace
	for index := range s.links {
		link := &s.links[index]
		if link.parent == 0 || link.flags&linkDuplicate != 0 {
			continue
		}
		part, gap := &t.Parts[link.partIndex], Gap{Kind: GapParent, PartIndex: int(link.partIndex), spanID: link.id}
		switch parentIndex := s.findLink(link.parent); {
		case parentIndex >= 0:
			s.recordChild(link, parentIndex)
		case link.flags&linkEdgeEntry != 0 && !s.hasSkipped:
			// The entry does not date the request, because its caller may have made an earlier attempt.
			if t.flags |= manifest.TraceRootFound; link.flags&linkCall == 0 {
				t.search.addTerm(model.TermRoot, model.ShortenTermValue(slices.Clone(t.structure.getText(link))))
			}
		case link.flags&linkLocalParent != 0 && part.Flags&manifest.HostRunning != 0: // The open visit is the gap.
		case part.Flags&unlinkedFlags != 0: // For any other part, a breadcrumb or a count shows the same gap.
			if gap.isLocal = link.flags&linkLocalParent != 0; link.flags&linkCall == 0 {
				gap.text = t.structure.getText(link)
			}
			s.gaps = append(s.gaps, gap)
		}
	}
}

func (s *gapSearch) recordChild(child *spanLink, parentIndex int) {
	part, parent := &s.trace.Parts[child.partIndex], &s.links[parentIndex]
	isEntry := child.flags&linkEntry != 0 || child.partIndex != parent.partIndex
	if _, hasMarkers := s.requestBalances[parent.id]; hasMarkers && isEntry && child == &s.links[s.findLink(child.id)] {
		s.requestBalances[parent.id]++
	}
	if isEntry && part.Flags&unlinkedFlags != 0 && child.flags&linkHasCallID == 0 {
		s.trace.isBroadcast = true
		// Any span may be the parent of unrecorded calls, whose counted callees must not stand for a recorded call.
		if parent.flags&linkCall != 0 || part.Flags&manifest.HostUncounted != 0 {
			s.addCredit(child, parentIndex)
		}
	}
	for depth := 0; child.flags&linkInternal == 0 && parent.flags&linkHasCallee == 0; {
		if !isEntry && s.isOtherCall(child, parent) {
			return
		}
		if parent.flags&linkInternal == 0 || isEntry || child.flags&linkCall == 0 {
			parent.flags |= linkHasCallee
		} else if depth++; depth > maxInternalDepth {
			return
		}
		if parentIndex = s.findLink(parent.parent); parent.flags&linkInternal == 0 || parentIndex < 0 {
			return
		}
		parent = &s.links[parentIndex]
	}
}

// isOtherCall reports whether child, in the process of the call parent, is a call to another destination. Otherwise it may be
// a lower layer of the same call, such as the HTTP request of an RPC. A lower layer knows at least the address that its parent knows.
func (s *gapSearch) isOtherCall(child, parent *spanLink) bool {
	if child.flags&parent.flags&linkCall == 0 {
		return false
	}
	structure := &s.trace.structure
	getHost := func(call *spanLink) string { return settings.ParseDestination(string(structure.getText(call))).Address }
	parentHost, childHost := getHost(parent), getHost(child)
	parentPort, parentURLPort := structure.getPorts(parent)
	childPort, childURLPort := structure.getPorts(child)
	if childPort == 0 { // A lower layer, such as service discovery, may state another port than the default of its parent's URL.
		parentPort, childPort = max(parentPort, parentURLPort), childURLPort
	}
	return child.flags&linkExempt != 0 || parentHost != "" && (childHost == "" || !maySelectSameHost(parentHost, childHost)) ||
		parentPort != 0 && childPort != 0 && childPort != parentPort
}

// maySelectSameHost reports whether two host names are equal, or one is the other with a DNS search domain.
func maySelectSameHost(first, second string) bool {
	first, second = strings.TrimSuffix(first, ".")+".", strings.TrimSuffix(second, ".")+"."
	return strings.HasPrefix(first, second) || strings.HasPrefix(second, first)
}

func (s *gapSearch) addCredit(child *spanLink, parentIndex int) {
	if s.balances[parentIndex]++; s.trace.graph.unmatchedCount == 0 {
		return
	}
	if s.credits == nil {
		s.credits = map[creditKey]int{}
	}
	s.credits[creditKey{s.links[parentIndex].id, int(child.partIndex)}]++
}

// findAbsentCallees checks the calls that no visit matches, and then the client spans that have no call record.
func (s *gapSearch) findAbsentCallees() {
	t, graph := s.trace, &s.trace.graph
	for index := range graph.edges {
		edge := &graph.edges[index]
		linkIndex := s.findLink(binary.BigEndian.Uint64(edge.SpanID[:]))
		if linkIndex < 0 || edge.IsRequestMarker() {
			continue
		}
		link := &s.links[linkIndex]
		if isCallRecord := linkIndex >= len(t.structure.links); isCallRecord && edge.Recorded && t.Parts[link.partIndex].Key != edge.Caller {
			// Two hosts name the span, so one has forwarded its inbound context. This gap makes FindGaps scan the part.
			s.gaps = append(s.gaps, Gap{Kind: GapParent, PartIndex: int(link.partIndex)})
		}
		if edge.isUnmatched || s.takeVisitCredit(edge) {
			s.balances[linkIndex]--
		}
		if !edge.isUnmatched && link.flags&linkCall != 0 && t.Parts[link.partIndex].Flags&manifest.HostUncounted != 0 {
			s.matchedLinks = append(s.matchedLinks, linkIndex) // A counted span on a host that also has stock SDKs.
		} else if edge.isUnmatched {
			link.flags |= linkHasUnmatchedCall
		}
	}
	for _, index := range s.matchedLinks {
		if link := &s.links[index]; link.flags&linkHasUnmatchedCall == 0 {
			graph.resolveSpan(encodeSpanID(link.id))
		} else { // A resolved span would stand for the callee of its other call.
			link.flags |= linkHasCallee
		}
	}
	s.matchedLinks = s.matchedLinks[:0]
	for index := range graph.edges {
		if graph.edges[index].isUnmatched {
			s.checkUnmatchedCall(&graph.edges[index])
		}
	}
	for index := range s.links {
		link := &s.links[index]
		if link.flags&(linkCall|linkDuplicate) == linkCall && t.Parts[link.partIndex].Flags&manifest.HostUncounted != 0 &&
			link.flags&linkExempt == 0 && !s.isResolved(&s.links[s.findLink(link.id)]) {
			s.gaps = append(s.gaps, Gap{Kind: GapCallee, PartIndex: int(link.partIndex), spanID: link.id, text: t.structure.getText(link)})
		}
	}
}

// takeVisitCredit removes the entry span of the visit that matches a call from credits, and reports whether it was
// there. A counted span does not name its call, so on a host with unlinked spans it would also stand for another call.
func (s *gapSearch) takeVisitCredit(edge *edge) bool {
	key := creditKey{binary.BigEndian.Uint64(edge.SpanID[:]), s.trace.FindPart(edge.Visited)}
	if s.credits[key] == 0 {
		return false
	}
	s.credits[key]--
	return true
}

// isResolved reports whether a client or producer span has a callee or expects none.
func (s *gapSearch) isResolved(link *spanLink) bool {
	return link.flags&(linkExempt|linkHasCallee) != 0 || s.trace.graph.resolvedSpans[link.id]
}

func (s *gapSearch) checkUnmatchedCall(edge *edge) {
	t := s.trace
	gap := Gap{Kind: GapCallee, PartIndex: t.FindPart(edge.Caller), spanID: binary.BigEndian.Uint64(edge.SpanID[:])}
	if !edge.Recorded {
		if gap.Kind = GapCall; gap.PartIndex < 0 {
			gap.Kind, gap.PartIndex = GapParent, t.FindPart(edge.Visited)
		}
		s.gaps = append(s.gaps, gap)
		return
	}
	calleeIndex := t.FindPart(edge.getNamedCallee())
	// Only a span on the callee's host can stand for a call that is known to have reached it.
	mayMatchSpan := edge.getNamedCallee() == 0 || calleeIndex >= 0 && t.Parts[calleeIndex].Flags&unlinkedFlags != 0
	var isResolved bool
	if linkIndex := s.findLink(gap.spanID); linkIndex >= 0 {
		link, balance := &s.links[linkIndex], s.balances[linkIndex]
		if link.flags&linkCall != 0 {
			if gap.text = t.structure.getText(link); t.graph.resolvedSpans[link.id] {
				balance++
			}
		}
		if edge.IsRequestMarker() {
			balance = int32(s.requestBalances[link.id])
		}
		isResolved = balance >= 0 || link.flags&linkExempt != 0
	}
	if calleeIndex >= 0 {
		gap.Kind, gap.PartIndex = GapVisit, calleeIndex
	}
	if !isResolved || !mayMatchSpan {
		s.gaps = append(s.gaps, gap)
	}
}
