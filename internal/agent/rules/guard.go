package rules

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/traceql"
)

type guardKind uint8

const (
	guardService    guardKind = iota // The service name is text.
	guardName                        // The span name is text.
	guardKey                         // The span, one of its events, its scope or its resource has the attribute key.
	guardKeyAndText                  // One value or array element of that attribute has this text form.
)

// guard is a property of a span that a hash lookup can test.
type guard struct {
	kind      guardKind
	key, text string
	isPrefix  bool // The name or the value only starts with text.
	isExact   bool // The expression that the guard comes from matches every span that has the property.
}

// guardSet holds guards of which every span that matches a rule has at least one.
type guardSet []guard

// spanThreshold is what a rule requires of the status and the duration of every span that it matches.
type spanThreshold struct {
	minNanoseconds uint64
	needsError     bool
}

// findGuards returns the guardSet of an expression, or nil if it knows none.
func findGuards(expression *traceql.Expression) guardSet {
	switch expression.Operator {
	case traceql.OperatorOr:
		left, right := findGuards(expression.Left), findGuards(expression.Right)
		if left == nil || right == nil {
			return nil
		}
		return append(left, right...)
	case traceql.OperatorAnd:
		guards := findGuards(expression.Left)
		if guards == nil {
			guards = findGuards(expression.Right)
		}
		for index := range guards {
			guards[index].isExact = false
		}
		return guards
	}
	field, isSimple := getComparedField(expression)
	needsAbsence := expression.IsNilTest() && expression.Operator == traceql.OperatorEqual
	if !isSimple || needsAbsence {
		return nil
	}
	texts := listAcceptedTexts(expression)
	if field.Kind == traceql.FieldService {
		return createGuards(guard{kind: guardService, isExact: true}, texts...)
	}
	isPrefix := texts == nil
	if isPrefix {
		texts = listRequiredPrefixes(expression)
	}
	switch {
	case field.Kind == traceql.FieldName:
		return createGuards(guard{kind: guardName, isPrefix: isPrefix}, texts...)
	case field.Key == "" || field.Kind == traceql.FieldLinkAttribute: // The view reads no such attribute.
		return nil
	case texts == nil:
		return guardSet{{kind: guardKey, key: field.Key}}
	}
	return createGuards(guard{kind: guardKeyAndText, key: field.Key, isPrefix: isPrefix}, texts...)
}

func createGuards(template guard, texts ...string) (guards guardSet) {
	for _, template.text = range texts {
		guards = append(guards, template)
	}
	return guards
}

// listAcceptedTexts returns the text forms of all values that satisfy a comparison with a literal, or nil if it cannot list them.
func listAcceptedTexts(comparison *traceql.Expression) []string {
	const maxExactFloat = 1 << 53
	literal := comparison.Right.Literal.Normalize()
	switch comparison.Operator {
	case traceql.OperatorEqual:
		// An equal float has the same text form, except for a large one and for -0.
		hasOneSpelling := literal.Type == traceql.TypeInteger && literal.Integer > 0 && literal.Integer < maxExactFloat
		if literal.Type == traceql.TypeString || literal.Type == traceql.TypeBool || hasOneSpelling {
			return []string{string(literal.AppendText(nil))}
		}
	case traceql.OperatorMatch:
		alternatives := strings.Split(string(literal.Text), "|")
		// U+FFFD also matches invalid UTF-8.
		isPattern := func(text string) bool { return regexp.QuoteMeta(text) != text || strings.ContainsRune(text, '\uFFFD') }
		if !slices.ContainsFunc(alternatives, isPattern) {
			return alternatives
		}
	}
	return nil
}

// listRequiredPrefixes returns the literal start of a comparison's regular expression, or nil if there is none.
func listRequiredPrefixes(comparison *traceql.Expression) []string {
	// Each distinct length costs a span one lookup.
	const maxPrefixBytes = 48
	if comparison.Operator != traceql.OperatorMatch {
		return nil
	}
	prefix, _ := regexp.MustCompile(string(comparison.Right.Literal.Text)).LiteralPrefix() // The parser has compiled it.
	if prefix == "" {
		return nil
	}
	return []string{prefix[:min(len(prefix), maxPrefixBytes)]}
}

// findRequirements returns the alternative guardSets of a rule, and its threshold.
func findRequirements(rule *Rule, filter spanFilter) (sets []guardSet, threshold spanThreshold) {
	if rule.Operation != "" {
		sets = append(sets, guardSet{{kind: guardName, text: rule.Operation}})
	}
	expressions := filter.ofOperation
	if !rule.recordsHistory() { // Otherwise it must also see the spans that fail its conditions.
		expressions = slices.Concat(expressions, filter.others)
		sets = append(sets, listAttributeGuards(rule)...)
		threshold.needsError = rule.Error != nil
		if rule.DurationAbove != nil {
			threshold.minNanoseconds = uint64(*rule.DurationAbove)
		}
	}
	for _, expression := range expressions {
		restrictThreshold(&threshold, expression)
		guards := findGuards(expression)
		if guards != nil && !slices.ContainsFunc(guards, func(g guard) bool { return g.kind == guardService }) {
			sets = append(sets, guards)
		}
	}
	return sets, threshold
}

func listAttributeGuards(rule *Rule) (sets []guardSet) {
	switch match := rule.Attribute; {
	case match == nil:
	case match.Equals == nil:
		sets = append(sets, guardSet{{kind: guardKey, key: match.Key}})
	default:
		texts := slices.Compact([]string{*match.Equals, canonicalizeScalar(*match.Equals)})
		sets = append(sets, createGuards(guard{kind: guardKeyAndText, key: match.Key}, texts...))
	}
	if rule.RareAttribute != nil {
		sets = append(sets, guardSet{{kind: guardKey, key: rule.RareAttribute.Key}})
	}
	if rule.TriggerAttribute != nil {
		sets = append(sets, guardSet{{kind: guardKey, key: triggerAttributeKey}})
	}
	return sets
}
