package collect

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/evidence"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// This file merges the queued reports into the records of a trace that has a collection.

func (e *Engine) foldQueue(t *trace) {
	entries := e.takeEntries(t)
	for _, entry := range entries {
		e.fetcher.getPeer(entry.host).heardAt = e.now
		if report := e.consumeEntry(entry); report != nil {
			e.applyReport(t, &entry.receipt, report)
			continue
		}
		m := e.expectReport(t, entry.host)
		if m.sessionCount = entry.sessionCount; entry.kind == entryMatch {
			m.sessionCount-- // checkMembers sends the request, unless a later entry has the report.
		}
	}
	clear(entries)
}

// addMember returns the index of the host's member, and sends nothing.
func (e *Engine) addMember(t *trace, host *feed.Host) int {
	index := t.evidence.FindPart(host.Key)
	if index < 0 {
		index = t.evidence.AddPart(host.Key, host.Name)
		t.members = append(t.members, member{peer: e.fetcher.getPeer(host)})
	} else if m := &t.members[index]; m.getHost() != host && host.Index != 0 { // The host has registered since.
		e.fetcher.reserveCredit(m, 0)
		m.peer = e.fetcher.getPeer(host)
	}
	return index
}

// expectReport makes the trace await a report of the host, and sends nothing.
func (e *Engine) expectReport(t *trace, host *feed.Host) *member {
	m := &t.members[e.addMember(t, host)]
	if !m.isUnanswered {
		m.isUnanswered, m.requestedIndex, m.awaitedSince, m.requestedAt = true, 0, e.now, e.now
	}
	e.fetcher.setStream(t, m, m.offset, m.endOffset)
	return m
}

func (e *Engine) applyReport(t *trace, received *receipt, report *model.Report) {
	index := e.addMember(t, received.host)
	m, part := &t.members[index], &t.evidence.Parts[index]
	if received.incarnation == m.incarnation && report.PinID < m.pinID {
		return // A delayed answer to a fetch.
	}
	isNewPin, before := received.incarnation != m.incarnation || report.PinID != m.pinID, part.Host
	isCovered := isNewPin && m.pinID == 0 && isCoveredByPart(received.incarnation, report, &part.Host)
	isRecovered := !isCovered && (isNewPin || report.Version >= m.version) && t.evidence.ClearPinCapacity(index, received.incarnation, report)
	if isNewPin {
		part.CheckOmittedSpans(report)
		e.replacePin(t, index, received, report, isCovered)
	}
	if isNewPin || isRecovered || report.Version > m.version {
		m.version = report.Version
		if !isNewPin && report.SummaryID != 0 { // The pin may have been empty so far.
			e.checkSummary(t, index, received, report)
		}
		if !isCovered {
			e.applyRecords(t, index, received, report)
			m = &t.members[index] // The list may have grown.
		}
	}
	if report.Flags&model.ReportOverwritten != 0 {
		t.evidence.AddFlags(index, manifest.HostHistoryExpired)
	}
	if t.previous.number == 0 {
		markExpiredData(t, index, report)
	}
	m.triggerIndex, m.isReleased = max(m.triggerIndex, report.TriggerIndex), false
	m.isUnanswered = m.isUnanswered && report.TriggerIndex < m.requestedIndex
	if e.fetcher.receiveData(t, index, report); t.heldBytes > 0 || t.evidence.Parts[index].Host != before {
		t.markModified(e.now)
	}
}

// isCoveredByPart reports whether a stored part has every record and span of a pin.
func isCoveredByPart(incarnation uint64, report *model.Report, part *manifest.Host) bool {
	content := evidence.GetContent(incarnation, report)
	// The counts of a part with HostPinCapacity include spans that no revision holds, so a pin with data must be read.
	mayHoldOmittedSpans := part.Flags&manifest.HostPinCapacity != 0 && report.EndOffset > report.ReleasedOffset
	isOwed := part.Flags&manifest.HostUndelivered != 0 || part.Flags&manifest.HostRunning != 0 && content.SummaryTag != part.SummaryTag
	return !mayHoldOmittedSpans && !isOwed && content.IsCoveredBy(part)
}

// markExpiredData handles a report for a trace with no revision, which shows that retention has deleted one.
func markExpiredData(t *trace, index int, report *model.Report) {
	if report.WasStored {
		t.evidence.MarkExpired()
	}
	if report.ReleasedOffset > t.members[index].offset {
		t.evidence.AddFlags(index, manifest.HostHistoryExpired|manifest.HostSpansLost|manifest.HostSummaryReplaced)
	}
}

// replacePin starts to read the stream of another pin.
func (e *Engine) replacePin(t *trace, index int, received *receipt, report *model.Report, isCovered bool) {
	m, part := &t.members[index], &t.evidence.Parts[index]
	if !isCovered {
		e.checkSummary(t, index, received, report)
	}
	var offset uint64
	repeatsSpans := part.SummaryTag != 0 && report.SeenSpanCount == part.AccountedSpanCount && part.Flags&manifest.HostPinCapacity == 0
	if isCovered || repeatsSpans {
		offset = report.EndOffset
	}
	m.incarnation, m.pinID, m.isFetching = received.incarnation, report.PinID, false
	m.countedOffset, m.countedSpanBytes, m.releasedOffset = 0, 0, 0
	e.fetcher.setStream(t, m, offset, report.EndOffset)
}

// checkSummary precedes the merge of a report, which may be of another summary than the host's part.
func (e *Engine) checkSummary(t *trace, index int, received *receipt, report *model.Report) {
	if m := &t.members[index]; t.evidence.Parts[index].SummaryTag != 0 {
		isBufferLost := m.pinID != 0 && received.incarnation != m.incarnation || received.host.HasLostBufferSince(t.facts.Start)
		if t.evidence.CheckSummary(index, received.incarnation, report, isBufferLost) {
			t.extendPeriod(received.sectionTime, received.host.Name)
		}
	}
}

// applyRecords merges a report's records. The hosts that they name become members.
func (e *Engine) applyRecords(t *trace, index int, received *receipt, report *model.Report) {
	forEachNamedHost(report, func(key model.HostKey) {
		if key == 0 || t.evidence.FindPart(key) >= 0 {
			return
		}
		if host := e.tracker.Resolve(key); host != nil {
			e.addMember(t, host)
		}
	})
	if t.evidence.AddReport(index, received.incarnation, report, e.getReadTime(t, &t.members[index], received, report)) {
		t.extendPeriod(received.sectionTime-getEndAge(received.host, report), received.host.Name)
		t.markModified(e.now)
	}
}

// getReadTime returns a time before which the host did not read the report.
func (e *Engine) getReadTime(t *trace, m *member, received *receipt, report *model.Report) time.Duration {
	readAt := min(report.ShardTime, e.tracker.CorrectTime(received.sectionTime))
	if !m.isFetching { // Only a fetch is overtaken by a later ack.
		readAt = max(readAt, received.acknowledgedAt)
	}
	if report.ShardTime == 0 { // The host has not had a section with a time yet.
		readAt = max(readAt, received.host.GetSessionStart())
	}
	for _, added := range t.submissions {
		if (added.resumed == nil || added.resumed.pendingSince > e.startedAt) && added.index <= report.TriggerIndex {
			readAt = max(readAt, added.fedAt)
		}
	}
	return readAt
}

// getEndAge returns the time for which the last span of a report had waited in a stock SDK's exporter. The period then counts the
// export wait once, from the span's end. Both times are on the clock of that host.
func getEndAge(host *feed.Host, report *model.Report) time.Duration {
	if report.Flags&model.ReportHintSpans == 0 || len(report.Visits)+len(report.Calls) > 0 || report.EndUnixNano == 0 {
		return 0
	}
	return min(max(time.UnixMicro(report.PinnedAtUnixMicro).Sub(time.Unix(0, int64(report.EndUnixNano))), 0), host.ExportWait)
}

// addOverwrites records a loss for each host that has overwritten records of the trace.
func (e *Engine) addOverwrites(t *trace) {
	for _, host := range e.tracker.ListOverwrites(t.id) {
		if index := e.addMember(t, host); t.evidence.Parts[index].Flags&manifest.HostHistoryExpired == 0 {
			t.evidence.AddFlags(index, manifest.HostHistoryExpired)
			t.markModified(e.now)
		}
	}
}
