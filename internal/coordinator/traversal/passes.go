package traversal

import (
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/broadcast"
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
	sentAt, settleTime := last.SentAt-e.pausedTime, t.triggeredAt+e.options.SettleWindow
	if sentAt < settleTime && t.needsSettling() {
		return min(sentAt+interval, settleTime)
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
