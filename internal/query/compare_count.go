package query

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// The keys of a comparison's cells. An operation is a service and a span name.
//
//	service                              the selected spans that have no selected descendant
//	service, name                        the spans of an operation
//	service, name, scope, key, literal   those of them that have a value
const (
	originKeyParts    = 1
	operationKeyParts = 2
	valueKeyParts     = 5
)

// rootScope marks an attribute of the trace's root span. A customer or a route is often recorded only there.
const rootScope = traceql.FieldKind(255)

// comparedIntrinsics can differ between the spans of one operation.
var comparedIntrinsics = []traceql.FieldKind{traceql.FieldHost, traceql.FieldScopeVersion, traceql.FieldStatusMessage}

// valueCounter counts a span under its operation and under each of its values.
type valueCounter struct {
	cells      *table
	key        []byte
	text       []byte
	values     []traceql.Value
	spanKeys   [][]byte
	rootValues []rootValue
}

type rootValue struct {
	key   string
	value traceql.Value
}

// startTrace collects the attributes of the first root span.
func (c *valueCounter) startTrace(trace *scannedTrace) error {
	c.rootValues = c.rootValues[:0]
	return trace.forEachSpan(func(span *traceql.Span, _ bool) {
		if !span.Fields.IsRoot() || len(c.rootValues) > 0 {
			return
		}
		for key, attribute := range span.IterateAttributes(traceql.FieldSpanAttribute) {
			for _, value := range traceql.AppendAttributeValues(c.values[:0], attribute) {
				c.rootValues = append(c.rootValues, rootValue{string(key), value.Clone()})
			}
		}
	})
}

func (c *valueCounter) addSpan(span *traceql.Span) {
	c.cells.startSpan()
	c.key = appendKeyPart(appendKeyPart(c.key[:0], shortenLabel(otlp.GetServiceName(span.Source))), shortenLabel(span.Fields.Name))
	if !c.cells.addSpan(c.key, 0) {
		return
	}
	c.spanKeys = c.spanKeys[:0]
	for _, scope := range attributeScopes {
		for key, attribute := range span.IterateAttributes(scope) {
			if scope == traceql.FieldSpanAttribute {
				c.spanKeys = append(c.spanKeys, key)
			}
			c.values = traceql.AppendAttributeValues(c.values[:0], attribute)
			for _, value := range c.values {
				addValue(c, scope, key, value)
			}
		}
	}
	for _, kind := range comparedIntrinsics {
		if value := (traceql.Field{Kind: kind}).GetValue(span); len(value.Text) > 0 {
			addValue(c, kind, "", value)
		}
	}
	for _, inherited := range c.rootValues {
		if !slices.ContainsFunc(c.spanKeys, func(key []byte) bool { return string(key) == inherited.key }) {
			addValue(c, rootScope, inherited.key, inherited.value)
		}
	}
}

// addValue leaves out long values, such as stack traces, which nobody would put in a condition.
func addValue[Text string | []byte](c *valueCounter, scope traceql.FieldKind, key Text, value traceql.Value) {
	if value.Type == traceql.TypeOpaque || len(value.Text) > maxShownValueBytes || len(key) > maxShownValueBytes {
		return
	}
	operationLength := len(c.key)
	c.text = value.AppendText(append(c.text[:0], byte(value.Type)))
	c.key = appendKeyPart(appendKeyPart(appendKeyPart(c.key, []byte{byte(scope)}), key), c.text)
	c.cells.addSpan(c.key, 0)
	c.key = c.key[:operationLength]
}

func newSelectedCounter(cells *table) traceCounter {
	counter := valueCounter{cells: cells}
	return func(trace *scannedTrace) error {
		if err := counter.startTrace(trace); err != nil {
			return err
		}
		var origins originFinder
		err := trace.forEachSpan(func(span *traceql.Span, isSelected bool) {
			origins.addSpan(span, isSelected)
			if isSelected {
				counter.addSpan(span)
			}
		})
		cells.startSpan() // A trace counts once for each service.
		for _, service := range origins.listServices() {
			cells.addSpan(appendKeyPart(nil, service), 0)
		}
		return err
	}
}

func newBaselineCounter(cells *table) traceCounter {
	counter := valueCounter{cells: cells}
	return func(trace *scannedTrace) error {
		if err := counter.startTrace(trace); err != nil {
			return err
		}
		return trace.forEachSpan(func(span *traceql.Span, isSelected bool) {
			if !isSelected && trace.isInRange(span) {
				counter.addSpan(span)
			}
		})
	}
}

// originFinder finds the selected spans of a trace that have no selected descendant. An error or a delay starts there, and the
// selected spans above them only pass it on.
type originFinder struct {
	parentIDs map[otlp.SpanID]otlp.SpanID
	selected  []selectedSpan
}

type selectedSpan struct {
	id      otlp.SpanID
	service string
}

func (f *originFinder) addSpan(span *traceql.Span, isSelected bool) {
	if f.parentIDs == nil {
		f.parentIDs = make(map[otlp.SpanID]otlp.SpanID)
	}
	if !span.Fields.IsRoot() {
		f.parentIDs[span.Fields.SpanID] = span.Fields.ParentSpanID
	}
	if isSelected {
		f.selected = append(f.selected, selectedSpan{span.Fields.SpanID, string(shortenLabel(otlp.GetServiceName(span.Source)))})
	}
}

func (f *originFinder) listServices() (services []string) {
	isAncestor := make(map[otlp.SpanID]bool)
	for _, span := range f.selected {
		for id, hasParent := f.parentIDs[span.id]; hasParent && !isAncestor[id]; id, hasParent = f.parentIDs[id] {
			isAncestor[id] = true
		}
	}
	for _, span := range f.selected {
		if !isAncestor[span.id] {
			services = append(services, span.service)
		}
	}
	return services
}
