package traceql

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// symbol is the spelling of an operator. In a list, a symbol precedes its prefixes.
type symbol struct {
	text     string
	operator Operator
}

var comparisonSymbols = []symbol{
	{"=~", OperatorMatch}, {"!~", OperatorNotMatch}, {"!=", OperatorNotEqual}, {"=", OperatorEqual},
	{"<=", OperatorLessOrEqual}, {">=", OperatorGreaterOrEqual}, {"<", OperatorLess}, {">", OperatorGreater},
}

// precedenceLevels lists the left-associative operators, from the weakest binding to the strongest.
var precedenceLevels = [][]symbol{
	{{"||", OperatorOr}},
	{{"&&", OperatorAnd}},
	comparisonSymbols,
	{{"+", OperatorAdd}, {"-", OperatorSubtract}},
	{{"*", OperatorMultiply}, {"/", OperatorDivide}, {"%", OperatorRemainder}},
}

var mirroredOperators = map[Operator]Operator{
	OperatorEqual: OperatorEqual, OperatorNotEqual: OperatorNotEqual, OperatorLess: OperatorGreater, OperatorGreater: OperatorLess,
	OperatorLessOrEqual: OperatorGreaterOrEqual, OperatorGreaterOrEqual: OperatorLessOrEqual,
}

// unsupportedIntrinsics are in TraceQL, but not in this package.
var unsupportedIntrinsics = []string{"event:timeSinceStart", "span:childCount", "childCount", "nestedSetLeft", "nestedSetRight", "nestedSetParent"}

func newLiteral(value Value) *Expression { return &Expression{Literal: value, valueType: value.Type} }

func (p *parser) acceptSymbol(symbols []symbol) (symbol, bool) {
	for _, candidate := range symbols {
		if p.accept(candidate.text) {
			return candidate, true
		}
	}
	return symbol{}, false
}

func (p *parser) parseExpression() *Expression { return p.parseLevel(0) }

func (p *parser) parseLevel(level int) *Expression {
	if level == len(precedenceLevels) {
		return p.parseUnary()
	}
	left := p.parseLevel(level + 1)
	for {
		offset := p.getTokenOffset()
		found, isFound := p.acceptSymbol(precedenceLevels[level])
		if !isFound {
			return left
		}
		left = p.combine(offset, found, left, p.parseLevel(level+1))
	}
}

func (p *parser) parseUnary() *Expression {
	defer p.enterNesting()()
	offset := p.getTokenOffset()
	switch {
	case p.accept("!"):
		operand := p.parseUnary()
		p.checkBoolean(offset, "the operand of !", operand)
		return &Expression{Operator: OperatorNot, Left: operand, valueType: TypeBool}
	case p.accept("-"):
		operand := p.parseUnary()
		if literal := operand.Literal; operand.Operator == OperatorLiteral && literal.Type.IsNumeric() {
			return newLiteral(Value{Type: literal.Type, Integer: -literal.Integer, Float: -literal.Float})
		}
		return p.combine(offset, symbol{"-", OperatorSubtract}, newLiteral(Value{Type: TypeInteger}), operand)
	}
	base := p.parseOperand()
	offset = p.getTokenOffset()
	if p.accept("^") {
		return p.combine(offset, symbol{"^", OperatorPower}, base, p.parseUnary())
	}
	return base
}

// combine checks the types of a binary operation whose symbol is at offset.
func (p *parser) combine(offset int, found symbol, left, right *Expression) *Expression {
	combined := &Expression{Operator: found.operator, Left: left, Right: right, valueType: TypeBool}
	switch {
	case found.operator == OperatorAnd || found.operator == OperatorOr:
		p.checkBoolean(offset, "the left operand of "+found.text, left)
		p.checkBoolean(offset, "the right operand of "+found.text, right)
	case found.operator == OperatorMatch || found.operator == OperatorNotMatch:
		p.compilePattern(offset, combined)
	case found.operator.IsComparison():
		if left.Operator == OperatorLiteral && right.Operator != OperatorLiteral {
			combined = &Expression{Operator: mirroredOperators[found.operator], Left: right, Right: left, valueType: TypeBool}
		}
		p.checkComparison(offset, found.text, combined)
	default:
		p.checkNumeric(offset, "the left operand of "+found.text, left)
		p.checkNumeric(offset, "the right operand of "+found.text, right)
		if left.Operator == OperatorLiteral && right.Operator == OperatorLiteral {
			return newLiteral(calculate(found.operator, left.Literal, right.Literal))
		}
		combined.valueType = TypeFloat
	}
	return combined
}

func (p *parser) checkBoolean(offset int, role string, operand *Expression) {
	if operand.valueType != TypeBool && operand.valueType != typeDynamic {
		p.failAt(offset, "%s has the type %s, expected a condition", role, operand.valueType)
	}
}

func (p *parser) checkNumeric(offset int, role string, operand *Expression) {
	if !operand.valueType.IsNumeric() && operand.valueType != typeDynamic {
		p.failAt(offset, "%s has the type %s, expected a number or a duration", role, operand.valueType)
	}
}

// checkComparison refuses a comparison that no span can satisfy because of its types, such as status = "error".
func (p *parser) checkComparison(offset int, text string, comparison *Expression) {
	left, right := comparison.Left.valueType, comparison.Right.valueType
	isOrdered := func(t Type) bool { return t.IsNumeric() || t == TypeString || t == typeDynamic }
	isEnumeration := func(t Type) bool { return t == TypeStatus || t == TypeKind }
	isEquality := comparison.Operator == OperatorEqual || comparison.Operator == OperatorNotEqual
	switch {
	case !isEquality && (!isOrdered(left) || !isOrdered(right)):
		p.failAt(offset, "%s cannot order the types %s and %s", text, left, right)
	case left == right || right == TypeNil || left.IsNumeric() && right.IsNumeric():
	case left == typeDynamic && isEnumeration(right):
		p.failAt(offset, "an attribute cannot hold a %s: put the value in quotes, or use the intrinsic %[1]s", right)
	case left != typeDynamic && right != typeDynamic:
		p.failAt(offset, "%s cannot compare the types %s and %s", text, left, right)
	}
}

func (p *parser) compilePattern(offset int, comparison *Expression) {
	if comparison.Right.Operator != OperatorLiteral || comparison.Right.valueType != TypeString {
		p.failAt(offset, "expected a regular expression in quotes after this operator")
		return
	}
	if t := comparison.Left.valueType; t != TypeString && t != typeDynamic {
		p.failAt(offset, "a regular expression cannot match the type %s", t)
		return
	}
	pattern := string(comparison.Right.Literal.Text)
	parsed, err := syntax.Parse(pattern, syntax.Perl) // The anchored form would also accept "a)(b".
	if err == nil {
		comparison.RequiredText = findRequiredText(parsed)
		comparison.Pattern, err = regexp.Compile(`^(?s:` + pattern + `)$`)
	}
	if err != nil {
		p.failAt(offset, "%v", err)
	}
}

// findRequiredText returns the longest literal of a concatenation. A literal U+FFFD also matches invalid UTF-8, so it is not required.
func findRequiredText(pattern *syntax.Regexp) (longest []byte) {
	switch {
	case pattern.Op == syntax.OpLiteral && pattern.Flags&syntax.FoldCase == 0 && !strings.ContainsRune(string(pattern.Rune), unicode.ReplacementChar):
		return []byte(string(pattern.Rune))
	case pattern.Op == syntax.OpConcat || pattern.Op == syntax.OpCapture:
		for _, part := range pattern.Sub {
			if text := findRequiredText(part); len(text) > len(longest) {
				longest = text
			}
		}
	}
	return longest
}

func (p *parser) parseOperand() *Expression {
	rest := p.peek()
	switch {
	case p.accept("("):
		inner := p.parseExpression()
		p.expect(")")
		return inner
	case strings.HasPrefix(rest, `"`) || strings.HasPrefix(rest, "`"):
		return newLiteral(NewString([]byte(p.readString())))
	case startsWithNumber(rest):
		return newLiteral(p.parseNumber())
	}
	if value, isKeyword := findKeyword(p.peekWord()); isKeyword {
		p.accept(p.peekWord())
		return newLiteral(value)
	}
	field := p.parseField()
	return &Expression{Operator: OperatorField, Field: field, valueType: field.getType()}
}

func findKeyword(word string) (value Value, found bool) {
	if index := slices.Index(statusNames, word); index >= 0 {
		return Value{Type: TypeStatus, Integer: int64(index)}, true
	}
	if index := slices.Index(kindNames, word); index >= 0 {
		return Value{Type: TypeKind, Integer: int64(index)}, true
	}
	if word == "true" || word == "false" {
		return NewBool(word == "true"), true
	}
	return Value{}, word == "nil"
}

// startsWithNumber distinguishes .5 from the attribute .5xx.
func startsWithNumber(text string) bool {
	fraction, hasDot := strings.CutPrefix(text, ".")
	rest := strings.TrimLeft(fraction, "0123456789")
	if len(rest) == len(fraction) {
		return false
	}
	return !hasDot || rest == "" || endsKey(rune(rest[0]))
}

func (p *parser) parseNumber() Value {
	offset := p.getTokenOffset()
	text := p.peekWhile(func(character rune) bool {
		return unicode.IsDigit(character) || unicode.IsLetter(character) || character == '.'
	})
	p.offset += len(text)
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return Value{Type: TypeInteger, Integer: integer}
	}
	if number, err := strconv.ParseFloat(text, 64); err == nil {
		return Value{Type: TypeFloat, Float: number}
	}
	duration, err := time.ParseDuration(text)
	if err != nil {
		p.failAt(offset, "%q is no number and no duration; the units are ns, us, ms, s, m and h", text)
	}
	return NewDuration(duration)
}

func (p *parser) parseField() (field Field) {
	offset, word := p.getTokenOffset(), p.peekWord()
	isScope := strings.HasPrefix(p.peek()[len(word):], ".")
	scope := slices.Index(scopePrefixes[:], word)
	kind, isIntrinsic := intrinsicsByName[word]
	switch {
	case isScope && scope >= 0:
		p.offset += len(word) + len(".")
		field = NewAttributeField(FieldKind(scope), p.readKey())
	case isScope && word == "parent":
		p.failAt(offset, "the scope parent is not supported: use the operator > between two filters")
	case isIntrinsic && !isScope:
		p.offset += len(word)
		field = Field{Kind: kind}
	case slices.Contains(unsupportedIntrinsics, word):
		p.failAt(offset, "the intrinsic %s is not supported", word)
	case word == "":
		p.failExpecting("an attribute, an intrinsic or a value")
	default:
		name := p.peekWhile(func(character rune) bool { return !endsKey(character) })
		p.failAt(offset, "%q is no intrinsic: an attribute needs a scope or a dot, as in .%s, and a string needs quotes", name, name)
	}
	if p.isSpanOnly && field.Kind >= FieldHost {
		p.failAt(offset, "%s is not supported here, because only a stored trace has it", field)
	}
	return field
}
