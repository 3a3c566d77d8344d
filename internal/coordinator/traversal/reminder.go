package traversal

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// reminder describes a pin of a trace that is not active.
type reminder struct {
	host        model.HostKey
	content     manifest.Host // What a revision records if it holds the whole pin.
	release     model.Release
	isTruncated bool
}

// handleReminder loads the revisions of an inactive trace, to release the host's pin or reopen the trace.
func (e *Engine) handleReminder(host model.HostKey, incarnation uint64, report *model.Report) {
	running := e.startLoad(report.TraceID)
	running.reminders = slices.DeleteFunc(running.reminders, func(listed reminder) bool { return listed.host == host })
	running.reminders = append(running.reminders, reminder{
		host: host, isTruncated: report.Flags&model.ReportSummaryTruncated != 0,
		content: manifest.Host{
			Flags: getHostFlags(report), SummaryTag: computeSummaryTag(incarnation, report.SummaryID),
			AccountedSpanCount: report.SeenSpanCount, VisitCount: uint32(len(report.Visits)), CallCount: uint32(len(report.Calls)),
		},
		release: model.Release{
			TraceID: report.TraceID, TriggerIndex: report.TriggerIndex, PinID: report.PinID, Version: report.Version,
			Offset: report.EndOffset, Final: true,
		},
	})
}

// adoptReminders makes the hosts whose reminders are unanswered members of a new traversal.
func (e *Engine) adoptReminders(t *trace) {
	if running := e.loads[t.id]; running != nil {
		for _, pin := range running.reminders {
			e.addMember(t, pin.host)
		}
		running.reminders, running.isStale = nil, true
	}
}

func (e *Engine) answerReminders(id model.TraceID, reminders []reminder, revisions []model.Revision) {
	stored, isValid := decodeLastManifest(revisions)
	for index := range reminders {
		// A trace with no revision and no pending trigger has expired.
		if pin := &reminders[index]; len(revisions) == 0 || isValid && pin.isCoveredBy(&stored) {
			e.effects.SendRelease(pin.host, &pin.release)
		} else {
			e.effects.Reopen(id, pin.host)
		}
	}
}

// isCoveredBy reports whether a traversal would learn nothing from the pin.
func (r *reminder) isCoveredBy(stored *manifest.Manifest) bool {
	isSender := func(name string) bool { return model.HashHostName(name) == r.host }
	if slices.ContainsFunc(stored.Progress.AwaitedHosts, isSender) {
		return false
	}
	if r.content.SummaryTag == 0 {
		return true
	}
	return slices.ContainsFunc(stored.Hosts, func(host manifest.Host) bool {
		if r.isTruncated {
			// The host forgot a part that is stored. applyState ignores that, so no revision would ever cover the pin.
			host.Flags |= truncationFlags
		}
		return host.SummaryTag == r.content.SummaryTag && isSender(host.Name) &&
			host.AccountedSpanCount == r.content.AccountedSpanCount &&
			host.VisitCount == r.content.VisitCount && host.CallCount == r.content.CallCount &&
			host.Flags&(r.content.Flags|manifest.HostRunning) == r.content.Flags
	})
}
