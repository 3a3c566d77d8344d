package agent

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	maxCachedSourceCount = 256
	maxCachedSourceBytes = 512 << 10
)

// librarySink implements shmqueue.Sink. It runs under the pipeline's ingestMutex. It holds the buffer's lock from the first
// record of a chunk until Flush, and evaluates the rules after that.
type librarySink struct {
	pipeline     *pipeline
	isLocked     bool
	lockedAt     time.Time
	spans        []storedSpan // Since the last Flush.
	invalidCount uint64
	// Sources of the queues are immutable, so they are validated once.
	sources     map[*otlp.Source]checkedSource
	sourceBytes int
	lastSource  checkedSource
}

type storedSpan struct {
	source *rules.Source
	data   []byte
	fields otlp.SpanFields
}

type checkedSource struct {
	source   *otlp.Source
	prepared *rules.Source // Nil if source is invalid.
}

func (sink *librarySink) lockPipeline() *pipeline {
	if !sink.isLocked {
		sink.isLocked, sink.lockedAt = true, time.Now()
		sink.pipeline.Lock(sink.lockedAt)
	}
	return sink.pipeline
}

func (sink *librarySink) IsFull() bool { return sink.pipeline.isFull.Load() }

func (sink *librarySink) AddSpan(source *otlp.Source, id model.TraceID, span []byte) {
	p := sink.lockPipeline()
	if source != sink.lastSource.source {
		sink.lastSource = sink.checkSource(source)
	}
	index := len(sink.spans)
	sink.spans = slices.Grow(sink.spans, 1)[:index+1]
	stored := &sink.spans[index]
	stored.source, stored.data = sink.lastSource.prepared, span
	if stored.source == nil || otlp.ValidateSpan(span, &stored.fields) != nil || stored.fields.TraceID != id {
		*stored, sink.spans = storedSpan{}, sink.spans[:index]
		sink.invalidCount++
		p.MarkDropped(id)
		return
	}
	p.storeSpanLocked(source, span, &stored.fields, model.InputLibrary)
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
			sink.pipeline.registerServiceLocked(checked.prepared.GetService())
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

func (sink *librarySink) RecordDrop(since time.Duration) {
	sink.lockPipeline().RecordLoss(since, false)
}

func (sink *librarySink) Flush() {
	if !sink.isLocked {
		return
	}
	sink.isLocked = false
	sink.pipeline.Unlock()
	for index := range sink.spans {
		span := &sink.spans[index]
		sink.pipeline.inspectSpan(sink.lockedAt, span.source, span.data, &span.fields)
	}
	clear(sink.spans) // Drops the references to a large span.
	sink.spans = sink.spans[:0]
}
