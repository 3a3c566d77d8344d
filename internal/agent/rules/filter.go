package rules

import (
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/pattern"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// spanFilter has the operands of the outermost && of Rule.Where, by the fields that they read.
type spanFilter struct {
	ofService   []*traceql.Expression
	ofOperation []*traceql.Expression // They read only the service, the name and the kind.
	others      []*traceql.Expression
}

// parseSpanFilter returns the zero spanFilter for nil. The error names the position in text.
func parseSpanFilter(text *string) (filter spanFilter, err error) {
	if text == nil {
		return filter, nil
	}
	root, err := traceql.ParseSpanFilter(*text)
	if err != nil {
		return filter, err
	}
	for _, operand := range appendConjuncts(nil, root) {
		switch {
		case operand.Operator == traceql.OperatorLiteral && operand.Literal.IsTrue():
		case operand.ReadsOnly(isServiceField):
			filter.ofService = append(filter.ofService, operand)
		case operand.ReadsOnly(isOperationField):
			filter.ofOperation = append(filter.ofOperation, operand)
		default:
			filter.others = append(filter.others, operand)
		}
	}
	return filter, nil
}

func isServiceField(field traceql.Field) bool { return field.Kind == traceql.FieldService }

func isOperationField(field traceql.Field) bool {
	return isServiceField(field) || field.Kind == traceql.FieldName || field.Kind == traceql.FieldSpanKind
}

func appendConjuncts(operands []*traceql.Expression, expression *traceql.Expression) []*traceql.Expression {
	if expression.Operator == traceql.OperatorAnd {
		return appendConjuncts(appendConjuncts(operands, expression.Left), expression.Right)
	}
	return append(operands, expression)
}

// measureExpressions returns the memory that parsed expressions take. It fails if a regular expression is too large.
func measureExpressions(expressions ...*traceql.Expression) (byteCount int, err error) {
	const nodeBytes = 200 // With its closure.
	for _, expression := range expressions {
		if expression == nil {
			continue
		}
		operandBytes, err := measureExpressions(expression.Left, expression.Right)
		if err != nil {
			return 0, err
		}
		byteCount += nodeBytes + len(expression.Field.Key) + len(expression.Literal.Text) + operandBytes
		if expression.Pattern != nil {
			size, err := pattern.MeasureSize(expression.Pattern.String())
			if err != nil {
				return 0, fmt.Errorf("regular expression: %w", err)
			}
			byteCount += size * pattern.BytesPerSize
		}
	}
	return byteCount, nil
}

// compileServiceTest returns the test of an element of spanFilter.ofService, and the memory that the test retains.
func compileServiceTest(expression *traceql.Expression) (test func(*Source) bool, byteCount int) {
	const nameBytes = 24
	guards := findGuards(expression)
	if !slices.ContainsFunc(guards, func(g guard) bool { return !g.isExact }) && len(guards) > 0 {
		// A list of names needs far less memory than its regular expression.
		names := make([]string, len(guards))
		for index, g := range guards {
			names[index] = g.text
			byteCount += nameBytes + len(g.text)
		}
		return func(source *Source) bool { return slices.Contains(names, source.serviceName) }, byteCount
	}
	byteCount, _ = measureExpressions(expression) // Parse has checked it.
	return func(source *Source) bool { return expression.Matches(&traceql.Span{Source: source.Source}) }, byteCount
}

// compileExpression has the results of traceql.Expression.Matches. It takes attributes from the one scan of the view, where Matches
// scans them for each comparison. So of two span attributes with one key, which OTLP forbids, it reads only the last.
func (view *spanView) compileExpression(expression *traceql.Expression) condition {
	switch expression.Operator {
	case traceql.OperatorAnd:
		left, right := view.compileExpression(expression.Left), view.compileExpression(expression.Right)
		return func() bool { return left() && right() }
	case traceql.OperatorOr:
		left, right := view.compileExpression(expression.Left), view.compileExpression(expression.Right)
		return func() bool { return left() || right() }
	case traceql.OperatorNot:
		operand := view.compileExpression(expression.Left)
		return func() bool { return !operand() }
	}
	field, isSimple := getComparedField(expression)
	if !isSimple || field.Key == "" || !readsSpan(field) && !readsResource(field) {
		return func() bool {
			return expression.Matches(&traceql.Span{Source: view.source.Source, Encoded: view.span, Fields: view.fields})
		}
	}
	decoded := view.decodedFields[field]
	if decoded == nil {
		decoded = &decodedField{field: field, keyIndex: view.addKey(field.Key)}
		view.decodedFields[field] = decoded
	}
	return func() bool { return expression.CompareValues(view.getValues(decoded), expression.Right.Literal) }
}

func readsSpan(field traceql.Field) bool {
	return field.Kind == traceql.FieldSpanAttribute || field.Kind == traceql.FieldUnscoped
}

func readsResource(field traceql.Field) bool {
	return field.Kind == traceql.FieldResourceAttribute || field.Kind == traceql.FieldUnscoped
}

// decodedField locates the values of an attribute in spanView.values, so that all rules share one decoding for each span.
type decodedField struct {
	field                traceql.Field
	keyIndex             int
	spanNumber           uint64
	startIndex, endIndex int
}

func (view *spanView) getValues(decoded *decodedField) []traceql.Value {
	if decoded.spanNumber == view.spanNumber {
		return view.values[decoded.startIndex:decoded.endIndex]
	}
	decoded.spanNumber = view.spanNumber
	value := view.getSpanAttribute(decoded.keyIndex) // The first call for a span resets view.values.
	decoded.startIndex = len(view.values)
	if readsSpan(decoded.field) && view.spanAttributes.HasKey(decoded.keyIndex) {
		view.values = traceql.AppendAttributeValues(view.values, value)
	}
	for _, attribute := range view.source.attributes[view.source.scopeAttributeCount:] {
		if attribute.keyIndex == decoded.keyIndex && readsResource(decoded.field) {
			view.values = traceql.AppendAttributeValues(view.values, attribute.value)
		}
	}
	decoded.endIndex = len(view.values)
	return view.values[decoded.startIndex:]
}

// getComparedField reports whether expression compares a field with a literal.
func getComparedField(expression *traceql.Expression) (field traceql.Field, isSimple bool) {
	if !expression.Operator.IsComparison() || expression.Left.Operator != traceql.OperatorField {
		return field, false
	}
	return expression.Left.Field, expression.Right.Operator == traceql.OperatorLiteral
}

// restrictThreshold raises threshold to what expression requires of every span that it matches.
func restrictThreshold(threshold *spanThreshold, expression *traceql.Expression) {
	field, isSimple := getComparedField(expression)
	if !isSimple {
		return
	}
	operator, literal := expression.Operator, expression.Right.Literal.Normalize()
	isLowerBound := operator == traceql.OperatorGreater || operator == traceql.OperatorGreaterOrEqual
	switch {
	case field.Kind == traceql.FieldDuration && isLowerBound && literal.Type == traceql.TypeInteger:
		threshold.minNanoseconds = max(threshold.minNanoseconds, uint64(max(literal.Integer, 0)))
	case field.Kind == traceql.FieldStatus && operator == traceql.OperatorEqual && literal.Integer == int64(otlp.StatusError):
		threshold.needsError = true
	}
}
