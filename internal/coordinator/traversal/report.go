package traversal

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// applyReport returns true if the report shows that the trace may have a revision.
func (f *finder) applyReport(t *trace, received receipt, report *model.Report) (mayBeStored bool) {
	index, incarnation := f.addMember(t, received.host), received.incarnation
	m := &t.members[index]
	isNewPin := incarnation != m.incarnation || report.PinID != m.pinID
	if incarnation == m.incarnation && report.PinID < m.pinID {
		return false // A delayed answer to a fetch.
	}
	t.recordOmission(index, report)
	isRecovered := (isNewPin || report.Version >= m.version) &&
		t.evidence.ClearPinCapacity(index, incarnation, report, t.deliveredCounts[t.evidence.Parts[index].Key])
	if isNewPin {
		f.replacePin(t, index, incarnation, report)
	}
	if isNewPin || isRecovered || report.Version > m.version {
		m.version = report.Version
		f.applyRecords(t, index, received, report)
		m = &t.members[index] // The list may have grown.
	}
	if report.Flags&model.ReportOverwritten != 0 {
		f.tracker.RecordOverwritten(t.id.Hash(), m.peer.host)
		t.evidence.AddFlags(index, manifest.HostHistoryExpired)
	}
	if report.WasStored && t.revision == 0 { // If the load finds a revision, that replaces these records.
		t.evidence.MarkExpired()
	}
	m.triggerIndex = max(m.triggerIndex, report.TriggerIndex)
	if m.isUnanswered && report.TriggerIndex >= m.requestedIndex {
		m.isUnanswered, m.isRequired, m.awaitsFeed = false, false, false
	}
	m.isReleased = false
	t.markModified(f.now)
	f.fetcher.receiveData(t, index, report)
	if m.hasSkipped && t.isLoaded && t.revision == 0 {
		t.markSkippedDataLost()
	}
	return m.hasSkipped || report.Flags&model.ReportPreviouslyStored != 0
}

// applyReminder handles a feed match, or a report that answers no request of this traversal.
func (f *finder) applyReminder(t *trace, pin *reportedPin) {
	host, content := pin.host, &pin.content
	index := f.addMember(t, host)
	switch m := &t.members[index]; {
	case pin.isMatch() || pin.hasNewLoss(t.evidence.Parts[index].Flags):
		f.requireMember(t, index)
	case pin.incarnation == m.incarnation && pin.release.PinID == m.pinID && pin.release.Version <= m.version && !m.isReleased:
	case !pin.isCoveredByPart(&t.evidence.Parts[index].Host):
		f.requireMember(t, index)
	case t.isModified || t.state == stateStoring || m.isAwaited():
		f.askMember(t, index, false) // The next revision releases the pin.
	case content.Flags&manifest.HostRunning == 0:
		f.effects.SendRelease(host, new(pin.release))
	}
}

// replacePin starts to read the stream of another pin.
func (f *finder) replacePin(t *trace, index int, incarnation uint64, report *model.Report) {
	m, part := &t.members[index], &t.evidence.Parts[index]
	var offset uint64
	if part.SummaryTag != 0 {
		isBufferLost := m.pinID != 0 && incarnation != m.incarnation || f.tracker.ExplainAbsence(part.Name, &t.facts) == model.ReasonBufferLost
		if t.evidence.CheckSummary(index, incarnation, report, isBufferLost) {
			f.extendPeriod(t, f.tracker.GetNextSectionTime(f.now))
		}
		if report.SeenSpanCount == part.AccountedSpanCount && part.Flags&manifest.HostPinCapacity == 0 {
			offset = report.EndOffset // The pin repeats spans that were received.
		}
	}
	m.incarnation, m.pinID, m.isFetching, m.delivery = incarnation, report.PinID, false, delivery{}
	m.countedOffset, m.countedSpanBytes = 0, 0
	f.fetcher.setStream(t, m, offset, report.EndOffset)
}

// applyRecords merges a report's records and asks the hosts that they name.
func (f *finder) applyRecords(t *trace, index int, received receipt, report *model.Report) {
	for visitIndex := range report.Visits {
		f.followBreadcrumb(t, report.Visits[visitIndex].Caller)
	}
	for callIndex := range report.Calls {
		if call := &report.Calls[callIndex]; call.Flags&model.CallNoCallee == 0 {
			f.followBreadcrumb(t, call.Callee)
		}
	}
	for _, key := range report.Hints {
		f.followBreadcrumb(t, key)
	}
	// The host read the report after the trigger, and after each ack that arrived before it. Only a fetch is overtaken.
	// Both are long ago if the host has lagged or was cut off, which its own measure of the shard time covers.
	m, readAt := &t.members[index], max(t.acceptedAt, min(report.ShardTime, received.sectionTime))
	if !m.isFetching {
		readAt = max(readAt, received.acknowledgedAt)
	}
	if t.evidence.AddReport(index, received.incarnation, report, readAt) {
		f.extendPeriod(t, received.sectionTime)
		t.lastRecordHost = received.host
	}
}

// extendPeriod says that the request may have been active until end.
func (e *environment) extendPeriod(t *trace, end time.Duration) { t.facts.End = max(t.facts.End, end) }

// getPeriodLimit returns the latest end of the period for which the exporters' wait fits in before the deadline.
func (e *environment) getPeriodLimit(t *trace) time.Duration {
	return t.acceptedAt + maxVerifiedAge - e.exportWait
}
