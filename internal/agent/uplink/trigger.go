package uplink

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

const (
	// triggerTimeout is checked at each heartbeat, so every trigger is answered within 10 s.
	triggerTimeout = 7500 * time.Millisecond
	// maxResultBatchSize bounds the results that are collected for one requester.
	maxResultBatchSize = 1024
	maxResultBatches   = 16
)

// Requester receives the outcomes of its triggers. Its dynamic type must be comparable.
type Requester interface {
	// SendResults must not block, keep results or call the Uplink.
	SendResults(results []model.TriggerResult)
}

type resultBatch struct {
	requester Requester
	results   []model.TriggerResult
}

// getMilliseconds returns a clock that wraps around, so only the difference of two close values has a meaning.
func (u *Uplink) getMilliseconds(now time.Time) uint32 {
	return uint32(now.Sub(u.createdAt).Milliseconds())
}

// SubmitTriggers pins each trace provisionally and submits its trigger. requester gets one result for each request
// within 10 s, never model.OutcomeNotLeader. A refusal means that no attempt was recorded.
func (u *Uplink) SubmitTriggers(requester Requester, requests []model.TriggerRequest) {
	u.buffer.DrainInput()
	now := u.lockAll()
	defer u.unlockAll()
	u.activateLocked(now)
	u.prefetchIDs = u.prefetchIDs[:0]
	for index := range requests {
		u.prefetchIDs = append(u.prefetchIDs, requests[index].TraceID)
	}
	deadline := u.getMilliseconds(now.Add(triggerTimeout))
	for index, request := range requests {
		u.prefetchLocked(index)
		switch {
		case request.TraceID == model.TraceID{} || model.ValidateTriggerName(request.Name) != nil:
			u.answerTriggerLocked(requester, request.RequestID, model.OutcomeInvalid)
		case u.options.IsMuted != nil && u.options.IsMuted(request.Name):
			u.addRefusalLocked(request.Name, true)
			u.answerTriggerLocked(requester, request.RequestID, model.OutcomeMuted)
		case u.ctx.Err() != nil:
			u.answerTriggerLocked(requester, request.RequestID, model.OutcomeUnknown)
		case len(u.streams) > 0 && !u.getStreamLocked(request.TraceID).grants.admitTrigger(now, request.Name):
			u.answerTriggerLocked(requester, request.RequestID, model.OutcomeOverloaded)
		case !u.triggers.hasCapacity(request.Name):
			u.addRefusalLocked(request.Name, false)
			u.answerTriggerLocked(requester, request.RequestID, model.OutcomeOverloaded)
		default:
			t := trigger{id: cmp.Or(request.ID, model.NewTriggerID()), traceID: request.TraceID, requestID: request.RequestID, deadline: deadline}
			t.isPinned = u.buffer.PinProvisional(request.TraceID)
			u.sendTriggerLocked(u.triggers.addTrigger(t, newOrigin(requester, &request)))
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

// sendTriggerLocked starts an attempt, and sends it if the shard has a leader. A trigger that the leader will probably
// refuse is not worth a frame of its own.
func (u *Uplink) sendTriggerLocked(index uint32) {
	t, source, requestID := u.triggers.getSlot(index), u.triggers.getOrigin(index), u.triggers.startAttempt(index)
	target := findRoute(u.routes, t.traceID)
	if t.isSent = target.hasLeader(); !t.isSent {
		return
	}
	request := model.TriggerRequest{ID: t.id, TraceID: t.traceID, RequestID: requestID, Name: source.name, Service: source.service, Weight: source.weight}
	u.message = wire.AppendTriggerRequest(u.message[:0], &request)
	priority := wire.Paced
	if u.getStreamLocked(t.traceID).refusedName == source.name {
		priority = wire.Lazy
	}
	target.leader.sendTrigger(priority, u.message)
}

func (u *Uplink) handleResultLocked(result *model.TriggerResult) {
	index, found := u.triggers.findAttempt(result.RequestID)
	if !found {
		return
	}
	t := u.triggers.getSlot(index)
	if result.Outcome == model.OutcomeOverloaded && t.isSent {
		u.getStreamLocked(t.traceID).refusedName = u.triggers.getOrigin(index).name
	}
	if result.Outcome != model.OutcomeNotLeader && result.Outcome != model.OutcomeUnknown {
		u.finishTriggerLocked(index, result.Outcome)
		return
	}
	t.isSent, t.isUncertain = false, t.isUncertain || result.Outcome == model.OutcomeUnknown
	u.triggers.needsRetry = true
}

// retryTriggersLocked expires triggers, and sends those that the current leader of their shard does not have. It must
// follow each change of the routes.
func (u *Uplink) retryTriggersLocked(now time.Time) {
	table, nowMilliseconds := &u.triggers, u.getMilliseconds(now)
	for index := range table.countSlots() {
		switch t := table.getSlot(index); {
		case !t.isPending:
		case int32(nowMilliseconds-t.deadline) >= 0:
			u.finishTriggerLocked(index, model.OutcomeUnknown)
		case t.isSent && findRoute(u.routes, t.traceID) != findRoute(table.routes, t.traceID), !t.isSent && findRoute(u.routes, t.traceID).hasLeader():
			t.isUncertain = t.isUncertain || t.isSent
			u.sendTriggerLocked(index)
		}
	}
	table.routes, table.needsRetry = append(table.routes[:0], u.routes...), false
}

func (u *Uplink) finishTriggerLocked(index uint32, outcome model.Outcome) {
	t := u.triggers.getSlot(index)
	if t.isUncertain && !outcome.IsAccepted() || outcome >= model.OutcomeCount {
		outcome = model.OutcomeUnknown
	}
	if t.isPinned {
		u.buffer.ResolveProvisional(t.traceID, outcome)
	}
	u.answerTriggerLocked(u.triggers.getOrigin(index).requester, t.requestID, outcome)
	u.triggers.removeTrigger(index)
}

// answerTriggerLocked adds a result to the batch of its requester, which is sent by the next unlockAll at the latest.
func (u *Uplink) answerTriggerLocked(requester Requester, requestID uint64, outcome model.Outcome) {
	u.CountOutcome(outcome)
	index := slices.IndexFunc(u.resultBatches[:], func(batch resultBatch) bool { return batch.requester == requester || batch.requester == nil })
	if index < 0 || len(u.resultBatches[index].results) == maxResultBatchSize {
		u.sendResultsLocked()
		index = 0
	}
	batch := &u.resultBatches[index]
	batch.requester, batch.results = requester, append(batch.results, model.TriggerResult{RequestID: requestID, Outcome: outcome})
}

func (u *Uplink) sendResultsLocked() {
	for index := 0; index < len(u.resultBatches) && u.resultBatches[index].requester != nil; index++ {
		batch := &u.resultBatches[index]
		batch.requester.SendResults(batch.results)
		batch.requester, batch.results = nil, batch.results[:0]
	}
}
