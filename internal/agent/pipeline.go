package agent

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
	"github.com/dalmora-pay/retrace/internal/agent/forward"
	"github.com/dalmora-pay/retrace/internal/agent/gate"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/agent/visitstream"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const maxServiceCount = 4096 // With names of 255 bytes, that many still fit in a hello.

// pipeline is the buffer and everything that sees each span on its way there. It implements uplink.Buffer.
type pipeline struct {
	// These fields are constant after Start, and safe for concurrent use.
	logger                   *slog.Logger
	budget                   *memlimit.Budget
	forwarder                *forward.Forwarder // Nil if forwarding is off.
	maxSpanBytes             int
	httpBacklog, grpcBacklog connlimit.Backlog
	requestBacklog           receiver.Backlog
	gate                     *gate.Gate
	ingestDue                wait.Signal
	isFull, needsEviction    atomic.Bool  // The buffer's state at the last Unlock.
	inputLag                 atomic.Int64 // model.HostLoad.InputLag after the last drain.
	// freePagesDeadline is when waitForFreePages starts to refuse. It is nil if no input has waited since isFull was set.
	freePagesDeadline atomic.Pointer[time.Time]
	// untrackedExportAt is the last request of an exporter that has a revoked token or does not fit in watermarks, or nil.
	untrackedExportAt atomic.Pointer[time.Time]

	hasRulesError, hasRedactionError atomic.Bool // Whether the errors of settingsState are set.

	// ingestMutex guards the work on input that needs no access to the buffer. It is acquired before mutex.
	ingestMutex sync.Mutex
	queues      *shmqueue.Server
	library     librarySink
	evaluator   *rules.Evaluator

	mutex sync.Mutex
	*buffer.Buffer
	watermarks          watermarkTable
	visitStreams        *visitstream.Table
	silences            buffer.Silences
	redactor            *redaction.Redactor
	redactionHash       uint64 // Of the configuration of redactor.
	hasClusterSettings  bool
	services            []string
	serviceSet          map[string]bool
	omittedServiceCount uint64 // Of sources, so a name may count many times.
	heaviestServices    []model.ServiceUsage
	servicesListedAt    time.Time
	prefetchIDs         []model.TraceID
	librarySpans        spanCounts
	otlpSpans           spanCounts
	exportPriority      exportPriority
}

type spanCounts struct{ count, bytes uint64 }

// Lock acquires the buffer and sets its clock.
func (p *pipeline) Lock(now time.Time) {
	p.mutex.Lock()
	p.SetTime(now)
}

func (p *pipeline) Unlock() {
	if needsEviction := p.NeedsEviction(); needsEviction || p.needsEviction.Load() {
		isFull := p.IsFull()
		if p.isFull.Store(isFull); !isFull {
			p.freePagesDeadline.Store(nil)
		}
		if !p.needsEviction.Swap(needsEviction) {
			p.ingestDue.Notify()
		}
	}
	p.mutex.Unlock()
}

// runLocked calls action between Lock and Unlock.
func (p *pipeline) runLocked(action func()) {
	p.Lock(time.Now())
	defer p.Unlock()
	action()
}

// DrainInput ingests what the producer queues hold, as far as that overwrites nothing. It returns the time before which all
// input, apart from the export wait, is in the buffer or recorded as lost. The caller must not hold the buffer's lock.
func (p *pipeline) DrainInput() (completeUntil time.Time) {
	completeUntil, priorityEndsAt := p.drainQueues()
	p.waitForExports(priorityEndsAt)
	return completeUntil
}

func (p *pipeline) drainQueues() (completeUntil, priorityEndsAt time.Time) {
	p.ingestMutex.Lock()
	defer p.ingestMutex.Unlock()
	now := time.Now()
	waitAge := max(p.httpBacklog.GetAge(), p.grpcBacklog.GetAge(), p.requestBacklog.GetAge())
	p.Lock(now)
	exportDelay, pluginLag := p.checkExportsLocked(now, waitAge), p.watermarks.measureQueueDelay(now)
	priorityEndsAt = p.exportPriority.recordDrain(now, p.otlpSpans.count > 0)
	p.Unlock()
	queueLag := p.queues.Drain(&p.library)
	p.inputLag.Store(int64(max(queueLag, waitAge, pluginLag)))
	if queueLag >= buffer.MinStall && p.isFull.Load() {
		p.runLocked(func() { p.RecordQueueLag(queueLag) })
	}
	return now.Add(-max(exportDelay, queueLag)), priorityEndsAt
}

// checkExportsLocked returns the age of the oldest OTLP input that may not have arrived, apart from the export wait.
func (p *pipeline) checkExportsLocked(now time.Time, waitAge time.Duration) time.Duration {
	delay := p.CheckStall(waitAge)
	if delay > 0 {
		p.watermarks.restartTimeouts(now)
	}
	p.readVisitStreamsLocked(now)
	for _, process := range p.watermarks.removeSilentProcesses(now) {
		p.RecordSilence(&p.silences, process.ID, process.ClockAge, process.Lag)
	}
	if requestedAt := p.untrackedExportAt.Load(); requestedAt != nil && now.Sub(*requestedAt) < untrackedExportTimeout {
		p.RecordLoss(now.Sub(*requestedAt), true) // The exporter may be running between its requests.
	}
	delay = max(delay, p.watermarks.measureLag(now)-buffer.PluginExportWait)
	p.SetExportDelay(delay)
	return delay
}

// recordLostProducer records that a process has had records and no queue to put them in.
func (p *pipeline) recordLostProducer() {
	p.runLocked(func() { p.RecordLoss(shmqueue.MaxUnreadAge+p.CheckStall(0), false) })
}

func (p *pipeline) GetLoad() model.HostLoad {
	return model.HostLoad{InputLag: time.Duration(p.inputLag.Load()), PinShare: p.GetPinShare()}
}

func (p *pipeline) GetServices() []string { return p.services }

// CanHold reports whether a span is within the size limit. It may be called without the mutex.
func (p *pipeline) CanHold(source *otlp.Source, span []byte) bool {
	return len(span)+len(source.Resource)+len(source.Scope) <= p.maxSpanBytes && p.Buffer.CanHold(source, span)
}

func (p *pipeline) registerServiceLocked(service string) {
	switch {
	case p.serviceSet[service]:
	case len(p.services) < maxServiceCount:
		p.services, p.serviceSet[service] = append(p.services, service), true
	default:
		if p.omittedServiceCount++; p.omittedServiceCount == 1 {
			p.logger.Warn("the host has too many service names: further ones are stored and searchable, but not listed",
				"service", service, "max_service_count", maxServiceCount)
		}
	}
}

func (p *pipeline) storeSpanLocked(source *otlp.Source, span []byte, fields *otlp.SpanFields, kind model.InputKind) {
	counts := &p.otlpSpans
	if kind == model.InputLibrary {
		counts = &p.librarySpans
	}
	counts.count++
	counts.bytes += uint64(len(span))
	p.budget.PrepareToCopy(len(span)) // Compressing the ring copies as many bytes as arrive.
	if fields.Kind == otlp.SpanKindConsumer {
		p.RecordConsumerSpan()
	}
	p.AddScannedSpan(source, span, fields, kind)
}

// inspectSpan passes a stored span to the rules and the forwarder. The caller holds only ingestMutex.
func (p *pipeline) inspectSpan(now time.Time, source *rules.Source, span []byte, fields *otlp.SpanFields) {
	p.evaluator.EvaluateSpan(now, source, span, fields)
	if p.forwarder != nil {
		p.forwarder.AddSpan(source.Source, fields.TraceID, span)
	}
}
