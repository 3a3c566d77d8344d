package otlp

import (
	"bytes"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Builder groups spans into a request. Consecutive spans with equal sources share one ResourceSpans and ScopeSpans.
// The zero value is ready. It is not thread-safe.
type Builder struct {
	data      []byte // For each group: Source.Resource, Source.Scope and the spans as ScopeSpans fields.
	groups    []builderGroup
	spanCount int
}

// builderGroup holds offsets into Builder.data.
type builderGroup struct{ resource, scope, spans, end int }

// Add copies a span and its source.
func (builder *Builder) Add(source *Source, span []byte) {
	if !builder.isLastSource(source) {
		start := len(builder.data)
		builder.data = append(append(builder.data, source.Resource...), source.Scope...)
		builder.groups = append(builder.groups,
			builderGroup{resource: start, scope: start + len(source.Resource), spans: len(builder.data)})
	}
	builder.data = appendChild(builder.data, groupChildren, span)
	builder.groups[len(builder.groups)-1].end = len(builder.data)
	builder.spanCount++
}

func (builder *Builder) isLastSource(source *Source) bool {
	if len(builder.groups) == 0 {
		return false
	}
	last := builder.groups[len(builder.groups)-1]
	return bytes.Equal(builder.data[last.scope:last.spans], source.Scope) &&
		bytes.Equal(builder.getResource(last), source.Resource)
}

func (builder *Builder) getResource(group builderGroup) []byte {
	return builder.data[group.resource:group.scope]
}

// Count returns the number of spans.
func (builder *Builder) Count() int { return builder.spanCount }

// Size returns an upper bound of the encoded size in bytes.
func (builder *Builder) Size() int {
	const maxGroupFramingBytes = 2 * (1 + 5)
	return len(builder.data) + len(builder.groups)*maxGroupFramingBytes
}

// Reset removes all spans and keeps the memory.
func (builder *Builder) Reset() {
	*builder = Builder{data: builder.data[:0], groups: builder.groups[:0]}
}

// AppendRequest appends the encoded request. The concatenation of two requests is a request.
func (builder *Builder) AppendRequest(destination []byte) []byte {
	for groups := builder.groups; len(groups) > 0; {
		resource := builder.getResource(groups[0])
		size, groupCount := len(resource), 0
		for ; groupCount < len(groups) && bytes.Equal(builder.getResource(groups[groupCount]), resource); groupCount++ {
			size += protowire.SizeTag(groupChildren) + protowire.SizeBytes(groups[groupCount].end-groups[groupCount].scope)
		}
		destination = protowire.AppendTag(destination, requestResourceSpans, protowire.BytesType)
		destination = append(protowire.AppendVarint(destination, uint64(size)), resource...)
		for _, group := range groups[:groupCount] {
			destination = appendChild(destination, groupChildren, builder.data[group.scope:group.end])
		}
		groups = groups[groupCount:]
	}
	return destination
}

// ResourceGroups iterates over the ResourceSpans messages of a request and their span counts.
func ResourceGroups(request []byte) iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		for resourceSpans := range iterateChildren(request, requestResourceSpans) {
			spanCount := 0
			for scopeSpans := range iterateChildren(resourceSpans, groupChildren) {
				for range iterateChildren(scopeSpans, groupChildren) {
					spanCount++
				}
			}
			if !yield(resourceSpans, spanCount) {
				return
			}
		}
	}
}

// AppendResourceGroup appends to request a ResourceSpans message with the fields of resourceSpans and extraFields,
// which must be valid. It merges their resource fields, because some decoders keep only the last one.
func AppendResourceGroup(request, resourceSpans, extraFields []byte) []byte {
	resources, others := make([][]byte, 0, 4), make([][]byte, 0, 8)
	var resourceBytes, otherBytes int
	var f field
	for _, data := range [...][]byte{resourceSpans, extraFields} {
		for size := f.read(data); size > 0; size = f.read(data) {
			if f.number == groupHeader {
				resources, resourceBytes = append(resources, f.bytes), resourceBytes+len(f.bytes)
			} else {
				others, otherBytes = append(others, data[:size]), otherBytes+size
			}
			data = data[size:]
		}
	}
	request = protowire.AppendTag(request, requestResourceSpans, protowire.BytesType)
	request = protowire.AppendVarint(request, uint64(protowire.SizeTag(groupHeader)+protowire.SizeBytes(resourceBytes)+otherBytes))
	request = protowire.AppendVarint(protowire.AppendTag(request, groupHeader, protowire.BytesType), uint64(resourceBytes))
	for _, parts := range [...][][]byte{resources, others} {
		for _, part := range parts {
			request = append(request, part...)
		}
	}
	return request
}
