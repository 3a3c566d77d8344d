package collect

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// This file decides the next step of a trace.

const (
	// reviewInterval is the time between the reviews of a trace that awaits a host.
	reviewInterval = 250 * time.Millisecond
	// maxFetchHold is the time for which a trace holds its spans while a responsive host sends others.
	maxFetchHold = time.Second
	// maxHeldBytes is the size at which a trace stores its spans at once.
	maxHeldBytes = 4 << 20
)

// reviewTrace takes the steps that are due, and sets the trace's timer.
func (e *Engine) reviewTrace(t *trace) {
	switch t.state {
	case stateQueued:
		e.queueLateLoad(t)
	case stateOpen:
		e.reviewOpen(t)
		e.updateBacklog(t)
	case stateParked:
		e.reviewParked(t)
	case stateLoading, stateWriting, stateRemoved: // The result of the load or of the commit reviews the trace.
	}
}

func (e *Engine) reviewOpen(t *trace) {
	isCollected := t.fedAt <= e.tracker.GetCollectedTime()
	isDue := isCollected && e.now >= t.writeAt
	if !isDue && !t.queue.isUrgent && t.collection == nil {
		e.scheduleWait(t, isCollected)
		return
	}
	if !e.activateTrace(t) {
		return
	}
	members := e.checkMembers(t)
	isFull := t.heldBytes >= maxHeldBytes || t.heldBytes > 0 && e.fetcher.isMemoryLow()
	switch {
	case isFull && (!isCollected || members.isAwaiting):
		e.writeRevision(t, members, false)
	case !isDue && !isFull:
		e.scheduleWait(t, isCollected)
	case members.isAwaiting:
		e.awaitMembers(t, members)
	default:
		e.finishRound(t, members)
	}
}

// scheduleWait sets the timer of a trace whose revision is not due. The collected time can step back when a host joins or reconnects.
func (e *Engine) scheduleWait(t *trace, isCollected bool) {
	switch {
	case isCollected:
		e.timers.scheduleReview(t, t.writeAt)
	case t.unfedCount == 0:
		e.timers.scheduleReview(t, e.now+answerInterval)
	case t.collection != nil:
		e.timers.scheduleReview(t, e.now+reviewInterval)
	}
}

// awaitMembers stores the spans of a trace that still lacks some, unless the rest is about to arrive.
func (e *Engine) awaitMembers(t *trace, members memberState) {
	e.addOverwrites(t)
	if t.responsiveCount == 0 && e.tracker.AreMostHostsCurrent() { // A host that lags holds no credit, unless this node delays all.
		t.collectedUntil = t.fedAt
		e.releaseCredit(t)
	}
	lacksStatus := t.previous.number == 0 || t.previous.status == model.StatusCollecting || t.isModified() && e.now >= t.modifiedAt+maxFetchHold
	if t.heldBytes > 0 && (t.responsiveCount == 0 || e.now >= t.modifiedAt+maxFetchHold) || lacksStatus && e.isStatusDue(t, members) {
		e.writeRevision(t, members, false)
		return
	}
	if e.now-t.modifiedAt >= reviewInterval {
		t.copyChunks()
	}
	e.timers.scheduleReview(t, e.now+reviewInterval)
}

// finishRound handles a trace that has all that its hosts can deliver.
func (e *Engine) finishRound(t *trace, members memberState) {
	t.collectedUntil = t.fedAt
	e.applyLostAnswers(t)
	e.addOverwrites(t)
	wasAwaited := func(gap manifest.Missing) bool {
		return gap.Cause == manifest.CauseNoAnswer && gap.Reason == model.ReasonStillRunning
	}
	if t.previous.status == model.StatusCollecting || slices.ContainsFunc(t.previous.gaps, wasAwaited) || !slices.Equal(t.previous.awaitedHosts, t.listAwaitedHosts()) {
		t.markModified(e.now)
	}
	switch {
	case e.renewIfUnwatched(t):
	case t.isModified():
		e.writeRevision(t, members, true)
	default:
		e.finishUnchanged(t, members)
	}
}

// finishUnchanged ends a round in which the last revision has everything: a resubmission, a reminder, or a wait for the watch.
func (e *Engine) finishUnchanged(t *trace, members memberState) {
	isRunning := members.isRunning && e.now < t.previous.facts.WrittenAt+status.MaxGapWait
	e.prepareReleases(t, isRunning)
	e.sendReleases(t)
	t.markSubmissionsWritten()
	e.releaseCredit(t)
	e.describeDelivery(t, t.previous.gaps)
	e.answerStored(t, e.getStoredTime(t))
	if e.finishRevision(t, isRunning) {
		e.parkTrace(t)
	} else {
		e.scheduleRecheck(t)
	}
}

// finishRevision completes a trace whose last revision has everything. It reports whether it has also detached its collection.
func (e *Engine) finishRevision(t *trace, isRunning bool) (isDetached bool) {
	isWatched := t.wasWatched || e.isWatchProved(&t.facts)
	if isWatched {
		e.completeTrace(t)
	}
	if isDetached = isWatched && !isRunning; isDetached {
		e.detachCollection(t)
	}
	return isDetached
}

// scheduleRecheck sets the timer of a trace that keeps its collection after a revision.
func (e *Engine) scheduleRecheck(t *trace) {
	switch {
	case len(t.submissions) > 0:
		e.timers.scheduleReview(t, e.now+answerInterval)
	case t.logState == logPending:
		e.timers.scheduleReview(t, e.now+min(reviewInterval, max(e.tracker.Tick, answerInterval)+e.tracker.GetExportWait()))
	default:
		e.timers.scheduleReview(t, e.now+feed.IdleInterval)
	}
}

// HandleCommitted says that the revisions of these traces from Effects.StoreRevision are committed.
func (e *Engine) HandleCommitted(now time.Duration, ids ...model.TraceID) {
	e.now = now
	traces := make([]*trace, 0, PrefetchCount)
	for _, id := range ids {
		traces = append(traces, e.traces[id])
	}
	prefetchRecords(traces)
	for _, t := range traces {
		e.sendReleases(t)
		e.releaseCredit(t)
		e.answerStored(t, t.delivery.writtenUntil)
		switch hasNews := t.logState != logIdle; {
		case t.collection != nil || hasNews && t.last.manifest != nil:
			e.setState(t, stateOpen)
			e.reviewTrace(t)
		case hasNews:
			e.setState(t, stateQueued)
			e.reviewTrace(t)
		default:
			e.parkTrace(t)
		}
	}
}
