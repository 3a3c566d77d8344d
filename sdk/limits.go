package sdk

import (
	"strings"

	"go.opentelemetry.io/otel/attribute"
)

const unlimited = -1

// limitValue applies the OpenTelemetry limits on nesting depth and length, and keeps the last of equal keys in a
// map. A negative limit means none.
func limitValue(value attribute.Value, maxDepth, maxLength int) attribute.Value {
	switch value.Type() {
	case attribute.EMPTY, attribute.BOOL, attribute.INT64, attribute.FLOAT64:
		return value
	case attribute.STRING:
		return attribute.StringValue(truncateText(value.AsString(), maxLength))
	}
	switch valueType := value.Type(); {
	case maxDepth == 0:
		return attribute.Value{}
	case valueType == attribute.BYTESLICE && maxLength >= 0:
		content := value.AsByteSlice()
		return attribute.ByteSliceValue(content[:min(len(content), maxLength)])
	case valueType == attribute.STRINGSLICE && maxLength >= 0:
		texts := value.AsStringSlice()
		for index, text := range texts {
			texts[index] = truncateText(text, maxLength)
		}
		return attribute.StringSliceValue(texts)
	case valueType == attribute.SLICE:
		elements := value.AsSlice()
		for index, element := range elements {
			elements[index] = limitValue(element, maxDepth-1, maxLength)
		}
		return attribute.SliceValue(elements...)
	case valueType == attribute.MAP:
		unique := attribute.NewSet(value.AsMap()...)
		return attribute.MapValue(limitValues(unique.ToSlice(), maxDepth-1, maxLength)...)
	default:
		return value
	}
}

// limitValues applies limitValue in place.
func limitValues(attributes []attribute.KeyValue, maxDepth, maxLength int) []attribute.KeyValue {
	for index := range attributes {
		attributes[index].Value = limitValue(attributes[index].Value, maxDepth, maxLength)
	}
	return attributes
}

// truncateText keeps maxLength characters. As in the OpenTelemetry SDK, a long text also loses its invalid UTF-8.
func truncateText(text string, maxLength int) string {
	if maxLength < 0 || len(text) <= maxLength {
		return text
	}
	text = strings.ToValidUTF8(text, "")
	for offset := range text {
		if maxLength == 0 {
			return text[:offset]
		}
		maxLength--
	}
	return text
}
