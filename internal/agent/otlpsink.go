package agent

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

// otlpSink implements receiver.Sink. After a takeover it relays each call to the process that has the buffer.
type otlpSink struct{ agent *Agent }

func (sink otlpSink) CanHold(source *otlp.Source, span []byte) bool {
	return sink.agent.pipeline.CanHold(source, span)
}

func (sink otlpSink) AddSpans(source *otlp.Source, spans []receiver.Span) (err error) {
	a, prepared := sink.agent, rules.NewSource(source)
	for isStored := false; !isStored; {
		if err := a.waitForFreePages(); err != nil {
			return err
		}
		if !a.runAsOwner(func() { isStored = a.pipeline.ingestSpans(prepared, spans, a.releasing.Err() == nil) }) {
			call := takeover.Call{Source: source}
			for _, span := range spans {
				call.Spans = append(call.Spans, takeover.Span{Data: span.Data, Input: span.Input})
			}
			_, err = a.relayCall(a.closing, &call)
			break
		}
	}
	return err
}

// measureLargeBatch returns the size of a batch that has a large span, and otherwise zero.
func measureLargeBatch(source *otlp.Source, spans []receiver.Span) (sizeBytes int) {
	sourceBytes, maxSpanBytes := len(source.Resource)+len(source.Scope), 0
	for index := range spans {
		sizeBytes, maxSpanBytes = sizeBytes+len(spans[index].Data), max(maxSpanBytes, len(spans[index].Data))
	}
	if sourceBytes+maxSpanBytes < ring.LargeSpanBytes {
		return 0
	}
	return sourceBytes + sizeBytes
}

// ingestSpans returns false if canWait is set and a batch with a large span lacks free pages. Such a batch holds ingestMutex, so
// that it and a chunk of the library never rely on the same free pages.
func (p *pipeline) ingestSpans(source *rules.Source, spans []receiver.Span, canWait bool) (isStored bool) {
	largeBatchBytes := measureLargeBatch(source.Source, spans)
	if largeBatchBytes > 0 {
		p.ingestMutex.Lock()
		defer p.ingestMutex.Unlock()
	}
	now := time.Now()
	p.Lock(now)
	if largeBatchBytes > 0 && canWait {
		if p.ExpectSpans(largeBatchBytes); p.IsFull() {
			p.Unlock()
			return false
		}
	}
	p.prefetchIDs = p.prefetchIDs[:0]
	for index := range spans {
		p.prefetchIDs = append(p.prefetchIDs, spans[index].Fields.TraceID)
	}
	p.PrefetchForIngest(p.prefetchIDs)
	p.registerServiceLocked(source.GetService())
	for index := range spans {
		p.storeSpanLocked(source.Source, spans[index].Data, &spans[index].Fields, spans[index].Input)
	}
	p.Unlock()

	if largeBatchBytes == 0 {
		p.ingestMutex.Lock()
		defer p.ingestMutex.Unlock()
	}
	for index := range spans {
		p.inspectSpan(now, source, spans[index].Data, &spans[index].Fields)
	}
	return true
}

func (sink otlpSink) AddEvents(events []model.Event) error {
	if err := sink.agent.waitForFreePages(); err != nil {
		return err
	}
	return sink.addRecords(takeover.Records{Events: events})
}

func (sink otlpSink) MarkDropped(id model.TraceID) error {
	if err := sink.agent.waitForFreePages(); err != nil {
		return err
	}
	return sink.addRecords(takeover.Records{DroppedIDs: []model.TraceID{id}})
}

func (sink otlpSink) MarkRefused(ids []model.TraceID) error {
	return sink.addRecords(takeover.Records{RefusedIDs: ids})
}

func (sink otlpSink) RecordDrop(since time.Duration) error {
	return sink.addRecords(takeover.Records{LossAge: &since})
}

func (sink otlpSink) RecordOverflow(since time.Duration) error {
	return sink.addRecords(takeover.Records{LossAge: &since, IsOverflow: true})
}

func (sink otlpSink) RecordWatermark(watermark counted.Watermark) {
	_ = sink.addRecords(takeover.Records{Watermark: &watermark}) // Without it the host stays unverified for longer.
}

func (sink otlpSink) RecordLoss() {
	_ = sink.RecordDrop(buffer.ExportTimeout) // If the successor has died, the next process records the downtime.
}

func (sink otlpSink) ExpectStockSpans() {
	_ = sink.addRecords(takeover.Records{HasStockInput: true}) // The next refusal repeats it.
}

func (sink otlpSink) addRecords(records takeover.Records) (err error) {
	if a := sink.agent; !a.runAsOwner(func() { a.pipeline.ingestRecords(records) }) {
		_, err = a.relayCall(a.closing, &takeover.Call{Records: &records})
	}
	return err
}

func (p *pipeline) ingestRecords(records takeover.Records) {
	now := time.Now()
	p.Lock(now)
	defer p.Unlock()
	p.prefetchIDs = p.prefetchIDs[:0]
	for index := range records.Events {
		p.prefetchIDs = append(p.prefetchIDs, records.Events[index].TraceID)
	}
	p.PrefetchForIngest(p.prefetchIDs)
	for index := range records.Events {
		p.AddEvent(&records.Events[index])
	}
	p.visitStreams.RecordEnds(records.Events)
	for _, id := range records.DroppedIDs {
		p.MarkDropped(id)
	}
	if records.HasStockInput {
		p.RecordStockExporter()
	}
	areRefusalsKept := true
	for _, id := range records.RefusedIDs {
		areRefusalsKept = p.MarkRefused(id) && areRefusalsKept
	}
	if !areRefusalsKept {
		p.RecordLoss(buffer.ExportTimeout+p.watermarks.measureLag(now), true)
	}
	if records.LossAge != nil {
		recordLoss := p.RecordLoss
		if records.IsOverflow {
			recordLoss = p.RecordOverflow
		}
		recordLoss(*records.LossAge+p.watermarks.measureLag(now), true) // The report of the loss has waited too.
	}
	if records.Watermark != nil {
		p.RecordPluginProcess()
		p.visitStreams.RecordWatermark(now, *records.Watermark, p)
		p.WithdrawSilence(&p.silences, records.Watermark.ProcessID, records.Watermark.Time)
		if !p.watermarks.canTrack(*records.Watermark) {
			p.untrackedExportAt.Store(new(now))
			p.RecordLoss(watermarkTimeout, true)
		}
		if delay := p.watermarks.recordWatermark(now, *records.Watermark, p.requestBacklog.GetAge()); delay >= buffer.MinStall {
			p.RecordBacklog(delay)
		}
	}
}

func (sink otlpSink) FinishRequest() { sink.agent.runAsOwner(sink.agent.uplink.Activate) }
