package receiver

import (
	"cmp"
	"fmt"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

// A batch is small enough to stay in the CPU cache between validation and copy, and to delay no pin noticeably.
const (
	maxBatchSpans = 128
	maxBatchBytes = 128 << 10
)

// batcher is the otlp.Visitor that passes spans to the sink, so that validation runs outside the sink's lock.
type batcher struct {
	sink           Sink
	source         otlp.Source
	input          model.InputKind // Of the current request.
	isMarkerSource bool
	events         []model.Event
	spans          []Span
	spanBytes      int
	exportResponse
	lastDroppedID model.TraceID
	sinkErr       error // After it, only the trace IDs in the rest of the request are passed on.
	refusalErr    error // After it, not even those.
}

func (b *batcher) VisitSource(source *otlp.Source) {
	b.flush()
	b.isMarkerSource = counted.IsMarkerSource(source)
	b.source.Resource = append(b.source.Resource[:0], source.Resource...)
	b.source.Scope = append(b.source.Scope[:0], source.Scope...)
}

func (b *batcher) VisitSpan(span []byte, fields *otlp.SpanFields) {
	if b.isMarkerSource {
		return
	}
	if b.input == model.InputPlugin && (fields.HasLinks || breadcrumb.FindValue(fields.TraceState) != nil) {
		span = otlp.ShortenTraceStates(span, breadcrumb.RemoveMember)
		_ = otlp.ScanSpan(span, fields) // The span stays valid.
	}
	if !b.sink.CanHold(&b.source, span) {
		b.RejectSpan(fields.TraceID, fmt.Errorf("span of %d bytes is too large for the agent's buffer", len(span)))
		return
	}
	b.spans = append(b.spans, Span{Data: span, Fields: *fields, Input: b.input})
	if b.spanBytes += len(span); len(b.spans) == maxBatchSpans || b.spanBytes >= maxBatchBytes {
		b.flush()
	}
}

func (b *batcher) RejectSpan(id model.TraceID, cause error) {
	b.rejectedCount++
	b.firstCause = cmp.Or(b.firstCause, cause)
	b.markDropped(id)
}

func (b *batcher) markDropped(id model.TraceID) {
	if id != (model.TraceID{}) && id != b.lastDroppedID {
		if b.lastDroppedID = id; b.sinkErr == nil {
			b.sinkErr = b.sink.MarkDropped(id)
		}
		if b.sinkErr != nil {
			b.markRefused([]model.TraceID{id})
		}
	}
}

func (b *batcher) markRefused(ids []model.TraceID) {
	if b.refusalErr == nil {
		b.refusalErr = b.sink.MarkRefused(ids)
	}
}

func (b *batcher) flush() {
	if len(b.spans) > 0 {
		if b.sinkErr == nil {
			b.sinkErr = b.sink.AddSpans(&b.source, b.spans)
		}
		if b.sinkErr != nil {
			ids := make([]model.TraceID, len(b.spans))
			for index := range b.spans {
				ids[index] = b.spans[index].Fields.TraceID
			}
			b.markRefused(ids)
		}
		clear(b.spans) // Drops the references to the request.
		b.spans, b.spanBytes = b.spans[:0], 0
	}
}

// finishRequest returns the response and the sink's error, and resets the batcher.
func (b *batcher) finishRequest() (exportResponse, error) {
	response, err := b.exportResponse, b.sinkErr
	b.exportResponse, b.lastDroppedID, b.sinkErr, b.refusalErr = exportResponse{}, model.TraceID{}, nil, nil
	return response, err
}

// traceVisitor is the otlp.Visitor that receives the trace ID of each span, valid or not.
type traceVisitor func(model.TraceID)

func (traceVisitor) VisitSource(*otlp.Source) {}

func (visit traceVisitor) VisitSpan(_ []byte, fields *otlp.SpanFields) { visit(fields.TraceID) }

func (visit traceVisitor) RejectSpan(id model.TraceID, _ error) { visit(id) }
