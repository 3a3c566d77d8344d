package query

import (
	"bytes"
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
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
)

// everyOperation is the operation under which the baseline also counts the resource and the host of each process, once for each
// run of its spans. No service has an empty name.
var everyOperation = string(appendKeyPart(appendKeyPart(nil, ""), ""))

// rootScope marks an attribute of the trace's root span. A customer or a route is often recorded only there.
const rootScope = traceql.FieldKind(255)

// comparedIntrinsics can differ between the spans of one operation.
var comparedIntrinsics = []traceql.FieldKind{traceql.FieldHost, traceql.FieldScopeVersion, traceql.FieldStatusMessage}

// valueCounter counts a span under its operation and under each of its values.
type valueCounter struct {
	cells *table
	// isCounted holds the only operations and values to count. It is nil for the selected spans.
	isCounted  map[string]bool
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
			if isSourcePort(span, key) {
				continue
			}
			for _, value := range traceql.AppendAttributeValues(c.values[:0], attribute) {
				c.rootValues = append(c.rootValues, rootValue{string(key), value.Clone()})
			}
		}
	})
}

func (c *valueCounter) addSpan(span *traceql.Span) {
	c.cells.startSpan()
	c.key = appendKeyPart(appendKeyPart(c.key[:0], shortenLabel(otlp.GetServiceName(span.Source))), shortenLabel(span.Fields.Name))
	if c.isCounted != nil && !c.isCounted[string(c.key)] {
		return
	}
	c.cells.addSpan(c.key, 0)
	c.spanKeys = c.spanKeys[:0]
	for _, scope := range attributeScopes {
		c.addAttributes(span, scope)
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

// addProcess counts the resource and the host of span under everyOperation.
func (c *valueCounter) addProcess(span *traceql.Span) {
	c.cells.startSpan()
	c.key = append(c.key[:0], everyOperation...)
	c.cells.addSpan(c.key, 0)
	addValue(c, traceql.FieldHost, "", traceql.NewString(span.Host))
	c.addAttributes(span, traceql.FieldResourceAttribute)
}

func (c *valueCounter) addAttributes(span *traceql.Span, scope traceql.FieldKind) {
	for key, attribute := range span.IterateAttributes(scope) {
		if scope == traceql.FieldSpanAttribute {
			c.spanKeys = append(c.spanKeys, key)
		}
		if isSourcePort(span, key) {
			continue
		}
		c.values = traceql.AppendAttributeValues(c.values[:0], attribute)
		for _, value := range c.values {
			addValue(c, scope, key, value)
		}
	}
}

// isSourcePort reports whether an attribute has the port from which a caller connected. The requests of one connection share it, so it
// would stand out in any short selection, and it explains nothing.
func isSourcePort(span *traceql.Span, key []byte) bool {
	isPeerPort := string(key) == "network.peer.port" || string(key) == "net.sock.peer.port"
	return string(key) == "client.port" || isPeerPort && span.Fields.Kind == otlp.SpanKindServer
}

// addValue leaves out long values, such as stack traces, which nobody would put in a condition.
func addValue[Text string | []byte](c *valueCounter, scope traceql.FieldKind, key Text, value traceql.Value) {
	if value.Type == traceql.TypeOpaque || len(value.Text) > maxShownValueBytes || len(key) > maxShownValueBytes {
		return
	}
	operationLength := len(c.key)
	c.text = value.AppendText(append(c.text[:0], byte(value.Type)))
	c.key = appendKeyPart(appendKeyPart(appendKeyPart(c.key, []byte{byte(scope)}), key), c.text)
	if c.isCounted == nil || c.isCounted[string(c.key[operationLength:])] {
		c.cells.addSpan(c.key, 0)
	}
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
		for _, origin := range origins.listOrigins() {
			cells.addSpan(appendKeyPart(nil, origin.service), 0)
		}
		return err
	}
}

// newBaselineCounter takes the spans of a trace as selected only if selectedAccepted has its first trigger.
func newBaselineCounter(cells *table, keyParts [][]byte, selectedAccepted spanindex.Range) traceCounter {
	counter := valueCounter{cells: cells, isCounted: make(map[string]bool)}
	for _, part := range keyParts {
		counter.isCounted[string(part)] = true
	}
	var resource []byte // Of the previous span.
	return func(trace *scannedTrace) error {
		if err := counter.startTrace(trace); err != nil {
			return err
		}
		isFirst, canBeSelected := true, selectedAccepted.Contains(trace.header.AcceptedAtUnixMicro)
		return trace.forEachSpan(func(span *traceql.Span, isSelected bool) {
			if isSelected && canBeSelected || !trace.isInRange(span) {
				return
			}
			counter.addSpan(span)
			if isFirst || !bytes.Equal(resource, span.Source.Resource) {
				isFirst = false
				resource = append(resource[:0], span.Source.Resource...)
				counter.addProcess(span)
			}
		})
	}
}
