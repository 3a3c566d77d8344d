package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
	"github.com/dalmora-pay/retrace/internal/agent/forward"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/agent/uplink"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

const (
	maxServiceCount      = 1000 // With names of 255 bytes, that many still fit in a hello.
	maxCachedSourceCount = 256
	maxCachedSourceBytes = 512 << 10
	// exportTimeout is the default timeout of OTLP exporters, after which they discard a batch.
	exportTimeout = 10 * time.Second
	// maxBacklogAge is the time for which connections may wait before the agent reports that. It is shorter than the
	// time for which the uplink defers broadcasts after a pause.
	maxBacklogAge = 750 * time.Millisecond
)

// pipeline is the buffer and everything that sees each span on its way there. Its mutex guards all of them.
// It implements uplink.Buffer.
type pipeline struct {
	mutex sync.Mutex
	*buffer.Buffer
	queues    *shmqueue.Server // Nil until the socket is open.
	budget    *memlimit.Budget
	evaluator *rules.Evaluator
	forwarder *forward.Forwarder // Nil if forwarding is off.

	httpBacklog, grpcBacklog connlimit.Backlog

	maxSpanBytes int // Constant.
	now          time.Time
	services     []string
	prefetchIDs  []model.TraceID
	library      librarySink
	librarySpans spanCounts
	otlpSpans    spanCounts
	// The check costs system calls, so it runs at most once between Lock and Unlock.
	isPresenceChecked, hasUnattachedProducer bool
}

type spanCounts struct{ count, bytes uint64 }

// Lock acquires the mutex and brings the buffer up to date with the clock and the producer queues.
func (p *pipeline) Lock(now time.Time) {
	p.mutex.Lock()
	p.isPresenceChecked = false
	if gap := now.Sub(p.now); gap > 0 {
		p.now = now
		p.SetTime(now)
		// The uplink locks every second, so the process was paused for long enough that exporters gave up.
		if gap > exportTimeout {
			p.RecordLoss(gap, true)
		}
		if age := p.getBacklogAge(); age > maxBacklogAge {
			p.RecordBacklog(age)
		}
	}
	if p.queues != nil {
		p.queues.Drain(&p.library)
	}
}

func (p *pipeline) Unlock() { p.mutex.Unlock() }

func (p *pipeline) GetServices() []string { return p.services }

func (p *pipeline) getBacklogAge() time.Duration {
	return max(p.httpBacklog.GetAge(), p.grpcBacklog.GetAge())
}

// GetCoverage adds an interval for as long as a process records spans that have no queue yet, or exports may be waiting
// in an accept queue.
func (p *pipeline) GetCoverage() model.Coverage {
	if !p.isPresenceChecked {
		p.isPresenceChecked, p.hasUnattachedProducer = true, p.queues.HasUnattachedProducer()
		p.queues.Drain(&p.library)
	}
	coverage := p.Buffer.GetCoverage()
	if p.hasUnattachedProducer || p.getBacklogAge() > maxBacklogAge {
		coverage.Losses = append(coverage.Losses, model.LossInterval{
			StartAge: model.UnlimitedAge, Reason: model.ReasonSpansDropped, OTLPOnly: !p.hasUnattachedProducer,
		})
	}
	return coverage
}

// runLocked calls action between Lock and Unlock.
func (p *pipeline) runLocked(action func()) {
	p.Lock(time.Now())
	defer p.Unlock()
	action()
}

// CanHold reports whether a span is within the size limit. It may be called without the mutex.
func (p *pipeline) CanHold(source *otlp.Source, span []byte) bool {
	return len(span)+len(source.Resource)+len(source.Scope) <= p.maxSpanBytes && p.Buffer.CanHold(source, span)
}

// registerService returns the service name of a source.
func (p *pipeline) registerService(source *otlp.Source) string {
	service := rules.GetService(source)
	if service != "" && len(p.services) < maxServiceCount && !slices.Contains(p.services, service) {
		p.services = append(p.services, service)
	}
	return service
}

func (p *pipeline) addValidSpan(source *otlp.Source, service string, span []byte, fields *otlp.SpanFields, kind model.InputKind) {
	counts := &p.otlpSpans
	if kind == model.InputLibrary {
		counts = &p.librarySpans
	}
	counts.count++
	counts.bytes += uint64(len(span))
	p.budget.PrepareToCopy(len(span)) // Sealing copies as many bytes as arrive.
	p.AddSpan(source, fields.TraceID, span, kind)
	p.evaluator.EvaluateSpan(p.now, service, span, fields)
	if p.forwarder != nil {
		p.forwarder.AddSpan(source, fields.TraceID, span)
	}
}

// otlpSink implements receiver.Sink.
type otlpSink struct {
	pipeline *pipeline
	uplink   *uplink.Uplink
}

func (sink otlpSink) CanHold(source *otlp.Source, span []byte) bool {
	return sink.pipeline.CanHold(source, span)
}

func (sink otlpSink) AddSpans(source *otlp.Source, spans []receiver.Span) {
	p := sink.pipeline
	p.runLocked(func() {
		p.prefetchIDs = p.prefetchIDs[:0]
		for index := range spans {
			p.prefetchIDs = append(p.prefetchIDs, spans[index].Fields.TraceID)
		}
		p.PrefetchForIngest(p.prefetchIDs)
		service := p.registerService(source)
		for index := range spans {
			p.addValidSpan(source, service, spans[index].Data, &spans[index].Fields, spans[index].Input)
		}
	})
}

func (sink otlpSink) AddEvents(events []model.Event) {
	sink.pipeline.runLocked(func() {
		for index := range events {
			sink.pipeline.AddEvent(&events[index])
		}
	})
}

func (sink otlpSink) RecordDrop(since time.Duration) {
	sink.pipeline.runLocked(func() { sink.pipeline.RecordLoss(since, true) })
}

func (sink otlpSink) MarkDropped(id model.TraceID) {
	sink.pipeline.runLocked(func() { sink.pipeline.MarkDropped(id) })
}

func (sink otlpSink) RecordLoss() {
	sink.pipeline.runLocked(func() { sink.pipeline.RecordLoss(exportTimeout, true) })
}

func (sink otlpSink) FinishRequest() { sink.uplink.Activate() }

// librarySink implements shmqueue.Sink. It runs under the pipeline's mutex.
type librarySink struct {
	pipeline     *pipeline
	fields       otlp.SpanFields
	invalidCount uint64
	// Sources of the queues are immutable, so they are validated once.
	sources     map[*otlp.Source]checkedSource
	sourceBytes int
	lastSource  checkedSource
}

type checkedSource struct {
	source  *otlp.Source
	service string
	isValid bool
}

func (sink *librarySink) AddSpan(source *otlp.Source, id model.TraceID, span []byte) {
	if source != sink.lastSource.source {
		sink.lastSource = sink.checkSource(source)
	}
	if !sink.lastSource.isValid || otlp.ValidateSpan(span, &sink.fields) != nil || sink.fields.TraceID != id {
		sink.invalidCount++
		sink.pipeline.MarkDropped(id)
		return
	}
	sink.pipeline.addValidSpan(source, sink.lastSource.service, span, &sink.fields, model.InputLibrary)
}

func (sink *librarySink) checkSource(source *otlp.Source) checkedSource {
	checked, found := sink.sources[source]
	if !found {
		if len(sink.sources) == maxCachedSourceCount || sink.sourceBytes > maxCachedSourceBytes {
			clear(sink.sources)
			sink.sourceBytes = 0
		}
		sink.sourceBytes += len(source.Resource) + len(source.Scope)
		checked = checkedSource{source: source, service: sink.pipeline.registerService(source), isValid: otlp.ValidateSource(source) == nil}
		sink.sources[source] = checked
	}
	return checked
}

func (sink *librarySink) PrefetchForIngest(ids []model.TraceID) { sink.pipeline.PrefetchForIngest(ids) }

func (sink *librarySink) AddEvent(event *model.Event) { sink.pipeline.AddEvent(event) }

func (sink *librarySink) MarkDropped(id model.TraceID) { sink.pipeline.MarkDropped(id) }

func (sink *librarySink) RecordDrop(since time.Duration) { sink.pipeline.RecordLoss(since, false) }

func (sink *librarySink) Flush() {}
