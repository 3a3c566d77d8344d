// Package evidence merges what hosts and earlier revisions say about one trace, and finds its gaps. It reads no clock,
// performs no I/O and is not thread-safe.
package evidence

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// Trace holds the merged records of one trace. It requires Reset before its first use.
type Trace struct {
	// Parts only grows, so an index stays valid.
	Parts     []Part
	partIndex keyIndex
	graph     callGraph
	search    searchFields
	structure Structure
	// Chunks holds the spans that are not stored yet.
	Chunks []Chunk

	flags        manifest.TraceFlags
	hostFlags    manifest.HostFlags // The union over all parts and times.
	runningCount int
	hasMessage   bool
	// isBroadcast says that a record shows that breadcrumbs alone do not prove the set of hosts.
	isBroadcast bool
	startedAt   time.Duration // See manifest.Progress.RootStart.
	// SpanBytes estimates the uncompressed size of all accepted spans.
	SpanBytes uint64
}

// Reset removes all records.
func (t *Trace) Reset() {
	*t = Trace{
		Parts: t.Parts[:0], partIndex: t.partIndex.reuseMemory(),
		graph:     callGraph{edges: t.graph.edges[:0], index: t.graph.index.reuseMemory()},
		search:    searchFields{terms: t.search.terms[:0], termIndex: t.search.termIndex.reuseMemory()},
		structure: Structure{links: t.structure.links[:0], text: t.structure.text[:0]}, Chunks: t.Chunks[:0], startedAt: manifest.MaxTime,
	}
}

// IsSmall reports whether the memory of the trace is worth reusing.
func (t *Trace) IsSmall() bool {
	const maxLength = 512
	return max(cap(t.Parts), cap(t.graph.edges), cap(t.structure.links)/8, cap(t.search.terms)/64) <= maxLength
}

// FindPart returns the index of the part of the host with this name key, or -1.
func (t *Trace) FindPart(key model.HostKey) int { return t.partIndex.findKey(uint64(key)) }

// AddPart appends an empty part for a host that has none.
func (t *Trace) AddPart(key model.HostKey, name string) int {
	t.partIndex.addKey(uint64(key))
	t.Parts = append(t.Parts, Part{Host: manifest.Host{Name: name}, Key: key, HostStart: manifest.HostStart{StartedAt: manifest.MaxTime, StalledAt: manifest.MaxTime}})
	return len(t.Parts) - 1
}

// AddChunk adds spans of a part, whose uncompressed size is spanBytes.
func (t *Trace) AddChunk(partIndex int, blocks []byte, spanBytes uint64) {
	t.Chunks = append(t.Chunks, Chunk{PartIndex: partIndex, Blocks: blocks})
	t.SpanBytes, t.flags = t.SpanBytes+spanBytes, t.flags&^manifest.TraceClosed
}

// IsRunning reports whether some visit has not ended.
func (t *Trace) IsRunning() bool { return t.runningCount > 0 }

// IsStartKnown reports whether the start of the root is known.
func (t *Trace) IsStartKnown() bool { return t.flags&manifest.TraceStartKnown != 0 }

func (t *Trace) isClosed() bool { return !t.needsStructure() && !t.IsRunning() }

// needsStructure reports whether the gaps depend on the links between spans, because breadcrumbs do not close the trace.
func (t *Trace) needsStructure() bool {
	isClosed := t.flags&manifest.TraceRootFound != 0 && t.hostFlags&unlinkedFlags == 0 && t.graph.unmatchedCount == 0
	return !isClosed && t.flags&manifest.TraceClosed == 0
}

// GetFacts sets Start and HasMessage. If the start of the root is unknown, it only lowers Start, to the late window before the oldest
// record.
func (t *Trace) GetFacts(facts *manifest.Facts) {
	if recordedAt := t.getEarliestRecordTime(); t.IsStartKnown() {
		t.startedAt = min(t.startedAt, recordedAt)
		facts.Start = t.getStart()
	} else {
		facts.Start = min(facts.Start, recordedAt-model.LateWindow)
	}
	facts.HasMessage = t.hasMessage
}

// IsDatedEdgeRequest reports whether the trace has a root, and the start from GetFacts precedes the oldest record of every host
// by at least the late window. With no gap, that root is the entry span of an edge service.
func (t *Trace) IsDatedEdgeRequest() bool {
	for index := range t.Parts {
		if part := &t.Parts[index]; part.HasRoot || part.SummaryTag != 0 && part.StartedAt == manifest.MaxTime {
			return false
		}
	}
	return t.flags&manifest.TraceRootFound != 0 && !t.IsStartKnown()
}

// Describe sets the fields of stored and header that follow from the records. It sets Part.StoredIndex.
func (t *Trace) Describe(stored *manifest.Manifest, header *model.TraceHeader) {
	progress, isStartFinal := &stored.Progress, t.IsStartKnown() && t.getStart() == t.startedAt
	stored.Hosts, header.SpanCount, progress.HostStarts, progress.RootStart = stored.Hosts[:0], 0, progress.HostStarts[:0], t.startedAt
	for index := range t.Parts {
		if part := &t.Parts[index]; part.SummaryTag != 0 || part.Flags != 0 {
			part.StoredIndex, stored.Hosts = uint32(len(stored.Hosts)), append(stored.Hosts, part.Host)
			if header.SpanCount += part.SpanCount; !isStartFinal {
				progress.HostStarts = append(progress.HostStarts, part.HostStart)
			}
		}
	}
	header.SpanCount -= min(t.search.duplicateCount, header.SpanCount)
	header.HostCount, header.Terms = uint32(len(stored.Hosts)), append(header.Terms[:0], t.search.terms...)
	header.StartUnixNano, header.EndUnixNano = t.search.interval.StartUnixNano, t.search.interval.EndUnixNano
	if stored.Evidence = manifest.EvidenceExact; t.hostFlags&manifest.HostUncounted != 0 || len(stored.Hosts) == 0 {
		stored.Evidence = manifest.EvidenceInferred
	}
	stored.Broadcast = t.isBroadcast || t.hasMessage || t.graph.indirectCount > 0 || t.hostFlags&manifest.HostUncounted != 0
	progress.Flags, progress.SpanKibibytes = t.flags, uint32(t.SpanBytes>>10)
	t.graph.describeCalls(progress)
}

// Restore is the inverse of Describe, on a trace that was Reset. The parts have the indexes of stored.Hosts. saved is the
// result of SaveStructure, or nil.
func (t *Trace) Restore(stored *manifest.Manifest, header *model.TraceHeader, saved *Structure) {
	if t.structure.isPartial = saved == nil; saved != nil {
		t.structure.links, t.structure.text = append(t.structure.links, saved.links...), append(t.structure.text, saved.text...)
	}
	t.flags, t.SpanBytes = stored.Progress.Flags, uint64(stored.Progress.SpanKibibytes)<<10
	if len(stored.Progress.HostStarts) > 0 {
		t.startedAt = stored.Progress.RootStart
	} else if t.IsStartKnown() {
		t.startedAt = stored.Facts.Start
	}
	t.hasMessage, t.isBroadcast = stored.Facts.HasMessage, stored.Broadcast
	var spanCount uint32
	for _, host := range stored.Hosts {
		part := &t.Parts[t.AddPart(model.HashHostName(host.Name), host.Name)]
		t.setFlags(part, host.Flags)
		part.Host, part.StartedAt, spanCount = host, t.startedAt, spanCount+host.SpanCount // So a later pin can show an earlier root.
	}
	for index, start := range stored.Progress.HostStarts {
		t.Parts[index].HostStart = start
	}
	t.search.duplicateCount = spanCount - min(header.SpanCount, spanCount)
	t.search.addInterval(header.StartUnixNano, header.EndUnixNano)
	for kind, value := range header.Terms.All() {
		if kind != model.TermTrigger && kind != model.TermUnreachable { // Each revision derives the former again.
			t.search.addTerm(kind, value)
		}
	}
	t.graph.restoreCalls(&stored.Progress)
}

// setCounted sets *flag to value and keeps *count equal to the count of set flags.
func setCounted(flag *bool, value bool, count *int) {
	switch {
	case value && !*flag:
		*count++
	case !value && *flag:
		*count--
	}
	*flag = value
}
