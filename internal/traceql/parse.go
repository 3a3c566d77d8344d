package traceql

import (
	"slices"
	"strings"
)

const (
	// MaxQueryBytes bounds the time to parse a query and to evaluate it on one span.
	MaxQueryBytes = 32 << 10
	// maxFilterCount is the width of spanRecord.filterBits.
	maxFilterCount = 64
	maxNesting     = 64
	// maxListLength limits the quantiles, the operands, and the arguments of by() and select(). Each costs memory for each span or series.
	maxListLength = 16
)

// relationSymbols has each symbol before its prefixes.
var relationSymbols = []struct {
	text     string
	relation Relation
}{{">>", RelationDescendant}, {"<<", RelationAncestor}, {">", RelationChild}, {"<", RelationParent}, {"~", RelationSibling}}

var (
	aggregateFunctions = []Function{FunctionCount, FunctionMin, FunctionMax, FunctionSum, FunctionAvg}
	metricFunctions    = []Function{
		FunctionRate, FunctionCountOverTime, FunctionMinOverTime, FunctionMaxOverTime, FunctionSumOverTime, FunctionAvgOverTime,
		FunctionQuantileOverTime, FunctionHistogramOverTime,
	}
	// unsupportedFunctions are in TraceQL, but not in this package.
	unsupportedFunctions = []string{"compare", "topk", "bottomk"}
)

type parser struct {
	scanner
	query      Query
	nesting    int
	isSpanOnly bool // See ParseSpanFilter.
}

func newParser(text string) *parser {
	p := &parser{scanner: scanner{text: text}}
	if len(text) > MaxQueryBytes {
		p.failAt(0, "the query has %d bytes, expected at most %d", len(text), MaxQueryBytes)
	}
	return p
}

// finish returns an *Error, or nil if the whole text was valid.
func (p *parser) finish(expected string) error {
	if p.peek() != "" {
		p.failExpecting(expected)
	}
	if p.err != nil {
		return p.err
	}
	return nil
}

// Parse parses a query. The error is an *Error.
func Parse(text string) (*Query, error) { return newParser(text).parseQuery() }

// ParseGenerated is Parse without MaxQueryBytes, for a query that a program has made of checked parameters with long values.
func ParseGenerated(text string) (*Query, error) {
	return (&parser{scanner: scanner{text: text}}).parseQuery()
}

func (p *parser) parseQuery() (*Query, error) {
	p.query.Root = p.parsePipeline()
	if p.acceptWord("with") {
		p.parseHints()
	}
	if err := p.finish("an operator or the end of the query"); err != nil {
		return nil, err
	}
	return &p.query, nil
}

// ParseSpanFilter parses one filter in braces that can be decided from a span alone. The error is an *Error.
func ParseSpanFilter(text string) (*Expression, error) {
	p := newParser(text)
	p.isSpanOnly = true
	condition := p.parseCondition()
	if err := p.finish("the end of the filter: operators between filters and pipelines are not supported here"); err != nil {
		return nil, err
	}
	return condition, nil
}

// ParseField parses the name of an attribute or an intrinsic. The error is an *Error.
func ParseField(text string) (Field, error) {
	p := newParser(text)
	field := p.parseField()
	return field, p.finish("the end of the name")
}

// enterNesting bounds the recursion of the parser.
func (p *parser) enterNesting() (leave func()) {
	p.nesting++
	if p.nesting > maxNesting {
		p.failAt(p.offset, "the query is nested more than %d levels deep", maxNesting)
	}
	return func() { p.nesting-- }
}

func (p *parser) parsePipeline() *Stage {
	stage := p.parseAlternatives()
	for p.accept("|") {
		offset, word := p.getTokenOffset(), p.peekWord()
		switch {
		case slices.Contains(unsupportedFunctions, word):
			p.failAt(offset, "the function %s() is not supported", word)
		case p.query.Metric != nil:
			p.failAt(offset, "a stage after %s() is not supported", p.query.Metric.Function)
		case word == "":
			stage = &Stage{Kind: StagePipe, Left: stage, Right: p.parseAlternatives()}
		default:
			stage = p.parseFunction(stage)
		}
	}
	return stage
}

func (p *parser) parseAlternatives() *Stage {
	stage := p.parseConjunction()
	for p.accept("||") {
		stage = &Stage{Kind: StageOr, Left: stage, Right: p.parseConjunction()}
	}
	return stage
}

func (p *parser) parseConjunction() *Stage {
	stage := p.parseRelations()
	for p.accept("&&") {
		stage = &Stage{Kind: StageAnd, Left: stage, Right: p.parseRelations()}
	}
	return stage
}

func (p *parser) parseRelations() *Stage {
	stage := p.parseSpanset()
	for {
		relation, mode, found := p.acceptRelation()
		if !found {
			return stage
		}
		stage = &Stage{Kind: StageRelation, Relation: relation, Mode: mode, Left: stage, Right: p.parseSpanset()}
	}
}

func (p *parser) acceptRelation() (_ Relation, _ RelationMode, found bool) {
	for mode, prefix := range [...]string{KeepRelated: "", KeepUnrelated: "!", KeepBothSides: "&"} {
		for _, candidate := range relationSymbols {
			if p.accept(prefix + candidate.text) {
				return candidate.relation, RelationMode(mode), true
			}
		}
	}
	return 0, 0, false
}

func (p *parser) parseSpanset() *Stage {
	defer p.enterNesting()()
	offset := p.getTokenOffset()
	if p.accept("(") {
		stage := p.parsePipeline()
		if p.query.Metric != nil {
			p.failAt(offset, "%s() in parentheses is not supported", p.query.Metric.Function)
		}
		p.expect(")")
		return stage
	}
	if len(p.query.Filters) == maxFilterCount {
		p.failAt(offset, "the query has more than %d filters", maxFilterCount)
	}
	p.query.Filters = append(p.query.Filters, p.parseCondition())
	return &Stage{Kind: StageFilter, Slot: len(p.query.Filters) - 1}
}

func (p *parser) parseCondition() *Expression {
	p.expect("{")
	if p.accept("}") {
		return newLiteral(NewBool(true))
	}
	offset := p.getTokenOffset()
	condition := p.parseExpression()
	p.expect("}")
	p.checkBoolean(offset, "the filter", condition)
	return condition
}

// parseFunction returns input followed by the next stage, which starts with a word.
func (p *parser) parseFunction(input *Stage) *Stage {
	offset, function := p.getTokenOffset(), Function(p.peekWord())
	p.accept(string(function))
	switch {
	case slices.Contains(aggregateFunctions, function):
		return &Stage{Kind: StagePipe, Left: input, Right: p.parseAggregate(function)}
	case slices.Contains(metricFunctions, function):
		p.query.Metric = p.parseMetric(function)
	case function == "by":
		p.expect("(")
		group := &Stage{Kind: StageGroup, Slot: p.addOperand(p.parseExpression())}
		p.expect(")")
		return &Stage{Kind: StagePipe, Left: input, Right: group}
	case function == "coalesce":
		p.expect("(")
		p.expect(")")
		return &Stage{Kind: StageCoalesce, Left: input}
	case function == "select":
		p.query.Selected = p.parseFieldList(p.query.Selected)
	default:
		p.failAt(offset, "%s() is no function of TraceQL", function)
	}
	return input
}

func (p *parser) addOperand(operand *Expression) (slot int) {
	if len(p.query.Operands) == maxListLength {
		p.failAt(p.offset, "the query has more than %d aggregates and groupings", maxListLength)
	}
	p.query.Operands = append(p.query.Operands, operand)
	return len(p.query.Operands) - 1
}

func (p *parser) parseNumericOperand(function Function) *Expression {
	offset := p.getTokenOffset()
	operand := p.parseExpression()
	p.checkNumeric(offset, "the argument of "+string(function)+"()", operand)
	return operand
}

func (p *parser) parseAggregate(function Function) *Stage {
	stage := &Stage{Kind: StageAggregate, Function: function}
	p.expect("(")
	if function != FunctionCount {
		stage.Slot = p.addOperand(p.parseNumericOperand(function))
	}
	p.expect(")")
	comparison, found := p.acceptSymbol(comparisonSymbols)
	if !found || strings.Contains(comparison.text, "~") {
		p.failExpecting("a comparison with a number, as in " + string(function) + "(...) > 2")
	}
	offset := p.getTokenOffset()
	if slices.Contains(aggregateFunctions, Function(p.peekWord())) {
		p.failAt(offset, "a comparison of two aggregates is not supported")
	}
	threshold := p.parseUnary()
	if threshold.Operator != OperatorLiteral || !threshold.valueType.IsNumeric() {
		p.failAt(offset, "expected a number or a duration to compare %s() with", function)
	}
	stage.Comparison = comparison.operator
	stage.Threshold = threshold.Literal
	return stage
}

func (p *parser) parseMetric(function Function) *Metric {
	metric := &Metric{Function: function}
	p.expect("(")
	if function != FunctionRate && function != FunctionCountOverTime {
		metric.Operand = p.parseNumericOperand(function)
	}
	for function == FunctionQuantileOverTime && (len(metric.Quantiles) == 0 || strings.HasPrefix(p.peek(), ",")) {
		p.expect(",")
		offset := p.getTokenOffset()
		quantile := p.parseNumber().GetFloat()
		if quantile > 1 || len(metric.Quantiles) == maxListLength {
			p.failAt(offset, "expected at most %d quantiles, each from 0 to 1", maxListLength)
		}
		metric.Quantiles = append(metric.Quantiles, quantile)
	}
	p.expect(")")
	if p.acceptWord("by") {
		metric.By = p.parseFieldList(nil)
	}
	return metric
}

func (p *parser) parseFieldList(fields []Field) []Field {
	p.expect("(")
	for hasMore := true; hasMore; hasMore = p.accept(",") {
		if len(fields) == maxListLength {
			p.failAt(p.offset, "the list has more than %d fields", maxListLength)
		}
		fields = append(fields, p.parseField())
	}
	p.expect(")")
	return fields
}

// parseHints accepts only most_recent, which changes nothing: results are always the most recent ones.
func (p *parser) parseHints() {
	p.expect("(")
	for hasMore := true; hasMore; hasMore = p.accept(",") {
		if !p.acceptWord("most_recent") {
			p.failAt(p.offset, "the hint %q is not supported", p.peekWord())
		}
		p.expect("=")
		if !p.acceptWord("true") && !p.acceptWord("false") {
			p.failExpecting("true or false")
		}
	}
	p.expect(")")
}
