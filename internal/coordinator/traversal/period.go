package traversal

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// updateFacts sets the facts that follow from the trace's records.
func (e *environment) updateFacts(t *trace) {
	t.evidence.GetFacts(&t.facts, e.tracker)
	t.facts.Start = min(t.facts.Start, t.acceptedAt) // A late root with a wrong clock seems younger than its trigger.
}

// restorePeriod continues from the facts of a stored revision. It must precede the restoring of its records.
func (v *verifier) restorePeriod(t *trace, stored *manifest.Manifest, shared []byte) {
	t.wasFinished = stored.Status != model.StatusCollecting || stored.Progress.Flags&manifest.TraceFinished != 0
	facts, isUnknown := &stored.Facts, v.listsUnknownHost(stored, shared)
	if start, end, isRestored := v.findRestoredPeriod(t, stored); isRestored {
		facts.Start, facts.End, facts.TriggeredAt, stored.Progress.HostStarts = start, end, t.facts.TriggeredAt, nil
	}
	// Version 1 stored no period, and one in the future is on the clock of the cluster that a backup came from.
	if facts.TriggeredAt == 0 || facts.TriggeredAt > v.now+finishTimeout {
		facts.Start, facts.End, facts.TriggeredAt = t.facts.Start, t.facts.End, t.facts.TriggeredAt
		stored.Progress.HostStarts = nil
	}
	v.matchResubmission(t, stored) // A corrected end may be later than the hosts have verified.
	if facts.End = v.tracker.CorrectTime(facts.End); isUnknown {
		facts.Start, stored.Progress.HostStarts, stored.Progress.Flags = -manifest.MaxTime, nil, stored.Progress.Flags|manifest.TraceStartKnown
	}
	if stored.Status != model.StatusComplete && (!t.isNamed || t.isResubmitted) {
		t.waitStart = min(t.waitStart, stored.Progress.WaitStart) // A late span does not repeat a wait that has failed.
	}
	if t.facts.Start, t.facts.End = facts.Start, facts.End; t.isNamed {
		t.facts.End = max(facts.End, t.namedAt)
	}
	if (!t.isNamed || t.isResubmitted) && facts.TriggeredAt >= v.tracker.GetWatchStart() {
		t.facts.TriggeredAt = facts.TriggeredAt
	}
}

// listsUnknownHost reports whether a revision shows that its period precedes the shard's knowledge of the fleet.
func (v *verifier) listsUnknownHost(stored *manifest.Manifest, shared []byte) bool {
	unverified, _ := stored.ListUnverified(shared) // The segment's checksum has covered these bytes.
	return slices.ContainsFunc(unverified, func(entry *manifest.Exception) bool { return !v.tracker.IsKnown(entry.Host) }) ||
		slices.ContainsFunc(stored.Gaps, func(gap manifest.Missing) bool {
			return gap.Detail == manifest.Version1UnverifiedDetail && (gap.Reason != model.ReasonUnreachable || !v.tracker.IsKnown(gap.Host))
		})
}
