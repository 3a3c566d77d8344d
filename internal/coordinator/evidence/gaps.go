package evidence

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// maxSpansPerEntry bounds the dangling spans that are listed for one host and reason.
const maxSpansPerEntry = 16

// Fleet describes the hosts of a trace.
type Fleet interface {
	GetServices(host model.HostKey) []manifest.ServiceKey
	// ExplainAbsence returns why a host may lack a record of a trace, or the empty reason.
	ExplainAbsence(host string, facts *manifest.Facts) model.Reason
}

// GapKind says what is absent.
type GapKind uint8

// The first three kinds are on the host of Gap.PartIndex. For the others that host holds the dangling record.
const (
	GapVisitEnd GapKind = iota
	GapVisit            // Of a call that is known to have reached the host.
	GapCall             // Of a visit whose breadcrumb names the host.
	GapCallee
	GapParent
	GapRoot
)

// Gap is a record that refers to something absent, which may still arrive.
type Gap struct {
	Kind      GapKind
	PartIndex int
	isLocal   bool // The absent parent is in the same process.
	spanID    uint64
	text      []byte
}

// IsHostKnown reports whether the absent record belongs to the host of PartIndex.
func (g Gap) IsHostKnown() bool { return g.Kind <= GapCall }

// Explain returns why the absent record is not expected to arrive, or the empty reason. It is empty if the record's host
// is unknown.
func (t *Trace) Explain(gap Gap, facts *manifest.Facts, fleet Fleet) model.Reason {
	if !gap.IsHostKnown() {
		return ""
	}
	part := &t.Parts[gap.PartIndex]
	for _, loss := range hostLosses {
		if part.Flags&loss.flag != 0 && (gap.Kind != GapVisitEnd || loss.flag == manifest.HostRecordsDropped) {
			return loss.reason
		}
	}
	return fleet.ExplainAbsence(part.Name, facts)
}

const lossFlags = manifest.HostRecordsDropped | manifest.HostPinCapacity | manifest.HostSizeLimit | manifest.HostHistoryExpired | manifest.HostBufferLost

var hostLosses = [...]struct {
	flag   manifest.HostFlags
	reason model.Reason
	detail string
}{
	{manifest.HostBufferLost, model.ReasonBufferLost, "the agent lost its buffer before the spans were stored"},
	{manifest.HostHistoryExpired, model.ReasonHistoryExpired, "a part of the trace left the buffer before it was stored"},
	{manifest.HostRecordsDropped, model.ReasonSpansDropped, "records of this trace did not reach the buffer"},
	{manifest.HostPinCapacity, model.ReasonPinCapacity, "the pin arena and the spill directory were full"},
	{manifest.HostSizeLimit, model.ReasonSizeLimit, "the trace passed the size cap"},
}

// HasSpans reports whether some host has delivered a span.
func (t *Trace) HasSpans() bool {
	for index := range t.Parts {
		if t.Parts[index].SpanCount > 0 {
			return true
		}
	}
	return false
}

// HasLoss reports whether a host has overwritten, rejected or lost records of the trace.
func (t *Trace) HasLoss() bool {
	for index := range t.Parts {
		if part := &t.Parts[index]; part.Flags&lossFlags != 0 || part.EvictedSpanCount > 0 {
			return true
		}
	}
	return false
}

// ListMissing describes the reported losses, gaps, and the parts at awaitedIndexes, whose hosts have not delivered
// their records.
func (t *Trace) ListMissing(gaps []Gap, awaitedIndexes []int, facts *manifest.Facts, fleet Fleet) []manifest.Missing {
	list := missingList{entries: map[missingKey]listedEntry{}}
	for index := range t.Parts {
		list.addLosses(&t.Parts[index])
	}
	for _, index := range awaitedIndexes {
		part := &t.Parts[index]
		list.add(manifest.Missing{
			Host: part.Name, Reason: model.ReasonUnreachable, Confirmed: part.Flags&manifest.HostUndelivered != 0 && !part.mayRepeatSpans(),
			Detail: "no answer before the timeout",
		})
	}
	for _, gap := range gaps {
		list.add(t.describeGap(gap, t.Explain(gap, facts, fleet)))
	}
	return list.missing
}

var gapDescriptions = [...]struct {
	reason model.Reason
	detail string
}{
	GapVisitEnd: {model.ReasonStillRunning, "a visit has no end record"},
	GapVisit:    {model.ReasonCallUnresolved, "the host has no record of a call that was sent to it"},
	GapCall:     {model.ReasonSpansDropped, "the host has no record of a call that it sent"},
	GapCallee:   {model.ReasonCallUnresolved, "no host recorded the callee; if it is not traced, add the destination to external_destinations"},
	GapParent:   {model.ReasonParentNotFound, "no host holds the span's parent; if the caller is not traced, add the service to edge_services"},
	GapRoot:     {model.ReasonParentNotFound, "no host holds the root"},
}

func (t *Trace) describeGap(gap Gap, explanation model.Reason) manifest.Missing {
	part, description := &t.Parts[gap.PartIndex], gapDescriptions[gap.Kind]
	missing := manifest.Missing{Host: part.Name, Reason: description.reason, Detail: description.detail}
	if explanation != "" {
		// A call does not prove that its callee has ended a span. A visit proves the call, but the caller's span may still be running.
		missing.Reason = explanation
		return missing
	}
	if missing.SpanID, missing.Destination = encodeSpanID(gap.spanID), string(gap.text); gap.isLocal {
		missing.Detail = "the span's parent in the same process has not ended, or was not exported"
	}
	return missing
}

// missingList has one entry for each host and reason, or one for each of their first dangling spans.
type missingList struct {
	missing []manifest.Missing
	entries map[missingKey]listedEntry
}

type missingKey struct {
	host   string
	reason model.Reason
}

type listedEntry struct{ lastIndex, count int }

func (l *missingList) add(missing manifest.Missing) {
	key := missingKey{missing.Host, missing.Reason}
	entry := l.entries[key]
	if entry.count == maxSpansPerEntry || entry.count > 0 && l.missing[entry.lastIndex].SpanID == missing.SpanID {
		l.missing[entry.lastIndex].Confirmed = l.missing[entry.lastIndex].Confirmed || missing.Confirmed
		return
	}
	l.entries[key], l.missing = listedEntry{len(l.missing), entry.count + 1}, append(l.missing, missing)
}

func (l *missingList) addLosses(part *Part) {
	if part.EvictedSpanCount > 0 {
		detail := fmt.Sprintf("%d of %d spans overwritten", part.EvictedSpanCount, part.EvictedSpanCount+part.SpanCount)
		l.add(manifest.Missing{Host: part.Name, Reason: model.ReasonEvicted, Confirmed: !part.mayRepeatSpans(), Detail: detail})
	}
	for _, loss := range hostLosses {
		if part.Flags&loss.flag != 0 {
			isConfirmed := part.Flags&manifest.HostSpansLost != 0 || loss.flag&(manifest.HostPinCapacity|manifest.HostSizeLimit) != 0
			l.add(manifest.Missing{Host: part.Name, Reason: loss.reason, Confirmed: isConfirmed, Detail: loss.detail})
		}
	}
}
