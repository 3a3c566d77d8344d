package agent

import (
	"slices"
	"time"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	maxCachedSourceCount = 256
	maxCachedSourceBytes = 512 << 10
)

// librarySink implements shmqueue.Sink and shmqueue.SpanInspector. It runs under the pipeline's ingestMutex. It first evaluates
// the rules for a chunk, so that a crash skips none for a stored span, and then holds the buffer's lock until Flush.
type librarySink struct {
	pipeline     *pipeline
	isLocked     bool
	inspectedAt  time.Time    // Of spans[0].
	spans        []storedSpan // Inspected since the last Flush.
	nextIndex    int          // Of the first of spans that AddSpan has not received.
	invalidCount uint64
	// Sources of the queues are immutable, so they are validated once.
	sources     map[*otlp.Source]checkedSource
	sourceBytes int
	lastSource  checkedSource
}

type storedSpan struct {
	source *rules.Source // Nil if the span is invalid.
	data   []byte
	fields otlp.SpanFields
}

type checkedSource struct {
	source   *otlp.Source
	prepared *rules.Source // Nil if source is invalid.
}

func (sink *librarySink) lockPipeline() *pipeline {
	if !sink.isLocked {
		sink.isLocked = true
		sink.pipeline.Lock(time.Now())
	}
	return sink.pipeline
}

func (sink *librarySink) unlockPipeline() {
	if sink.isLocked {
		sink.isLocked = false
		sink.pipeline.Unlock()
	}
}

func (sink *librarySink) IsFull() bool { return sink.pipeline.isFull.Load() }

// ExpectSpan implements shmqueue.SpanPlanner.
func (sink *librarySink) ExpectSpan(sizeBytes int) {
	if sizeBytes >= ring.LargeSpanBytes {
		sink.lockPipeline().ExpectSpans(sizeBytes)
		sink.unlockPipeline() // Updates the result of IsFull.
	}
}

func (sink *librarySink) InspectSpan(source *otlp.Source, id model.TraceID, span []byte) {
	sink.unlockPipeline()
	if source != sink.lastSource.source {
		sink.lastSource = sink.checkSource(source)
	}
	index := len(sink.spans)
	if index == 0 {
		sink.inspectedAt = time.Now()
	}
	sink.spans = slices.Grow(sink.spans, 1)[:index+1]
	stored := &sink.spans[index]
	stored.source, stored.data = sink.lastSource.prepared, span
	if stored.source == nil || otlp.ValidateSpan(span, &stored.fields) != nil || stored.fields.TraceID != id {
		stored.source = nil
		return
	}
	sink.pipeline.inspectSpan(sink.inspectedAt, stored.source, span, &stored.fields)
}

// takeInspected returns the result of InspectSpan, which it calls first for a span that the queue has not announced.
func (sink *librarySink) takeInspected(source *otlp.Source, id model.TraceID, span []byte) *storedSpan {
	index := sink.nextIndex
	if index < len(sink.spans) && unsafe.SliceData(sink.spans[index].data) == unsafe.SliceData(span) {
		sink.nextIndex++
		return &sink.spans[index]
	}
	index = len(sink.spans)
	sink.InspectSpan(source, id, span)
	inspected := sink.spans[index]
	sink.spans = slices.Delete(sink.spans, index, index+1)
	return &inspected
}

func (sink *librarySink) AddSpan(source *otlp.Source, id model.TraceID, span []byte) {
	stored := sink.takeInspected(source, id, span)
	if stored.source == nil {
		sink.invalidCount++
		sink.MarkDropped(id)
		return
	}
	sink.lockPipeline().storeSpanLocked(source, span, &stored.fields, model.InputLibrary)
}

func (sink *librarySink) checkSource(source *otlp.Source) checkedSource {
	checked, found := sink.sources[source]
	if !found {
		if len(sink.sources) == maxCachedSourceCount || sink.sourceBytes > maxCachedSourceBytes {
			clear(sink.sources)
			sink.sourceBytes = 0
		}
		sink.sourceBytes += len(source.Resource) + len(source.Scope)
		if checked.source = source; otlp.ValidateSource(source) == nil {
			checked.prepared = rules.NewSource(source)
			checked.prepared.IsFromQueue = true
			sink.pipeline.runLocked(func() { sink.pipeline.registerServiceLocked(checked.prepared.GetService()) })
		}
		sink.sources[source] = checked
	}
	return checked
}

func (sink *librarySink) PrefetchForIngest(ids []model.TraceID) {
	sink.lockPipeline().PrefetchForIngest(ids)
}

func (sink *librarySink) AddEvent(event *model.Event) { sink.lockPipeline().AddEvent(event) }

func (sink *librarySink) MarkDropped(id model.TraceID) { sink.lockPipeline().MarkDropped(id) }

func (sink *librarySink) MarkRecordLost(id model.TraceID) { sink.lockPipeline().MarkRecordLost(id) }

func (sink *librarySink) RecordDrop(since time.Duration) {
	sink.lockPipeline().RecordLoss(since, false)
}

func (sink *librarySink) RecordOverflow(since time.Duration) {
	sink.lockPipeline().RecordOverflow(since, false)
}

func (sink *librarySink) Flush() {
	sink.unlockPipeline()
	clear(sink.spans) // Drops the references to a large span.
	sink.spans, sink.nextIndex = sink.spans[:0], 0
}
