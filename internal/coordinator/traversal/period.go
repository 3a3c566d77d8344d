package traversal

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// restorePeriod continues from the facts of a stored revision.
func (v *verifier) restorePeriod(t *trace, stored *manifest.Manifest, shared []byte) {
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
	t.formerExceptions = listFormerExceptions(v.tracker, stored, shared)
	if stored.Facts.TriggeredAt > v.now+finishTimeout { // The revision comes from the backup of an older cluster.
		age := min(max(v.GetWallTime().Sub(time.UnixMicro(t.acceptedAtUnixMicro)), 0), model.UnlimitedAge)
		t.shiftPeriod(v.now - age - stored.Facts.TriggeredAt)
	}
}

// shiftPeriod converts the restored times of a trace from the clock of another cluster.
func (t *trace) shiftPeriod(offset time.Duration) {
	shiftTime := func(value time.Duration) time.Duration { return max(value+offset, -manifest.MaxTime) }
	t.facts.Start, t.facts.End, t.facts.TriggeredAt = shiftTime(t.facts.Start), shiftTime(t.facts.End), t.fedAt
	for index := range t.formerExceptions {
		former := &t.formerExceptions[index]
		former.From, former.To, former.AcknowledgedAt = shiftTime(former.From), shiftTime(former.To), shiftTime(former.AcknowledgedAt)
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
