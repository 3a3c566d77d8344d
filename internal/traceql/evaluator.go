package traceql

import (
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// spanSet holds ascending indexes of spans, in the order of Evaluator.AddSpan.
type spanSet []int

// spanRecord is what the stages need of one span.
type spanRecord struct {
	id, parentID otlp.SpanID // parentID is zero for a root.
	filterBits   uint64      // Bit i says that the span satisfies Query.Filters[i].
}

// Evaluator evaluates a query on one trace at a time. It keeps a small record of each span, and no reference to the span.
// It is not safe for concurrent use.
type Evaluator struct {
	query    *Query
	records  []spanRecord
	operands []Value // The values of Query.Operands for each span.
}

// NewEvaluator returns an Evaluator with no spans.
func NewEvaluator(query *Query) *Evaluator { return &Evaluator{query: query} }

// Reset starts the next trace.
func (e *Evaluator) Reset() {
	e.records = e.records[:0]
	e.operands = e.operands[:0]
}

// AddSpan adds a span of the current trace.
func (e *Evaluator) AddSpan(span *Span) {
	record := spanRecord{id: span.Fields.SpanID}
	if !span.Fields.IsRoot() {
		record.parentID = span.Fields.ParentSpanID
	}
	for slot, filter := range e.query.Filters {
		if filter.Matches(span) {
			record.filterBits |= 1 << slot
		}
	}
	e.records = append(e.records, record)
	for _, operand := range e.query.Operands {
		var value Value
		if record.filterBits != 0 { // No other span reaches a stage with an operand.
			value = operand.Evaluate(span).Clone()
		}
		e.operands = append(e.operands, value)
	}
}

// SelectSpans returns the ascending indexes of the spans that the query selects. The trace matches if there is one.
func (e *Evaluator) SelectSpans() []int {
	var candidates spanSet
	for index, record := range e.records {
		if record.filterBits != 0 {
			candidates = append(candidates, index)
		}
	}
	return e.applyAndJoin(e.query.Root, candidates)
}

func (e *Evaluator) applyAndJoin(stage *Stage, input spanSet) spanSet {
	return joinSets(e.apply(stage, input)...)
}

func joinSets(sets ...spanSet) spanSet {
	if len(sets) == 1 {
		return sets[0]
	}
	joined := slices.Concat(sets...)
	slices.Sort(joined)
	return slices.Compact(joined)
}

func selectFrom(input spanSet, isKept func(index int) bool) (kept spanSet) {
	for _, index := range input {
		if isKept(index) {
			kept = append(kept, index)
		}
	}
	return kept
}

// apply returns the sets that stage makes of input, none of which is empty.
func (e *Evaluator) apply(stage *Stage, input spanSet) (sets []spanSet) {
	var output spanSet
	switch stage.Kind {
	case StagePipe:
		for _, set := range e.apply(stage.Left, input) {
			sets = append(sets, e.apply(stage.Right, set)...)
		}
		return sets
	case StageGroup:
		return e.groupSpans(stage.Slot, input)
	case StageFilter:
		output = selectFrom(input, func(index int) bool { return e.records[index].filterBits>>stage.Slot&1 != 0 })
	case StageCoalesce:
		output = e.applyAndJoin(stage.Left, input)
	case StageAggregate:
		if holds, _ := compareWith(stage.Comparison, e.aggregate(stage, input), stage.Threshold); holds {
			output = input
		}
	default:
		output = e.combineSets(stage, e.applyAndJoin(stage.Left, input), e.applyAndJoin(stage.Right, input))
	}
	if len(output) == 0 {
		return nil
	}
	return []spanSet{output}
}

func (e *Evaluator) combineSets(stage *Stage, left, right spanSet) spanSet {
	switch {
	case stage.Kind == StageRelation:
		return e.relateSets(stage, left, right)
	case stage.Kind == StageAnd && (len(left) == 0 || len(right) == 0):
		return nil
	}
	return joinSets(left, right)
}

func (e *Evaluator) getOperand(index, slot int) Value {
	return e.operands[index*len(e.query.Operands)+slot]
}

func (e *Evaluator) groupSpans(slot int, input spanSet) (groups []spanSet) {
	groupIndexes := make(map[string]int)
	for _, index := range input {
		key := e.getOperand(index, slot).Normalize().String()
		if _, exists := groupIndexes[key]; !exists {
			groupIndexes[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[groupIndexes[key]] = append(groups[groupIndexes[key]], index)
	}
	return groups
}

// aggregate ignores spans whose operand is no number, and returns nil if that leaves none.
func (e *Evaluator) aggregate(stage *Stage, input spanSet) Value {
	if stage.Function == FunctionCount {
		return Value{Type: TypeInteger, Integer: int64(len(input))}
	}
	var count, sum float64
	minimum, maximum := math.Inf(1), math.Inf(-1)
	for _, index := range input {
		if operand := e.getOperand(index, stage.Slot); operand.Type.IsNumeric() {
			count++
			sum += operand.GetFloat()
			minimum = min(minimum, operand.GetFloat())
			maximum = max(maximum, operand.GetFloat())
		}
	}
	switch {
	case count == 0:
		return Value{}
	case stage.Function == FunctionMin:
		return Value{Type: TypeFloat, Float: minimum}
	case stage.Function == FunctionMax:
		return Value{Type: TypeFloat, Float: maximum}
	case stage.Function == FunctionSum:
		return Value{Type: TypeFloat, Float: sum}
	}
	return Value{Type: TypeFloat, Float: sum / count}
}
