package rules

import (
	"iter"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// relatedSet collects distinct traces other than origin.
type relatedSet struct {
	origin    model.TraceID
	remaining model.Related
	// isWholeTrace says that earlier requests precede the first span of origin, and not the current one.
	isWholeTrace bool
	ids          []model.TraceID
}

func (set *relatedSet) addTraces(candidates iter.Seq[model.TraceID], remaining *int) {
	for id := range candidates {
		if *remaining <= 0 {
			return
		}
		if id != set.origin && !slices.Contains(set.ids, id) {
			set.ids = append(set.ids, id)
			*remaining--
		}
	}
}

// collectRelated adds the links of the current span and, with includeHistory, the earlier requests of its operation.
// It returns false if the history has lost some of those.
func (evaluator *Evaluator) collectRelated(set *relatedSet, includeHistory bool) bool {
	set.addTraces(otlp.LinkedTraceIDs(evaluator.view.span), &set.remaining.Links)
	if !includeHistory || set.remaining.LastRequests == 0 {
		return true
	}
	evaluator.histories.applyPending()
	ids, isComplete := evaluator.histories.getHistory(evaluator.view.getOperationHash()).listPredecessors(set.origin, set.isWholeTrace)
	set.addTraces(slices.Values(ids), &set.remaining.LastRequests)
	return isComplete
}

// SpanReader visits the spans that the agent holds of a trace.
type SpanReader func(id model.TraceID, visit func(source *otlp.Source, span []byte))

// RelatedSearch collects the traces that are related to a trigger.
type RelatedSearch struct {
	relatedSet
	// isHistoryComplete has the operations of the trace's entry spans. It is true once the history had all earlier requests.
	isHistoryComplete map[uint64]bool
	// The other fields are set for the match of a rule.
	rule           string
	request        model.TriggerRequest
	triggeredCount int // The ids that the match itself has triggered.
	acceptsAnySpan bool
}

// GetTraceID returns the trace whose related traces search collects.
func (search *RelatedSearch) GetTraceID() model.TraceID { return search.origin }

// SetSearchQueue makes each match whose history has too few earlier requests send a search to searches, unless that is nil.
// The receiver passes it to Dispatcher.TriggerFoundRequests.
func (evaluator *Evaluator) SetSearchQueue(searches chan<- *RelatedSearch) {
	evaluator.searches = searches
}

func (evaluator *Evaluator) queueSearch(rule string, request model.TriggerRequest, found *relatedSet) {
	if evaluator.searches == nil || found.remaining.LastRequests == 0 {
		return
	}
	search := &RelatedSearch{
		relatedSet: *found, isHistoryComplete: map[uint64]bool{evaluator.view.getOperationHash(): false},
		rule: rule, request: request, triggeredCount: len(found.ids), acceptsAnySpan: !evaluator.view.fields.IsEntry(),
	}
	select {
	case evaluator.searches <- search:
	default:
		evaluator.dispatcher.CountUnfinishedSearch(search)
	}
}

// TriggerFoundRequests queues triggers for the traces that a search of SetSearchQueue has found since its match.
func (d *Dispatcher) TriggerFoundRequests(search *RelatedSearch) {
	d.addRelated(search.rule, search.request, search.ids[search.triggeredCount:])
}

// NewRelatedSearch returns an empty search for the trace id.
func NewRelatedSearch(id model.TraceID, limits model.Related) *RelatedSearch {
	return &RelatedSearch{relatedSet: relatedSet{origin: id, remaining: limits, isWholeTrace: true}, isHistoryComplete: map[uint64]bool{}}
}

// visitTrace makes each span of a trace the current one, and calls visit.
func (view *spanView) visitTrace(id model.TraceID, forEachSpan SpanReader, visit func()) {
	var fields otlp.SpanFields
	forEachSpan(id, func(source *otlp.Source, span []byte) {
		if otlp.ScanSpan(span, &fields) == nil {
			view.setSpan(NewSource(source), span, &fields)
			visit()
		}
	})
}

// ExtendSearch adds the links of the search's trace, and the earlier requests that the histories of its operations have.
func (evaluator *Evaluator) ExtendSearch(search *RelatedSearch, forEachSpan SpanReader) {
	view := &evaluator.view
	view.visitTrace(search.origin, forEachSpan, func() {
		if isComplete := evaluator.collectRelated(&search.relatedSet, view.fields.IsEntry()); view.fields.IsEntry() {
			search.isHistoryComplete[view.getOperationHash()] = isComplete || search.isHistoryComplete[view.getOperationHash()]
		}
	})
}

// MarkHistoriesIncomplete says that the buffer has requests that the Evaluator has not seen.
func (search *RelatedSearch) MarkHistoriesIncomplete() {
	for operation := range search.isHistoryComplete {
		search.isHistoryComplete[operation] = false
	}
}

// NeedsCandidates reports whether earlier requests may be missing that only SearchGroup.AddCandidate can add.
func (search *RelatedSearch) NeedsCandidates() bool {
	for _, isComplete := range search.isHistoryComplete {
		if !isComplete {
			return search.remaining.LastRequests > 0
		}
	}
	return false
}

// SearchGroup holds searches by operation, so that one read of a candidate serves them all.
type SearchGroup map[uint64][]*RelatedSearch

// AddSearch makes search receive the next candidates, until it needs no more.
func (group SearchGroup) AddSearch(search *RelatedSearch) {
	for operation := range search.isHistoryComplete {
		group[operation] = append(group[operation], search)
	}
}

// AddCandidate adds the trace id, which began before the traces of the searches, to each whose entry spans share an operation with it.
func (group SearchGroup) AddCandidate(id model.TraceID, forEachSpan SpanReader) {
	var view spanView
	view.visitTrace(id, forEachSpan, func() {
		operation := view.getOperationHash()
		group[operation] = slices.DeleteFunc(group[operation], func(search *RelatedSearch) bool {
			if search.acceptsAnySpan || view.fields.IsEntry() {
				search.addTraces(slices.Values([]model.TraceID{id}), &search.remaining.LastRequests)
			}
			return !search.NeedsCandidates()
		})
		if len(group[operation]) == 0 {
			delete(group, operation)
		}
	})
}

// TriggerRelated queues triggers for the traces that search has found, and returns their IDs.
func (d *Dispatcher) TriggerRelated(search *RelatedSearch, name string) []model.TraceID {
	d.addRelated("", model.TriggerRequest{TraceID: search.origin, Name: name}, search.ids)
	return search.ids
}

// CountUnfinishedSearch counts the earlier requests that search still lacks as expired.
func (d *Dispatcher) CountUnfinishedSearch(search *RelatedSearch) {
	for range search.remaining.LastRequests {
		d.countResult(search.rule, resultExpired)
	}
}
