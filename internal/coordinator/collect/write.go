package collect

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// This file turns the records of a trace into a revision, and releases the pins that a committed revision holds.

// writeScratch is reused, so that the arguments of effects are not allocated.
type writeScratch struct {
	described, judged manifest.Manifest
	encoder           manifest.Encoder
	revision          model.Revision
}

// pendingRelease is sent when the revision in flight is committed.
type pendingRelease struct {
	host *feed.Host
	model.Release
}

// dueMargin is the time before its status is due from which a trace that awaits a host is written with that host listed.
const dueMargin = 2 * time.Second

// isStatusDue reports whether a revision must have a status although the trace awaits a host. One that waits for this leader does not.
func (e *Engine) isStatusDue(t *trace, members memberState) bool {
	return e.now >= t.facts.DueFrom+status.MaxDelay-dueMargin && t.fedAt <= e.tracker.GetCollectedTime() && !members.isAwaitingBudget
}

// writeRevision stores the held spans and the facts. isWhole says that the trace awaits no host.
func (e *Engine) writeRevision(t *trace, members memberState, isWhole bool) {
	hasStatus := isWhole || e.isStatusDue(t, members)
	if t.evidence.NeedsStoredSpans() && hasStatus {
		e.startLoad(t, Load{WithData: true, NeedsReadIndex: true})
		return
	}
	gaps := e.listGaps(t, hasStatus, isWhole)
	e.scanner.PrepareToStore(&t.evidence)
	described, revision := e.describeTrace(t, gaps, hasStatus), &e.writeScratch.revision
	for _, held := range t.evidence.Chunks {
		revision.Data = append(revision.Data, model.HostData{HostIndex: t.evidence.Parts[held.PartIndex].StoredIndex, Blocks: held.Blocks})
	}
	e.effects.StoreRevision(revision)
	clear(revision.Data)
	revision.Data, e.hasNewCommit = revision.Data[:0], true
	e.dropChunks(t)

	if t.fedAt <= e.tracker.GetCollectedTime() {
		t.markSubmissionsWritten()
		e.tracker.AddRevision(e.now, &t.facts, len(gaps) > 0)
	}
	e.describeDelivery(t, gaps)
	t.delivery.writtenUntil = e.getStoredTime(t)
	e.prepareReleases(t, members.isRunning || !isWhole)
	e.rememberRevision(t, described, revision)
	e.setState(t, stateWriting)
	if t.modifiedAt, t.timerTick = never, 0; isWhole {
		e.finishRevision(t, members.isRunning)
	}
}

func (t *trace) markSubmissionsWritten() {
	for _, applied := range t.submissions {
		if applied.progress == submissionApplied {
			applied.progress = submissionWritten
		}
	}
}

// listGaps returns what the records show to be absent. An awaited host is no confirmed loss while it may still deliver.
func (e *Engine) listGaps(t *trace, hasStatus, isWhole bool) []manifest.Missing {
	for key := range t.evidence.ListExpectedHosts { // A revision does not keep the members that have no record.
		if host := e.tracker.FindKnownHost(key); host != nil {
			e.addMember(t, host)
		}
	}
	var missing []manifest.Missing
	if hasStatus {
		missing = t.evidence.ListMissing(e.scanner.FindGaps(&t.evidence))
	} else {
		missing = t.evidence.ListMissing(nil)
	}
	for index := range t.members {
		if m, part := &t.members[index], &t.evidence.Parts[index]; m.isAwaited() {
			entry := manifest.Missing{Host: part.Name, Reason: model.ReasonUnreachable, Cause: manifest.CauseNoAnswer, Confirmed: isWhole && part.HasUndeliveredSpan()}
			if m.isResponsive {
				entry.Reason = model.ReasonStillRunning
			}
			missing = append(missing, entry)
		}
	}
	if isWhole && !t.evidence.HasSpans() && !t.evidence.HasLoss() && len(missing) == 0 {
		for _, trigger := range t.triggers {
			if gap := (manifest.Missing{Host: trigger.Host, Reason: model.ReasonNotFound, Cause: manifest.CauseNoSpan}); !slices.Contains(missing, gap) {
				missing = append(missing, gap)
			}
		}
	}
	for _, gap := range t.previous.gaps {
		if gap.IsPermanent() {
			missing = append(missing, gap)
		}
	}
	return missing
}

func (c *collection) getLatestAcceptance() (unixMicro int64) {
	for _, trigger := range c.triggers {
		unixMicro = max(unixMicro, trigger.AcceptedAtUnixMicro)
	}
	return unixMicro
}

func (c *collection) listAwaitedHosts() (names []string) {
	for index := range c.members {
		if c.members[index].isAwaited() {
			names = append(names, c.evidence.Parts[index].Name)
		}
	}
	return names
}

// describeTrace fills the manifest and the revision of e.writeScratch, except for the span data.
func (e *Engine) describeTrace(t *trace, gaps []manifest.Missing, hasStatus bool) *manifest.Manifest {
	described, revision, facts, previous := &e.writeScratch.described, &e.writeScratch.revision, &t.facts, &t.previous
	t.evidence.GetFacts(facts)
	triggeredAt := e.tracker.CorrectTime(min(facts.DueFrom, cmp.Or(facts.DeferredAt, manifest.MaxTime)))
	facts.Start = min(facts.Start, triggeredAt) // A late root with a wrong clock seems younger than its trigger.
	facts.IsEdgeRequest = len(gaps) == 0 && t.evidence.IsDatedEdgeRequest()
	facts.WrittenAt, facts.ExportWait = e.now, e.exportWait

	header := &revision.Header
	*header = model.TraceHeader{TraceID: t.id, Revision: previous.number + 1, AcceptedAtUnixMicro: previous.acceptedAtUnixMicro, Terms: header.Terms}
	t.evidence.Describe(described, header)
	for index, trigger := range t.triggers {
		if index == 0 || trigger.Name != t.triggers[index-1].Name {
			header.Terms = model.AppendTerm(header.Terms, model.TermTrigger, trigger.Name)
		}
		described.Broadcast = described.Broadcast || trigger.FromCoordinator || len(gaps) > 0
	}
	described.IsLive, described.Facts, described.Triggers, described.Gaps = true, *facts, t.triggers, gaps
	if described.Progress.AwaitedHosts, described.Progress.LatestHost = t.listAwaitedHosts(), ""; facts.End-facts.DueFrom > status.MaxDelay/2 {
		described.Progress.LatestHost = t.latestHost
	}
	described.StoredAtUnixMicro, described.FirstFinishedAtUnixMicro = e.GetWallTime().UnixMicro(), e.getFirstFinishTime(t)
	// A revision in a storm promises less than an earlier one, whose key stays reserved.
	watchedUntil := described.StoredAtUnixMicro + max(facts.FedAt+e.tracker.GetPromisedWindow(e.exportWait, false)-e.now, 0).Microseconds()
	if facts.DeferredAt != 0 { // Hosts may have stopped watching the key before its grant.
		watchedUntil = t.getLatestAcceptance() + e.tracker.GetPromisedWindow(e.exportWait, true).Microseconds()
	}
	described.WatchedUntilUnixMicro, described.GrantedAtUnixMicro = max(watchedUntil, previous.watchedUntilUnixMicro), previous.grantedAtUnixMicro

	described.DeriveWatch()
	facts.WatchDuration = described.Facts.WatchDuration

	revision.Shared = e.addExceptions(t, described)
	if described.Status = model.StatusCollecting; hasStatus {
		described.Status = described.ComputeStatus()
	}
	header.Status, header.ConfirmedLoss = described.Status, described.HasConfirmedLoss()
	revision.Manifest = e.writeScratch.encoder.AppendManifest(revision.Manifest[:0], described)
	return described
}

// getFirstFinishTime returns manifest.Manifest.FirstFinishedAtUnixMicro. The last revision had a status if it was overdue.
func (e *Engine) getFirstFinishTime(t *trace) (unixMicro int64) {
	previous := &t.previous
	hasSameDueTime := previous.number > 0 && previous.status != model.StatusCollecting && previous.facts.DueFrom == t.facts.DueFrom
	if previous.firstFinishedAtUnixMicro != 0 || !hasSameDueTime {
		return previous.firstFinishedAtUnixMicro
	}
	if dueAt := e.tracker.GetCoverage().FindDueTime(&t.facts); dueAt != 0 {
		return max(dueAt, previous.storedAtUnixMicro)
	}
	return 0
}

// addExceptions sets described.Exceptions and returns their encoding. The fleet's list is shared with other traces, unless the trace
// has exceptions of its own: those of its last revision, and the losses that were logged for that.
func (e *Engine) addExceptions(t *trace, described *manifest.Manifest) (shared []byte) {
	facts, previous := &described.Facts, &t.previous
	isNewPeriod := previous.number == 0 || previous.status == model.StatusCollecting || // The log may lack the losses of a partial one.
		facts.TriggeredAt != previous.facts.TriggeredAt || facts.Start < previous.facts.Start-maxStartDrift
	ofFleet := e.tracker.GetExceptions(facts, isNewPeriod && !e.tracker.HadHistoryAtDeferral(facts))
	if isNewPeriod && facts.DeferredAt != 0 && !e.tracker.HasAnswersToDeferral(facts) { // Only its answer to the grant excuses a drained host.
		facts.DeferredAt, t.facts.DeferredAt = facts.TriggeredAt, facts.TriggeredAt
	}
	isIrrelevant := func(exception manifest.Exception) bool { return !exception.AppliesTo(facts, true) } // A later loss may add a gap.
	earlier := *facts
	earlier.WrittenAt = previous.facts.WrittenAt
	var own []manifest.Exception
	if previous.number > 0 {
		own = slices.DeleteFunc(e.tracker.AppendLosses(slices.Clone(previous.exceptions), t.id, &earlier), isIrrelevant)
	}
	described.Exceptions = nil
	if len(own) == 0 && slices.ContainsFunc(ofFleet.List, func(exception manifest.Exception) bool { return !isIrrelevant(exception) }) {
		described.Exceptions = ofFleet.List
		return ofFleet.Encode()
	}
	if len(own) == 0 {
		return nil
	}
	type entryKey struct {
		host       string
		reason     model.Reason
		scope      manifest.Scope
		isOverflow bool
	}
	indexes := map[entryKey]int{}
	for _, exception := range slices.Concat(own, slices.DeleteFunc(slices.Clone(ofFleet.List), isIrrelevant)) {
		key := entryKey{exception.Host, exception.Reason, exception.Scope, exception.IsOverflow}
		if index, isListed := indexes[key]; !isListed {
			indexes[key], described.Exceptions = len(described.Exceptions), append(described.Exceptions, exception)
		} else if exception.To > described.Exceptions[index].To { // It outlasts a narrower period.
			described.Exceptions[index] = exception
		}
	}
	return manifest.EncodeExceptions(described.Exceptions)
}

// maxStartDrift is the time by which further reports of one request may move its start.
const maxStartDrift = time.Second

// rememberRevision keeps what the next revision needs, and a copy of this one if the trace may be parked.
func (e *Engine) rememberRevision(t *trace, described *manifest.Manifest, revision *model.Revision) {
	wasCounted := t.previous.number > 0 && !t.isUncounted
	t.previous = describePrevious(&revision.Header, described)
	isPlain := described.Status == model.StatusComplete && !slices.ContainsFunc(t.triggers, t.isOriginWithoutRecords)
	if t.isUncounted = !wasCounted && !isPlain; !wasCounted && isPlain {
		e.uncounted = append(e.uncounted, uncountedTrace{id: t.id, spanCount: revision.Header.SpanCount, facts: t.facts})
	}
	t.last, t.parkedUntil = lastRevision{header: revision.Header}, never
	if t.last.header.Terms = nil; isPlain && e.tracker.Tick > 0 && len(t.delivery.hosts) == 0 {
		return
	}
	t.last.manifest, t.last.header.Terms = described.Clone(), slices.Clone(revision.Header.Terms)
	if t.last.structure = t.evidence.SaveStructure(); described.HasGap() {
		t.parkedUntil = t.facts.WaitStart + status.GetGapWait(described)
	}
}

func (t *trace) isOriginWithoutRecords(trigger model.Trigger) bool {
	if trigger.FromCoordinator {
		return false
	}
	index := t.evidence.FindPart(model.HashHostName(trigger.Host))
	return index < 0 || t.evidence.Parts[index].SummaryTag == 0
}

// prepareReleases sets t.releases. With keepsOpenVisits, the pin of an open visit stays, because it holds the visit's counts.
func (e *Engine) prepareReleases(t *trace, keepsOpenVisits bool) {
	t.releases = make([]pendingRelease, 0, len(t.members))
	for index := range t.members {
		m := &t.members[index]
		isKept := m.isAwaited() || keepsOpenVisits && t.evidence.Parts[index].Flags&manifest.HostRunning != 0
		if m.isReleased || m.pinID == 0 || isKept && m.offset == m.releasedOffset {
			continue
		}
		m.isReleased, m.releasedOffset = !isKept, m.offset
		t.releases = append(t.releases, pendingRelease{m.getHost(), model.Release{
			TraceID: t.id, TriggerIndex: max(m.triggerIndex, t.triggerIndex), PinID: m.pinID, Version: m.version, Offset: m.offset, Final: !isKept,
		}})
	}
}

func (e *Engine) sendReleases(t *trace) {
	for index := range t.releases {
		e.effects.SendRelease(t.releases[index].host, &t.releases[index].Release)
	}
	t.releases = nil
}
