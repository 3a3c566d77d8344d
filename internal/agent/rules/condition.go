package rules

import (
	"regexp"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

const triggerAttributeKey = "retrace.trigger"

// callTargetKeys are the attributes that distinguish calls with one span name.
var callTargetKeys = []string{"url.full", "http.url", "server.address", "db.query.text", "db.statement"}

// spanView is the span under evaluation. It reads the attributes at most once, however many rules need them.
type spanView struct {
	service string
	span    []byte
	fields  *otlp.SpanFields

	operationHash uint64 // Zero until it is computed.
	callCount     int    // Zero until it is computed.
	hasAttributes bool
	isInHistory   bool
	serviceHash   uint64

	attributes      otlp.AttributeSelector
	text            []byte
	calls           callCounter
	maxCounterBytes int
	hasSpareMemory  func() bool
}

func (view *spanView) setSpan(service string, span []byte, fields *otlp.SpanFields) {
	if service != view.service || view.serviceHash == 0 {
		view.service, view.serviceHash = service, xxh3.HashString(service)
	}
	view.span, view.fields, view.isInHistory = span, fields, false
	view.operationHash, view.callCount, view.hasAttributes = 0, 0, false
}

func (view *spanView) getAttribute(index int) otlp.Value {
	if !view.hasAttributes {
		view.hasAttributes = true
		view.attributes.ReadSpan(view.fields.Attributes)
	}
	return view.attributes.GetValue(index)
}

// getText returns the text form of a scalar attribute. It is valid until the next call.
func (view *spanView) getText(index int) (text []byte, ok bool) {
	value := view.getAttribute(index)
	if value == nil {
		return nil, false
	}
	if text, ok = value.GetString(); ok {
		return text, true
	}
	view.text, ok = value.AppendText(view.text[:0])
	return view.text, ok
}

// getNumber returns a numeric attribute, or a string attribute that holds a number.
func (view *spanView) getNumber(index int) (float64, bool) {
	value := view.getAttribute(index)
	if number, ok := value.GetNumber(); ok || value == nil {
		return number, ok
	}
	text, _ := value.GetString()
	number, err := strconv.ParseFloat(string(text), 64)
	return number, err == nil
}

func (view *spanView) getOperationHash() uint64 {
	if view.operationHash == 0 {
		view.operationHash = extendHash(view.serviceHash, view.fields.Name)
	}
	return view.operationHash
}

func (view *spanView) getDurationNanoseconds() uint64 {
	return max(view.fields.EndUnixNano, view.fields.StartUnixNano) - view.fields.StartUnixNano
}

func extendHash(hash uint64, text []byte) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return hash*oddMultiplier + xxh3.Hash(text)
}

// condition tests the span in the view that it was compiled for.
type condition func() bool

func (view *spanView) compileFilters(rule *Rule) (filters []condition) {
	if rule.Service != "" {
		filters = append(filters, func() bool { return view.service == rule.Service })
	}
	if rule.Operation != "" {
		filters = append(filters, func() bool { return string(view.fields.Name) == rule.Operation })
	}
	if kind, found := spanKinds[rule.SpanKind]; found {
		filters = append(filters, func() bool { return view.fields.Kind == kind })
	}
	return filters
}

// compileConditions puts a stateful condition last, so that it samples only spans that pass the others.
func (view *spanView) compileConditions(rule *Rule) (conditions []condition) {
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
		conditions = append(conditions, view.compileAttributeMatch(rule.Attribute)...)
	}
	if rule.TriggerAttribute != nil {
		index := view.attributes.AddKey(triggerAttributeKey)
		conditions = append(conditions, func() bool {
			text, _ := view.getText(index)
			return len(text) > 0 && string(text) != "false" && string(text) != "0"
		})
	}
	switch {
	case rule.LatencyPercentile != nil:
		tracker := newLatencyTracker(*rule.LatencyPercentile, view.hasSpareMemory)
		return append(conditions, func() bool {
			return tracker.addSample(view.getOperationHash(), float64(view.getDurationNanoseconds()))
		})
	case rule.RareAttribute != nil:
		return append(conditions, view.compileRareAttribute(rule.RareAttribute))
	case rule.RepeatedCalls != nil:
		return append(conditions, view.compileRepeatedCalls(*rule.RepeatedCalls))
	}
	return conditions
}

func (view *spanView) compileAttributeMatch(match *AttributeMatch) (conditions []condition) {
	index := view.attributes.AddKey(match.Key)
	if match.Equals != nil {
		conditions = append(conditions, func() bool {
			text, ok := view.getText(index)
			return ok && string(text) == *match.Equals
		})
	}
	if match.Min != nil || match.Max != nil {
		conditions = append(conditions, func() bool {
			number, ok := view.getNumber(index)
			return ok && (match.Min == nil || number >= *match.Min) && (match.Max == nil || number <= *match.Max)
		})
	}
	if match.Matches != "" {
		pattern := regexp.MustCompile(match.Matches)
		conditions = append(conditions, func() bool {
			text, ok := view.getText(index)
			return ok && pattern.Match(text)
		})
	}
	if len(conditions) == 0 {
		conditions = append(conditions, func() bool { return view.getAttribute(index) != nil })
	}
	return conditions
}

func (view *spanView) compileRareAttribute(rare *RareAttribute) condition {
	index := view.attributes.AddKey(rare.Key)
	tracker := &frequencyTracker{maxShare: rare.MaxShare, minSampleCount: getMinSampleCount(rare.MaxShare)}
	return func() bool {
		value := view.getAttribute(index)
		return value != nil && tracker.addSample(xxh3.Hash(value))
	}
}

// compileRepeatedCalls uses one counter for all rules, and counts each span in it at most once.
func (view *spanView) compileRepeatedCalls(minCount int) condition {
	if view.calls == nil {
		view.calls = newCallCounter(view.maxCounterBytes)
	}
	var targetIndexes []int
	for _, key := range callTargetKeys {
		targetIndexes = append(targetIndexes, view.attributes.AddKey(key))
	}
	return func() bool {
		if kind := view.fields.Kind; view.callCount == 0 && (kind == otlp.SpanKindClient || kind == otlp.SpanKindProducer) {
			hash := extendHash(view.getOperationHash(), view.fields.TraceID[:])
			for _, index := range targetIndexes {
				if value := view.getAttribute(index); value != nil {
					hash = extendHash(hash, value)
				}
			}
			view.callCount = view.calls.addCall(hash)
		}
		return view.callCount >= minCount
	}
}
