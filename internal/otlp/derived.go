package otlp

import (
	"cmp"
	"iter"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file defines the values that rules, search and every reader derive from a span, so that they agree on spans that
// are unusual but valid.

// UnknownService names the service of a resource that has no service.name.
const UnknownService = "unknown_service"

// FormatServiceName returns a result of GetServiceName as triggers, the host registry and metrics carry it: at most 255 bytes of UTF-8.
func FormatServiceName(name string) string {
	const maxBytes = 255
	return strings.ToValidUTF8(name[:min(len(name), maxBytes)], "?")
}

// GetServiceName returns the text of the service.name attribute of the source's resource, or UnknownService if it is
// absent or empty.
func GetServiceName(source *Source) []byte {
	for key, value := range ResourceAttributes(source) {
		if string(key) == "service.name" {
			name, isString := value.GetString()
			if !isString {
				name, _ = value.AppendText(nil)
			}
			if len(name) > 0 {
				return name
			}
		}
	}
	return []byte(UnknownService)
}

// IsRoot reports whether the span has no parent: its parent ID is absent, zero or its own ID.
func (fields *SpanFields) IsRoot() bool {
	return fields.ParentSpanID == SpanID{} || fields.ParentSpanID == fields.SpanID
}

// IsEntry reports whether the span's parent is not in the same process. Older SDKs do not set FlagIsRemote, so the span
// kind also decides.
func (fields *SpanFields) IsEntry() bool {
	return fields.IsRoot() || fields.Flags&FlagIsRemote != 0 || fields.Kind == SpanKindServer || fields.Kind == SpanKindConsumer
}

// Interval is the time that one or more spans cover. StartUnixNano <= EndUnixNano, and both are zero if it is unknown.
type Interval struct{ StartUnixNano, EndUnixNano uint64 }

// NewInterval returns the interval of a span with these timestamps. A zero timestamp is unset and takes the value of the
// other. An end before the start is raised to the start.
func NewInterval(startUnixNano, endUnixNano uint64) Interval {
	return Interval{cmp.Or(startUnixNano, endUnixNano), max(startUnixNano, endUnixNano)}
}

// GetInterval returns the interval of the span.
func (fields *SpanFields) GetInterval() Interval {
	return NewInterval(fields.StartUnixNano, fields.EndUnixNano)
}

// Union returns the smallest interval that covers both. It ignores an unknown interval.
func (interval Interval) Union(other Interval) Interval {
	start := cmp.Or(min(interval.StartUnixNano, other.StartUnixNano), interval.StartUnixNano, other.StartUnixNano)
	return Interval{start, max(interval.EndUnixNano, other.EndUnixNano)}
}

// GetNanoseconds returns the duration.
func (interval Interval) GetNanoseconds() uint64 {
	return interval.EndUnixNano - interval.StartUnixNano
}

// A span has an attribute if SpanAttributes, EventAttributes or SourceAttributes yields its key. It has the attribute
// with a given text if any Value.Scalars of any such attribute has that Value.AppendText.

// AllAttributes iterates over SpanAttributes, EventAttributes and SourceAttributes, in that order.
func AllAttributes(source *Source, span []byte) iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		if yieldAttributes(span, spanAttributes, yield) && yieldChildAttributes(span, spanEvents, eventAttributes, yield) {
			SourceAttributes(source)(yield)
		}
	}
}

// EventAttributes iterates over the attributes of all events of an encoded Span. SpanFields.HasEvents says whether there
// can be any.
func EventAttributes(span []byte) iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) { yieldChildAttributes(span, spanEvents, eventAttributes, yield) }
}

// SourceAttributes iterates over the attributes of the source's scope, and then those of its resource.
func SourceAttributes(source *Source) iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		if yieldChildAttributes(source.Scope, groupHeader, scopeAttributes, yield) {
			ResourceAttributes(source)(yield)
		}
	}
}

// yieldChildAttributes yields the attributes of each child of message with childNumber. It returns false if yield did.
func yieldChildAttributes(message []byte, childNumber, attributeNumber protowire.Number, yield func([]byte, Value) bool) bool {
	for child, rest := findChild(message, childNumber); child != nil; child, rest = findChild(rest, childNumber) {
		if !yieldAttributes(child, attributeNumber, yield) {
			return false
		}
	}
	return true
}

// Scalars iterates over the elements of an array, or yields any other value itself. Bytes, maps and nested arrays have
// no text, so AppendText returns false for them.
func (value Value) Scalars() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		f := value.getAlternative()
		if f.number != valueArray {
			yield(value)
			return
		}
		for element, rest := findChild(f.bytes, arrayValues); element != nil && yield(element); {
			element, rest = findChild(rest, arrayValues)
		}
	}
}
