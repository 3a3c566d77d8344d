package evidence

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// maxSpansPerEntry bounds the dangling spans that are listed for one host and reason.
const maxSpansPerEntry = 16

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

// isExplained reports whether a loss that the gap's host has reported accounts for the absent record.
func (t *Trace) isExplained(gap Gap) bool {
	flags := t.Parts[gap.PartIndex].Flags
	if gap.Kind == GapVisitEnd {
		return flags&manifest.HostRecordsDropped != 0
	}
	return gap.IsHostKnown() && flags&lossFlags != 0
}

const lossFlags = manifest.HostRecordsDropped | manifest.HostPinCapacity | manifest.HostSizeLimit | manifest.HostHistoryExpired | manifest.HostBufferLost

var hostLosses = [...]struct {
	flag   manifest.HostFlags
	reason model.Reason
	cause  manifest.Cause
}{
	{manifest.HostBufferLost, model.ReasonBufferLost, manifest.CauseBufferLost},
	{manifest.HostHistoryExpired, model.ReasonHistoryExpired, manifest.CauseOverwritten},
	{manifest.HostRecordsDropped, model.ReasonSpansDropped, manifest.CauseRecordsDropped},
	{manifest.HostPinCapacity, model.ReasonPinCapacity, manifest.CausePinCapacity},
	{manifest.HostSizeLimit, model.ReasonSizeLimit, manifest.CauseSizeLimit},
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

// ListMissing describes the reported losses and the gaps that those do not explain.
func (t *Trace) ListMissing(gaps []Gap) []manifest.Missing {
	var list missingList
	if len(gaps) > 0 {
		list.missing = make([]manifest.Missing, 0, min(len(gaps), maxSpansPerEntry))
	}
	for index := range t.Parts {
		list.addLosses(&t.Parts[index])
	}
	for _, gap := range gaps {
		if !t.isExplained(gap) {
			list.add(t.describeGap(gap))
		}
	}
	return list.missing
}

// HasUndeliveredSpan reports whether the host has counted a span that no revision holds.
func (p *Part) HasUndeliveredSpan() bool {
	return p.Flags&manifest.HostUndelivered != 0 && !p.mayRepeatSpans()
}

var gapCauses = [...]manifest.Cause{
	GapVisitEnd: manifest.CauseVisitEndAbsent,
	GapVisit:    manifest.CauseVisitAbsent,
	GapCall:     manifest.CauseCallAbsent,
	GapCallee:   manifest.CauseCalleeAbsent,
	GapParent:   manifest.CauseParentAbsent,
	GapRoot:     manifest.CauseRootAbsent,
}

// describeGap confirms no loss. A call does not prove that its callee has ended a span. A visit proves the call, but the caller's
// span may still be running.
func (t *Trace) describeGap(gap Gap) manifest.Missing {
	cause := gapCauses[gap.Kind]
	if gap.isLocal {
		cause = manifest.CauseLocalParentAbsent
	}
	return manifest.Missing{
		Host: t.Parts[gap.PartIndex].Name, Reason: cause.GetDefaultReason(), Cause: cause, SpanID: encodeSpanID(gap.spanID), Destination: string(gap.text),
	}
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
	if l.entries == nil {
		l.entries = map[missingKey]listedEntry{}
	}
	l.entries[key], l.missing = listedEntry{len(l.missing), entry.count + 1}, append(l.missing, missing)
}

func (l *missingList) addLosses(part *Part) {
	if part.EvictedSpanCount > 0 {
		l.add(manifest.Missing{
			Host: part.Name, Reason: model.ReasonEvicted, Cause: manifest.CauseEvicted, Confirmed: !part.mayRepeatSpans(),
			LostSpanCount: part.EvictedSpanCount, TotalSpanCount: part.EvictedSpanCount + part.SpanCount,
		})
	}
	for _, loss := range hostLosses {
		if part.Flags&loss.flag != 0 {
			isConfirmed := part.Flags&manifest.HostSpansLost != 0 || loss.flag == manifest.HostSizeLimit ||
				loss.flag == manifest.HostPinCapacity && part.Flags&manifest.HostPinRepeated == 0
			l.add(manifest.Missing{Host: part.Name, Reason: loss.reason, Confirmed: isConfirmed, Cause: loss.cause})
		}
	}
}
