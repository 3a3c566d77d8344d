package agent

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// maxPredecessorDistance is how many traces before a trigger's own are searched for related.last_requests.
	maxPredecessorDistance = 16384
	// maxListedTraceCount bounds the traces between the first and the last of the searches that share a scan.
	maxListedTraceCount = 8 * maxPredecessorDistance
	// predecessorSearchTimeout keeps a slow acceptance and the search within the 10 s in which the endpoint answers.
	predecessorSearchTimeout = 1500 * time.Millisecond
	// The searches of rules wait in a queue of maxRuleSearchCount. One scan serves all that wait, and is followed by a pause of
	// ruleSearchPauseFactor times its duration.
	maxRuleSearchCount    = 4096
	ruleSearchPauseFactor = 9
)

// predecessorSearchSemaphore limits the process to the CPU time and the memory of one search.
var predecessorSearchSemaphore = make(chan struct{}, 1)

// prepareRelated implements httpapi.PrepareRelatedFunc. It reads the trace at once, because the buffer discards stored spans.
func (a *Agent) prepareRelated(id model.TraceID, name string, related model.Related) (submit func() []model.TraceID) {
	p, search := &a.pipeline, rules.NewRelatedSearch(id, related)
	a.runAsOwner(func() { p.collectRelated(search) })
	return func() (ids []model.TraceID) {
		if a.runAsOwner(func() {
			p.collectRelated(search) // Further spans may have arrived.
			if search.NeedsCandidates() && len(p.searchPredecessors(a.releasing, search)) > 0 {
				a.dispatcher.CountUnfinishedSearch(search)
			}
			ids = a.dispatcher.TriggerRelated(search, name)
		}) {
			return ids
		}
		result, _ := a.relayCall(a.closing, &takeover.Call{Trigger: &takeover.Trigger{TraceID: id, Name: name, Related: &related}}) // After an error it lists no trace.
		return result.RelatedIDs
	}
}

func (a *Agent) submitRelated(id model.TraceID, name string, related model.Related) []model.TraceID {
	return a.prepareRelated(id, name, related)()
}

func (p *pipeline) collectRelated(search *rules.RelatedSearch) {
	p.DrainInput()
	p.ingestMutex.Lock()
	defer p.ingestMutex.Unlock()
	p.runLocked(func() {
		if p.evaluator.ExtendSearch(search, p.ForEachHeldSpan); p.HasInheritedSpans() {
			search.MarkHistoriesIncomplete()
		}
	})
}

// startRuleSearches lets rules find the earlier requests that a previous process has received, while the ring has any.
func (a *Agent) startRuleSearches() {
	p, searches := &a.pipeline, make(chan *rules.RelatedSearch, maxRuleSearchCount)
	updateQueue := func() {
		p.ingestMutex.Lock() // It also waits for a span of the library, which is stored after its evaluation.
		defer p.ingestMutex.Unlock()
		p.runLocked(func() {
			if p.evaluator.SetSearchQueue(nil); p.HasInheritedSpans() {
				p.evaluator.SetSearchQueue(searches)
			}
		})
	}
	updateQueue()
	a.workers.Go(func() {
		for {
			select {
			case <-a.releasing.Done():
				return
			case search := <-searches:
				updateQueue()
				start, batch := time.Now(), []*rules.RelatedSearch{search}
				for range len(searches) {
					batch = append(batch, <-searches)
				}
				for _, unfinished := range p.searchPredecessors(a.releasing, batch...) {
					a.dispatcher.CountUnfinishedSearch(unfinished)
				}
				for _, search := range batch {
					a.dispatcher.TriggerFoundRequests(search)
				}
				wait.Sleep(a.releasing, ruleSearchPauseFactor*time.Since(start))
			}
		}
	})
}

// searchPredecessors offers each search the buffered traces that began before its own, newest first. It returns those that a
// timeout or maxListedTraceCount has left unfinished.
func (p *pipeline) searchPredecessors(ctx context.Context, searches ...*rules.RelatedSearch) (unfinished []*rules.RelatedSearch) {
	ctx, cancel := context.WithTimeout(ctx, predecessorSearchTimeout)
	defer cancel()
	select {
	case predecessorSearchSemaphore <- struct{}{}:
		defer func() { <-predecessorSearchSemaphore }()
	case <-ctx.Done():
		return searches
	}
	for _, start := range []ring.ScanPosition{{SkipsCompacted: true}, {}} {
		waiting, group := map[model.TraceID][]*rules.RelatedSearch{}, rules.SearchGroup{}
		for _, search := range searches {
			if search.NeedsCandidates() {
				waiting[search.GetTraceID()] = append(waiting[search.GetTraceID()], search)
			}
		}
		ids, isTruncated := p.listEarlierTraces(ctx, start, slices.Collect(maps.Keys(waiting)))
		for index := len(ids) - 1; index >= 0 && ctx.Err() == nil; index-- {
			if len(group) > 0 {
				p.runLocked(func() { group.AddCandidate(ids[index], p.ForEachHeldSpan) })
			}
			for _, search := range waiting[ids[index]] {
				group.AddSearch(search)
			}
			delete(waiting, ids[index])
		}
		unfinished = slices.DeleteFunc(slices.Clone(searches), func(search *rules.RelatedSearch) bool {
			return !search.NeedsCandidates() || ctx.Err() == nil && (!isTruncated || waiting[search.GetTraceID()] == nil)
		})
	}
	return unfinished
}

// listEarlierTraces returns the traces from position up to the last of origins that it reaches, oldest first. At most
// maxPredecessorDistance precede the first one. isTruncated says that the scan has ended before the other origins.
func (p *pipeline) listEarlierTraces(ctx context.Context, position ring.ScanPosition, origins []model.TraceID) (ids []model.TraceID, isTruncated bool) {
	unreached := map[model.TraceID]bool{}
	for _, id := range origins {
		unreached[id] = true
	}
	reachedLength := 0
	addTrace := func(id model.TraceID) {
		if reachedLength == 0 && (unreached[id] || len(ids) == 2*maxPredecessorDistance) {
			ids = slices.Delete(ids, 0, max(len(ids)-maxPredecessorDistance, 0))
		}
		if len(ids) == maxListedTraceCount {
			return
		}
		if ids = append(ids, id); unreached[id] {
			delete(unreached, id)
			reachedLength = len(ids)
		}
	}
	for isDone := false; !isDone && len(unreached) > 0 && len(ids) < maxListedTraceCount && ctx.Err() == nil; {
		p.runLocked(func() { position, isDone = p.ScanTraces(position, addTrace) })
	}
	return ids[:reachedLength], len(ids) == maxListedTraceCount
}
