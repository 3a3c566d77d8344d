package collector

import (
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const (
	maxTriggersPerProposal = 8192
	// itemsPerUncollected is what a refused or deferred trigger adds to the node's clock, in place of its reports. Otherwise overload
	// would shorten the tick, whose fixed costs would lower the capacity further.
	itemsPerUncollected = 10
)

// waiter is the recipient of a trigger's outcome: an agent's session, a channel, or nobody.
type waiter struct {
	name                string // Of the trigger.
	session             *hub.Session
	requestID           uint64
	outcome             chan<- model.Outcome
	admittedAtUnixMicro int64
}

// sendOutcome empties the waiter, so a second call does nothing.
func (w *waiter) sendOutcome(priority wire.Priority, outcome model.Outcome) {
	if w.outcome != nil {
		w.outcome <- outcome
	} else if w.session != nil {
		var buffer [32]byte
		w.session.Send(priority, wire.AppendTriggerResult(buffer[:0], &model.TriggerResult{RequestID: w.requestID, Outcome: outcome}))
	}
	*w = waiter{}
}

// refusalBatch collects the results of consecutive requests with the same session, name and service, which share one
// decision. A refusal must cost far less than an accepted trigger, or overload would lower the goodput.
type refusalBatch struct {
	session       *hub.Session
	name, service string
	outcome       model.Outcome
	count         int
	messages      []byte
}

// matchesRequest reports whether request gets the batch's outcome. Only OutcomeInvalid depends on the trace ID.
func (b *refusalBatch) matchesRequest(session *hub.Session, request *model.TriggerRequest) bool {
	return b.session == session && b.name == request.Name && b.service == request.Service &&
		b.outcome != model.OutcomeInvalid && request.TraceID != model.TraceID{}
}

func (b *refusalBatch) addResult(session *hub.Session, request *model.TriggerRequest, outcome model.Outcome) {
	b.session, b.name, b.service, b.outcome = session, request.Name, request.Service, outcome
	b.messages = wire.AppendTriggerResult(b.messages, &model.TriggerResult{RequestID: request.RequestID, Outcome: outcome})
	b.count++
}

func (b *refusalBatch) sendResults(options *Options) {
	if b.count > 0 {
		b.session.Send(wire.Lazy, b.messages) // An overloaded node spends no write on refusals alone.
		countRefusals(options, b.name, b.outcome, b.count)
		*b = refusalBatch{messages: b.messages[:0]}
	}
}

// countRefusals ignores an outcome that is not an admission decision.
func countRefusals(options *Options, name string, outcome model.Outcome, count int) {
	if slices.Contains(countedOutcomes, outcome) {
		options.Metrics.countTriggers(name, outcome, count)
	}
	if outcome == model.OutcomeOverloaded {
		options.Clock.AddItems(count * itemsPerUncollected)
	}
}

// decodeTriggerRequests decodes each trigger request among messages into request, and yields its session.
func decodeTriggerRequests(messages []hub.Message, request *model.TriggerRequest) iter.Seq[*hub.Session] {
	return func(yield func(*hub.Session) bool) {
		for _, message := range messages {
			if message.Type != wire.TypeTriggerRequest {
				continue
			}
			if err := wire.DecodeTriggerRequest(message.Body, request); err != nil {
				message.Session.Fail(fmt.Errorf("decode trigger request: %w", err))
			} else if !yield(message.Session) {
				return
			}
		}
	}
}

// triggerBatch is one log entry. waiters is parallel to submissions.
type triggerBatch struct {
	submissions []shard.Submission
	waiters     []waiter
	creditCount int // Of the submissions that have credit.
}

// intake admits triggers and proposes them in batches. A refusal does not wait for the event loop.
type intake struct {
	options *Options
	inbox   *inbox

	mutex      sync.Mutex
	controller *admission.Controller
	closed     bool
	// batches holds the uncommitted batches in order. The first proposedCount of them are proposed.
	batches       []*triggerBatch
	proposedCount int
	// unstarted counts the submissions that the engine has not been passed, and unstartedCredits those of them that have credit.
	unstartedCount, unstartedCredits int
	request                          model.TriggerRequest
	refusals                         refusalBatch
}

func newIntake(options *Options, inbox *inbox) *intake {
	backlog := admission.Backlog{
		LeaderCount: int(options.LeaderCount.Load()) + 1, ProcessorCount: budget.GetProcessorCount(), MaxDeferral: time.Duration(options.GetSettings().MaxDeferral),
	}
	controller := admission.NewController(options.Throughput.GetTime(time.Now()), options.Throughput, backlog)
	return &intake{options: options, inbox: inbox, controller: controller}
}

// submitRequests handles the trigger requests among messages.
func (in *intake) submitRequests(messages []hub.Message) {
	now := time.Now()
	in.mutex.Lock()
	defer in.mutex.Unlock()
	for session := range decodeTriggerRequests(messages, &in.request) {
		if in.refusals.matchesRequest(session, &in.request) {
			in.refusals.addResult(session, &in.request, in.refusals.outcome)
			continue
		}
		in.sendRefusalsLocked()
		next := candidate{
			request: in.request, trigger: model.Trigger{Name: in.request.Name, Host: session.Host.Name},
			recipient: waiter{session: session, requestID: in.request.RequestID}, originPressure: session.Host.GetStatus().PinPressure,
		}
		if outcome, isRefused := in.considerLocked(now, &next); isRefused {
			in.refusals.addResult(session, &in.request, outcome)
		}
	}
	in.sendRefusalsLocked()
}

// sendRefusalsLocked ends the refusalBatch. The controller has counted only its first request.
func (in *intake) sendRefusalsLocked() {
	if batch := &in.refusals; batch.count > 1 && batch.outcome == model.OutcomeOverloaded {
		in.controller.RecordRepeatedRefusals(batch.name, batch.count-1)
	}
	in.refusals.sendResults(in.options)
}

// submit handles a trigger that the coordinator named receiver got over HTTP.
func (in *intake) submit(request *model.TriggerRequest, receiver string) <-chan model.Outcome {
	result := make(chan model.Outcome, 1)
	in.submitCandidate(candidate{
		request: *request, trigger: model.Trigger{Name: request.Name, Host: receiver, FromCoordinator: true}, recipient: waiter{outcome: result},
	})
	return result
}

// submitNameless submits a trigger that is exempt from admission.
func (in *intake) submitNameless(id model.TraceID, deferral shard.Deferral) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if !in.closed {
		in.appendLocked(shard.Submission{TraceID: id, Trigger: model.Trigger{AcceptedAtUnixMicro: time.Now().UnixMicro()}, Deferral: deferral}, waiter{})
	}
}

// admitLocked returns OutcomeAccepted if the request is to be collected, OutcomeAcceptedUnstored if it is to be deferred, and otherwise
// the answer.
func (in *intake) admitLocked(now time.Time, request *model.TriggerRequest, originPressure float64) model.Outcome {
	switch {
	case in.closed:
		return model.OutcomeNotLeader
	case request.TraceID == model.TraceID{} || model.ValidateTriggerName(request.Name) != nil || in.options.Store.IsDeleted(request.TraceID):
		return model.OutcomeInvalid
	}
	return in.options.Limiter.Admit(now, request.Name, func() model.Outcome { return in.checkCapacityLocked(now, request, originPressure) })
}

func (in *intake) checkCapacityLocked(now time.Time, request *model.TriggerRequest, originPressure float64) model.Outcome {
	if !in.options.Store.HasCapacity() {
		if in.options.Store.CheckBackend() != nil {
			return model.OutcomeUnknown
		}
		return model.OutcomeStorageFull
	}
	switch in.controller.Admit(in.options.Throughput.GetTime(now), request.Name, request.Service, originPressure) {
	case admission.DecisionCollect:
		return model.OutcomeAccepted
	case admission.DecisionDefer:
		return model.OutcomeAcceptedUnstored
	case admission.DecisionRefuse:
	}
	in.options.Metrics.refusalCauses.WithLabelValues(in.controller.GetRefusalCause()).Inc()
	return model.OutcomeOverloaded
}

func (in *intake) appendLocked(added shard.Submission, recipient waiter) {
	if len(in.batches) == in.proposedCount || len(in.batches[len(in.batches)-1].waiters) == maxTriggersPerProposal {
		in.batches = append(in.batches, &triggerBatch{})
		in.options.proposer.wake.Notify()
	}
	batch := in.batches[len(in.batches)-1]
	recipient.name, recipient.admittedAtUnixMicro = added.Trigger.Name, added.Trigger.AcceptedAtUnixMicro
	batch.submissions, batch.waiters = append(batch.submissions, added), append(batch.waiters, recipient)
	if in.unstartedCount++; added.Deferral == shard.NotDeferred && recipient.name != "" {
		batch.creditCount++
		in.unstartedCredits++
	}
}

// queueBatches closes the open batches and passes them to the proposer.
func (in *intake) queueBatches() {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	for _, batch := range in.batches[in.proposedCount:] {
		in.options.proposer.queueCommand(&shard.Command{Submissions: batch.submissions}, func(index uint64) {
			in.inbox.addApplied(func(loop *eventLoop) { loop.addTriggers(index, batch) })
		})
	}
	in.proposedCount = len(in.batches)
}

// removeBatch leaves the answers to a committed batch to the caller, unless close has sent them.
func (in *intake) removeBatch(batch *triggerBatch) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if !in.closed {
		in.batches = slices.DeleteFunc(in.batches, func(other *triggerBatch) bool { return other == batch })
		in.proposedCount--
		in.unstartedCount, in.unstartedCredits = in.unstartedCount-len(batch.submissions), in.unstartedCredits-batch.creditCount
	}
}

func (b *triggerBatch) sendOutcome(priority wire.Priority, outcome model.Outcome) {
	for index := range b.waiters {
		b.waiters[index].sendOutcome(priority, outcome)
	}
}

// updateAdmission runs update with the mutex held.
func (in *intake) updateAdmission(update func(controller *admission.Controller, now time.Duration)) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	update(in.controller, in.options.Throughput.GetTime(time.Now()))
}

// close answers every waiter. A proposed batch may still commit under the next leader.
func (in *intake) close() {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.closed = true
	for i, batch := range in.batches {
		if i < in.proposedCount {
			batch.sendOutcome(wire.Paced, model.OutcomeUnknown)
		} else {
			batch.sendOutcome(wire.Paced, model.OutcomeNotLeader)
		}
	}
	in.batches, in.proposedCount = nil, 0
}
