package collect

import (
	"cmp"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A trigger often precedes the end of its request. So a busy node writes a trace no earlier than holdTickCount ticks after its key, which
// usually saves a revision. The slowest hosts of a large fleet take about as long to answer.
const holdTickCount = 4

// AddTrigger starts to collect the trace of a committed trigger, or joins the collection in progress. index is its Raft index.
// A named trigger has a requester.
func (e *Engine) AddTrigger(now time.Duration, id model.TraceID, index uint64, trigger model.Trigger, requester Requester) {
	e.now = now
	added := &submission{Trigger: trigger, index: index, fedAt: e.tracker.AddTrigger(now, id, index), answerAt: now + maxAnswerDelay}
	if trigger.Name != "" {
		added.requester, e.unanswered = requester, append(e.unanswered, added)
	}
	if t := e.startSubmission(id, added); trigger.Name != "" && !trigger.FromCoordinator {
		e.sendHint(t, model.HashHostName(trigger.Host))
	}
}

func (e *Engine) startSubmission(id model.TraceID, added *submission) *trace {
	t := e.traces[id]
	if t != nil && t.state == stateParked && added.Name != "" { // A restore or a deletion may have changed the stored trace.
		e.setState(t, stateQueued)
	} else if t == nil {
		t = e.createTrace(id)
	}
	if e.addSubmission(t, added); t.state == stateQueued {
		e.startLoad(t, Load{NeedsReadIndex: added.Name == ""})
	}
	return t
}

// ResumeTrace continues a trace that was pending at the election. The feed's replay brings the answers to its triggers, unless a
// revision has them. The hosts remind the leader of their other reports.
func (e *Engine) ResumeTrace(pending *shard.PendingTrace) {
	if pending.Deferral == shard.Deferred {
		e.resumeDeferred(pending)
		return
	}
	t := e.createTrace(pending.TraceID)
	resumed := &resumption{pending.PendingSince, pending.TriggeredAt, pending.TriggerIndex}
	for _, trigger := range pending.Triggers {
		index := max(pending.TriggerIndex, e.tracker.GetResumePosition()+1)
		added := &submission{Trigger: trigger, index: index, fedAt: e.tracker.GetNextSectionTime(e.now), resumed: resumed}
		if pending.Deferral == shard.Granted {
			added.deferredAt, added.grantedAtUnixMicro = added.fedAt, e.GetWallTime().UnixMicro()
		}
		e.addSubmission(t, added)
		if trigger.Name == "" && trigger.Host != "" { // An earlier release named the host that had reported new records.
			e.queueReport(t, receipt{host: e.tracker.GetHost(trigger.Host)}, entryMatch, nil)
		}
	}
	if t.triggerIndex, t.openedAt = e.tracker.GetPosition(), pending.PendingSince; pending.Deferral == shard.Granted {
		t.openedAt = pending.TriggeredAt
	}
	e.startLoad(t, Load{NeedsReadIndex: true})
}

func (e *Engine) addSubmission(t *trace, added *submission) {
	if t.logState == logIdle || added.deferredAt != 0 && t.last.manifest == nil && t.collection == nil {
		t.openedAt = e.now
	}
	setCounted(&t.isCredited, t.isCredited || added.Name != "", &e.stats.CreditedTraces)
	e.setLogState(t, logPending)
	e.unparkTrace(t)
	added.trace, t.submissions = t, append(t.submissions, added)
	if t.triggerIndex, t.fedAt, t.writeAt = added.index, added.fedAt, never; added.requester != nil && len(t.submissions) == 1 {
		t.writeAt = added.fedAt + holdTickCount*e.tracker.Tick
	}
	t.unfedCount++
	e.unfed, e.unwritten = append(e.unfed, added), append(e.unwritten, added)
}

// reviewCollected reviews the traces whose keys the current hosts have answered. It reports whether more are due.
func (e *Engine) reviewCollected() (hasMore bool) {
	collectedUntil := e.tracker.GetCollectedTime()
	for count := 0; len(e.unfed) > 0; count++ {
		if e.unfed[0].fedAt > collectedUntil {
			e.tracker.RequestAnswers(e.now, e.unfed[0].fedAt)
			return false
		}
		if count == maxFireCount {
			return true
		}
		if count%PrefetchCount == 0 {
			prefetchSubmissions(e.unfed[:min(PrefetchCount, len(e.unfed))])
		}
		t := popFront(&e.unfed).trace
		t.unfedCount--
		e.reviewTrace(t)
	}
	return false
}

// applySubmissions adds the new triggers to the facts of a trace that has a collection.
func (e *Engine) applySubmissions(t *trace) {
	for _, added := range t.submissions {
		if added.progress != submissionNew {
			continue
		}
		added.progress = submissionApplied
		switch {
		case added.Name != "" && !added.IsResubmissionOf(t.triggers):
			e.applyTrigger(t, added)
		case added.resumed != nil && added.resumed.pendingSince <= e.startedAt:
			t.lostAnswersSince = min(t.lostAnswersSince, added.resumed.pendingSince)
		case added.Name == "":
			e.applyRenewal(t, added.fedAt)
		}
	}
}

// isResubmission reports whether a submission that is not applied needs no answer of any host.
func (c *collection) isResubmission(added *submission) bool {
	return added.Name != "" && added.IsResubmissionOf(c.triggers) && (added.resumed == nil || added.deferredAt != 0)
}

// applyTrigger has the trace verified up to the time of a new trigger.
func (e *Engine) applyTrigger(t *trace, added *submission) {
	facts, triggeredAt := &t.facts, added.fedAt
	if added.resumed != nil {
		triggeredAt = added.resumed.triggeredAt
	}
	facts.DeferredAt, t.previous.grantedAtUnixMicro = added.deferredAt, cmp.Or(added.grantedAtUnixMicro, t.previous.grantedAtUnixMicro)
	if len(t.triggers) == 0 && t.previous.number == 0 {
		t.previous.acceptedAtUnixMicro, facts.Start = e.findFirstAcceptance(t, added), triggeredAt-model.LateWindow
		if added.resumed != nil {
			facts.Start = added.resumed.pendingSince - model.LateWindow
		}
	}
	if t.extendPeriod(e.tracker.CorrectTime(triggeredAt), added.Host); added.FromCoordinator {
		t.latestHost = ""
	}
	facts.TriggeredAt, facts.FedAt, facts.WaitStart = added.fedAt, added.fedAt, facts.DueFrom
	t.triggers, t.previous.firstFinishedAtUnixMicro = model.MergeTrigger(t.triggers, added.Trigger), 0
	t.markModified(e.now)
}

// findFirstAcceptance returns the wall time of added, or of a deferred trigger that it has overtaken.
func (e *Engine) findFirstAcceptance(t *trace, added *submission) (unixMicro int64) {
	unixMicro = added.AcceptedAtUnixMicro
	if added.resumed != nil || e.backlog.isEmpty() && len(t.submissions) == 1 {
		return unixMicro
	}
	for _, trigger := range e.effects.GetPending(t.id).Triggers {
		if trigger.Name != "" {
			unixMicro = min(unixMicro, trigger.AcceptedAtUnixMicro)
		}
	}
	return unixMicro
}

// applyRenewal says that the key has entered the feed again. A host that had stopped watching it must answer the new one.
func (e *Engine) applyRenewal(t *trace, fedAt time.Duration) {
	if t.facts.TriggeredAt < e.tracker.GetWatchStart() {
		t.facts.TriggeredAt, t.facts.DeferredAt = fedAt, 0
	}
	t.facts.FedAt, t.renewingSince = fedAt, never
	t.markModified(e.now)
}

// applyLostAnswers follows the current hosts' answers to a new leader. A host that does not answer may have sent the report for which
// the trace is pending, although the coverage log has its proof. So every host must acknowledge the trace again.
func (e *Engine) applyLostAnswers(t *trace) {
	if t.lostAnswersSince != manifest.MaxTime && t.previous.number > 0 && e.tracker.HasLostAnswersSince(t.lostAnswersSince) {
		t.facts.TriggeredAt, t.facts.DeferredAt = max(t.facts.TriggeredAt, t.fedAt), 0
		t.markModified(e.now)
	}
	t.lostAnswersSince = manifest.MaxTime
}

// maxWatchLead is the longest time from a key to the end of its period for which every host watches it at any trigger rate.
const maxWatchLead = model.MinWatchDuration - time.Second

// isWatchProved reports whether every host has watched the key, or will, until it has verified the period.
func (e *Engine) isWatchProved(facts *manifest.Facts) bool {
	return facts.End-facts.FedAt <= maxWatchLead || facts.FedAt >= e.tracker.GetWatchStart() && e.tracker.GetWatermark().Covers(facts)
}

// hasLostKey reports whether the feed has discarded the key of a trigger that no revision has. A host that has missed it would not be listed.
func (e *Engine) hasLostKey(t *trace) bool {
	if len(t.submissions) == 0 || t.renewingSince != never {
		return false
	}
	last := t.submissions[len(t.submissions)-1]
	if last.Name == "" || last.progress == submissionWritten || last.progress == submissionNew && t.isResubmission(last) {
		return false
	}
	if last.resumed != nil {
		return e.tracker.HasDiscarded(last.resumed.position)
	}
	return e.now-last.fedAt > feed.OverwriteRetention && e.tracker.HasDiscarded(last.index) // The age saves a lock.
}

// renewIfUnwatched reports whether the trace waits for its key to enter the feed again. That is needed if a host may have stopped
// watching it, or if its answers are stale.
func (e *Engine) renewIfUnwatched(t *trace) bool {
	facts := &t.facts
	isUnwatched := !t.wasWatched && facts.End-facts.FedAt > maxWatchLead && facts.FedAt < e.tracker.GetWatchStart()
	if t.renewingSince == never && (isUnwatched || t.hasStaleAnswers) {
		t.renewingSince, t.hasStaleAnswers = e.now, false
		e.effects.RenewKey(t.id)
	}
	return t.renewingSince != never
}
