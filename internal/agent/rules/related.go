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
	ids       []model.TraceID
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
func (evaluator *Evaluator) collectRelated(set *relatedSet, includeHistory bool) {
	set.addTraces(otlp.LinkedTraceIDs(evaluator.view.span), &set.remaining.Links)
	if includeHistory && set.remaining.LastRequests > 0 {
		evaluator.histories.applyPending()
		history := evaluator.histories.getHistory(evaluator.view.getOperationHash())
		set.addTraces(slices.Values(history.listPredecessors(set.origin)), &set.remaining.LastRequests)
	}
}

// TriggerRelated triggers the traces that are related to the trace id, whose spans forEachSpan reads, and
// returns their IDs. The operations are those of the trace's root, server and consumer spans.
func (evaluator *Evaluator) TriggerRelated(
	id model.TraceID, name string, limits model.Related, forEachSpan func(model.TraceID, func(*otlp.Source, []byte)),
) []model.TraceID {
	related := relatedSet{origin: id, remaining: limits}
	var fields otlp.SpanFields
	forEachSpan(id, func(source *otlp.Source, span []byte) {
		if otlp.ScanSpan(span, &fields) == nil {
			evaluator.view.setSpan(NewSource(source), span, &fields)
			evaluator.collectRelated(&related, fields.IsEntry())
		}
	})
	evaluator.dispatcher.addRelated("", model.TriggerRequest{TraceID: id, Name: name}, related.ids)
	return related.ids
}
