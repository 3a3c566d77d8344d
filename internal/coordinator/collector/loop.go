package collector

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	tickInterval     = 10 * time.Millisecond
	idleTickInterval = 100 * time.Millisecond
	// A longer step of the clock is a pause of the process.
	maxClockStep = 250 * time.Millisecond
	// maxClockError is how far the shard time may be behind a host's lower bound of it.
	maxClockError = 10 * time.Millisecond
	// shardTimeInterval bounds the shard time that a restarted replica misses while triggers are pending.
	shardTimeInterval = time.Second
	// eventsPerClockRead is the number of events between checks of the clock.
	eventsPerClockRead = 256
	// The shards that a node leads share nodeDataBudgetBytes for span data in traversals and unwritten segments.
	nodeDataBudgetBytes = 2 * traversal.DataBudgetBytes
	minDataBudgetBytes  = 32 << 20
)

// eventLoop is the goroutine that owns the engine.
type eventLoop struct {
	ctx      context.Context
	options  *Options
	intake   *intake
	inbox    *inbox
	tracker  *feed.Tracker
	engine   *traversal.Engine
	fleet    fleet
	outbox   outbox
	segments *segmentWriter
	settings *settings.Settings

	manifestLoader, dataLoader *loader
	rechecker                  *rechecker
	recheckVersion             int

	now                             time.Duration // Shard time.
	handledUntil                    time.Duration // Every event that entered the inbox before this time has been handled.
	nextTickAt, shardTimeProposedAt time.Duration
	timer                           *time.Timer
	wakeupAt                        time.Duration // When timer fires.

	startedCount       int // Triggers of this term that the engine has received.
	load               float64
	hasReportedBacklog bool // Admission counts a backlog, which only a later tick removes.
	pinRequestCount    int  // Not yet added to the metric.

	message []byte
	report  model.Report
	ack     model.FeedAck
}

func newEventLoop(ctx context.Context, options *Options, collector *Collector, goroutines *sync.WaitGroup) *eventLoop {
	loop := &eventLoop{
		ctx: ctx, options: options, intake: collector.intake, inbox: collector.inbox,
		segments:       newSegmentWriter(options, collector.inbox, goroutines),
		manifestLoader: newLoader(options, collector.inbox, false), dataLoader: newLoader(options, collector.inbox, true),
		rechecker: &rechecker{options: options, inbox: collector.inbox, wake: wait.NewSignal()},
		now:       options.clock.getTime(), timer: time.NewTimer(0),
	}
	loop.tracker = feed.NewTracker(uint32(options.Shard), options.Term, options.State.GetFeed(), options.ReplayBytesPerSecond, loop)
	loop.tracker.Phase = time.Duration(time.Now().UnixNano())%time.Hour - loop.now
	loop.fleet = fleet{hub: options.Hub, tracker: loop.tracker}
	loop.engine = traversal.NewEngine(loop.now, traversal.Options{MaxTraceBytes: model.MaxTraceBytes, GetWallTime: time.Now}, loop.tracker, loop)
	loop.applySettings()
	return loop
}

func (l *eventLoop) run(pending []shard.PendingTrace) {
	defer l.options.Metrics.removeShard(strconv.Itoa(l.options.Shard))
	l.options.LeaderCount.Add(1)
	defer l.options.LeaderCount.Add(-1)
	l.fleet.copyHosts(l.now)
	l.handledUntil = l.now
	for _, trace := range pending {
		l.engine.ResumeTrace(trace.TraceID, trace.TriggerIndex, trace.Triggers, trace.TriggeredAt)
	}
	defer l.timer.Stop()
	var events []event
	for l.ctx.Err() == nil {
		select {
		case <-l.inbox.wake:
		case <-l.timer.C:
		}
		l.advanceClock()
		takenAt := l.now
		events = l.inbox.takeEvents(events)
		for i := range events {
			if i%traversal.PrefetchBatchLength == 0 {
				l.prefetchEvents(events[i:])
			}
			if l.handleEvent(&events[i]); i%eventsPerClockRead == eventsPerClockRead-1 {
				l.advanceClock()
				l.runDueTasks()
			}
		}
		l.handledUntil = takenAt
		l.runDueTasks()
		l.scheduleWakeup()
	}
}

// scheduleWakeup sets the timer to a multiple of its interval, so that all shards share a wake-up. An engine with no
// trace needs ticks only for the feed. See journal/idle-cost.md.
func (l *eventLoop) scheduleWakeup() {
	interval := tickInterval
	if !l.hasTraces() && !l.hasReportedBacklog {
		interval = idleTickInterval
	}
	if wakeupAt := l.getNextMultiple(interval); wakeupAt != l.wakeupAt {
		l.wakeupAt = wakeupAt
		l.timer.Reset(wakeupAt - l.now)
	}
}

func (l *eventLoop) getNextMultiple(interval time.Duration) time.Duration {
	return (l.now + l.tracker.Phase).Truncate(interval) + interval - l.tracker.Phase
}

func (l *eventLoop) hasTraces() bool {
	stats := l.engine.GetStats()
	return stats.ActiveTraces+stats.ParkedTraces+stats.QueuedTraces > 0
}

func (l *eventLoop) advanceClock() {
	previous := l.now
	if l.now = l.options.clock.getTime(); l.now-previous > maxClockStep {
		l.engine.HandlePause(l.now, l.now-previous)
		l.handledUntil += l.now - previous
	}
}

func (l *eventLoop) runDueTasks() {
	if l.now >= l.nextTickAt {
		schedulingDelay := l.now - l.nextTickAt
		l.nextTickAt = l.getNextMultiple(tickInterval)
		l.fleet.refreshIfDue(l.now)
		l.applySettings()
		l.engine.Tick(l.now, l.now-l.handledUntil)
		l.reportBacklog(schedulingDelay)
		l.proposeShardTime()
		if l.recheckVersion != l.engine.GetRecheckVersion() {
			l.recheckVersion = l.engine.GetRecheckVersion()
			l.rechecker.wake.Notify()
		}
	}
	l.tracker.SendDueBatch(l.now, l.hasTraces())
	l.outbox.sendAll()
	l.segments.submitIfDue(l.ctx)
}

func (l *eventLoop) applySettings() {
	if current := l.options.GetSettings(); current != l.settings {
		l.settings = current
		l.engine.SetSettings(current)
	}
}

// proposeShardTime proposes an empty command if traces are waiting and the log has no recent one.
func (l *eventLoop) proposeShardTime() {
	if l.hasReportedBacklog && l.now-max(l.shardTimeProposedAt, l.options.State.GetTime()) >= shardTimeInterval {
		l.shardTimeProposedAt = l.now
		l.options.proposer.queueCommand(&shard.Command{}, nil)
	}
}

// prefetchEvents loads the traces of the first batch of events, and the messages of the second.
func (l *eventLoop) prefetchEvents(events []event) {
	const batchLength, reportHeaderBytes = traversal.PrefetchBatchLength, 192
	ids := make([]model.TraceID, 0, batchLength)
	for i := range min(len(events), 2*batchLength) {
		switch message := &events[i].message; {
		case i >= batchLength:
			prefetch.LoadSlice(message.Body[:min(len(message.Body), reportHeaderBytes)])
		case message.Type == wire.TypeReport && len(message.Body) >= len(model.TraceID{}):
			ids = append(ids, model.TraceID(message.Body))
		}
	}
	l.engine.PrefetchTraces(ids)
}

func (l *eventLoop) handleEvent(event *event) {
	if event.action != nil {
		event.action(l)
		return
	}
	var err error
	sender := event.message.Session
	switch host := l.fleet.findSender(l.now, sender.Host); {
	case host == nil:
	case event.message.Type == wire.TypeReport:
		if err = wire.DecodeReport(event.message.Body, &l.report); err == nil {
			l.engine.HandleReport(l.now, host.view, sender.Incarnation, &l.report)
		}
	default:
		if err = wire.DecodeFeedAck(event.message.Body, &l.ack); err == nil && l.ack.Term == l.options.Term {
			l.handleAck(host.view, sender.Incarnation)
		}
	}
	if err != nil {
		sender.Fail(fmt.Errorf("decode message of type %d: %w", event.message.Type, err))
	}
}

func (l *eventLoop) handleAck(host *feed.Host, incarnation uint64) {
	if l.ack.ShardTime > l.now { // The clock was read before this batch of events.
		if missed := l.ack.ShardTime - l.options.clock.getTime(); missed > maxClockError {
			l.options.clock.addTime(missed)
			l.tracker.Phase -= missed
			l.advanceClock()
			l.fleet.version = 0 // The hosts' departure times were converted with the earlier clock.
			l.fleet.copyHosts(l.now)
		}
		l.advanceClock()
	}
	for _, refusal := range l.ack.Refusals {
		l.options.Metrics.countTriggers(refusal.Name, model.OutcomeOverloaded, int(refusal.Count))
		l.intake.updateAdmission(func(controller *admission.Controller, _ time.Duration) {
			controller.RecordHostRefusals(refusal.Name, int(refusal.Count))
		})
	}
	l.engine.HandleAck(l.now, host, incarnation, &l.ack)
}

func (l *eventLoop) startTraversals(index uint64, submissions []shard.Submission) {
	l.startedCount += len(submissions)
	for i := range submissions {
		l.engine.AddTrigger(l.now, submissions[i].TraceID, index, submissions[i].Trigger)
	}
}

func (l *eventLoop) finishSegment(committed *openSegment) {
	l.segments.removeCommitted(committed)
	defer l.segments.recycle(committed)
	l.options.Metrics.storedBytes.Add(float64(committed.byteCount))
	l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
		controller.RecordStored(now, committed.dataCount, committed.byteCount)
	})
	l.engine.HandleCommitted(l.now, committed.traceIDs...)
}

func (l *eventLoop) reportBacklog(schedulingDelay time.Duration) {
	budget := min(max(nodeDataBudgetBytes/l.options.LeaderCount.Load(), minDataBudgetBytes), traversal.DataBudgetBytes)
	l.engine.SetDataBudget(max(budget-l.segments.countBytes(), 0))
	stats := l.engine.GetStats()
	l.tracker.LeaderCount = int(l.options.LeaderCount.Load())
	backlog := admission.Backlog{
		Traces:          stats.AwaitingTraces,
		Bytes:           stats.UnfetchedBytes + l.segments.countBytes(),
		ActiveTraces:    stats.ActiveTraces,
		InboxDelay:      l.now - l.handledUntil,
		ParkedTraces:    stats.ParkedTraces,
		MemoryLoad:      l.options.GetMemoryLoad(),
		SchedulingDelay: schedulingDelay,
		LeaderCount:     l.tracker.LeaderCount,
	}
	l.hasReportedBacklog = backlog.Traces+backlog.ActiveTraces+backlog.ParkedTraces > 0
	l.intake.updateAdmission(func(controller *admission.Controller, now time.Duration) {
		unstartedCount := l.intake.submittedCount - l.startedCount
		backlog.Traces += unstartedCount
		backlog.ActiveTraces += unstartedCount
		controller.SetBacklog(now, backlog)
		l.load = controller.GetLoad()
		l.tracker.SetGrants(controller.GetGrants())
	})
	l.options.Metrics.recordBacklog(strconv.Itoa(l.options.Shard), l.load, backlog)
	l.options.Metrics.pinRequests.Add(float64(l.pinRequestCount))
	l.pinRequestCount = 0
}
