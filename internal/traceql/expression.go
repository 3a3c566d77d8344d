package traceql

import (
	"bytes"
	"math"
	"regexp"
)

// Operator says what an Expression computes.
type Operator uint8

// The values of Operator. The comparisons are those from OperatorEqual to OperatorNotMatch.
const (
	OperatorLiteral Operator = iota
	OperatorField
	OperatorNot
	OperatorAnd
	OperatorOr
	OperatorEqual
	OperatorNotEqual
	OperatorLess
	OperatorLessOrEqual
	OperatorGreater
	OperatorGreaterOrEqual
	OperatorMatch
	OperatorNotMatch
	OperatorAdd
	OperatorSubtract
	OperatorMultiply
	OperatorDivide
	OperatorRemainder
	OperatorPower
)

// IsComparison reports whether the operator compares two values.
func (operator Operator) IsComparison() bool {
	return operator >= OperatorEqual && operator <= OperatorNotMatch
}

// Expression computes a value of one span. A comparison of a literal with anything else has the literal as Right.
type Expression struct {
	Operator    Operator
	Left, Right *Expression // OperatorNot has only Left.
	Field       Field
	Literal     Value
	// Pattern is Right of OperatorMatch and OperatorNotMatch, anchored at both ends.
	Pattern *regexp.Regexp
	// RequiredText is in every string that Pattern matches. A search for it rules out most strings ten times sooner.
	RequiredText []byte

	valueType Type
}

// Matches reports whether the expression is true for span. It allocates only for IDs and for long arrays.
func (e *Expression) Matches(span *Span) bool {
	switch {
	case e.Operator == OperatorAnd:
		return e.Left.Matches(span) && e.Right.Matches(span)
	case e.Operator == OperatorOr:
		return e.Left.Matches(span) || e.Right.Matches(span)
	case e.Operator == OperatorNot:
		return !e.Left.Matches(span)
	case e.Operator.IsComparison():
		var buffer [2]Value
		if e.Left.Operator == OperatorField {
			return e.CompareValues(e.Left.Field.AppendValues(buffer[:0], span), e.Right.Evaluate(span))
		}
		if buffer[0] = e.Left.Evaluate(span); buffer[0].Type == TypeNil {
			return e.CompareValues(nil, e.Right.Evaluate(span))
		}
		return e.CompareValues(buffer[:1], e.Right.Evaluate(span))
	}
	return e.Evaluate(span).IsTrue()
}

// Evaluate returns the value of the expression, or nil if an operand is absent or has the wrong type. A field with several
// values stands for its first, except on the left of a comparison.
func (e *Expression) Evaluate(span *Span) Value {
	switch {
	case e.Operator == OperatorLiteral:
		return e.Literal
	case e.Operator == OperatorField:
		return e.Field.GetValue(span)
	case e.Operator >= OperatorAdd:
		return calculate(e.Operator, e.Left.Evaluate(span), e.Right.Evaluate(span))
	}
	return NewBool(e.Matches(span))
}

// IsNilTest reports whether the expression is a comparison with the literal nil.
func (e *Expression) IsNilTest() bool {
	return e.Operator.IsComparison() && e.Right.Operator == OperatorLiteral && e.Right.Literal.Type == TypeNil
}

// CompareValues returns the result of a comparison whose left side has these values. Only values of a comparable type count.
// != and !~ hold if there are some and all of them differ. The other operators hold if any value satisfies them.
func (e *Expression) CompareValues(values []Value, right Value) bool {
	if e.IsNilTest() {
		return (len(values) == 0) == (e.Operator == OperatorEqual)
	}
	needsAll := e.Operator == OperatorNotEqual || e.Operator == OperatorNotMatch
	hasComparable := false
	for _, value := range values {
		holds, isComparable := e.compareValue(value, right)
		if isComparable && holds != needsAll {
			return holds
		}
		hasComparable = hasComparable || isComparable
	}
	return needsAll && hasComparable
}

func (e *Expression) compareValue(left, right Value) (holds, isComparable bool) {
	if e.Pattern == nil {
		return compareWith(e.Operator, left, right)
	}
	if left.Type != TypeString {
		return false, false
	}
	matches := bytes.Contains(left.Text, e.RequiredText) && e.Pattern.Match(left.Text)
	return matches == (e.Operator == OperatorMatch), true
}

// compareWith applies a comparison other than a regular expression.
func compareWith(operator Operator, left, right Value) (holds, isComparable bool) {
	order, isComparable := left.Compare(right)
	switch operator {
	case OperatorEqual:
		holds = order == 0
	case OperatorNotEqual:
		holds = order != 0
	case OperatorLess:
		holds = order < 0
	case OperatorLessOrEqual:
		holds = order <= 0
	case OperatorGreater:
		holds = order > 0
	case OperatorGreaterOrEqual:
		holds = order >= 0
	}
	return holds && isComparable, isComparable
}

// calculate computes in floating point, so it does not overflow. A duration stays one, unless it is a divisor.
func calculate(operator Operator, left, right Value) Value {
	if !left.Type.IsNumeric() || !right.Type.IsNumeric() {
		return Value{}
	}
	var result float64
	switch a, b := left.GetFloat(), right.GetFloat(); operator {
	case OperatorAdd:
		result = a + b
	case OperatorSubtract:
		result = a - b
	case OperatorMultiply:
		result = a * b
	case OperatorDivide:
		result = a / b
	case OperatorRemainder:
		result = math.Mod(a, b)
	case OperatorPower:
		result = math.Pow(a, b)
	}
	isRatio := operator == OperatorDivide && right.Type == TypeDuration
	hasDuration := left.Type == TypeDuration || right.Type == TypeDuration
	if hasDuration && !isRatio && math.Abs(result) < 0x1p63 {
		return Value{Type: TypeDuration, Integer: int64(math.Round(result))}
	}
	return Value{Type: TypeFloat, Float: result}
}

// yieldFields returns false if yield did.
func (e *Expression) yieldFields(yield func(Field) bool) bool {
	switch {
	case e == nil:
		return true
	case e.Operator == OperatorField:
		return yield(e.Field)
	}
	return e.Left.yieldFields(yield) && e.Right.yieldFields(yield)
}

// ReadsOnly reports whether isAllowed holds for every field of the expression.
func (e *Expression) ReadsOnly(isAllowed func(Field) bool) bool { return e.yieldFields(isAllowed) }
