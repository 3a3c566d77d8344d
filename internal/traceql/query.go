// Package traceql parses TraceQL and evaluates it on encoded OTLP spans. docs/query.md defines the supported language.
//
// The evaluation here is the definition of a query's result. It reads every span and uses no index, so an index only has to
// rule out traces, and a mistake that rules out too few costs time but no correctness.
//
// A query has three levels:
//
//	Expression  a value of one span, such as `duration > 1s && status = error`
//	Stage       a function from a set of one trace's spans to sets of them, such as `{ A } >> { B } | count() > 2`
//	Metric      an optional aggregate over the selected spans of all traces, such as `rate() by (name)`
//
// A parsed query is immutable, and safe for concurrent use.
package traceql

import (
	"fmt"
	"iter"
)

// Query is a parsed query.
type Query struct {
	Root *Stage
	// Filters has the condition of each StageFilter, by Stage.Slot.
	Filters []*Expression
	// Operands has the operand of each StageAggregate and StageGroup, by Stage.Slot.
	Operands []*Expression
	// Selected lists the arguments of select().
	Selected []Field
	// Metric is nil unless the query ends with a metrics function.
	Metric *Metric
}

// StageKind says what a Stage does.
type StageKind uint8

const (
	// StageFilter keeps the spans that satisfy Query.Filters[Slot].
	StageFilter StageKind = iota
	// StageAnd keeps the spans of Left and Right if both have some.
	StageAnd
	// StageOr keeps the spans of Left and Right.
	StageOr
	// StageRelation relates the spans of Right to those of Left.
	StageRelation
	// StagePipe applies Right to each set that Left yields.
	StagePipe
	// StageAggregate keeps a set if Function of Query.Operands[Slot] compares with Threshold as Comparison says.
	StageAggregate
	// StageGroup splits a set by the value of Query.Operands[Slot].
	StageGroup
	// StageCoalesce joins the sets that Left yields.
	StageCoalesce
)

// Relation says what a span of Stage.Right is to a span of Stage.Left.
type Relation uint8

// The values of Relation.
const (
	RelationChild Relation = iota
	RelationParent
	RelationDescendant
	RelationAncestor
	RelationSibling
)

// RelationMode says which spans a StageRelation keeps.
type RelationMode uint8

const (
	// KeepRelated keeps the spans of Right that have the relation.
	KeepRelated RelationMode = iota
	// KeepUnrelated keeps the other spans of Right.
	KeepUnrelated
	// KeepBothSides keeps the related spans of Left and Right.
	KeepBothSides
)

// Stage is a node of the query's tree. Kind says which fields apply.
type Stage struct {
	Kind        StageKind
	Left, Right *Stage
	Slot        int
	Relation    Relation
	Mode        RelationMode
	Function    Function
	Comparison  Operator
	Threshold   Value
}

// Function is the name of an aggregate or a metrics function.
type Function string

// The aggregates of one trace's spans.
const (
	FunctionCount Function = "count"
	FunctionMin   Function = "min"
	FunctionMax   Function = "max"
	FunctionSum   Function = "sum"
	FunctionAvg   Function = "avg"
)

// The metrics functions.
const (
	FunctionRate              Function = "rate"
	FunctionCountOverTime     Function = "count_over_time"
	FunctionMinOverTime       Function = "min_over_time"
	FunctionMaxOverTime       Function = "max_over_time"
	FunctionSumOverTime       Function = "sum_over_time"
	FunctionAvgOverTime       Function = "avg_over_time"
	FunctionQuantileOverTime  Function = "quantile_over_time"
	FunctionHistogramOverTime Function = "histogram_over_time"
)

// Metric is the metrics function at the end of a query.
type Metric struct {
	Function  Function
	Operand   *Expression // Nil for FunctionRate and FunctionCountOverTime.
	Quantiles []float64
	By        []Field
}

// IterateFields yields each field that the query's stages read, possibly several times.
func (query *Query) IterateFields() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for _, expressions := range [][]*Expression{query.Filters, query.Operands} {
			for _, expression := range expressions {
				if !expression.yieldFields(yield) {
					return
				}
			}
		}
	}
}

// Error is a query that is invalid, or that uses a construct which this package does not support.
type Error struct {
	Line, Column int // They count from 1, the column in characters.
	Message      string
}

func (e *Error) Error() string {
	return fmt.Sprintf("TraceQL line %d, column %d: %s", e.Line, e.Column, e.Message)
}
