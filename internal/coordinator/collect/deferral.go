package collect

import (
	"slices"
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
)

// The hosts pin a deferred trace and send nothing, and the engine keeps only its ID. A grant is a nameless trigger, whose key makes the
// hosts report. Every host must acknowledge that key too, so a host that fails with its pins is listed. The shard's log decides whether a
// trace is deferred: no completion ends that, so the queues here may hold an ID twice, or after its grant.

// maxTimelineAge bounds backlog.timeline. An older trace gets a later time, which can only list more hosts.
const maxTimelineAge = 30 * time.Minute

// backlog holds the deferred traces.
type backlog struct {
	queues map[string][]model.TraceID // By trigger name, oldest first.
	count  int                        // Of the elements of queues.
	// promoted has the traces that a reader or a host has asked for. isPromoted has the same elements.
	promoted   []model.TraceID
	isPromoted map[model.TraceID]bool
	// granting has the traces whose grant is proposed.
	granting map[model.TraceID]*grant
	// timeline says by when the deferred keys up to a position had entered the feed.
	timeline []fedPosition
	// unpinned has the triggers that are answered once the hosts have pinned them.
	unpinned []deferredAnswer
}

// grant is what the submission that ends a deferral applies to its trace.
type grant struct {
	triggers   []model.Trigger
	deferredAt time.Duration // See manifest.Facts.
	// pendingSince is shard.PendingTrace.PendingSince.
	pendingSince time.Duration
	isPromoted   bool
}

type fedPosition struct {
	position uint64
	fedAt    time.Duration
}

type deferredAnswer struct {
	requester        Requester
	fedAt, expiresAt time.Duration
}

func newBacklog() backlog {
	return backlog{queues: map[string][]model.TraceID{}, isPromoted: map[model.TraceID]bool{}, granting: map[model.TraceID]*grant{}}
}

func (b *backlog) isEmpty() bool { return b.count+len(b.promoted)+len(b.granting) == 0 }

// addTrace follows a deferred key at position.
func (b *backlog) addTrace(id model.TraceID, name string, position uint64, fedAt time.Duration) {
	b.queues[name], b.count = append(b.queues[name], id), b.count+1
	if last := len(b.timeline) - 1; last >= 0 && b.timeline[last].fedAt == fedAt {
		b.timeline[last].position = position
		return
	}
	for b.timeline = append(b.timeline, fedPosition{position, fedAt}); fedAt-b.timeline[0].fedAt > maxTimelineAge; {
		popFront(&b.timeline)
	}
}

// findFedTime returns now for a position that follows every deferred key.
func (b *backlog) findFedTime(position uint64, now time.Duration) time.Duration {
	index := sort.Search(len(b.timeline), func(index int) bool { return b.timeline[index].position >= position })
	if index == len(b.timeline) {
		return now
	}
	return b.timeline[index].fedAt
}

// findRarestName returns the name with the shortest queue.
func (b *backlog) findRarestName() (rarest string) {
	length := b.count + 1
	for name, queue := range b.queues {
		if len(queue) < length || len(queue) == length && name < rarest {
			rarest, length = name, len(queue)
		}
	}
	return rarest
}

// AddDeferredTrigger is AddTrigger for a submission with shard.Deferred.
func (e *Engine) AddDeferredTrigger(now time.Duration, id model.TraceID, index uint64, trigger model.Trigger, requester Requester) {
	e.now = now
	mayBeStored := e.tracker.IsTriggered(id)
	b, fedAt := &e.backlog, e.tracker.AddTrigger(now, id, index)
	b.unpinned = append(b.unpinned, deferredAnswer{requester, fedAt, now + MaxAcceptanceDelay})
	if proposed := b.granting[id]; proposed != nil {
		proposed.triggers, proposed.deferredAt = model.MergeTrigger(proposed.triggers, trigger), fedAt
		return
	}
	if mayBeStored { // It is not, if its earlier triggers are deferred too.
		pending := e.effects.GetPending(id)
		mayBeStored = pending.IsPromoted || pending.PendingSince == pending.TriggeredAt
	}
	if b.addTrace(id, trigger.Name, index, fedAt); mayBeStored || e.traces[id] != nil { // The deferral would hide its status.
		e.PromoteTrace(id)
	}
}

func (e *Engine) resumeDeferred(pending *shard.PendingTrace) {
	e.backlog.addTrace(pending.TraceID, pending.Triggers[0].Name, e.tracker.GetPosition(), e.tracker.GetNextSectionTime(e.now))
	if pending.IsPromoted {
		e.PromoteTrace(pending.TraceID)
	}
}

// PromoteTrace moves a trace to the front of the backlog, if it is deferred.
func (e *Engine) PromoteTrace(id model.TraceID) {
	if b := &e.backlog; !b.isEmpty() && !b.isPromoted[id] && b.granting[id] == nil && e.effects.GetPending(id).Deferral == shard.Deferred {
		b.promoted, b.isPromoted[id] = append(b.promoted, id), true
	}
}

// GrantTraces proposes the grants of up to promotedCount promoted traces, and with those of up to backlogCount others.
func (e *Engine) GrantTraces(backlogCount, promotedCount int) {
	b := &e.backlog
	for ; promotedCount > 0 && len(b.promoted) > 0; promotedCount, backlogCount = promotedCount-1, backlogCount-1 {
		id := popFront(&b.promoted)
		delete(b.isPromoted, id)
		e.grantTrace(id, true)
	}
	for backlogCount > 0 && b.count > 0 {
		name := b.findRarestName()
		queue := b.queues[name]
		for ; backlogCount > 0 && len(queue) > 0; backlogCount, b.count = backlogCount-1, b.count-1 {
			e.grantTrace(popFront(&queue), false)
		}
		if b.queues[name] = queue; len(queue) == 0 {
			delete(b.queues, name)
		}
	}
	if b.isEmpty() {
		b.timeline = nil
	}
}

func (e *Engine) grantTrace(id model.TraceID, isPromoted bool) {
	b, pending := &e.backlog, e.effects.GetPending(id)
	if pending.Deferral != shard.Deferred || b.granting[id] != nil {
		return
	}
	triggers := slices.DeleteFunc(pending.Triggers, func(trigger model.Trigger) bool { return trigger.Name == "" })
	b.granting[id] = &grant{triggers, b.findFedTime(pending.TriggerIndex, e.tracker.GetNextSectionTime(e.now)), pending.PendingSince, isPromoted}
	if !isPromoted {
		e.stats.GrantedTraces++
	}
	e.effects.GrantTrace(id)
}

// AddGrant is AddTrigger for the submission of Effects.GrantTrace.
func (e *Engine) AddGrant(now time.Duration, id model.TraceID, index uint64, grantedAtUnixMicro int64) {
	granted := e.backlog.granting[id]
	delete(e.backlog.granting, id)
	if !granted.isPromoted {
		e.stats.GrantedTraces--
	}
	e.now = now
	fedAt := e.tracker.AddTrigger(now, id, index)
	for _, trigger := range granted.triggers {
		added := &submission{Trigger: trigger, index: index, fedAt: fedAt, deferredAt: granted.deferredAt, grantedAtUnixMicro: grantedAtUnixMicro}
		added.resumed = &resumption{granted.pendingSince, granted.deferredAt, index}
		t := e.startSubmission(id, added)
		setCounted(&t.isGranted, t.isGranted || !granted.isPromoted, &e.stats.GrantedTraces)
	}
}

// awaitGrant reports whether a trace with no revision and no trigger has a trigger in the shard's log. Its reports then wait for that.
func (e *Engine) awaitGrant(t *trace) bool {
	if !slices.ContainsFunc(e.effects.GetPending(t.id).Triggers, func(trigger model.Trigger) bool { return trigger.Name != "" }) {
		return false
	}
	e.PromoteTrace(t.id)
	for entry := t.queue.last; entry != nil; entry = entry.previous {
		if entry.kind == entryMatch && !entry.isConfirmed { // A provisional pin would not last.
			entry.isConfirmed = true
			e.effects.SendPin(entry.host, &model.PinRequest{TraceID: t.id, TriggerIndex: t.triggerIndex})
		}
	}
	t.queue.isUrgent = false
	e.timers.scheduleReview(t, e.now+retryTimeout)
	return true
}

// answerPinned answers the deferred triggers that the responsive hosts have pinned.
func (e *Engine) answerPinned() {
	for b := &e.backlog; len(b.unpinned) > 0; popFront(&b.unpinned) {
		switch waiting := &b.unpinned[0]; {
		case waiting.fedAt <= e.tracker.GetAnsweredTime():
			e.effects.AnswerTrigger(waiting.requester, model.OutcomeAcceptedUnstored)
		case e.now-e.inputDelay >= waiting.expiresAt:
			e.effects.AnswerTrigger(waiting.requester, model.OutcomeUnknown)
		default:
			e.tracker.RequestAnswers(e.now, waiting.fedAt)
			return
		}
	}
}
