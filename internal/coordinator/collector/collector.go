// Package collector runs one shard for one term of leadership. It connects the pure engine of package collect to agents, the
// Raft log and the store.
//
// One goroutine owns the engine and consumes an inbox. Applied log entries enter the inbox in log order, so the
// engine sees a trigger that committed before a revision, or before a linearizable read, ahead of that event. Pins
// are released only after the engine has seen the revision's commit. The inbox has no fixed size: admission bounds
// the active traces, and credit bounds the data that hosts send for them.
//
// Nothing here is replicated. When the term ends, the next leader continues from the pending traces and the coverage log.
package collector

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	retryInterval    = 50 * time.Millisecond
	errorLogInterval = 5 * time.Second
)

// Options holds the dependencies of a Collector.
type Options struct {
	Shard, ShardCount int
	Term              uint64
	Group             *raftgroup.Group
	State             *shard.State
	Store             *store.Shard
	Hub               *hub.Hub
	Clock             *pacing.Clock
	// ShardEpoch is the local time from which shard time counts in this term.
	ShardEpoch           time.Time
	Throughput           admission.Throughput
	Limiter              *admission.Limiter
	GetSettings          func() *settings.Settings
	ReplayBytesPerSecond int64
	// GetMemoryLoad returns admission.Backlog.MemoryLoad.
	GetMemoryLoad func() float64
	// MemoryLimitBytes is the value of --memory-limit, or zero for no limit.
	MemoryLimitBytes int64
	// LeaderCount counts the node's running collectors, which share its budget for span data.
	LeaderCount *atomic.Int64
	Metrics     *Metrics
	Logger      *slog.Logger

	clock    *shardClock
	proposer *proposer
}

// Collector is the leader of a shard. Its methods are thread-safe, and only HandleMessages may block.
type Collector struct {
	cancel   context.CancelFunc
	proposer *proposer
	intake   *intake
	inbox    *inbox
	stopped  <-chan struct{}

	unsettledCount atomic.Int64
}

// Start resumes every pending trigger. The caller must not apply a log entry during the call. publish must make the hub's
// events reach the Collector. The Collector's goroutines are added to goroutines, and end after Stop.
func Start(options Options, publish func(*Collector), goroutines *sync.WaitGroup) {
	ctx, cancel := context.WithCancel(context.Background())
	options.clock = &shardClock{epoch: options.ShardEpoch}
	options.proposer = newProposer(&options)
	collector := &Collector{cancel: cancel, stopped: ctx.Done(), proposer: options.proposer, inbox: &inbox{clock: options.Clock, wake: wait.NewSignal()}}
	pending := options.State.ListPending()
	collector.intake = newIntake(&options, collector.inbox)
	publish(collector)
	loop := newEventLoop(ctx, &options, collector, pending, goroutines)
	options.proposer.prependRecord(loop.tracker.TakeRecord(loop.now))
	goroutines.Go(func() { loop.run(pending) })
	goroutines.Go(func() { loop.manifestLoader.run(ctx) })
	goroutines.Go(func() { loop.dataLoader.run(ctx) })
	goroutines.Go(func() { options.proposer.run(ctx, collector.intake.queueBatches) })
}

// Stop answers the triggers that wait, and ends the goroutines.
func (c *Collector) Stop() {
	c.cancel()
	c.intake.close()
}

// HandleMessages handles agents' trigger requests, reports and feed acks. It waits for the event loop only if that is far
// behind with messages that have no span data.
func (c *Collector) HandleMessages(messages []hub.Message) {
	if c.inbox.addMessages(messages, c.intake.options.GetMemoryLoad) < len(messages) {
		c.intake.submitRequests(messages)
	}
	if slices.ContainsFunc(messages, func(message hub.Message) bool { return message.Type == wire.TypeReport }) {
		c.inbox.waitForCapacity(c.stopped)
	}
}

// SubmitTrigger handles a trigger that the coordinator named receiver got from a client.
func (c *Collector) SubmitTrigger(request *model.TriggerRequest, receiver string) <-chan model.Outcome {
	return c.intake.submit(request, receiver)
}

// HandleHello applies a host's announcement before its later messages, which may depend on its roles.
func (c *Collector) HandleHello(host *hub.Host) {
	c.inbox.addAction(func(loop *eventLoop) { loop.fleet.updateHost(loop.now, host) })
}

// HandleSession implements hub.Handler.
func (c *Collector) HandleSession(session *hub.Session, isOpen bool) {
	c.inbox.addAction(func(loop *eventLoop) {
		if isOpen {
			loop.fleet.setSession(loop.now, loop.fleet.updateHost(loop.now, session.Host), session)
		} else if host := loop.fleet.byKey[session.Host.Key]; host != nil && host.session == session {
			loop.fleet.setSession(loop.now, host, nil)
		}
	})
}

// HandleApplied is called in log order for each command of this term, after State has applied it.
func (c *Collector) HandleApplied(index uint64, command *shard.Command) {
	c.proposer.handleApplied(index, command.Sequence)
}

// GetLoad returns the admission load.
func (c *Collector) GetLoad() (load float64) {
	c.intake.updateAdmission(func(controller *admission.Controller, _ time.Duration) { load = controller.GetLoad() })
	return load
}

// GetDrainTime returns the expected time for the deferred traces.
func (c *Collector) GetDrainTime() (drainTime time.Duration) {
	c.intake.updateAdmission(func(controller *admission.Controller, _ time.Duration) { drainTime = controller.GetDrainTime() })
	return drainTime
}

// PromoteTraces moves those of ids that are deferred to the front of the backlog.
func (c *Collector) PromoteTraces(ids []model.TraceID) {
	c.inbox.addAction(func(loop *eventLoop) {
		for _, id := range ids {
			loop.engine.PromoteTrace(id)
		}
	})
}

// CountUnsettled returns the count of traces that are no longer pending, and await their first status.
func (c *Collector) CountUnsettled() int { return int(c.unsettledCount.Load()) }

// RedirectTriggers answers the trigger requests among messages on a node that does not lead their shard.
func RedirectTriggers(messages []hub.Message) {
	var request model.TriggerRequest
	for session := range decodeTriggerRequests(messages, &request) {
		recipient := waiter{session: session, requestID: request.RequestID}
		recipient.sendOutcome(wire.Paced, model.OutcomeNotLeader)
	}
}
