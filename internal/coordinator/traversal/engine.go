// Package traversal collects triggered traces: it follows breadcrumbs from host to host, broadcasts when they cannot
// prove the host set, fetches spans within a memory budget, and decides when a trace is finished.
//
// An Engine serves one shard for one Raft term. It is a deterministic state machine: it performs no I/O, starts no
// goroutine and is not thread-safe. The parameter now is the leader's running time and never decreases.
//
// Invariants:
//   - A release covers only data that a committed revision holds, or that the size cap excludes.
//   - At most one revision and one load of a trace are in flight.
//   - A trace finishes only on host state that was read after its latest trigger. The exception is a silent host whose
//     part was already received in full.
//   - Only a trace that breadcrumbs closed with no loss is stored without loading its earlier revisions.
//   - Handling a report costs time proportional to the report. Work proportional to a whole trace (review.go) runs on
//     a timer, at the end of a pass, or when no host and no call is outstanding.
package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/block"
	"github.com/dalmora-pay/retrace/internal/coordinator/broadcast"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// DataBudgetBytes bounds the span data that one leader holds in traversals and unwritten segments.
	DataBudgetBytes = 256 << 20
	maxPooledTraces = 1 << 14
	// The pool loses an eighth of its traces in each poolDecayInterval, so that the heap shrinks after a storm.
	poolDecayInterval = time.Second
)

// Engine runs the traversals of one shard leader.
type Engine struct {
	options Options
	fleet   Fleet
	effects Effects

	now        time.Duration
	startedAt  time.Duration // The first value of now.
	isStarted  bool
	pausedTime time.Duration

	traces        traceTable
	pool          []*trace
	poolDecayedAt time.Duration
	peers         map[model.HostKey]*peer
	loads         map[model.TraceID]*load
	timers        timerWheel
	fetcher       fetcher
	broadcasts    *broadcast.Tracker
	lastPasses    lastPassQueue
	stats         Stats

	connectionCount     uint32        // The sum over all peers.
	shortestSpanHistory time.Duration // Among the responsive hosts, at the latest pass.

	// Reused, so that the arguments of effects are not allocated.
	request  model.PinRequest
	release  model.Release
	manifest manifest.Manifest
	revision model.Revision
	decoder  block.Decoder
}

// NewEngine returns an engine with no trace. The caller adds every pending trigger before it passes any report.
func NewEngine(options Options, fleet Fleet, effects Effects) *Engine {
	options.applyDefaults()
	return &Engine{
		options: options, fleet: fleet, effects: effects,
		traces:     newTraceTable(),
		peers:      make(map[model.HostKey]*peer),
		loads:      make(map[model.TraceID]*load),
		fetcher:    fetcher{budget: DataBudgetBytes},
		broadcasts: broadcast.NewTracker(options.Shard, options.Term),
	}
}

// AddTrigger starts the traversal for a committed trigger, or joins the one in progress. triggerIndex is its Raft
// index. resumed says that the trigger was pending at the election, so an earlier leader may have stored a revision.
func (e *Engine) AddTrigger(now time.Duration, id model.TraceID, triggerIndex uint64, trigger model.Trigger, resumed bool) {
	e.setTime(now)
	t := e.traces.findTrace(id)
	if t == nil {
		t = e.createTrace(id, triggerIndex, trigger)
	} else if triggerIndex > t.triggerIndex {
		t.triggerIndex, t.needsRefresh = triggerIndex, true
	}
	t.triggers = model.MergeTrigger(t.triggers, trigger)
	t.triggeredAt, t.settlesAt, t.isSettled, t.isResumed = now, now+e.options.SettleWindow, false, resumed
	if trigger.Name != "" {
		t.waitStart = now
	}
	e.invalidatePasses(t)
	if resumed || trigger.Name == "" {
		e.loadRevisions(t)
	}
	e.addOrigin(t, trigger)
	e.advanceTrace(t)
}

// SetTriggerTime passes the shard time of a resumed trace's latest trigger. Options.SettleWindow and
// Options.TraceTimeout count from then, so that repeated elections cannot postpone the finish without end.
func (e *Engine) SetTriggerTime(id model.TraceID, shardTime time.Duration) {
	t := e.traces.findTrace(id)
	e.continueWait(t, shardTime)
	t.settlesAt = t.waitStart + e.options.SettleWindow
}

func (e *Engine) continueWait(t *trace, shardTime time.Duration) {
	t.waitStart = min(t.waitStart, shardTime-e.getShardTime(0))
}

// HandleHostConnected says that the host has a new connection, so messages to and from it may have been lost. Each
// trace that involves the host repeats its request at its next review.
func (e *Engine) HandleHostConnected(now time.Duration, host model.HostKey) {
	e.setTime(now)
	e.broadcasts.RequestFullBroadcast(host)
	if p := e.peers[host]; p != nil {
		p.connectionCount++
		e.connectionCount++
		p.isAwaited = false
	}
}

// HandlePause accounts for real time that the caller excludes from now, such as a suspension of the process. Timeouts
// ignore that time, but ages that hosts report include it.
func (e *Engine) HandlePause(duration time.Duration) { e.pausedTime += duration }

// Tick runs the timers that are due. The caller invokes it about every 10 ms.
func (e *Engine) Tick(now time.Duration) {
	e.setTime(now)
	e.timers.fireDue(now, e.reviewTrace)
	e.startLastPasses()
	e.recheckReturnedHosts()
	e.sendPasses()
	e.endPasses()
	e.sendFetches()
	if now-e.poolDecayedAt >= poolDecayInterval {
		e.pool, e.poolDecayedAt = slices.Delete(e.pool, 0, (len(e.pool)+7)/8), now
	}
}

// SetDataBudget sets the span bytes that the engine may hold or have requested. At zero it pins with no credit.
func (e *Engine) SetDataBudget(bytes int64) { e.fetcher.budget = bytes }

// GetStats returns the backlog and the counters in constant time.
func (e *Engine) GetStats() Stats {
	stats := e.stats
	stats.ActiveTraces = e.traces.count
	stats.BroadcastBacklog, stats.BroadcastFingerprints = e.broadcasts.GetBacklog(), e.broadcasts.GetFingerprintCount()
	return stats
}

func (e *Engine) setTime(now time.Duration) {
	if !e.isStarted {
		e.isStarted, e.startedAt = true, now
		e.timers.start(now)
	}
	e.now = now
}

// getRealTime returns the time on the clock that ages from hosts are compared with.
func (e *Engine) getRealTime() time.Duration { return e.now + e.pausedTime }

// getShardTime converts a value of now. The result is late by any pause since then.
func (e *Engine) getShardTime(now time.Duration) time.Duration {
	return now + e.pausedTime + e.options.ShardTimeOffset
}

func (e *Engine) createTrace(id model.TraceID, triggerIndex uint64, trigger model.Trigger) *trace {
	var t *trace
	if last := len(e.pool) - 1; last >= 0 {
		t, e.pool[last], e.pool = e.pool[last], nil, e.pool[:last]
		prefetchHeaders(e.pool[max(last-2, 0):max(last-1, 0)])
	} else {
		t = newTrace()
	}
	t.id, t.firstTriggerIndex, t.triggerIndex = id, triggerIndex, triggerIndex
	t.acceptedAtUnixMicro, t.waitStart, t.requestStart = trigger.AcceptedAtUnixMicro, e.now, e.getRealTime()
	t.connectionCount, t.subscribedAt = e.connectionCount, broadcast.NeverSubscribed
	e.traces.addTrace(t)
	e.timers.schedule(t, e.now+minReviewInterval)
	if len(e.loads) > 0 {
		e.adoptReminders(t)
	}
	return t
}

func (e *Engine) removeTrace(t *trace) {
	e.discardEvidence(t)
	e.updateAwaitingCount(t)
	e.traces.removeTrace(t)
	t.lifecycle = lifecycle{triggers: t.triggers[:0]}
	if len(e.pool) < maxPooledTraces && t.isSmall() {
		e.pool = append(e.pool, t)
	}
}

// discardEvidence forgets everything that hosts reported for the trace, and returns its share of the budget.
func (e *Engine) discardEvidence(t *trace) {
	for _, m := range t.members {
		e.returnCredit(m)
		e.setStream(t, m, 0, 0)
	}
	e.dropChunks(t)
	t.resetEvidence()
}

// updateAwaitingCount leaves out resumed traces that broadcast. A failover resumes a whole settle window of them at once,
// and their hosts still hold the pins.
func (e *Engine) updateAwaitingCount(t *trace) {
	setCounted(&t.isAwaiting, t.unansweredCount+t.unfetchedCount > t.excludedCount && (!t.isResumed || !t.hasBroadcast), &e.stats.AwaitingTraces)
}

// setCounted sets *flag to value and keeps *count equal to the count of set flags.
func setCounted(flag *bool, value bool, count *int) {
	switch {
	case value && !*flag:
		*count++
	case !value && *flag:
		*count--
	}
	*flag = value
}
