package traversal

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// truncationFlags are the losses that a truncated summary appears to show.
const truncationFlags = manifest.HostHistoryExpired | manifest.HostRecordsDropped

// HandleReport applies an answer, an update or a reminder from the host with this name key. The engine keeps
// report.Data, which must not change, and nothing else of the report.
func (e *Engine) HandleReport(now time.Duration, host model.HostKey, incarnation uint64, report *model.Report) {
	e.setTime(now)
	isReminder := report.Flags&model.ReportReminder != 0
	t := e.traces.findTrace(report.TraceID)
	if t == nil {
		if isReminder || report.TriggerIndex == probeTriggerIndex {
			e.handleReminder(host, incarnation, report)
		}
		return
	}
	m := e.addMember(t, host)
	if m == nil || !e.isCurrentReport(m, incarnation, report) {
		return
	}
	isNewPin := incarnation != m.incarnation || report.PinID != m.pinID
	switch {
	case isReminder:
		if !m.isUnanswered && (isNewPin || report.Version > m.version) {
			m.isSealed = m.isSealed && report.SummaryID == 0
			e.requestState(t, m) // An update was lost.
		}
	case report.TriggerIndex >= t.firstTriggerIndex:
		if isNewPin || report.Version > m.version {
			e.applyState(t, m, incarnation, report, isNewPin)
		}
		e.applyAnswer(t, m, report)
		e.receiveData(t, m, report)
	}
	e.advanceTrace(t)
	e.sendFetches()
}

// isCurrentReport rejects a delayed report of an earlier pin or incarnation.
func (e *Engine) isCurrentReport(m *member, incarnation uint64, report *model.Report) bool {
	if m.pinID == 0 || incarnation == m.incarnation {
		return report.PinID >= m.pinID
	}
	host := e.fleet.Resolve(m.peer.key)
	return host != nil && host.Incarnation == incarnation
}

func (e *Engine) applyAnswer(t *trace, m *member, report *model.Report) {
	m.peer.isAwaited, m.peer.reportedAt = false, e.now
	m.readIndex = max(m.readIndex, report.TriggerIndex)
	if m.isUnanswered && m.readIndex >= m.requestedIndex {
		setCounted(&m.isUnanswered, false, &t.unansweredCount)
		m.peer.answerDelay = e.now - m.requestedAt
		t.needsRefresh = t.needsRefresh || m.readIndex < t.triggerIndex
	}
	// A repeated answer must not end the current fetch, or each one would start another chain of fetches.
	isProgress := report.DataOffset+uint64(len(report.Data)) > m.offset || !m.isUnfetched
	if report.Flags&model.ReportAnswer != 0 && isProgress || !m.isFetching {
		m.isFetching = false
		e.returnCredit(m)
	}
}

// applyState applies everything in the newest report of a member except its data.
func (e *Engine) applyState(t *trace, m *member, incarnation uint64, report *model.Report, isNewPin bool) {
	tag := computeSummaryTag(incarnation, report.SummaryID)
	isTruncated := report.Flags&model.ReportSummaryTruncated != 0
	if isNewPin {
		e.replacePin(t, m, incarnation, report, tag)
	}
	m.version = report.Version
	m.horizon = min(m.horizon, e.getRealTime()-report.HistoryAge)
	flags := getHostFlags(report)
	if isTruncated && m.wasStored {
		// The host forgot a part that is stored, so its counts do not show a loss. A broadcast replaces them.
		flags &^= truncationFlags
		t.flags |= manifest.TraceIndirectCall
	}
	t.isAgeUnknown = t.isAgeUnknown || flags&truncationFlags != 0
	if isTruncated || report.EvictedSpanCount > 0 {
		t.flags |= manifest.TraceAgeLost
	}
	m.Flags = m.Flags&^manifest.HostRunning | flags
	setCounted(&m.isRunning, flags&manifest.HostRunning != 0, &t.runningCount)
	if report.SummaryID == 0 {
		return
	}
	m.SummaryTag = tag
	m.hasHintSpans = report.Flags&model.ReportHintSpans != 0
	m.isSealed = !m.isRunning && (!m.hasHintSpans || t.wasVerified)
	if m.PinnedAtUnixMicro == 0 {
		m.PinnedAtUnixMicro = report.PinnedAtUnixMicro
	}
	if report.EvictedSpanCount > m.AccountedSpanCount {
		m.EvictedSpanCount += report.EvictedSpanCount - m.AccountedSpanCount
		m.AccountedSpanCount = report.EvictedSpanCount
		t.isAgeUnknown = true // Only the spans showed how long they waited before they reached the buffer.
	}
	m.seenSpanCount = report.SeenSpanCount
	e.applyTraceFacts(t, m, report)
	if e.followBreadcrumbs(t, m, report) && !isNewPin {
		t.mayHaveRedelivery = true
	}
}

// replacePin starts to read the stream of another pin.
func (e *Engine) replacePin(t *trace, m *member, incarnation uint64, report *model.Report, tag uint32) {
	if report.Flags&model.ReportPreviouslyStored != 0 {
		e.loadRevisions(t)
	}
	if incarnation != m.peer.replyIncarnation {
		e.invalidatePasses(t) // The known loss intervals belong to another buffer.
	}
	var offset uint64
	switch {
	case m.SummaryTag == 0:
		e.fetcher.recordPinSize(report.EndOffset)
	case m.SummaryTag != tag:
		t.replaceSummary(m, report.HistoryAge >= model.UnlimitedAge || m.pinID != 0 && incarnation != m.incarnation)
	case report.SeenSpanCount == m.AccountedSpanCount && report.Flags&model.ReportSummaryTruncated == 0:
		offset = report.EndOffset // The pin repeats spans that are stored.
	}
	m.incarnation, m.pinID, m.horizon, m.seenSpanCount = incarnation, report.PinID, model.UnlimitedAge, 0
	m.isFetching = false
	e.setStream(t, m, offset, report.EndOffset)
}

// replaceSummary handles a host that no longer has the summary that the member's counts refer to.
func (t *trace) replaceSummary(m *member, isBufferLost bool) {
	switch {
	case m.isDelivered() || m.wasStored && m.pinID == 0:
	case isBufferLost:
		m.Flags |= manifest.HostBufferLost
	default:
		m.Flags |= manifest.HostHistoryExpired
	}
	m.AccountedSpanCount, m.VisitCount, m.CallCount, m.wasStored = 0, 0, 0, false
	t.isAgeUnknown = t.isAgeUnknown || !m.hasAge
	t.flags |= manifest.TraceAgeLost
}

func (e *Engine) applyTraceFacts(t *trace, m *member, report *model.Report) {
	if m.hasHintSpans {
		t.flags |= manifest.TraceHintSpans
	}
	if report.Flags&model.ReportProducerSpan != 0 {
		t.flags |= manifest.TraceProducerSpan
	}
	if len(report.Visits) > 0 && e.now-t.triggeredAt < e.options.TraceTimeout {
		e.invalidatePasses(t)
	}
	// A delayed report must not make the request seem younger, so the first age counts from the request.
	readTime := e.getRealTime()
	if !m.hasAge {
		readTime, m.hasAge = m.earliestRead, true
	}
	t.requestStart = min(t.requestStart, readTime-report.TraceAge)
	t.mergeSearchFields(report.StartUnixNano, report.EndUnixNano, report.Terms)
}

// getHostFlags returns the manifest flags that a report implies.
func getHostFlags(report *model.Report) manifest.HostFlags {
	var flags manifest.HostFlags
	for _, visit := range report.Visits {
		if visit.Flags&model.VisitOpen != 0 {
			flags |= manifest.HostRunning
		}
	}
	if report.Flags&model.ReportRecordsDropped != 0 {
		flags |= manifest.HostRecordsDropped
	}
	if report.Flags&model.ReportPinCapacity != 0 {
		flags |= manifest.HostPinCapacity
	}
	if report.Flags&model.ReportSizeLimit != 0 {
		flags |= manifest.HostSizeLimit
	}
	if report.Flags&model.ReportSummaryTruncated != 0 {
		flags |= manifest.HostHistoryExpired
	}
	return flags
}

// computeSummaryTag hashes the identity of a summary. It is zero only for no summary. Stored data depends on it.
func computeSummaryTag(incarnation, summaryID uint64) uint32 {
	if summaryID == 0 {
		return 0
	}
	const multiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio.
	return max(1, uint32((incarnation*multiplier^summaryID)*multiplier>>32))
}
