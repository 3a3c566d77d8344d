package collector

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/prefetch"
	"github.com/dalmora-pay/retrace/internal/wait"
	"github.com/dalmora-pay/retrace/internal/wire"
)

const (
	tickInterval         = 10 * time.Millisecond
	fleetRefreshInterval = 100 * time.Millisecond
	// maxClockStep limits how far the engine's clock advances at once, so that timeouts exclude a pause of the process.
	maxClockStep = 250 * time.Millisecond
	// shardTimeInterval bounds the shard time that a restarted replica misses while triggers are pending.
	shardTimeInterval = time.Second
	// eventsPerClockRead is the number of events between checks of the clock.
	eventsPerClockRead = 256
)

// eventLoop is the goroutine that owns the engine.
type eventLoop struct {
	ctx      context.Context
	options  *Options
	intake   *intake
	inbox    *inbox
	engine   *traversal.Engine
	fleet    fleet
	outbox   outbox
	segments *segmentWriter
	loader   *loader

	now                          time.Duration // Time for which the leader has been running.
	clockReadAt                  time.Time
	nextTickAt, fleetRefreshedAt time.Duration
	shardTimeProposedAt          time.Duration
	timer                        *time.Timer
	wakeupAt                     time.Duration // When timer fires.
	broadcastPaidAt              time.Duration // When the budget will have covered all broadcasts so far.

	connectedHosts     []model.HostKey // Those that the engine has not been told about.
	startedCount       int             // Triggers of this term that the engine has received.
	loadingCount       int
	hasReportedBacklog bool // Admission counts a backlog, which only a later tick removes.
	pinRequestCount    int  // Not yet added to the metric.

	message []byte
	report  model.Report
	reply   model.BroadcastReply
}

func newEventLoop(ctx context.Context, options *Options, collector *Collector, goroutines *sync.WaitGroup) *eventLoop {
	loop := &eventLoop{
		ctx: ctx, options: options, intake: collector.intake, inbox: collector.inbox,
		fleet:    fleet{hub: options.Hub},
		outbox:   outbox{pinLane: wire.Paced},
		segments: newSegmentWriter(options, goroutines),
		loader: &loader{
			options: options, inbox: collector.inbox,
			wake: wait.NewSignal(), errorLog: rate.Sometimes{Interval: errorLogInterval},
		},
		clockReadAt: time.Now(), timer: time.NewTimer(tickInterval),
	}
	// Clocks with a common phase make the broadcasts of all shards coincide, so they share frames and wake-ups.
	loop.now = time.Duration(loop.clockReadAt.UnixNano()) % time.Hour
	loop.engine = traversal.NewEngine(traversal.Options{
		Shard: uint32(options.Shard), Term: options.Term,
		ShardTimeOffset: loop.clockReadAt.Sub(options.ShardEpoch) - loop.now,
	}, &loop.fleet, loop)
	return loop
}

func (l *eventLoop) run(pending []shard.PendingTrace) {
	defer l.options.Metrics.removeShard(strconv.Itoa(l.options.Shard))
	l.fleet.refresh(l.now)
	for _, trace := range pending {
		for _, trigger := range trace.Triggers {
			l.engine.AddTrigger(l.now, trace.TraceID, trace.TriggerIndex, trigger, true)
		}
		l.engine.SetTriggerTime(trace.TraceID, trace.TriggeredAt)
	}
	defer l.timer.Stop()
	var events []event
	for l.ctx.Err() == nil {
		select {
		case <-l.inbox.wake:
		case <-l.timer.C:
		}
		events = l.inbox.takeEvents(events)
		l.advanceClock()
		for i := range events {
			if i%traversal.PrefetchBatchLength == 0 {
				l.prefetchEvents(events[i:])
			}
			if l.handleEvent(&events[i]); i%eventsPerClockRead == eventsPerClockRead-1 {
				l.advanceClock()
				l.runDueTasks()
			}
		}
		l.runDueTasks()
		l.scheduleWakeup()
	}
}

// scheduleWakeup sets the timer to a multiple of its interval, so that all shards share a wake-up. An engine with no
// trace needs ticks only to start last passes. See journal/idle-cost.md.
func (l *eventLoop) scheduleWakeup() {
	interval := tickInterval
	if stats := l.engine.GetStats(); stats.ActiveTraces+stats.BroadcastBacklog == 0 && !l.hasReportedBacklog {
		interval = fleetRefreshInterval
	}
	if wakeupAt := l.now.Truncate(interval) + interval; wakeupAt != l.wakeupAt {
		l.wakeupAt = wakeupAt
		l.timer.Reset(wakeupAt - l.now)
	}
}

func (l *eventLoop) advanceClock() {
	now := time.Now()
	elapsed := now.Sub(l.clockReadAt)
	l.now, l.clockReadAt = l.now+min(elapsed, maxClockStep), now
	if elapsed > maxClockStep {
		l.engine.HandlePause(elapsed - maxClockStep)
	}
}

func (l *eventLoop) runDueTasks() {
	sinceRefresh := l.now - l.fleetRefreshedAt
	if sinceRefresh >= fleetRefreshInterval || sinceRefresh >= tickInterval && len(l.connectedHosts) > 0 {
		l.fleetRefreshedAt = l.now.Truncate(tickInterval)
		l.fleet.refresh(l.now)
		for _, key := range l.connectedHosts {
			l.engine.HandleHostConnected(l.now, key)
		}
		l.connectedHosts = nil
	}
	if l.now >= l.nextTickAt {
		schedulingDelay := l.now - l.nextTickAt
		l.nextTickAt = l.now.Truncate(tickInterval) + tickInterval
		l.engine.Tick(l.now)
		l.reportBacklog(schedulingDelay)
		l.proposeShardTime()
	}
	l.outbox.sendAll()
	l.segments.sealIfDue(l.ctx)
}

// proposeShardTime proposes an empty command if traces are waiting and the log has no recent one.
func (l *eventLoop) proposeShardTime() {
	now := time.Since(l.options.ShardEpoch)
	if l.hasReportedBacklog && now-max(l.shardTimeProposedAt, l.options.State.GetTime()) >= shardTimeInterval {
		l.shardTimeProposedAt = now
		l.options.proposeCommand(&shard.Command{})
	}
}

// prefetchEvents loads the traces of the first batch of events, and the messages of the second.
func (l *eventLoop) prefetchEvents(events []event) {
	const batchLength, reportHeaderBytes = traversal.PrefetchBatchLength, 192
	accesses := make([]traversal.Access, 0, batchLength)
	for i := range min(len(events), 2*batchLength) {
		switch message := &events[i].message; {
		case i >= batchLength:
			prefetch.LoadSlice(message.Body[:min(len(message.Body), reportHeaderBytes)])
		case message.Type == wire.TypeReport && len(message.Body) >= len(model.TraceID{}):
			accesses = append(accesses, traversal.Access{TraceID: model.TraceID(message.Body), Host: message.Session.Host.Key})
		}
	}
	l.engine.PrefetchTraces(accesses)
}

func (l *eventLoop) handleEvent(event *event) {
	if event.action != nil {
		event.action(l)
		return
	}
	var err error
	sender := event.message.Session
	if event.message.Type == wire.TypeReport {
		if err = wire.DecodeReport(event.message.Body, &l.report); err == nil {
			l.engine.HandleReport(l.now, sender.Host.Key, sender.Incarnation, &l.report)
		}
	} else if err = wire.DecodeBroadcastReply(event.message.Body, &l.reply); err == nil {
		l.engine.HandleBroadcastReply(l.now, sender.Host.Key, sender.Incarnation, &l.reply)
	}
	if err != nil {
		sender.Fail(fmt.Errorf("decode message of type %d: %w", event.message.Type, err))
	}
}

func (l *eventLoop) startTraversals(index uint64, submissions []shard.Submission) {
	l.startedCount += len(submissions)
	for i := range submissions {
		l.engine.AddTrigger(l.now, submissions[i].TraceID, index, submissions[i].Trigger, false)
	}
}

func (l *eventLoop) finishOldestSegment() {
	committed := l.segments.takeOldest()
	defer l.segments.recycle(committed)
	l.options.Metrics.storedBytes.Add(float64(committed.byteCount))
	l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
		controller.RecordStored(now, len(committed.traceIDs), committed.byteCount)
	})
	l.engine.HandleCommitted(l.now, committed.traceIDs...)
}

func (l *eventLoop) reportBacklog(schedulingDelay time.Duration) {
	l.engine.SetDataBudget(max(traversal.DataBudgetBytes-l.segments.countBytes(), 0))
	stats := l.engine.GetStats()
	backlog := admission.Backlog{
		Traces:          stats.AwaitingTraces + l.loadingCount,
		Bytes:           stats.UnfetchedBytes + l.segments.countBytes(),
		ActiveTraces:    stats.ActiveTraces,
		BroadcastDelay:  l.broadcastPaidAt - l.now,
		SchedulingDelay: schedulingDelay,
	}
	l.hasReportedBacklog = backlog.Traces+backlog.ActiveTraces > 0
	var load float64
	l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
		unstartedCount := l.intake.submittedCount - l.startedCount
		backlog.Traces += unstartedCount
		backlog.ActiveTraces += unstartedCount
		controller.SetBacklog(now, backlog)
		load, l.outbox.pinLane = controller.GetLoad(), selectLane(controller)
	})
	l.options.Metrics.recordBacklog(strconv.Itoa(l.options.Shard), load, backlog)
	l.options.Metrics.pinRequests.Add(float64(l.pinRequestCount))
	l.pinRequestCount = 0
}
