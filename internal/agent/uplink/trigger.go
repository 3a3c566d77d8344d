package uplink

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

const (
	// triggerTimeout is checked at each heartbeat, so every trigger is answered within 10 s.
	triggerTimeout = 7500 * time.Millisecond
	// Past sharedPendingTriggers, only names with under rarePendingTriggers are queued, so that a storm does not
	// displace a rare trigger before the leader's fair admission sees it.
	sharedPendingTriggers = 24576
	rarePendingTriggers   = 512
	maxPendingTriggers    = 28672
	// Without spare memory, the names share Options.ReservedTriggerCount equally, and at least lowMemoryPendingTriggers.
	lowMemoryPendingTriggers = 2048
)

// Requester receives the outcomes of its triggers. Its dynamic type must be comparable.
type Requester interface {
	// SendResults must not block. It is called with no lock held, possibly from several goroutines at once.
	SendResults(results []model.TriggerResult)
}

type trigger struct {
	request   model.TriggerRequest // With the requester's RequestID.
	requester Requester
	deadline  time.Time
	sentTo    route // The attempt that awaits its result, if it has a leader.
	uncertain bool  // An earlier attempt may have been recorded.
	pinned    bool  // The trigger holds a provisional pin.
}

type resultBatch struct {
	requester Requester
	results   []model.TriggerResult
}

type triggerTable struct {
	// pending is keyed by the RequestID on the wire. Each attempt has a new one, so a stale result finds nothing.
	// A map whose keys never repeat grows to several slots per entry, so the slots hold only pointers (journal/agent-cpu.md).
	pending       map[uint64]*trigger
	free          []*trigger // Finished triggers, for reuse.
	countByName   map[string]int
	peakCount     int // Of pending, since it was created.
	lastRequestID uint64
	needsRetry    bool // A leader returned a trigger undecided.
	finished      []resultBatch
}

// shrinkMaps frees the capacity that a past outage needed.
func (table *triggerTable) shrinkMaps() {
	if table.peakCount > lowMemoryPendingTriggers && len(table.pending) < table.peakCount/8 {
		table.pending, table.countByName = maps.Collect(maps.All(table.pending)), maps.Collect(maps.All(table.countByName))
		table.peakCount, table.free = 0, nil
	}
}

// allocateTrigger returns a copy of value.
func (table *triggerTable) allocateTrigger(value *trigger) *trigger {
	last := len(table.free) - 1
	if last < 0 {
		return new(*value)
	}
	t := table.free[last]
	*t, table.free = *value, table.free[:last]
	return t
}

// SubmitTriggers pins each trace provisionally and submits its trigger. requester gets one result for each request
// within 10 s, never model.OutcomeNotLeader. A refusal means that no attempt was recorded.
func (u *Uplink) SubmitTriggers(requester Requester, requests []model.TriggerRequest) {
	u.buffer.DrainInput()
	now := u.lockAll()
	defer u.unlockAll()
	u.activateLocked(now)
	table := &u.triggers
	u.prefetchIDs = u.prefetchIDs[:0]
	for index := range requests {
		u.prefetchIDs = append(u.prefetchIDs, requests[index].TraceID)
	}
	reservedCount := max(u.options.ReservedTriggerCount, lowMemoryPendingTriggers)
	isMemoryLow := len(table.pending) >= reservedCount && !u.options.HasFreeMemory()
	for index, request := range requests {
		u.prefetchLocked(index)
		t := trigger{request: request, requester: requester, deadline: now.Add(triggerTimeout)}
		switch pendingCount := len(table.pending); {
		case request.TraceID == model.TraceID{} || model.ValidateTriggerName(request.Name) != nil:
			u.answerTriggerLocked(&t, model.OutcomeInvalid)
		case u.options.IsMuted != nil && u.options.IsMuted(request.Name):
			u.answerTriggerLocked(&t, model.OutcomeMuted)
		case u.ctx.Err() != nil:
			u.answerTriggerLocked(&t, model.OutcomeUnknown)
		case len(u.streams) > 0 && !u.getStreamLocked(request.TraceID).grants.admitTrigger(now, request.Name),
			pendingCount >= maxPendingTriggers,
			pendingCount >= sharedPendingTriggers && table.countByName[request.Name] >= rarePendingTriggers,
			isMemoryLow && (table.countByName[request.Name]+1)*len(table.countByName) > reservedCount:
			u.answerTriggerLocked(&t, model.OutcomeOverloaded)
		default:
			table.countByName[request.Name]++
			table.peakCount = max(table.peakCount, pendingCount)
			t.pinned = u.buffer.PinProvisional(request.TraceID)
			u.sendTriggerLocked(table.allocateTrigger(&t), u.getRouteLocked(request.TraceID))
		}
	}
}

// SubmitTrigger submits one trigger and waits for its outcome, which is model.OutcomeUnknown if ctx ends first.
func (u *Uplink) SubmitTrigger(ctx context.Context, id model.TraceID, name string) model.Outcome {
	outcomes := make(outcomeChannel, 1)
	u.SubmitTriggers(outcomes, []model.TriggerRequest{{TraceID: id, Name: name}})
	select {
	case outcome := <-outcomes:
		return outcome
	case <-ctx.Done():
		return model.OutcomeUnknown
	}
}

// outcomeChannel is the Requester of a single trigger.
type outcomeChannel chan model.Outcome

func (outcomes outcomeChannel) SendResults(results []model.TriggerResult) {
	outcomes <- results[0].Outcome
}

// expectsRefusalLocked reports whether the leader will probably refuse request. Such a trigger is still
// pinned and submitted, but is not worth a frame of its own.
func (u *Uplink) expectsRefusalLocked(request *model.TriggerRequest) bool {
	return len(u.streams) > 0 && u.getStreamLocked(request.TraceID).refusedName == request.Name
}

// sendTriggerLocked adds the trigger to the table, and sends it if the shard has a leader.
func (u *Uplink) sendTriggerLocked(t *trigger, target route) {
	u.triggers.lastRequestID++
	request := t.request
	request.RequestID, t.sentTo = u.triggers.lastRequestID, target
	u.triggers.pending[request.RequestID] = t
	if target.hasLeader() {
		u.message = wire.AppendTriggerRequest(u.message[:0], &request)
		priority := wire.Paced
		if u.expectsRefusalLocked(&request) {
			priority = wire.Lazy
		}
		target.leader.send(priority, u.message)
	}
}

func (u *Uplink) handleResultLocked(result *model.TriggerResult) {
	t, found := u.triggers.pending[result.RequestID]
	if !found {
		return
	}
	if result.Outcome == model.OutcomeOverloaded && t.sentTo.hasLeader() {
		u.getStreamLocked(t.request.TraceID).refusedName = t.request.Name
	}
	if result.Outcome != model.OutcomeNotLeader && result.Outcome != model.OutcomeUnknown {
		u.finishTriggerLocked(result.RequestID, t, result.Outcome)
		return
	}
	t.sentTo, t.uncertain = route{}, t.uncertain || result.Outcome == model.OutcomeUnknown
	u.triggers.needsRetry = true
}

// retryTriggersLocked expires triggers, and sends those that the current leader of their shard does not have.
func (u *Uplink) retryTriggersLocked(now time.Time) {
	u.triggers.needsRetry = false
	for requestID, t := range u.triggers.pending {
		if !now.Before(t.deadline) {
			u.finishTriggerLocked(requestID, t, model.OutcomeUnknown)
		} else if target := u.getRouteLocked(t.request.TraceID); target != t.sentTo {
			delete(u.triggers.pending, requestID)
			t.uncertain = t.uncertain || t.sentTo.hasLeader()
			u.sendTriggerLocked(t, target)
		}
	}
}

func (u *Uplink) finishTriggerLocked(requestID uint64, t *trigger, outcome model.Outcome) {
	table := &u.triggers
	delete(table.pending, requestID)
	if count := table.countByName[t.request.Name]; count > 1 {
		table.countByName[t.request.Name] = count - 1
	} else {
		delete(table.countByName, t.request.Name)
	}
	if t.uncertain && outcome != model.OutcomeAccepted || outcome >= model.OutcomeCount {
		outcome = model.OutcomeUnknown
	}
	if t.pinned {
		u.buffer.ResolveProvisional(t.request.TraceID, outcome)
	}
	u.answerTriggerLocked(t, outcome)
	*t, table.free = trigger{}, append(table.free, t)
}

func (u *Uplink) answerTriggerLocked(t *trigger, outcome model.Outcome) {
	u.CountOutcome(outcome)
	table := &u.triggers
	index := slices.IndexFunc(table.finished, func(batch resultBatch) bool { return batch.requester == t.requester })
	if index < 0 {
		index, table.finished = len(table.finished), append(table.finished, resultBatch{requester: t.requester})
	}
	batch := &table.finished[index]
	batch.results = append(batch.results, model.TriggerResult{RequestID: t.request.RequestID, Outcome: outcome})
}
