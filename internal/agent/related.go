package agent

import (
	"context"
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
	// predecessorSearchTimeout keeps a slow acceptance and the search within the 10 s in which the endpoint answers.
	predecessorSearchTimeout = 1500 * time.Millisecond
	// The searches of rules wait in a queue of maxRuleSearchCount. Each is followed by a pause of ruleSearchPauseFactor times its duration.
	maxRuleSearchCount    = 64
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
			if search.NeedsCandidates() && !p.searchPredecessors(a.releasing, id, search) {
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
				start := time.Now()
				if !p.searchPredecessors(a.releasing, search.GetTraceID(), search) {
					a.dispatcher.CountUnfinishedSearch(search)
				}
				a.dispatcher.TriggerFoundRequests(search)
				wait.Sleep(a.releasing, ruleSearchPauseFactor*time.Since(start))
			}
		}
	})
}

// searchPredecessors offers search the buffered traces that began before id, newest first. It returns false after a timeout.
func (p *pipeline) searchPredecessors(ctx context.Context, id model.TraceID, search *rules.RelatedSearch) bool {
	ctx, cancel := context.WithTimeout(ctx, predecessorSearchTimeout)
	defer cancel()
	select {
	case predecessorSearchSemaphore <- struct{}{}:
		defer func() { <-predecessorSearchSemaphore }()
	case <-ctx.Done():
		return false
	}
	for _, start := range []ring.ScanPosition{ring.ScanRecent, ring.ScanAll} {
		for _, candidate := range slices.Backward(p.listEarlierTraces(ctx, start, id)) {
			if p.runLocked(func() { search.AddCandidate(candidate, p.ForEachHeldSpan) }); !search.NeedsCandidates() {
				return true
			} else if ctx.Err() != nil {
				return false
			}
		}
	}
	return ctx.Err() == nil
}

// listEarlierTraces returns the latest traces between position and id, oldest first, or none if it does not reach id.
func (p *pipeline) listEarlierTraces(ctx context.Context, position ring.ScanPosition, id model.TraceID) (ids []model.TraceID) {
	var isFound, isDone bool
	addTrace := func(candidate model.TraceID) {
		if isFound = isFound || candidate == id; isFound {
			return
		}
		if ids = append(ids, candidate); len(ids) == 2*maxPredecessorDistance {
			ids = slices.Delete(ids, 0, maxPredecessorDistance)
		}
	}
	for !isFound {
		if isDone || ctx.Err() != nil {
			return nil
		}
		p.runLocked(func() { position, isDone = p.ScanTraces(position, addTrace) })
	}
	return ids[max(len(ids)-maxPredecessorDistance, 0):]
}
