package collector

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const (
	tickInterval     = 5 * time.Millisecond
	idleTickInterval = 100 * time.Millisecond
	// maxBusyInterval bounds the wait of a gateway's ack in the inbox. It arrives at any phase of a long tick.
	maxBusyInterval = 20 * time.Millisecond
	// A longer step of the clock is a pause of the process.
	maxClockStep = 250 * time.Millisecond
	// eventsPerClockRead is the number of events between checks of the clock.
	eventsPerClockRead = 256
)

// eventLoop is the goroutine that owns the engine.
type eventLoop struct {
	ctx      context.Context
	options  *Options
	intake   *intake
	inbox    *inbox
	tracker  *feed.Tracker
	engine   *collect.Engine
	fleet    *fleet
	outbox   outbox
	segments *segmentWriter
	settings *settings.Settings

	manifestLoader, dataLoader *loader

	now          time.Duration // Shard time.
	handledUntil time.Duration // Every event that entered the inbox before this time has been handled.
	nextTickAt   time.Duration
	timer        *time.Timer
	wakeupAt     time.Duration // When timer fires.

	unsettledCount                 *atomic.Int64
	load                           float64
	storedBytes                    int64 // Not yet passed to admission.
	skippedPinCount                int
	hasReportedBacklog             bool // Admission counts a backlog, which only a later tick removes.
	pinRequestCount, deferredCount int  // Not yet added to their metrics.

	unaccepted []*triggerBatch // Committed, in order.
	accepted   acceptanceRun

	gatewayAck model.GatewayAck
	ack        model.FeedAck
}

func newEventLoop(ctx context.Context, options *Options, collector *Collector, pending []shard.PendingTrace, goroutines *sync.WaitGroup) *eventLoop {
	loop := &eventLoop{
		ctx: ctx, options: options, intake: collector.intake, inbox: collector.inbox, unsettledCount: &collector.unsettledCount,
		segments:       newSegmentWriter(options, collector.inbox, goroutines),
		manifestLoader: newLoader(options, collector.inbox, false), dataLoader: newLoader(options, collector.inbox, true),
		now: options.clock.getTime(), timer: time.NewTimer(0),
	}
	var oldestPendingPosition uint64
	if len(pending) > 0 {
		oldestPendingPosition = pending[0].TriggerIndex
	}
	loop.fleet = newFleet(loop.now, options.Hub, feed.Options{
		Shard: uint32(options.Shard), Term: options.Term, Log: options.State.GetFeed(), Record: options.State.GetFleetRecord(),
		Coverage: options.State.GetCoverage(), OldestPendingPosition: oldestPendingPosition,
		ShardCount: options.ShardCount, CommittedAt: options.State.GetTime(), ReplayBytesPerSecond: options.ReplayBytesPerSecond,
	}, loop)
	loop.tracker = loop.fleet.tracker
	loop.tracker.Phase = time.Duration(time.Now().UnixNano())%time.Hour - loop.now
	loop.engine = collect.NewEngine(loop.now, collect.Options{MaxTraceBytes: model.MaxTraceBytes, GetWallTime: time.Now}, loop.tracker, loop)
	loop.applySettings()
	return loop
}

func (l *eventLoop) run(pending []shard.PendingTrace) {
	defer l.options.Metrics.removeShard(strconv.Itoa(l.options.Shard))
	l.options.LeaderCount.Add(1)
	defer l.options.LeaderCount.Add(-1)
	l.handledUntil = l.now
	for index := range pending {
		l.engine.ResumeTrace(&pending[index])
	}
	defer l.timer.Stop()
	defer l.abandonTriggers()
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
			if i%collect.PrefetchCount == 0 {
				l.prefetchReports(events[i:min(i+collect.PrefetchCount, len(events))])
			}
			isAction := events[i].action != nil // An action can involve thousands of traces.
			if l.handleEvent(&events[i]); i%eventsPerClockRead == eventsPerClockRead-1 {
				l.advanceClock()
				l.runDueTasks()
				l.advanceClock()
			} else if isAction {
				l.advanceClock()
			}
		}
		l.handledUntil = takenAt
		if len(events) > 0 && l.tracker.Tick == 0 { // A quiet shard acts on an answer at once.
			l.nextTickAt = l.now
		}
		l.runDueTasks()
		l.scheduleWakeup()
	}
}

// scheduleWakeup sets the timer to the node's next tick, or to a multiple of its interval, so that all shards share a wake-up.
// An engine with no trace needs ticks only for the feed. See journal/idle-cost.md.
func (l *eventLoop) scheduleWakeup() {
	delay := l.options.Clock.GetDelay(time.Now())
	switch {
	case delay > 0:
		delay = min(delay, l.getNextMultiple(maxBusyInterval)-l.now)
	case l.engine.HasWork() || l.hasReportedBacklog || len(l.unaccepted) > 0:
		delay = l.getNextMultiple(tickInterval) - l.now
	default:
		delay = l.getNextMultiple(idleTickInterval) - l.now
	}
	if l.now+delay != l.wakeupAt {
		l.wakeupAt = l.now + delay
		l.timer.Reset(delay)
	}
}

func (l *eventLoop) getNextMultiple(interval time.Duration) time.Duration {
	return (l.now + l.tracker.Phase).Truncate(interval) + interval - l.tracker.Phase
}

func (l *eventLoop) advanceClock() {
	previous := l.now
	if l.now = l.options.clock.getTime(); l.now-previous > maxClockStep {
		l.engine.HandlePause(l.now - previous)
		l.handledUntil += l.now - previous
	}
}

// handleApplied runs the actions of the applied commands. It sends the keys of one before it starts the next.
func (l *eventLoop) handleApplied() {
	for _, action := range l.inbox.takeApplied() {
		action(l)
		l.advanceClock()
		if l.tracker.Tick == 0 {
			l.nextTickAt = l.now
		}
		l.tracker.SendDueSections(l.now, l.engine.HasWork())
	}
}

func (l *eventLoop) runDueTasks() {
	l.handleApplied()
	if l.now >= l.nextTickAt {
		l.nextTickAt = l.getNextMultiple(tickInterval)
		l.options.Clock.SetExportWait(l.tracker.GetExportWait())
		l.tracker.Tick = l.options.Clock.GetTick()
		l.fleet.refreshIfDue(l.now)
		l.applySettings()
		if l.engine.Tick(l.now, l.now-l.handledUntil) {
			l.nextTickAt = l.now
			l.inbox.wake.Notify()
		}
		l.removeAnswered()
		l.observeFeed()
		l.reportBacklog()
		if record := l.tracker.TakeRecord(l.now); record != nil {
			l.options.proposer.queueCommand(&shard.Command{FleetRecord: record}, nil)
		}
	}
	l.tracker.SendDueSections(l.now, l.engine.HasWork())
	l.outbox.sendAll()
	if l.segments.hasCapacity() && l.engine.IsCommitDue(l.now) && l.segments.takeTurn() {
		l.segments.submitSegment(l.ctx, l.engine.TakeCommit(l.now))
	}
}

func (l *eventLoop) applySettings() {
	if current := l.options.GetSettings(); current != l.settings {
		l.settings = current
		l.engine.SetSettings(current)
	}
}

func (l *eventLoop) addTriggers(index uint64, batch *triggerBatch) {
	l.intake.removeBatch(batch)
	l.options.Metrics.stages.observe(stageTriggerCommit, time.Since(time.UnixMicro(batch.submissions[0].Trigger.AcceptedAtUnixMicro)))
	for i := range batch.submissions {
		switch added := &batch.submissions[i]; added.Deferral {
		case shard.NotDeferred:
			l.engine.AddTrigger(l.now, added.TraceID, index, added.Trigger, &batch.waiters[i])
		case shard.Deferred:
			l.engine.AddDeferredTrigger(l.now, added.TraceID, index, added.Trigger, &batch.waiters[i])
			l.deferredCount++
		case shard.Granted:
			l.engine.AddGrant(l.now, added.TraceID, index, added.Trigger.AcceptedAtUnixMicro)
		}
	}
	batch.submissions, l.unaccepted = nil, append(l.unaccepted, batch)
}

func (l *eventLoop) finishSegment(committed *openSegment) {
	l.segments.removeCommitted(committed)
	defer l.segments.recycle(committed)
	l.options.Metrics.storedBytes.Add(float64(committed.byteCount))
	l.storedBytes += committed.byteCount
	for ids := range slices.Chunk(committed.traceIDs, collect.PrefetchCount) {
		l.engine.PrefetchTraces(ids)
		l.engine.HandleCommitted(l.now, ids...)
	}
}
