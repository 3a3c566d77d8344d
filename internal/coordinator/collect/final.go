package collect

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// A revision that is not live comes from a backup or from an earlier release. This shard's coverage log says nothing about it, and its
// shard times may be those of another cluster.

// maxWallClockError is the difference between wall times and shard times from which a revision counts as another cluster's.
const maxWallClockError = 5 * time.Second

// adoptFinalRevision turns the unverified hosts of stored into records, and dates it on this shard's clock.
func (e *Engine) adoptFinalRevision(t *trace, stored *manifest.Manifest) {
	isUnknown := e.listsUnknownHost(stored)
	e.convertUnverified(stored)
	facts := &stored.Facts
	if start, end, isRestored := e.findRestoredPeriod(t, stored); isRestored {
		*facts, stored.Progress.HostStarts = manifest.Facts{Start: start, End: end, HasMessage: facts.HasMessage, TriggeredAt: never, FedAt: never}, nil
	} else if facts.TriggeredAt == 0 || facts.TriggeredAt > e.now+status.MaxDelay { // Version 1 stored no period.
		*facts, stored.Progress.HostStarts = manifest.Facts{Start: t.facts.Start, End: e.now, HasMessage: facts.HasMessage, TriggeredAt: never, FedAt: never}, nil
	}
	if isUnknown {
		facts.Start, stored.Progress.HostStarts = manifest.MinTime, nil
		stored.Progress.Flags |= manifest.TraceStartKnown
		forgotten := manifest.Missing{Host: coverage.ForgottenHosts, Reason: model.ReasonHistoryExpired, Cause: manifest.CauseUnverified}.MarkPermanent()
		if !slices.Contains(stored.Gaps, forgotten) {
			stored.Gaps = append(stored.Gaps, forgotten)
		}
	}
	facts.WrittenAt, facts.DueFrom, facts.WaitStart, stored.Exceptions = manifest.MaxTime, t.openedAt, t.openedAt, nil
	if stored.Status != model.StatusCollecting && stored.FirstFinishedAtUnixMicro == 0 {
		stored.FirstFinishedAtUnixMicro = max(stored.FinishedAtUnixMicro, stored.StoredAtUnixMicro)
	}
}

// convertUnverified makes the trace await each unreachable host, whose answer about this trace clears it. Nothing clears a loss.
func (e *Engine) convertUnverified(stored *manifest.Manifest) {
	narrowest, progress := *stored, &stored.Progress
	if progress.Flags&manifest.TraceStartKnown == 0 || len(progress.HostStarts) > 0 {
		narrowest.Facts.Start = stored.Facts.WaitStart // A late root may show that an earlier fault preceded the request.
	}
	storedAt := e.toShardTime(stored.StoredAtUnixMicro)
	for exception := range narrowest.IterateUnverified {
		switch host := e.tracker.GetHost(exception.Host); {
		case exception.Scope == manifest.ScopeGap:
		case exception.Reason != model.ReasonUnreachable || host.GetFirstBufferStart() > storedAt:
			if gap := exception.DescribeMissing().MarkPermanent(); !slices.Contains(stored.Gaps, gap) {
				stored.Gaps = append(stored.Gaps, gap)
			}
		case !slices.Contains(progress.AwaitedHosts, host.Name):
			progress.AwaitedHosts = append(progress.AwaitedHosts, host.Name)
		}
	}
}

// listsUnknownHost reports whether a revision shows that its period precedes the shard's knowledge of the fleet.
func (e *Engine) listsUnknownHost(stored *manifest.Manifest) bool {
	for exception := range stored.IterateUnverified {
		if !e.tracker.IsKnown(exception.Host) {
			return true
		}
	}
	return slices.ContainsFunc(stored.Gaps, func(gap manifest.Missing) bool { // Version 1 listed the unverified hosts among the gaps.
		return gap.Cause == manifest.CauseUnverified && !gap.IsPermanent() && (gap.Reason != model.ReasonUnreachable || !e.tracker.IsKnown(gap.Host))
	})
}

// toShardTime converts a wall time of a revision. The result may only widen a period or keep an entry.
func (e *Engine) toShardTime(unixMicro int64) time.Duration {
	return e.now - e.GetWallTime().Sub(time.UnixMicro(unixMicro))
}

// findRestoredPeriod returns bounds of the period on this shard's clock if stored came from a backup of another cluster and may
// lack a host's spans. That host must then cover the true period, which the other cluster's shard times do not give.
func (e *Engine) findRestoredPeriod(t *trace, stored *manifest.Manifest) (start, end time.Duration, isRestored bool) {
	facts, isCorrected := &stored.Facts, e.tracker.IsClockCorrected()
	// While the shard time lacks an outage, every earlier revision looks restored. That must not widen the period of pending traces.
	isResumed := stored.Status == model.StatusCollecting && len(t.submissions) > 0 && t.submissions[0].resumed != nil
	if stored.Status == model.StatusComplete || facts.TriggeredAt == 0 || !isCorrected && isResumed {
		return 0, 0, false
	}
	storedAt := e.toShardTime(stored.StoredAtUnixMicro)
	triggeredAt := storedAt
	for _, trigger := range stored.Triggers {
		triggeredAt = min(triggeredAt, e.toShardTime(trigger.AcceptedAtUnixMicro))
	}
	// On one clock, a period ends between the first trigger and the revision.
	isRestored = facts.End > storedAt+maxWallClockError || len(stored.Triggers) > 0 && facts.End < triggeredAt-maxWallClockError
	// A leader with a wrong wall clock looks like another cluster, so the bounds also include the stored period.
	start = min(triggeredAt-(facts.End-facts.Start), facts.Start)
	if end = storedAt; !isCorrected {
		end = e.now
	} else if facts.End <= e.now {
		end = max(end, facts.End)
	}
	return max(start, manifest.MinTime), min(end, e.now), isRestored
}
