package rules

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v3"

	"github.com/dalmora-pay/retrace/internal/agent/pattern"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const triggerAttributeKey = "retrace.trigger"

// callTargetKeys are the attributes that distinguish calls with one span name.
var callTargetKeys = []string{"url.full", "http.url", "server.address", "db.query.text", "db.statement"}

// condition tests the span in the view that it was compiled for.
type condition func() bool

// compileFilters returns the tests of the operation. Those of the service are in loadedRule.
func (view *spanView) compileFilters(rule *Rule, filter spanFilter) (filters []condition) {
	if rule.Operation != "" {
		filters = append(filters, func() bool { return string(view.fields.Name) == rule.Operation })
	}
	if kind, found := spanKinds[rule.SpanKind]; found {
		filters = append(filters, func() bool { return view.fields.Kind == kind })
	}
	for _, expression := range filter.ofOperation {
		filters = append(filters, view.compileExpression(expression))
	}
	return filters
}

// compileConditions puts a stateful condition last, so that it samples only spans that pass the others.
func (view *spanView) compileConditions(rule *Rule, filter spanFilter) (conditions []condition) {
	if rule.Error != nil {
		conditions = append(conditions, func() bool { return view.fields.StatusCode == otlp.StatusError })
	}
	if threshold := rule.DurationAbove; threshold != nil {
		conditions = append(conditions, func() bool { return view.getDurationNanoseconds() > uint64(*threshold) })
	}
	if ratio := rule.TraceIDRatio; ratio != nil {
		conditions = append(conditions, func() bool { return otlp.IsInRatio(view.fields.TraceID, *ratio) })
	}
	if rule.Attribute != nil {
		conditions = append(conditions, view.compileAttributeMatch(rule.Attribute))
	}
	for _, expression := range filter.others {
		conditions = append(conditions, view.compileExpression(expression))
	}
	if rule.TriggerAttribute != nil {
		keyIndex := view.addKey(triggerAttributeKey)
		conditions = append(conditions, func() bool { return view.findScalar(keyIndex, view.requestsTrigger) != nil })
	}
	switch {
	case rule.LatencyPercentile != nil:
		tracker := newLatencyTracker(*rule.LatencyPercentile, view.hasFreeMemory)
		return append(conditions, func() bool {
			return tracker.addSample(view.getOperationHash(), float64(view.getDurationNanoseconds()))
		})
	case rule.RareAttribute != nil:
		return append(conditions, view.compileRareAttribute(rule.RareAttribute))
	case rule.RepeatedCalls != nil:
		return append(conditions, view.compileRepeatedCalls(rule))
	}
	return conditions
}

// requestsTrigger tests a value of triggerAttributeKey.
func (view *spanView) requestsTrigger(scalar otlp.Value) bool {
	text, _ := getText(scalar, &view.text)
	return len(text) > 0 && string(text) != "false" && string(text) != "0"
}

// compileAttributeMatch requires one value or array element that passes all tests of match.
func (view *spanView) compileAttributeMatch(match *AttributeMatch) condition {
	keyIndex := view.addKey(match.Key)
	testsText, testsNumber := match.Equals != nil || match.Matches != "", match.Min != nil || match.Max != nil
	if !testsText && !testsNumber {
		return func() bool { return view.getFirstAttribute(keyIndex) != nil }
	}
	expression, _ := pattern.Compile(match.Matches) // Rule.validate has compiled it.
	var canonicalText string
	if match.Equals != nil {
		canonicalText = canonicalizeScalar(*match.Equals)
	}
	isEqual := func(scalar otlp.Value, text []byte) bool {
		if string(text) == *match.Equals {
			return true
		}
		if string(text) != canonicalText {
			return false
		}
		_, isString := scalar.GetString()
		return !isString
	}
	matches := func(scalar otlp.Value) bool {
		if testsNumber {
			number, ok := parseNumber(scalar)
			if isInRange := ok && (match.Min == nil || number >= *match.Min) && (match.Max == nil || number <= *match.Max); !isInRange {
				return false
			}
		}
		if !testsText {
			return true
		}
		text, ok := getText(scalar, &view.text)
		return ok && (match.Equals == nil || isEqual(scalar, text)) && (match.Matches == "" || expression.Match(text))
	}
	return func() bool { return view.findScalar(keyIndex, matches) != nil }
}

// canonicalizeScalar returns the text form of the boolean or decimal number that text spells, such as true for True and 1000 for
// 1_000, or else text.
func canonicalizeScalar(text string) string {
	if strings.EqualFold(text, "true") || strings.EqualFold(text, "false") {
		return strings.ToLower(text)
	}
	digits := strings.ReplaceAll(text, "_", "")
	if integer, err := strconv.ParseInt(digits, 10, 64); err == nil {
		return strconv.FormatInt(integer, 10)
	}
	if number, err := strconv.ParseFloat(digits, 64); err == nil {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return text
}

func (view *spanView) compileRareAttribute(rare *RareAttribute) condition {
	index := view.addKey(rare.Key)
	tracker := &frequencyTracker{maxShare: rare.MaxShare, minSampleCount: getMinSampleCount(rare.MaxShare)}
	return func() bool {
		value := view.getFirstAttribute(index)
		return value != nil && tracker.addSample(xxh3.Hash(value))
	}
}

func (view *spanView) createCallCounters() {
	if view.calls == nil {
		view.calls, view.callSpans = newCallCounter(view.maxCounterBytes), newCallCounter(view.maxCounterBytes)
	}
}

// compileRepeatedCalls uses one table for all rules, in which each rule has its own counts. A resent span does not count.
func (view *spanView) compileRepeatedCalls(rule *Rule) condition {
	view.createCallCounters()
	var targetIndexes []int
	for _, key := range callTargetKeys {
		targetIndexes = append(targetIndexes, view.addKey(key))
	}
	encoded, _ := yaml.Marshal(rule) // It was decoded from YAML.
	minCount, ruleSeed := *rule.RepeatedCalls, xxh3.Hash(encoded)
	return func() bool {
		if kind := view.fields.Kind; kind != otlp.SpanKindClient && kind != otlp.SpanKindProducer {
			return false
		}
		if view.callHash == 0 {
			view.callHash = extendHash(view.getOperationHash(), view.fields.TraceID[:])
			for _, index := range targetIndexes {
				if value := view.getSpanAttribute(index); value != nil {
					view.callHash = extendHash(view.callHash, value)
				}
			}
		}
		hash := view.callHash ^ ruleSeed
		isResent := view.callSpans.addCall(extendHash(hash, view.fields.SpanID[:])) > 1
		return !isResent && view.calls.addCall(hash) >= minCount
	}
}
