package service

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Protobuf tags of ExportTraceServiceRequest.resource_spans, and of ResourceSpans.scope_spans and ScopeSpans.spans.
const (
	tagResourceSpans = 1<<3 | byte(protowire.BytesType)
	tagChild         = 2<<3 | byte(protowire.BytesType)
)

// bufferPool keeps the buffers of one exporter. A sync.Pool drops them at each garbage collection, and growing them
// again took a tenth of the generator's time.
type bufferPool chan []byte

func (pool bufferPool) getBuffer() []byte {
	select {
	case buffer := <-pool:
		return buffer[:0]
	default:
		return nil
	}
}

func (pool bufferPool) putBuffer(buffer []byte) {
	select {
	case pool <- buffer:
	default:
	}
}

// spanList holds the spans of one request, which all have one resource and an empty scope. Unlike otlp.Builder it
// copies a span only once, because the request's header is sent from a buffer of its own.
type spanList struct {
	encoded []byte // The fields of a ScopeSpans.
	count   int64
}

func (l *spanList) addSpan(span []byte) {
	l.encoded = append(binary.AppendUvarint(append(l.encoded, tagChild), uint64(len(span))), span...)
	l.count++
}

func (l *spanList) isFull() bool { return len(l.encoded) >= maxBatchBytes }

// takeBatch empties spans.
func (e *exporter) takeBatch(spans *spanList) *batch {
	taken := &batch{body: spans.encoded, spanCount: spans.count}
	if spanBytes := len(spans.encoded); spans.count > 0 {
		taken.header = binary.AppendUvarint([]byte{tagResourceSpans}, uint64(len(e.resource)+1+protowire.SizeBytes(spanBytes)))
		taken.header = binary.AppendUvarint(append(append(taken.header, e.resource...), tagChild), uint64(spanBytes))
	}
	*spans = spanList{encoded: e.buffers.getBuffer()}
	return taken
}
