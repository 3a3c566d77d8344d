package rules

import (
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

const (
	// maxKeptValueCount bounds the memory that one span with a long array leaves behind.
	maxKeptValueCount = 1024
)

// Source is a resource and scope with the values that rules read from them. Only one Evaluator may use it.
type Source struct {
	*otlp.Source
	// IsFromQueue says that no span of the source arrives twice.
	IsFromQueue bool
	serviceName string
	serviceHash uint64
	plan        *servicePlan // Nil before its first span.

	attributes          []selectedAttribute // Those of the scope come first.
	scopeAttributeCount int
	keyCount            int // Of spanView.keyIndexes, when attributes were selected.
}

type selectedAttribute struct {
	keyIndex int
	value    otlp.Value
}

// NewSource refers to a valid source, which must not change while the result is in use.
func NewSource(source *otlp.Source) *Source {
	name := otlp.GetServiceName(source)
	return &Source{Source: source, serviceName: string(name), serviceHash: xxh3.Hash(name)}
}

// GetService returns the service name in the form of otlp.FormatServiceName.
func (source *Source) GetService() string { return otlp.FormatServiceName(source.serviceName) }

// spanView is the span under evaluation. It reads the attributes at most once, however many rules need them.
type spanView struct {
	source *Source
	span   []byte
	fields *otlp.SpanFields

	spanNumber    uint64
	matches       []*compiledRule
	operationHash uint64 // Zero until it is computed.
	callHash      uint64 // Zero until it is computed.
	hasAttributes bool
	isInHistory   bool

	keyIndexes      map[string]int
	spanAttributes  otlp.AttributeSelector
	otherAttributes []selectedAttribute // Those of the span's events, scope and resource.
	text, guardText []byte              // Scratch space of the conditions and of the index.
	values          []traceql.Value
	decodedFields   map[traceql.Field]*decodedField
	calls           callCounter
	callSpans       callCounter // Counts the copies of each span that each rule has seen.
	maxCounterBytes int
	hasFreeMemory   func() bool
}

func (view *spanView) setSpan(source *Source, span []byte, fields *otlp.SpanFields) {
	view.source, view.span, view.fields, view.isInHistory = source, span, fields, false
	view.operationHash, view.callHash, view.hasAttributes = 0, 0, false
	view.matches = view.matches[:0]
	view.spanNumber++
}

// addKey returns the index by which the other methods find the attributes with key.
func (view *spanView) addKey(key string) int {
	if _, found := view.keyIndexes[key]; !found {
		view.keyIndexes[key] = view.spanAttributes.AddKey(key)
	}
	return view.keyIndexes[key]
}

func (view *spanView) readAttributes() {
	view.hasAttributes, view.otherAttributes = true, view.otherAttributes[:0]
	view.values = view.values[:0]
	if cap(view.values) > maxKeptValueCount {
		view.values = nil
	}
	view.spanAttributes.ReadSpan(view.fields.Attributes)
	if view.fields.HasEvents {
		for key, value := range otlp.EventAttributes(view.span) {
			view.otherAttributes = view.appendIfSelected(view.otherAttributes, key, value)
		}
	}
	source := view.source
	if source.keyCount != len(view.keyIndexes) {
		source.keyCount, source.attributes = len(view.keyIndexes), nil
		for key, value := range otlp.ScopeAttributes(source.Source) {
			source.attributes = view.appendIfSelected(source.attributes, key, value)
		}
		source.scopeAttributeCount = len(source.attributes)
		for key, value := range otlp.ResourceAttributes(source.Source) {
			source.attributes = view.appendIfSelected(source.attributes, key, value)
		}
	}
	if len(source.attributes) > 0 {
		view.otherAttributes = append(view.otherAttributes, source.attributes...)
	}
}

func (view *spanView) appendIfSelected(selected []selectedAttribute, key []byte, value otlp.Value) []selectedAttribute {
	if keyIndex, found := view.keyIndexes[string(key)]; found {
		return append(selected, selectedAttribute{keyIndex, value})
	}
	return selected
}

// getSpanAttribute returns an attribute of the span itself, or nil.
func (view *spanView) getSpanAttribute(keyIndex int) otlp.Value {
	if !view.hasAttributes {
		view.readAttributes()
	}
	return view.spanAttributes.GetValue(keyIndex)
}

// getFirstAttribute returns the first value of a key in the order of otlp.AllAttributes, or nil.
func (view *spanView) getFirstAttribute(keyIndex int) otlp.Value {
	if value := view.getSpanAttribute(keyIndex); value != nil {
		return value
	}
	for _, attribute := range view.otherAttributes {
		if attribute.keyIndex == keyIndex && attribute.value != nil {
			return attribute.value
		}
	}
	return nil
}

// findScalar returns the first value or array element of a key for which matches is true, or nil.
func (view *spanView) findScalar(keyIndex int, matches func(otlp.Value) bool) (found otlp.Value) {
	if value := view.getSpanAttribute(keyIndex); value != nil {
		found = findElement(value, matches)
	}
	for _, attribute := range view.otherAttributes {
		if found == nil && attribute.keyIndex == keyIndex && attribute.value != nil {
			found = findElement(attribute.value, matches)
		}
	}
	return found
}

func findElement(value otlp.Value, matches func(otlp.Value) bool) otlp.Value {
	if value.IsShortScalar() && !matches(value) {
		return nil
	}
	for scalar := range value.Scalars() {
		if matches(scalar) {
			return scalar
		}
	}
	return nil
}

// getText returns the text form of a scalar, which may be in *scratch.
func getText(scalar otlp.Value, scratch *[]byte) (text []byte, ok bool) {
	if text, ok = scalar.GetString(); ok {
		return text, true
	}
	*scratch, ok = scalar.AppendText((*scratch)[:0])
	return *scratch, ok
}

// parseNumber returns a numeric scalar, or the number that a string holds.
func parseNumber(scalar otlp.Value) (float64, bool) {
	if number, ok := scalar.GetNumber(); ok {
		return number, true
	}
	text, _ := scalar.GetString()
	number, err := strconv.ParseFloat(string(text), 64)
	return number, err == nil
}

func (view *spanView) getOperationHash() uint64 {
	if view.operationHash == 0 {
		view.operationHash = extendHash(view.source.serviceHash, view.fields.Name)
	}
	return view.operationHash
}

func (view *spanView) getDurationNanoseconds() uint64 {
	return view.fields.GetInterval().GetNanoseconds()
}

func extendHash(hash uint64, text []byte) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return hash*oddMultiplier + xxh3.Hash(text)
}
