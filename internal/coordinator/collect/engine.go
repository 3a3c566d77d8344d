package collect

import (
	"maps"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/evidence"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// DataBudgetBytes is the initial limit on the span data that one leader holds.
const DataBudgetBytes = 256 << 20

// Engine collects the traces of one shard leader.
type Engine struct {
	environment
	traces      map[model.TraceID]*trace
	peakCount   int        // Of traces, since the map was last copied.
	collections *sync.Pool // The runtime refers to a pool, so an embedded one would keep an ended engine alive.
	timers      timerWheel
	fetcher     fetcher
	scanner     evidence.Scanner
	exportWait  time.Duration // The setting.
	startedAt   time.Duration
	inputDelay  time.Duration

	// Each of these queues has submissions in the order of the log.
	unfed      []*submission // The current hosts have not answered their keys.
	unanswered []*submission
	unwritten  []*submission

	backlog       backlog
	lateLoads     lateLoads
	parkedBytes   int
	uncounted     []uncountedTrace
	unmarked      []*trace
	completions   []shard.Completion
	hasNewCommit  bool // A revision has been written since the last Commit.
	releasedCount int  // See TakeReleasedCount.
	pendingCount  int  // Of the traces in logPending.
	reportScratch reportScratch
	writeScratch  writeScratch
}

// NewEngine returns an engine with no trace. The caller resumes every pending trace before it passes any message.
func NewEngine(now time.Duration, options Options, tracker *feed.Tracker, effects Effects) *Engine {
	e := &Engine{environment: environment{Options: options, effects: effects, tracker: tracker, now: now}, traces: map[model.TraceID]*trace{}, backlog: newBacklog(), startedAt: now}
	e.collections = &sync.Pool{New: func() any { return new(collection) }}
	e.timers.setStartTime(now)
	e.fetcher = fetcher{environment: &e.environment, budget: DataBudgetBytes}
	e.SetSettings(settings.NewDefault())
	tracker.SetCredit(e.fetcher.getInlineCredit())
	return e
}

// SetSettings applies the cluster settings to the spans that are read from now on.
func (e *Engine) SetSettings(current *settings.Settings) {
	e.exportWait = time.Duration(current.ExportWait)
	e.scanner.Declarations, e.scanner.BreadcrumbKey = settings.NewMatcher(current), breadcrumb.NewKey(current.ClusterID)
	e.tracker.SetSettings(current)
}

// SetDataBudget sets the span bytes that the engine may hold or have requested. At zero it pins with no credit.
func (e *Engine) SetDataBudget(bytes int64) { e.fetcher.budget = bytes }

// GetStats returns the backlog in constant time.
func (e *Engine) GetStats() Stats {
	stats := e.stats
	stats.ActiveTraces = len(e.traces) - stats.ParkedTraces
	stats.CreditedTraces += len(e.backlog.granting)
	stats.UnsettledTraces += len(e.uncounted)
	return stats
}

// TakeReleasedCount returns the count of the traces that have returned their credit since the last call.
func (e *Engine) TakeReleasedCount() (count int) {
	count, e.releasedCount = e.releasedCount, 0
	return count
}

// HasWork reports whether the engine waits for the hosts' answers to the feed.
func (e *Engine) HasWork() bool {
	return len(e.traces) > e.stats.ParkedTraces || len(e.unanswered)+len(e.backlog.unpinned) > 0 || !e.backlog.isEmpty()
}

// Tick takes the steps that are due. The caller invokes it about every 5 ms. inputDelay is the longest time for which a
// host's message may have waited in the caller's queue, which no timeout counts. If hasMore is set, another call is due.
func (e *Engine) Tick(now, inputDelay time.Duration) (hasMore bool) {
	e.now, e.inputDelay = now, inputDelay
	e.tracker.HoldOverwrites(!e.backlog.isEmpty())
	e.tracker.Refresh(now, inputDelay)
	e.tracker.SetCredit(e.fetcher.getInlineCredit())
	hasMore = e.reviewCollected()
	hasMore = e.timers.fireDue(now, e.reviewTrace) || hasMore
	e.answerOverdue()
	e.answerPinned()
	e.fetcher.sendFetches()
	e.startLateLoads()
	e.countSettled()
	if len(e.traces) < e.peakCount/32 { // A map keeps its largest capacity.
		e.traces, e.peakCount = maps.Collect(maps.All(e.traces)), 0
	}
	return hasMore
}

// Commit is what the shard's log must apply, in this order, after or with the revisions that have been written so far.
type Commit struct {
	Completions []shard.Completion
	Markers     []model.TraceID
	Coverage    *coverage.Update
}

// IsCommitDue reports whether the caller should commit the result of TakeCommit although it has no revision to commit.
func (e *Engine) IsCommitDue(now time.Duration) bool {
	return e.hasNewCommit || e.tracker.IsUpdateDue(now, e.pendingCount > 0)
}

// TakeCommit returns the changes since the last call. Commits must be applied in the order of the calls.
func (e *Engine) TakeCommit(now time.Duration) Commit {
	e.now = now
	commit := Commit{Completions: e.completions}
	for _, t := range e.unmarked {
		if t.logState == logUnmarked {
			commit.Markers = append(commit.Markers, t.id)
			e.setLogState(t, logPending)
		}
	}
	clear(e.unmarked)
	e.unmarked, e.completions, e.hasNewCommit = e.unmarked[:0], nil, false
	commit.Coverage = e.tracker.TakeUpdate(now, e.GetWallTime(), e.getWrittenPosition())
	return commit
}

// getWrittenPosition returns the position in the feed up to which each trigger has a revision.
func (e *Engine) getWrittenPosition() uint64 {
	for len(e.unwritten) > 0 && e.unwritten[0].progress == submissionWritten {
		popFront(&e.unwritten)
	}
	if len(e.unwritten) == 0 {
		return e.tracker.GetPosition()
	}
	return e.unwritten[0].index - 1
}

func (e *Engine) setLogState(t *trace, next logState) {
	isPending := t.logState == logPending
	setCounted(&isPending, next == logPending, &e.pendingCount)
	t.logState = next
	e.updateBacklog(t)
}

// completeTrace says that the revisions so far hold every trigger and report of the trace.
func (e *Engine) completeTrace(t *trace) {
	if t.logState == logPending {
		e.completions, e.hasNewCommit = append(e.completions, shard.Completion{TraceID: t.id, TriggerIndex: t.triggerIndex}), true
	}
	e.setLogState(t, logIdle)
}

// HandleClockJump says that the shard time has advanced by the length of an outage, missed, to now.
func (e *Engine) HandleClockJump(now, missed time.Duration) {
	e.now = now
	jump := e.tracker.HandleClockJump(now, missed)
	for _, t := range e.traces {
		if t.collection != nil {
			t.facts.End = jump.Apply(t.facts.End)
		}
	}
	for _, waiting := range e.unanswered { // Their requesters have not waited through the outage.
		waiting.answerAt += missed
	}
	for index := range e.backlog.unpinned {
		e.backlog.unpinned[index].expiresAt += missed
	}
}

func (e *Engine) createTrace(id model.TraceID) *trace {
	t := &trace{id: id, triggerIndex: e.tracker.GetPosition(), fedAt: never, openedAt: e.now}
	e.traces[id] = t
	e.peakCount = max(e.peakCount, len(e.traces))
	return t
}

func (e *Engine) removeTrace(t *trace) {
	e.setState(t, stateRemoved)
	e.releaseCredit(t)
	t.timerTick, t.last = 0, lastRevision{}
	delete(e.traces, t.id)
}

func (e *Engine) setState(t *trace, next state) {
	if t.state == stateParked {
		e.stats.ParkedTraces--
		e.parkedBytes -= t.countParkedBytes()
	}
	if t.state = next; next == stateParked {
		e.stats.ParkedTraces++
		e.parkedBytes += t.countParkedBytes()
	}
	e.updateBacklog(t)
}

func (e *Engine) updateBacklog(t *trace) {
	setCounted(&t.isUnsettled, t.isUncounted && t.logState != logPending && t.state != stateRemoved, &e.stats.UnsettledTraces)
}

// releaseCredit does nothing if the trace has had a trigger since it was collected.
func (e *Engine) releaseCredit(t *trace) {
	if t.isCredited && (t.state == stateRemoved || t.fedAt <= t.collectedUntil) {
		setCounted(&t.isCredited, false, &e.stats.CreditedTraces)
		setCounted(&t.isGranted, false, &e.stats.GrantedTraces)
		e.releasedCount++
	}
}

func (e *Engine) attachCollection(t *trace) {
	c := e.collections.Get().(*collection)
	*c = collection{evidence: c.evidence, members: c.members[:0], triggers: c.triggers[:0], modifiedAt: never, renewingSince: never, lostAnswersSince: manifest.MaxTime}
	c.evidence.Reset()
	t.collection = c
}

// detachCollection forgets everything that hosts reported for the trace, and returns its share of the budget.
func (e *Engine) detachCollection(t *trace) {
	e.fetcher.cancelTransfers(t)
	if t.generation++; t.evidence.IsSmall() {
		e.collections.Put(t.collection)
	}
	t.collection = nil
}
