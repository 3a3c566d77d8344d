package traversal

import (
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/broadcast"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// A trace with an unknown callee repeats its pass after firstPassBackoff, doubled for each earlier pass.
	firstPassBackoff = 50 * time.Millisecond
	minPassInterval  = 300 * time.Millisecond
	maxPassInterval  = 8 * time.Second
	// secondPassDelay pins the spans of SDKs with a short export interval soon after they arrive.
	secondPassDelay = time.Second
	maxPassesKept   = 96
)

// minReplyWait is the time that responsive hosts get to answer a pass, even after Options.TraceTimeout.
const minReplyWait = 2 * retryTimeout

// HandleBroadcastReply pins the host for each trace that it holds, and records what its reply proves.
func (e *Engine) HandleBroadcastReply(now time.Duration, host model.HostKey, incarnation uint64, reply *model.BroadcastReply) {
	e.setTime(now)
	if reply.Shard != e.options.Shard || reply.Term != e.options.Term || e.fleet.Resolve(host) == nil {
		return
	}
	for id, t := range e.lookUpTraces(reply.Matches, host) {
		if t == nil {
			e.handleLastPassMatch(id, host, reply)
			continue
		}
		m := e.addMember(t, host)
		m.matchSequence = min(m.matchSequence, reply.Sequence)
		if !m.isUnanswered && (m.SummaryTag == 0 || m.incarnation != incarnation) {
			e.requestState(t, m) // The host holds something that it has not reported.
		}
		e.updateAwaitingCount(t)
	}
	if p := e.peers[host]; p != nil {
		p.replyIncarnation = incarnation
	}
	e.broadcasts.RecordReply(e.getRealTime(), host, reply)
	e.endPasses()
}

func (e *Engine) joinPass(t *trace) {
	if t.joinedPass == nil {
		t.joinedPass, t.hasBroadcast = e.broadcasts.Join(t.id, t.subscribedAt), true
	}
}

// invalidatePasses says that the request may have reached further hosts since the passes that were sent.
func (e *Engine) invalidatePasses(t *trace) {
	t.minSequence, t.replyDeadline = e.broadcasts.GetNextSequence(), 0
}

func (t *trace) hasCurrentPass() bool {
	return len(t.passes) > 0 && t.passes[len(t.passes)-1].Sequence >= t.minSequence
}

// getFinalPasses returns the passes of which a host must answer one: the pass on which the trace could first have
// finished, and its repetitions. The trace has a current pass.
func (t *trace) getFinalPasses() []*broadcast.Pass {
	first := len(t.passes) - 1
	for t.replyDeadline != 0 && first > 0 && t.passes[first-1].Sequence >= t.minSequence {
		first--
	}
	return t.passes[first:]
}

// listCoveringPasses yields the passes below endSequence whose replies cover the trace, up to the last one that it joined.
// Since its latest subscription those include the passes of other traces, which bridge a pass that a host has missed.
func (t *trace) listCoveringPasses(endSequence uint64) iter.Seq[*broadcast.Pass] {
	return func(yield func(*broadcast.Pass) bool) {
		for index, joined := range t.passes {
			limit := joined.Sequence + 1
			if joined.SentAt >= t.subscribedAt && index+1 < len(t.passes) {
				limit = t.passes[index+1].Sequence
			}
			for pass := joined; pass != nil && pass.Sequence < min(limit, endSequence); pass = pass.Next {
				if !yield(pass) {
					return
				}
			}
		}
	}
}

// getNextPassTime returns when a waiting trace that is in doubt broadcasts again. Passes are at most half of the
// fleet's shortest history apart, so that late spans are pinned in time and the replies leave no unproven interval.
func (e *Engine) getNextPassTime(t *trace) time.Duration {
	if len(t.passes) == 0 {
		return e.now
	}
	last := t.passes[len(t.passes)-1]
	interval := min(max(min(last.ShortestHistory, e.shortestSpanHistory)/2, minPassInterval), maxPassInterval)
	switch {
	case t.graph.unlocatedCount > 0:
		interval = min(interval, firstPassBackoff<<min(len(t.passes), 16))
	case !t.mayHideHosts():
		interval = maxPassInterval
	case len(t.passes) == 1 && t.needsSettling():
		interval = min(interval, secondPassDelay)
	}
	sentAt := last.SentAt - e.pausedTime
	if sentAt < t.settlesAt && t.needsSettling() {
		return min(sentAt+interval, t.settlesAt)
	}
	return sentAt + interval
}

func (e *Engine) sendPasses() {
	if !e.broadcasts.AdvanceTick(e.now) {
		return
	}
	hosts := func(yield func(model.HostKey, bool) bool) {
		e.shortestSpanHistory = model.UnlimitedAge
		for _, host := range e.fleet.GetHosts() {
			isResponsive := e.isResponsive(host)
			if isResponsive && host.SpanHistory > 0 {
				e.shortestSpanHistory = min(e.shortestSpanHistory, host.SpanHistory)
			}
			if !yield(host.Key, isResponsive) {
				return
			}
		}
	}
	e.broadcasts.SendPasses(e.getRealTime(), hosts, e.effects)
}

func (e *Engine) endPasses() {
	for pass := e.broadcasts.PopEnded(e.getRealTime()); pass != nil; pass = e.broadcasts.PopEnded(e.getRealTime()) {
		for _, t := range e.lookUpTraces(pass.TraceIDs, 0) {
			if t == nil || t.joinedPass != pass {
				continue
			}
			if len(t.passes) == maxPassesKept {
				t.passes = slices.Delete(t.passes, maxPassesKept-1, maxPassesKept) // Fewer passes only weaken the proof.
			}
			if len(t.passes) == 0 {
				t.isFirstPassLate = e.now-t.triggeredAt > e.options.CollectingDelay
			}
			if pass.RenewsSubscription(t.subscribedAt) {
				t.subscribedAt = pass.SentAt
			}
			t.passes, t.joinedPass = append(t.passes, pass), nil
			e.reviewTrace(t)
		}
		pass.TraceIDs = nil
	}
}

// areRepliesInFlight is a constant-time test for the common reason why awaitReplies would wait.
func (e *Engine) areRepliesInFlight(t *trace) bool {
	last := t.passes[len(t.passes)-1]
	return last.ExpectsReplies() && e.getRealTime()-last.SentAt < e.options.HeartbeatTimeout
}

// awaitReplies reports whether the trace waits for an unverified host to answer a pass, and repeats the pass if the
// host can answer. A host that misses heartbeats delays only the traces that require it.
func (e *Engine) awaitReplies(t *trace, hosts []manifest.UnverifiedHost) bool {
	isWaiting, last := false, t.passes[len(t.passes)-1]
	if t.replyDeadline == 0 {
		t.replyDeadline, t.minSequence = e.now+minReplyWait, last.Sequence
	}
	isOverdue := e.hasTimedOut(t)
	if isOverdue && e.now >= t.replyDeadline {
		return false
	}
	for _, unverified := range hosts {
		key := model.HashHostName(unverified.Name)
		if unverified.Reason != model.ReasonUnreachable || !e.broadcasts.IsUnanswered(key, t.getFinalPasses()...) {
			continue // An entry from an earlier revision may name a host that has answered.
		}
		host, timeout := e.fleet.Resolve(key), e.options.HeartbeatTimeout
		if isOverdue && !e.isResponsive(host) {
			continue
		}
		if unverified.Required {
			timeout = e.getUnreachableTimeout(t)
		}
		isWaiting = isWaiting || e.getSilence(host) < timeout
		if !e.isResponsive(host) {
			continue
		}
		// A new pass would discard a reply that is only late.
		if !e.broadcasts.IsReplyExpected(last, host.Key) || e.getRealTime()-last.SentAt >= retryTimeout {
			e.joinPass(t)
		}
	}
	return isWaiting
}

// hasDownHost reports whether a host that did not answer the trace's last pass is down.
func (e *Engine) hasDownHost(t *trace) bool {
	for key := range e.broadcasts.ListUnprovenHosts(t.passes[max(len(t.passes)-1, 0):], e.getRealTime(), e.getRealTime()) {
		if e.isDown(t, key) {
			return true
		}
	}
	return false
}
