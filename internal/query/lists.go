package query

import (
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// attributeScopes are the scopes in which a span stores attributes.
var attributeScopes = []traceql.FieldKind{
	traceql.FieldSpanAttribute, traceql.FieldResourceAttribute, traceql.FieldEventAttribute, traceql.FieldLinkAttribute, traceql.FieldScopeAttribute,
}

// List has the most frequent items among the selected spans first.
type List[Item any] struct {
	Items []Item
	// IsPartial says that items may be absent, because there are too many or because only a sample of traces was read.
	IsPartial bool
	Sample    client.Sample
}

// shortenLabel bounds the size of a key. Values that differ keep different keys.
func shortenLabel(text []byte) []byte {
	if len(text) <= model.MaxTermValueBytes {
		return text
	}
	return model.ShortenTermValue(slices.Clone(text))
}

func listItems[Item any](ctx context.Context, cluster Cluster, request AggregateRequest, convert func(parts []string, cell *Cell) Item) (List[Item], error) {
	merged, err := aggregateShards(ctx, cluster, request)
	if err != nil {
		return List[Item]{}, err
	}
	list := List[Item]{IsPartial: merged.isOverflowed || merged.sample.IsSampled, Sample: merged.sample}
	for _, cell := range sortByTraceCount(merged.cells) {
		list.Items = append(list.Items, convert(splitKey(cell.Key), cell))
	}
	return list, nil
}

func newKeyCounter(cells *table) traceCounter {
	var key []byte
	return func(trace *scannedTrace) error {
		return trace.forEachSelectedSpan(func(span *traceql.Span) {
			cells.startSpan()
			for _, scope := range attributeScopes {
				for name := range span.IterateAttributes(scope) {
					key = appendKeyPart(appendKeyPart(key[:0], []byte{byte(scope)}), shortenLabel(name))
					cells.addSpan(key, 0)
				}
			}
		})
	}
}

// ListKeys returns the attributes of the selected spans, each with its scope.
func ListKeys(ctx context.Context, cluster Cluster, filter Filter, timeout time.Duration) (List[traceql.Field], error) {
	return listItems(ctx, cluster, AggregateRequest{Filter: filter, Kind: aggregateKeys, Timeout: timeout}, func(parts []string, _ *Cell) traceql.Field {
		return traceql.Field{Kind: traceql.FieldKind(parts[0][0]), Key: parts[1]}
	})
}

// TypedText is a value as users read it.
type TypedText struct {
	Type traceql.Type
	Text string
}

func newValueCounter(cells *table, field traceql.Field) traceCounter {
	var key, text []byte
	var values []traceql.Value
	return func(trace *scannedTrace) error {
		return trace.forEachSelectedSpan(func(span *traceql.Span) {
			cells.startSpan()
			values = field.AppendValues(values[:0], span)
			for _, value := range values {
				if value.Type != traceql.TypeOpaque {
					text = value.AppendText(text[:0])
					key = appendKeyPart(appendKeyPart(key[:0], []byte{byte(value.Type)}), shortenLabel(text))
					cells.addSpan(key, 0)
				}
			}
		})
	}
}

// ListValues returns the values that the selected spans have for field.
func ListValues(ctx context.Context, cluster Cluster, filter Filter, field traceql.Field, timeout time.Duration) (List[TypedText], error) {
	request := AggregateRequest{Filter: filter, Kind: aggregateValues, Field: field, Timeout: timeout}
	return listItems(ctx, cluster, request, func(parts []string, _ *Cell) TypedText { return TypedText{traceql.Type(parts[0][0]), parts[1]} })
}

func newCallCounter(cells *table) traceCounter {
	var key []byte
	return func(trace *scannedTrace) error {
		servicesBySpan, service := make(map[otlp.SpanID]string), ""
		err := trace.forEachSpan(func(span *traceql.Span, _ bool) {
			if name := shortenLabel(otlp.GetServiceName(span.Source)); string(name) != service {
				service = string(name)
			}
			servicesBySpan[span.Fields.SpanID] = service
		})
		if err != nil {
			return err
		}
		return trace.forEachSelectedSpan(func(span *traceql.Span) {
			parent, hasParent := servicesBySpan[span.Fields.ParentSpanID]
			child := shortenLabel(otlp.GetServiceName(span.Source))
			if !hasParent || span.Fields.IsRoot() || parent == string(child) {
				return
			}
			errorCount := 0.0
			if span.Fields.StatusCode == otlp.StatusError {
				errorCount = 1
			}
			key = appendKeyPart(appendKeyPart(key[:0], parent), child)
			cells.startSpan()
			cells.addSpan(key, errorCount)
		})
	}
}

// ListCalls returns the calls between services that end in a selected span.
func ListCalls(ctx context.Context, cluster Cluster, filter Filter, timeout time.Duration) (List[client.Call], error) {
	return listItems(ctx, cluster, AggregateRequest{Filter: filter, Kind: aggregateCalls, Timeout: timeout}, func(parts []string, cell *Cell) client.Call {
		return client.Call{Parent: parts[0], Child: parts[1], Count: cell.Count, ErrorCount: cell.Sum}
	})
}
