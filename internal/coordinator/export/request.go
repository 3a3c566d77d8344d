package export

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// request is an encoded OTLP request and the traces in it.
type request struct {
	data  []byte
	parts []tracePart // In the order of their spans in data.
}

// tracePart describes the spans of one trace in one request.
type tracePart struct {
	id        model.TraceID
	position  int64 // As in catalog.Refusal.
	byteCount int
	spanCount int
}

func (r request) countSpans() (count int) {
	for _, part := range r.parts {
		count += part.spanCount
	}
	return count
}

// addGroup appends a ResourceSpans message with part.spanCount spans, and annotation as further fields of it.
func (r *request) addGroup(part tracePart, resourceSpans, annotation []byte) {
	start := len(r.data)
	r.data = otlp.AppendResourceGroup(r.data, resourceSpans, annotation)
	part.byteCount = len(r.data) - start
	if last := len(r.parts) - 1; last >= 0 && r.parts[last].id == part.id {
		part.byteCount, part.spanCount = part.byteCount+r.parts[last].byteCount, part.spanCount+r.parts[last].spanCount
		r.parts = r.parts[:last]
	}
	r.parts = append(r.parts, part)
}

// removeTraces returns the request without the traces that isRemoved selects. It does not modify r.
func (r request) removeTraces(isRemoved func(model.TraceID) bool) (kept request) {
	if !slices.ContainsFunc(r.parts, func(part tracePart) bool { return isRemoved(part.id) }) {
		return r
	}
	for _, part := range r.parts {
		if !isRemoved(part.id) {
			kept.data, kept.parts = append(kept.data, r.data[:part.byteCount]...), append(kept.parts, part)
		}
		r.data = r.data[part.byteCount:]
	}
	return kept
}

// splitInHalves divides a request of at least two spans between its traces, or if it has only one, between its spans.
func (r request) splitInHalves() [2]request {
	if middle := len(r.parts) / 2; middle > 0 {
		offset := 0
		for _, part := range r.parts[:middle] {
			offset += part.byteCount
		}
		return [2]request{{r.data[:offset], r.parts[:middle]}, {r.data[offset:], r.parts[middle:]}}
	}
	var builders [2]otlp.Builder
	part := r.parts[0]
	_ = otlp.ScanRequest(r.data, func(source *otlp.Source, _ model.TraceID, span []byte) { // Agents store only valid spans.
		builders[builders[0].Count()/(part.spanCount/2)].Add(source, span)
	})
	var halves [2]request
	for index := range halves {
		data := builders[index].AppendRequest(nil)
		part.byteCount, part.spanCount = len(data), builders[index].Count()
		halves[index] = request{data, []tracePart{part}}
	}
	return halves
}
