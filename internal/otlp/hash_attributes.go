package otlp

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/otlp/schema"
)

// HashAttributes is HashContent in two parts. attributeHashes is sorted and distinct. It has one element for each attribute of
// the span, its resource and its scope, and for the resource's schema URL. structureHash covers the rest.
func HashAttributes(source *Source, span []byte) (structureHash uint64, attributeHashes []uint64) {
	structureHash = hashWords(
		splitMessage(source.Resource, schema.ResourceSpans, &attributeHashes), splitMessage(source.Scope, schema.ScopeSpans, &attributeHashes),
		splitMessage(span, schema.Span, &attributeHashes),
	)
	slices.Sort(attributeHashes)
	return structureHash, slices.Clone(slices.Compact(attributeHashes))
}

// splitMessage appends to attributeHashes, and returns a hash of the other fields.
func splitMessage(data []byte, message schema.Type, attributeHashes *[]uint64) (sum uint64) {
	var f field
	var otherFields []byte
	for size := f.read(data); size > 0; size = f.read(data) {
		switch valueType := message.GetFieldType(f.number); {
		case valueType == schema.KeyValue:
			*attributeHashes = append(*attributeHashes, hashWords(uint64(message), hashMessage(f.bytes, valueType, 0), 0))
		case valueType == schema.Name && message == schema.ResourceSpans && len(f.bytes) > 0:
			*attributeHashes = append(*attributeHashes, xxhash.Sum64(f.bytes))
		case valueType == schema.Resource || valueType == schema.Scope:
			sum += splitMessage(f.bytes, valueType, attributeHashes)
		default:
			otherFields = append(otherFields, data[:size]...)
		}
		data = data[size:]
	}
	return sum + hashMessage(append(otherFields, data...), message, 0)
}
