package traversal

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/broadcast"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// A trace that waits for a host or a call is reviewed after a quarter of its age, within these bounds.
	minReviewInterval = 250 * time.Millisecond
	maxReviewInterval = time.Second
	// backlogDelayFactor postpones the collecting revision of a trace that waits for slow but responsive hosts, because
	// an extra revision and its load would add to the overload.
	backlogDelayFactor = 5
	stormTraceCount    = 4096
	// suspectSilence is one missed heartbeat. A trace that waits for such a host broadcasts for the hosts behind it,
	// and leaves the backlog of admission.
	suspectSilence = 1500 * time.Millisecond
	// maxHeldBytes is the size at which a trace stores a collecting revision at once.
	maxHeldBytes = 4 << 20
)

// assessment is the result of one pass over the members and the unmatched calls of a trace.
type assessment struct {
	isWaitingForHost   bool // Some awaited member may still answer.
	hasUnreachable     bool // The trace has stopped waiting for some host that it needs.
	hasLoss            bool
	mayHaveLostCallee  bool          // Some host cannot be relied on to name the hosts behind it.
	longestAnswerDelay time.Duration // Among the latest answers of the members, to any trace.
	explainedCalls     int           // Unmatched calls whose missing end is on a host that reports a loss.
}

// advanceTrace takes the steps that need no timer, in constant time unless the trace can finish.
func (e *Engine) advanceTrace(t *trace) {
	if t.needsRefresh && t.unansweredCount == 0 {
		e.refreshMembers(t)
	}
	if t.isQuiescent() && (t.isSettled || !t.needsSettling()) || t.heldBytes >= maxHeldBytes && t.storingStatus == 0 {
		e.reviewTrace(t)
		return
	}
	hasNoLead := t.unansweredCount == 0 && (t.needsSettling() || t.graph.unlocatedCount > 0)
	if len(t.passes) == 0 && (hasNoLead || t.flags&manifest.TraceHintSpans != 0) {
		e.joinPass(t)
	}
	e.updateAwaitingCount(t)
}

// reviewTrace repeats lost requests, broadcasts, and stores the trace if it is finished or has waited long enough.
func (e *Engine) reviewTrace(t *trace) {
	defer e.updateAwaitingCount(t)
	if t.storingStatus > model.StatusCollecting {
		return
	}
	if t.needsRefresh {
		e.refreshMembers(t)
	}
	if !t.isSettled && e.now >= t.settlesAt {
		t.isSettled = true
		e.invalidatePasses(t)
	}
	state := e.assessMembers(t)
	e.assessCalls(t, &state)
	isInDoubt := state.mayHaveLostCallee || t.graph.unlocatedCount > 0 || t.mayHideHosts()
	isReady := !state.isWaitingForHost && (t.isSettled || !t.needsSettling()) && e.hasRequestEnded(t, state)
	if isReady && e.tryFinish(t, isInDoubt, state.hasLoss) {
		return
	}
	if isInDoubt && !isReady && e.now >= e.getNextPassTime(t) {
		e.joinPass(t)
	}
	if e.isCollectingRevisionDue(t, state, isReady) && e.prepareStore(t) {
		e.storeCollectingRevision(t)
	}
	t.copyChunks()
	e.scheduleReview(t, isInDoubt)
}

func (e *Engine) assessMembers(t *trace) assessment {
	var state assessment
	t.excludedCount = 0
	if t.isQuiescent() && t.needsSettling() && t.connectionCount == e.connectionCount {
		return state // The trace is in doubt anyway. Reading its members would cost a cache miss for each.
	}
	hasNewConnection := false
	for _, m := range t.members {
		state.longestAnswerDelay = max(state.longestAnswerDelay, m.peer.answerDelay)
		lossFlags := m.Flags &^ manifest.HostRunning
		state.hasLoss = state.hasLoss || lossFlags != 0 || m.EvictedSpanCount > 0
		state.mayHaveLostCallee = state.mayHaveLostCallee || lossFlags != 0
		if m.isAwaited() || m.connectionCount != m.peer.connectionCount {
			e.assessAwaitedMember(t, m, &state)
		} else if m.isRunning {
			e.assessSilence(t, m, &state)
			e.assessOpenVisit(t, m, &state)
		}
		hasNewConnection = hasNewConnection || m.connectionCount != m.peer.connectionCount
	}
	if !hasNewConnection {
		t.connectionCount = e.connectionCount
	}
	return state
}

func (e *Engine) assessAwaitedMember(t *trace, m *member, state *assessment) {
	host := e.fleet.Resolve(m.peer.key)
	e.retryRequest(t, m, host)
	isUnreachable := e.isUnreachable(t, m, host)
	switch {
	case !m.isAwaited():
	case e.isResponsive(host) && !isUnreachable:
		state.isWaitingForHost = true
		if e.getSilence(host) >= suspectSilence {
			t.excludeFromBacklog(m)
			state.mayHaveLostCallee = state.mayHaveLostCallee || m.isUnanswered
		} else if m.isUnanswered && e.now-m.awaitedSince >= e.options.HeartbeatTimeout {
			t.excludeFromBacklog(m) // Admission keeps queues far shorter, so refusals would not speed this host up.
		}
	case m.isDelivered():
		m.readIndex = t.triggerIndex
		setCounted(&m.isUnanswered, false, &t.unansweredCount)
	default:
		t.excludeFromBacklog(m)
		state.mayHaveLostCallee = true
		state.hasUnreachable = state.hasUnreachable || isUnreachable
		state.isWaitingForHost = state.isWaitingForHost || !isUnreachable
	}
}

func (t *trace) excludeFromBacklog(m *member) {
	if m.isUnanswered {
		t.excludedCount++
	}
	if m.isUnfetched {
		t.excludedCount++
	}
}

// assessSilence handles a member from which the trace expects an update.
func (e *Engine) assessSilence(t *trace, m *member, state *assessment) {
	state.mayHaveLostCallee = state.mayHaveLostCallee || !e.isResponsive(e.fleet.Resolve(m.peer.key))
	state.hasUnreachable = state.hasUnreachable || e.isDown(t, m.peer.key)
}

// assessOpenVisit checks a running member for lost input. Until the visit ends, no count shows that a call was lost.
func (e *Engine) assessOpenVisit(t *trace, m *member, state *assessment) {
	e.refreshLosses(t)
	if e.findLoss(t, m.peer.key, t.requestStart-lostParentAge) != "" {
		state.mayHaveLostCallee = true
	}
}

// refreshLosses keeps the hosts' loss intervals current for a trace that has waited for broadcast.PassTimeout.
func (e *Engine) refreshLosses(t *trace) {
	if e.now-t.triggeredAt >= broadcast.PassTimeout {
		e.broadcasts.RefreshLosses(e.getRealTime())
	}
}

func (e *Engine) assessCalls(t *trace, state *assessment) {
	if t.graph.unmatchedCount == 0 {
		return
	}
	if t.flags&manifest.TraceHintSpans != 0 {
		e.matchCallsWithSpans(t)
	}
	e.refreshLosses(t)
	// The trace will be incomplete, so other hosts may be missing too.
	state.mayHaveLostCallee = state.mayHaveLostCallee || e.hasTimedOut(t)
	for index := range t.graph.edges {
		edge := &t.graph.edges[index]
		if !edge.isUnmatched || edge.peer == nil || edge.peer.isUnanswered {
			continue
		}
		e.assessSilence(t, edge.peer, state)
		if !state.isWaitingForHost && e.explainUnmatchedCall(t, edge) != "" {
			state.explainedCalls++
			state.mayHaveLostCallee = true
		}
	}
}

// hasTimedOut reports whether the latest named trigger is older than Options.TraceTimeout. After an election or a
// reopening, hosts first get the time to reconnect and answer.
func (e *Engine) hasTimedOut(t *trace) bool {
	return e.now-t.waitStart >= e.options.TraceTimeout && e.now-t.triggeredAt >= e.options.HeartbeatTimeout
}

// hasRequestEnded reports whether the trace stops waiting for open visits and unmatched calls.
func (e *Engine) hasRequestEnded(t *trace, state assessment) bool {
	age := e.now - t.triggeredAt
	switch {
	case t.runningCount+t.graph.unmatchedCount == 0 || e.hasTimedOut(t):
		return true
	case state.hasUnreachable || t.runningCount == 0 && state.explainedCalls == t.graph.unmatchedCount:
		return age >= e.options.CollectingDelay
	default:
		// A host that is down may be the unknown callee.
		return age >= e.options.UnreachableTimeout && t.runningCount == 0 && t.graph.unlocatedCount > 0 && e.hasDownHost(t)
	}
}

// tryFinish stores the finished revision, unless the trace needs another pass, a host's reply or a load first.
func (e *Engine) tryFinish(t *trace, isInDoubt, hasLoss bool) bool {
	if isInDoubt && !t.hasCurrentPass() {
		e.loadRevisions(t)
		e.joinPass(t)
		e.recheckMembers(t)
		return false
	}
	if isInDoubt && e.areRepliesInFlight(t) {
		return false
	}
	isClean := !isInDoubt && !hasLoss && t.isQuiescent() && t.load == loadNotStarted
	if !isClean && !e.prepareStore(t) {
		return false
	}
	t.isAgeUnknown = t.isAgeUnknown || isInDoubt && t.hasUndatedMember()
	findings := manifest.Findings{Triggers: t.triggers, UnmatchedCalls: e.listUnmatchedCalls(t)}
	if t.needsSettling() {
		prefetchChunks(t.chunks)
		t.prefetchMembers(0)
		e.scanSpans(t)
		findings.Gaps = t.structure.findGaps()
	}
	var unverified []manifest.UnverifiedHost
	if isInDoubt {
		unverified = e.listUnverifiedHosts(t, len(findings.Gaps)+len(findings.UnmatchedCalls) > 0)
		if e.awaitReplies(t, unverified) {
			return false
		}
	}
	e.storeFinishedRevision(t, findings, unverified)
	return true
}

// prepareStore loads the earlier revisions if necessary, and reports whether a revision can be stored now.
func (e *Engine) prepareStore(t *trace) bool {
	e.loadRevisions(t)
	return t.load == loadDone && t.storingStatus == 0
}

func (e *Engine) isCollectingRevisionDue(t *trace, state assessment, isReady bool) bool {
	delay := e.options.CollectingDelay
	if e.stats.HeldBytes >= e.fetcher.budget && e.fetcher.budget > 0 {
		delay = minReviewInterval // Waiting traces hold the whole budget.
	} else if state.isWaitingForHost && !state.mayHaveLostCallee || e.isSettlingInStorm(t) {
		delay *= backlogDelayFactor
	} else {
		delay = min(delay+2*state.longestAnswerDelay.Truncate(minReviewInterval), delay*backlogDelayFactor) // Updates wait in the same queues.
	}
	if isReady {
		delay += minReviewInterval // The finished revision probably follows the next pass.
	}
	return t.heldBytes >= maxHeldBytes || t.heldBytes > 0 && e.now-t.heldSince >= delay
}

// isSettlingInStorm reports whether the trace is one of many that finish at the end of their settle window, and there is
// space to hold their spans until then. Storing each of them once halves the revisions.
func (e *Engine) isSettlingInStorm(t *trace) bool {
	isOverdue := t.isResumed && e.now >= t.settlesAt+e.options.CollectingDelay
	return e.traces.count >= stormTraceCount && t.needsSettling() && !isOverdue && e.stats.HeldBytes < e.fetcher.budget/3*2
}

func (e *Engine) scheduleReview(t *trace, isInDoubt bool) {
	deadline := e.now + min(max((e.now-t.triggeredAt)/4, minReviewInterval), maxReviewInterval)
	if t.isQuiescent() && !t.isSettled && e.isSettlingInStorm(t) {
		deadline = t.settlesAt
	}
	candidates := [...]time.Duration{t.settlesAt, t.heldSince + e.options.CollectingDelay, 0}
	if isInDoubt {
		candidates[2] = e.getNextPassTime(t)
	}
	for _, candidate := range candidates {
		if candidate > e.now {
			deadline = min(deadline, candidate)
		}
	}
	e.timers.schedule(t, deadline)
}
