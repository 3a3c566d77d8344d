package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// restorePeriod continues from the facts of a stored revision.
func (v *verifier) restorePeriod(t *trace, stored *manifest.Manifest) {
	t.isVerified = stored.Status == model.StatusComplete
	t.wasFinished = stored.Status != model.StatusCollecting || stored.Progress.Flags&manifest.TraceFinished != 0
	if !t.isVerified && !t.isNamed {
		t.waitStart = min(t.waitStart, stored.Progress.WaitStart) // A late span does not repeat a wait that has failed.
	}
	if stored.Facts.TriggeredAt != 0 { // Version 1 stored no period.
		t.facts.Start, t.facts.End = stored.Facts.Start, stored.Facts.End
		if t.wasFinished && stored.Facts.TriggeredAt >= v.tracker.GetWatchStart() {
			t.facts.TriggeredAt = stored.Facts.TriggeredAt
		}
	}
}

// convertClock shifts the times of a revision that was restored from the backup of an older cluster.
func (v *verifier) convertClock(facts *manifest.Facts, exceptions []manifest.Exception, acceptedAt time.Time) {
	if facts.TriggeredAt <= v.now+finishTimeout {
		return
	}
	offset := v.now - min(max(v.GetWallTime().Sub(acceptedAt), 0), model.UnlimitedAge) - facts.TriggeredAt
	shiftTimes := func(values ...*time.Duration) {
		for _, value := range values {
			*value = max(*value+offset, -manifest.MaxTime)
		}
	}
	shiftTimes(&facts.Start, &facts.End, &facts.TriggeredAt)
	for index := range exceptions {
		shiftTimes(&exceptions[index].From, &exceptions[index].To, &exceptions[index].AcknowledgedAt)
	}
}

// listFormerExceptions returns the exceptions of a revision that no registered host will report again.
func listFormerExceptions(tracker *feed.Tracker, stored *manifest.Manifest, shared []byte) (former []manifest.Exception) {
	isRegistered := func(name string) bool { return tracker.Resolve(model.HashHostName(name)) != nil }
	exceptions, _ := manifest.DecodeExceptions(shared) // The segment's checksum has covered these bytes.
	for _, exception := range exceptions.GetList() {
		if !isRegistered(exception.Host) || isForgottenByHost(tracker, &exception, &stored.Facts) {
			former = append(former, exception)
		}
	}
	for _, missing := range stored.Gaps { // Version 1 listed its unverified hosts here, with no interval.
		if stored.Facts.TriggeredAt == 0 && missing.Detail == manifest.Version1UnverifiedDetail && (missing.Reason != model.ReasonUnreachable || !isRegistered(missing.Host)) {
			former = append(former, manifest.Exception{Host: missing.Host, Reason: missing.Reason, Roles: model.RoleUnlinked, From: -manifest.MaxTime, To: manifest.MaxTime})
		}
	}
	return former
}

// isForgottenByHost reports whether an exception of a trace is permanent, although its host reports none: it is a loss, or
// the registry has purged the host and another one has taken its name.
func isForgottenByHost(tracker *feed.Tracker, exception *manifest.Exception, facts *manifest.Facts) bool {
	isPermanent := exception.Reason != model.ReasonUnreachable || tracker.GetHost(exception.Host).GetBufferStart() > facts.TriggeredAt+model.LateWindow
	return isPermanent && facts.IsAffectedBy(exception) && tracker.ExplainAbsence(exception.Host, facts) == ""
}

// listUnreachableExceptions returns the exceptions of the hosts that a revision could not reach.
func listUnreachableExceptions(facts *manifest.Facts, shared []byte) (unreachable []manifest.Exception) {
	exceptions, _ := manifest.DecodeExceptions(shared)
	for _, exception := range exceptions.GetList() {
		if exception.Reason == model.ReasonUnreachable && facts.IsAffectedBy(&exception) {
			unreachable = append(unreachable, exception)
		}
	}
	return unreachable
}

// listStoredExceptions returns the exceptions of earlier revisions that still apply. A host that has returned and is silent
// again stays listed, because its answer may have gone to an earlier leader.
func (v *verifier) listStoredExceptions(t *trace) []manifest.Exception {
	stored := slices.Clip(t.formerExceptions)
	for _, exception := range t.unreachableExceptions {
		if !v.tracker.GetHost(exception.Host).IsAwaited() && v.tracker.ExplainAbsence(exception.Host, &t.facts) == "" {
			stored = append(stored, exception)
		}
	}
	return stored
}
