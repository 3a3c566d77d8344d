package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// unknownRequestAge is how long before the first trigger loss intervals count for a request whose start is lost.
const unknownRequestAge = 70 * time.Second

// lostParentAge is how long before the oldest surviving span an overwritten parent is looked for. A longer time would
// list every host that has wrapped.
const lostParentAge = 5 * time.Second

// lostRequestAge is how long before the first trigger a request with no surviving record is looked for. It is the
// history that a buffer is sized for.
const lostRequestAge = 20 * time.Second

// hasAge reports whether some host has told this traversal how old the request is.
func (t *trace) hasAge() bool {
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.hasAge })
}

// hasFinalAge reports whether the request is dated, and no unreachable host can later show that it started earlier.
func (t *trace) hasFinalAge(gaps []manifest.Warning, unverified []manifest.UnverifiedHost) bool {
	isParentGap := func(gap manifest.Warning) bool { return gap.Kind == manifest.WarningParentNotFound }
	hasRoot := t.flags&manifest.TraceRootFound != 0 || t.flags&manifest.TraceHintSpans != 0 && !slices.ContainsFunc(gaps, isParentGap)
	lacksAge := func(m *member) bool {
		return (m.SummaryTag != 0 || m.isAwaited() && !hasRoot) && !m.hasAge && !m.isDelivered()
	}
	mayHoldRoot := func(host manifest.UnverifiedHost) bool { return !hasRoot && host.Reason == model.ReasonUnreachable }
	return t.hasAge() && !slices.ContainsFunc(t.members, lacksAge) && !slices.ContainsFunc(unverified, mayHoldRoot)
}

// hasUndatedMember reports whether a host has a stored part and has not told this traversal its age.
func (t *trace) hasUndatedMember() bool {
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.SummaryTag != 0 && !m.hasAge })
}

func (t *trace) hasRecords() bool {
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.SummaryTag != 0 })
}

func (t *trace) hasSpans() bool {
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.SpanCount > 0 })
}

// hasLostRecords reports whether a member lost records, which may include calls to further hosts.
func (t *trace) hasLostRecords() bool {
	const lossFlags = manifest.HostRecordsDropped | manifest.HostHistoryExpired | manifest.HostBufferLost
	return slices.ContainsFunc(t.members, func(m *member) bool { return m.Flags&lossFlags != 0 })
}

// mayLackEarlierRecords reports whether a member lost records, or the breadcrumbs end before the root.
func (t *trace) mayLackEarlierRecords() bool {
	return t.flags&manifest.TraceRootFound == 0 && t.graph.unmatchedCount > 0 || t.hasLostRecords()
}

// hasLostFirstVisit reports whether the exact records of the trace lead to no root, remote parent or further caller.
func (t *trace) hasLostFirstVisit() bool {
	const entryFlags = manifest.TraceRootFound | manifest.TraceRemoteParent | manifest.TraceHintSpans
	return t.flags&entryFlags == 0 && t.graph.unmatchedCount == 0
}

// lacksRequestStart reports whether the request may be older than requestStart. A revision stores no ages, so that
// includes a stored part that its host no longer reports.
func (t *trace) lacksRequestStart() bool {
	return t.mayLackEarlierRecords() || !t.hasSpans() || t.hasLostFirstVisit() || t.isAgeUnknown && !t.wasVerified
}

// getAcceptanceTime returns the real time of the first trigger. Callers use it only to extend a period, so it is the
// earlier of two estimates: shard time omits an outage of all replicas, and the wall clocks of two leaders may differ.
func (e *Engine) getAcceptanceTime(t *trace) time.Duration {
	return e.getRealTime() - max(e.now-t.waitStart, e.options.GetWallTime().Sub(time.UnixMicro(t.acceptedAtUnixMicro)))
}

// getLossesSince returns the real time from which loss intervals concern the trace.
func (e *Engine) getLossesSince(t *trace, requestStart time.Duration) time.Duration {
	if !t.lacksRequestStart() {
		return requestStart
	}
	return min(requestStart, e.getAcceptanceTime(t)) - unknownRequestAge
}
